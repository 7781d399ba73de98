//! Making revocations, cancellations, holds and earlier deadlines again, if the history that had them has been given up.
//!
//! **Invariant:** a node that has read such a retraction sends no approval for a request that the
//! resumed log has before its repetition. It holds because the node neither votes nor answers until
//! the log has each of them again, and then withholds its approval of whatever is in flight. That
//! changes no vote, and so no state: those requests time out, as they do at a node that is down.
//! `lost_history.rs` covers the retractions that a node has not read, or has forgotten.

use std::collections::BTreeSet;
use std::time::Duration;

use ledger::{
    Amendment, Instrument, MandateTerms, Offer, Offset, Party, Reference, Revocation, TradeKey,
};
use serde::{Deserialize, Serialize};
use store::{Read, StoreError};
use stream::{Abandoned, Submission};

use crate::core::Effects;
use crate::core::recovery::lost_history::Accounting;
use crate::snapshot::submissions::amend::Amending;
use crate::snapshot::{Cancelling, Withdrawal};
use crate::state::schema::{
    EXPIRIES, INSTRUCTION_RECORDS, InstructionKey, MANDATES, MandateKey, OFFERS, OPEN_OFFERS,
    Timer, hosted_parties,
};
use crate::{CallError, Context, LedgerSnapshot, MandateChange};

const SEND_AGAIN_AFTER: Duration = Duration::from_secs(1);
/// Well within what one change of mandates may have.
const MAX_INSTRUMENTS: usize = 1000;
const MAX_AT_ONCE: usize = 256;

/// Makes a batch's retractions durable before the store has the batch. From then on another thread may sync
/// that, and the node would never read them again.
pub type WriteAhead<'a> = &'a dyn Fn(&[Retraction]) -> Result<(), StoreError>;

/// One of this node's parties has taken back some of its consent.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Retraction {
    pub at: Offset,
    party: Party,
    of: Consent,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Consent {
    /// Revoked or narrowed. Either is repeated as a revocation, so that a repetition never grants anything.
    Mandates {
        grantee: Party,
        instruments: Vec<Instrument>,
    },
    Instruction(TradeKey),
    /// A hold or an earlier deadline. It is repeated even if the lost history went on to undo it.
    /// If the upgrade that allowed it was lost too, it is repeated as a cancellation.
    Restricted(TradeKey, Amendment),
    /// The same for an offer, and whether it is a request to cancel.
    Offer(Reference, (Amendment, bool)),
}

impl Effects {
    /// For a mandate that a party here has granted.
    pub(crate) fn note_mandate(
        &mut self,
        (party, grantee, instrument): &MandateKey,
        (old, new): (Option<MandateTerms>, Option<MandateTerms>),
        at: Offset,
    ) {
        if !old
            .is_some_and(|old| at <= old.expires_at && new.is_none_or(|new| !allows_all(new, old)))
        {
            return;
        }
        if let Some(last) =
            self.retractions.last_mut().filter(|it| it.at == at && it.party == *party)
            && let Consent::Mandates { grantee: same, instruments } = &mut last.of
            && same == grantee
            && instruments.len() < MAX_INSTRUMENTS
        {
            return instruments.push(instrument.clone());
        }
        let of =
            Consent::Mandates { grantee: grantee.clone(), instruments: vec![instrument.clone()] };
        self.retractions.push(Retraction { at, party: party.clone(), of });
    }

    pub(crate) fn note_restriction(
        &mut self,
        (party, key): &InstructionKey,
        to: Amendment,
        at: Offset,
    ) {
        let of = Consent::Restricted(key.clone(), to);
        self.retractions.push(Retraction { at, party: party.clone(), of });
    }

    pub(crate) fn note_offer_change(
        &mut self,
        offer: &Offer,
        change: (Amendment, bool),
        at: Offset,
    ) {
        let of = Consent::Offer(offer.reference.clone(), change);
        self.retractions.push(Retraction { at, party: offer.terms.party.clone(), of });
    }

    pub fn note_cancellation(&mut self, party: &Party, key: &TradeKey, at: Offset) {
        let of = Consent::Instruction(key.clone());
        self.retractions.push(Retraction { at, party: party.clone(), of });
    }
}

fn allows_all(new: MandateTerms, old: MandateTerms) -> bool {
    new.rights.include(old.rights)
        && new.limit >= old.limit
        && new.expires_at >= old.expires_at
        && new.total_limit.is_none_or(|new| old.total_limit.is_some_and(|old| new >= old))
}

#[derive(Default)]
pub struct Repetitions {
    /// Each with the time from which it may be sent.
    pending: Vec<(Retraction, Offset)>,
    /// No request up to here gets this node's approval.
    pub fence: Offset,
    accounting: Option<Accounting>,
    has_accounted: bool,
    /// Whether it has had anything to take back, even if the log turned out to have that already.
    has_withdrawn: bool,
    /// After which offset the replica knows of every retraction, once it has been given them.
    whole_after: Option<Offset>,
}

impl Repetitions {
    pub fn account_for(&mut self, ranges: Vec<Abandoned>, replica: u8) {
        (self.accounting, self.whole_after) = (Some(Accounting::new(replica, ranges)), None);
        self.has_withdrawn = false;
    }

    pub fn set(&mut self, lost: BTreeSet<Retraction>, whole_after: Offset) {
        // It may have found every history closed before it was given these.
        let is_needless = self.has_accounted && self.accounting.is_none();
        self.whole_after = Some(whole_after);
        if !is_needless {
            self.await_all(lost);
        }
    }

    fn await_all(&mut self, lost: BTreeSet<Retraction>) {
        self.pending = lost.into_iter().map(|it| (it, Offset::ZERO)).collect();
    }

    pub fn are_pending(&self) -> bool {
        !self.pending.is_empty() || self.accounting.is_some()
    }

    /// For a node that has read to the head.
    pub fn advance(
        &mut self,
        db: &dyn Read,
        context: &Context,
        now: Offset,
        effects: &mut Effects,
    ) -> Result<(), StoreError> {
        if let Some(accounting) = &mut self.accounting {
            self.fence = self.fence.max(accounting.review(db)?);
            self.pending.retain(|(it, _)| accounting.needs(it.at));
            if accounting.is_over() {
                (self.accounting, self.has_accounted) = (None, true);
                return Ok(());
            }
            if self.whole_after.is_some_and(|whole_after| accounting.gives_up(whole_after, now)) {
                self.await_all(all_consent(db, context, now)?);
                effects.withdraws_all = Some(self.pending.len());
            }
        }
        if !self.pending.is_empty() {
            self.has_withdrawn = true;
            effects.notices.extend(self.repeat(db, context, now)?);
        }
        let is_done = self.pending.is_empty() && self.whole_after.is_some();
        if let Some(accounting) = self.accounting.as_mut().filter(|_| is_done) {
            effects.notices.extend(accounting.account(db, context, self.has_withdrawn, now)?);
        }
        Ok(())
    }

    /// Returns what the node must send now.
    fn repeat(
        &mut self,
        db: &dyn Read,
        context: &Context,
        now: Offset,
    ) -> Result<Vec<Submission>, StoreError> {
        let (mut sends, mut grantors, mut waiting) = (Vec::new(), BTreeSet::new(), 0);
        let mut left = Vec::new();
        for (retraction, mut due_at) in std::mem::take(&mut self.pending) {
            // The log takes one change of a grantor's mandates at a time.
            let is_mandates = matches!(retraction.of, Consent::Mandates { .. });
            if waiting < MAX_AT_ONCE && !(is_mandates && grantors.contains(&retraction.party)) {
                let Withdrawal { whole, alone } = match retraction.repetition(db, context) {
                    Ok(Some(withdrawal)) => withdrawal,
                    Err(CallError::Store(error)) => return Err(error),
                    // The resumed log has no such party or instruction, or the instruction has ended.
                    Ok(None) | Err(CallError::Problem(_)) => continue,
                };
                waiting += 1;
                grantors.extend(is_mandates.then(|| retraction.party.clone()));
                if due_at <= now {
                    due_at = now.plus(SEND_AGAIN_AFTER);
                    sends.extend([whole].into_iter().chain(alone));
                }
            }
            left.push((retraction, due_at));
        }
        (self.pending, self.fence) = (left, now);
        Ok(sends)
    }
}

/// Takes back every mandate and every open instruction of the node's parties.
fn all_consent(
    db: &dyn Read,
    context: &Context,
    now: Offset,
) -> Result<BTreeSet<Retraction>, StoreError> {
    let mut all = Effects::default();
    for party in &hosted_parties(db, context.me())? {
        for row in MANDATES.with_prefix(db, party) {
            let (key, terms) = row?;
            all.note_mandate(&key, (Some(terms), None), now);
        }
    }
    for row in EXPIRIES.between(db, &now, &Offset::MAX) {
        if let ((_, (party, key), Timer::InstructionRecord), ()) = row? {
            all.note_cancellation(&party, &key, now);
        }
    }
    for row in OPEN_OFFERS.with_prefix(db, &()) {
        if let Some(record) = OFFERS.get(db, &row?.0)? {
            all.note_offer_change(&record.offer, (Amendment::default(), true), now);
        }
    }
    Ok(all.retractions.into_iter().collect())
}

impl Retraction {
    /// `None` if the log has it again, perhaps from a twin, or has nothing for it to take back.
    fn repetition(
        &self,
        db: &dyn Read,
        context: &Context,
    ) -> Result<Option<Withdrawal>, CallError> {
        let snapshot = LedgerSnapshot::new(db, context)?;
        let cancellation = |key| match snapshot.cancel(&self.party, key)? {
            Cancelling::Send(withdrawal) => Ok(Some(withdrawal)),
            _ => Ok(None),
        };
        let (grantee, instruments) = match &self.of {
            Consent::Mandates { grantee, instruments } => (grantee, instruments),
            Consent::Offer(reference, lost) => {
                return snapshot.offer_retraction(&self.party, reference, *lost);
            }
            Consent::Restricted(key, lost) => {
                let life = INSTRUCTION_RECORDS.get(db, &(self.party.clone(), key.clone()))?;
                let owed = life.and_then(|it| lost.restriction(it.controls(), it.term.end()));
                if owed.is_some() && snapshot.check_allows_controls().is_err() {
                    return cancellation(key);
                }
                let amending = owed.map(|it| snapshot.amend(&self.party, key, &it, None));
                let Some(Amending::Send(withdrawal, _)) = amending.transpose()? else {
                    return Ok(None);
                };
                return Ok(Some(withdrawal));
            }
            Consent::Instruction(key) => return cancellation(key),
        };
        let listed = instruments.iter().filter(|it| context.directory.issuer(it).is_ok());
        let (instruments, mut is_on_file) = (Vec::from_iter(listed.cloned()), false);
        for instrument in &instruments {
            let key = (self.party.clone(), grantee.clone(), instrument.clone());
            is_on_file |= MANDATES.get(db, &key)?.is_some();
        }
        let change = MandateChange {
            grantor: self.party.clone(),
            revoke: vec![Revocation { grantee: grantee.clone(), instruments }],
            grant: Vec::new(),
            id: format!("as at {}", self.at),
            expires_at: snapshot.default_expiry(),
        };
        let is_owed = is_on_file && snapshot.mandates_changed_at(&change)?.is_none();
        is_owed.then(|| snapshot.change_or_withdrawal(&change)).transpose()
    }
}
