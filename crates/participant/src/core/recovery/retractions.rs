//! Making revocations, cancellations, holds and earlier deadlines again, if the history that had them has been given up.
//!
//! **Invariant:** a node that has read such a retraction sends no approval for a request that the
//! resumed log has before its repetition. It holds because the node neither votes nor answers until
//! the log has each of them again, and then withholds its approval of whatever is in flight. That
//! changes no vote, and so no state: those requests time out, as they do at a node that is down.
//! `lost_history.rs` covers the retractions that a node has not read, or has forgotten.
//!
//! **Invariant: no revision of an instruction or an offer comes back once it has been passed.** Each amendment takes
//! back the late copies of those that name an earlier revision, so each is kept, with the revision that it took.

mod lapsed;
mod missed;
mod repetition;
mod unlogged;
mod withdrawn;

use std::collections::BTreeSet;
use std::time::Duration;

use ledger::{Amendment, Instrument, MandateTerms, Offer, Offset, Party, Reference, TradeKey};
use serde::{Deserialize, Serialize};
use store::{Read, StoreError};
use stream::{Abandoned, DedupKey, Submission};

use self::repetition::{Repetition, Revocations};
pub(crate) use self::withdrawn::Asker;
use self::withdrawn::WithdrawnRequests;
use crate::core::Effects;
use crate::core::recovery::lost_history::Accounting;
use crate::state::change_log::Changeable;
use crate::state::schema::{
    EXPIRIES, InstructionKey, MANDATES, MadeChange, MandateKey, OFFERS, OPEN_OFFERS, Timer,
    hosted_parties,
};
use crate::{CallError, Context};

const SEND_AGAIN_AFTER: Duration = Duration::from_secs(1);
/// Twice this is well within what one change of mandates may have.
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
    /// `if_revision` is the revision that it took, which the resumed log must reach even if there is nothing else.
    Restricted(TradeKey, Amendment),
    /// The same for an offer, and whether it is a request to cancel. Its `hold` is `Some(false)` if it left none.
    /// Or else [`OFFER_ENDED`], or the withdrawal of an [`Asker`].
    Offer(Reference, (Amendment, bool)),
    /// From format 6, this goes with each of those two that has taken a revision.
    Changed(Changeable, MadeChange),
}

/// The party has cancelled the offer, and that is over. It has the form of a change that changes nothing,
/// so that every release can read the journal and its copies.
const OFFER_ENDED: (Amendment, bool) = (Amendment::NONE, false);

impl Retraction {
    /// The offer that has ended as cancelled, if any.
    pub fn cancelled_offer(&self) -> Option<(Party, Reference)> {
        self.withheld_offer()
            .filter(|_| matches!(self.of, Consent::Offer(_, it) if it == OFFER_ENDED))
    }

    pub fn cancelled_instruction(&self) -> Option<(Party, TradeKey)> {
        let Consent::Instruction(key) = &self.of else { return None };
        Some((self.party.clone(), key.clone()))
    }

    /// The offer that it holds or cancels, if any.
    pub fn withheld_offer(&self) -> Option<(Party, Reference)> {
        let Consent::Offer(reference, change) = &self.of else { return None };
        let withholds = change.0.hold == Some(true) || change.1 || *change == OFFER_ENDED;
        withholds.then(|| (self.party.clone(), reference.clone()))
    }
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

    /// The request to cancel would not be enough, if the resumed log had matched the offer or lacked the counterparty's.
    pub(crate) fn note_cancelled_offer(&mut self, offer: &Offer, at: Offset) {
        self.note_offer_change(offer, OFFER_ENDED, at);
    }

    pub(crate) fn note_change(
        &mut self,
        party: &Party,
        subject: Changeable,
        change: MadeChange,
        at: Offset,
    ) {
        let of = Consent::Changed(subject, change);
        self.retractions.push(Retraction { at, party: party.clone(), of });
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
    /// Each with the time from which it may be sent again, and the tag under which it last was.
    pending: Vec<(Retraction, Offset, Option<DedupKey>)>,
    withdrawn: WithdrawnRequests,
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

    fn add(&mut self, missed: impl Iterator<Item = Retraction>) {
        self.pending.extend(missed.map(|it| (it, Offset::ZERO, None)));
    }

    fn await_all(&mut self, lost: BTreeSet<Retraction>) {
        let is_lost = |at| self.accounting.as_ref().is_none_or(|it| it.needs(at));
        self.withdrawn = WithdrawnRequests::among(&lost, is_lost);
        self.pending = lost.into_iter().map(|it| (it, Offset::ZERO, None)).collect();
    }

    pub fn note_busy_twin(&mut self, replica: u8) {
        self.accounting.iter_mut().for_each(|it| _ = it.busy_twins.insert(replica));
    }

    pub fn note_looks(&mut self, count: u64) {
        self.accounting.iter_mut().for_each(|it| *it.looks.get_or_insert(0) += count);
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
            self.pending.retain(|(it, ..)| accounting.needs(it.at));
            if accounting.is_over() {
                (self.accounting, self.has_accounted) = (None, true);
                return Ok(());
            }
            if !effects.retractions.is_empty() {
                accounting.note_repetition();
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

    /// Returns what the node must send now. A retraction stays pending until the store shows that it is not owed.
    fn repeat(
        &mut self,
        db: &dyn Read,
        context: &Context,
        now: Offset,
    ) -> Result<Vec<Submission>, StoreError> {
        let (mut sends, mut waiting, mut left) = (Vec::new(), 0, Vec::new());
        let (mut revocations, mut tags) = (Revocations::default(), BTreeSet::new());
        for (retraction, mut due_at, mut tag) in std::mem::take(&mut self.pending) {
            let mut is_due = due_at <= now;
            let has_room = match &retraction.of {
                Consent::Mandates { .. } => revocations.has_room_for(&retraction.party),
                _ => waiting < MAX_AT_ONCE,
            };
            if has_room {
                match retraction.repetition(db, context, &self.withdrawn) {
                    Ok(None) => continue,
                    Ok(Some(Repetition::Revoke(it))) => revocations.add(&retraction, it, is_due),
                    Ok(Some(Repetition::Send(withdrawal))) => {
                        waiting += 1;
                        // The log takes one change for each revision, and the next may follow at once.
                        is_due |= std::mem::replace(&mut tag, withdrawal.whole.once) != tag;
                        sends.extend((is_due && tags.insert(tag)).then_some(withdrawal));
                    }
                    Err(CallError::Problem(_)) => {}
                    Err(CallError::Store(error)) => return Err(error),
                }
                if is_due {
                    due_at = now.plus(SEND_AGAIN_AFTER);
                }
            }
            left.push((retraction, due_at, tag));
        }
        sends.extend(revocations.due(db, context)?);
        (self.pending, self.fence) = (left, now);
        Ok(sends.into_iter().flat_map(|it| [it.whole].into_iter().chain(it.alone)).collect())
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
