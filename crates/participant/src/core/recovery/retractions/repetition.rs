//! What a resumed log lacks of a retraction, and the messages that make it again.

use std::collections::BTreeMap;

use base::version::Feature;
use ledger::{Amendment, Code, Instrument, Offset, Party, Reference, Revocation, TradeKey};
use store::{Read, StoreError};

use super::withdrawn::{Asker, WithdrawnRequests};
use super::{Consent, MAX_AT_ONCE, MAX_INSTRUMENTS, OFFER_ENDED, Retraction};
use crate::matching::MatchState;
use crate::snapshot::{Cancelling, Withdrawal};
use crate::state::change_log::Changeable;
use crate::state::schema::{MANDATES, Stance};
use crate::{CallError, Context, LedgerSnapshot, MandateChange, Notice};

pub enum Repetition {
    Send(Withdrawal),
    /// It goes with its grantor's other [`Revocations`].
    Revoke(Revocation),
}

impl Retraction {
    /// `None` if the log has it again, perhaps from a twin, or has nothing for it to take back.
    /// After an error it is still owed.
    pub(super) fn repetition(
        &self,
        db: &dyn Read,
        context: &Context,
        withdrawn: &WithdrawnRequests,
    ) -> Result<Option<Repetition>, CallError> {
        let snapshot = LedgerSnapshot::new(db, context)?;
        // The party itself may have been lost with the log.
        if !context.hosts(&self.party) {
            return Ok(context.check_directory().map(|()| None)?);
        }
        if let Some(notice) = self.in_place_of_expiry(db, &snapshot)? {
            return Ok(Some(Repetition::Send(notice)));
        }
        let owed = Owed { db, snapshot, party: &self.party };
        let repetition = match &self.of {
            Consent::Mandates { grantee, instruments } => {
                owed.revocation(grantee, instruments)?.map(Repetition::Revoke)
            }
            Consent::Instruction(key) => owed.cancellation(key)?.map(Repetition::Send),
            Consent::Restricted(key, lost) => owed.restriction(key, lost)?.map(Repetition::Send),
            Consent::Offer(reference, lost) if *lost == OFFER_ENDED => {
                owed.end_of_offer(reference)?.map(Repetition::Send)
            }
            Consent::Offer(reference, lost) => {
                let last = |by| withdrawn.last(&self.party, reference, by);
                let may_ask = last(Asker::Party) < Some(self.at)
                    && !(last(Asker::Counterparty).is_some()
                        && owed.is_asked_to_cancel(reference)?);
                owed.snapshot
                    .offer_retraction(&self.party, reference, *lost, may_ask)?
                    .map(Repetition::Send)
            }
            Consent::Changed(subject, change) => {
                owed.snapshot.lost_change(&self.party, *subject, *change)?.map(Repetition::Send)
            }
        };
        match repetition {
            None => Ok(owed.time_of_cancellation(self)?.map(Repetition::Send)),
            _ => Ok(repetition),
        }
    }
}

struct Owed<'a> {
    db: &'a dyn Read,
    snapshot: LedgerSnapshot<'a>,
    party: &'a Party,
}

impl Owed<'_> {
    fn revocation(
        &self,
        grantee: &Party,
        revoked: &[Instrument],
    ) -> Result<Option<Revocation>, StoreError> {
        let mut instruments = Vec::new();
        for instrument in revoked {
            let key = (self.party.clone(), grantee.clone(), instrument.clone());
            instruments.extend(MANDATES.get(self.db, &key)?.map(|_| key.2));
        }
        let revocation = Revocation { grantee: grantee.clone(), instruments };
        Ok(Some(revocation).filter(|it| !it.instruments.is_empty()))
    }

    /// Statements go by when it was first made, which the log must say for as long as any replica is asked.
    fn time_of_cancellation(&self, lost: &Retraction) -> Result<Option<Withdrawal>, CallError> {
        let (snapshot, context, at) = (&self.snapshot, self.snapshot.context(), lost.at);
        let (subject, made_at) = if let Some((party, key)) = lost.cancelled_instruction() {
            (
                Changeable::instruction(&party, &key),
                self.own_instruction(&key)?.map(|it| it.life.filed_at),
            )
        } else if let Some((party, reference)) = lost.cancelled_offer() {
            (
                Changeable::offer(&party, &reference),
                snapshot.find_offer(&party, &reference)?.map(|it| it.1.made_at),
            )
        } else {
            return Ok(None);
        };
        let is_owed = context.protocol().allows(Feature::BusinessDates)
            && context.abandoned.iter().any(|it| it.contains(at) || it.doubts(at))
            && made_at.is_some_and(|it| it < at)
            && subject.first_cancelled_at(self.db)?.is_none_or(|it| at < it);
        if !is_owed {
            return Ok(None);
        }
        let notice = Notice::CancelledEarlier { subject, at };
        let whole =
            snapshot.note_to_self(notice, &("cancelled earlier", subject, at), Offset::MAX)?;
        Ok(Some(Withdrawal { whole: whole.urgent(), alone: None }))
    }

    /// One that belongs to an offer is taken back with that.
    fn own_instruction(&self, key: &TradeKey) -> Result<Option<MatchState>, StoreError> {
        let found = MatchState::read(self.db, &(self.party.clone(), key.clone()))?;
        Ok(found.filter(|it| it.offer.is_none()))
    }

    fn cancellation(&self, key: &TradeKey) -> Result<Option<Withdrawal>, CallError> {
        if self.own_instruction(key)?.is_none() {
            return Ok(None);
        }
        match self.snapshot.cancel(self.party, key) {
            Ok(Cancelling::Send(withdrawal)) => Ok(Some(withdrawal)),
            Ok(Cancelling::Done(_) | Cancelling::AwaitsOutcome) => Ok(None),
            Err(CallError::Problem(it)) if it.code == Code::TooLate => Ok(None),
            Err(error) => Err(error),
        }
    }

    /// An instruction that cannot be amended is cancelled, since it must not settle as it stands.
    fn restriction(
        &self,
        key: &TradeKey,
        lost: &Amendment,
    ) -> Result<Option<Withdrawal>, CallError> {
        let Some(MatchState { life, .. }) = self.own_instruction(key)? else { return Ok(None) };
        let waits = life.term.retries() && !life.state.is_final();
        let can_amend = self.snapshot.check_allows_controls().is_ok();
        let Some(owed) = lost.restriction(life.controls(), life.term.end()) else {
            return match waits && can_amend && Some(life.controls().revision) < lost.if_revision {
                true => self.snapshot.restriction(self.party, key, &Amendment::default()),
                false => Ok(None),
            };
        };
        if waits && !can_amend {
            return self.snapshot.deferral(&(self.party.clone(), key.clone()), owed);
        }
        match self.snapshot.restriction(self.party, key, &owed) {
            Err(CallError::Problem(_)) => self.cancellation(key),
            found => found,
        }
    }

    fn is_asked_to_cancel(&self, reference: &Reference) -> Result<bool, CallError> {
        let pairing = self.snapshot.find_offer(self.party, reference)?.and_then(|it| it.1.pairing);
        Ok(pairing.is_some_and(|it| it.their_stance.1 == Stance::AsksToCancel))
    }

    /// A request to cancel ends an offer that is unmatched. If the resumed log has matched it, its instruction
    /// is cancelled too, which frees the counterparty's offer.
    fn end_of_offer(&self, reference: &Reference) -> Result<Option<Withdrawal>, CallError> {
        let Self { db, snapshot, party } = self;
        let request =
            snapshot.offer_retraction(party, reference, (Amendment::default(), true), true)?;
        if request.is_some() {
            return Ok(request);
        }
        let open = snapshot.find_offer(party, reference)?.filter(|it| !it.1.state.is_final());
        let Some(key) = open.and_then(|(_, record)| record.trade_key()) else { return Ok(None) };
        let stands = |it: &MatchState| {
            let life = &it.life;
            !life.state.is_final() && !life.is_cancelling && snapshot.offset() < life.term.end()
        };
        let instruction = MatchState::read(*db, &((*party).clone(), key))?.filter(stands);
        instruction.map(|it| snapshot.cancellation(&it)).transpose()
    }
}

/// The log takes one change of a grantor's mandates at a time, so each has as many revocations as fit.
#[derive(Default)]
pub struct Revocations(BTreeMap<Party, Change>);

#[derive(Default)]
struct Change {
    revoke: Vec<Revocation>,
    pairs: usize,
    latest: Offset,
    is_due: bool,
}

impl Revocations {
    pub fn has_room_for(&self, grantor: &Party) -> bool {
        self.0.get(grantor).map_or(self.0.len() < MAX_AT_ONCE, |it| it.pairs < MAX_INSTRUMENTS)
    }

    pub fn add(&mut self, of: &Retraction, revocation: Revocation, is_due: bool) {
        let change = self.0.entry(of.party.clone()).or_default();
        change.pairs += revocation.instruments.len();
        change.revoke.push(revocation);
        change.latest = change.latest.max(of.at);
        change.is_due |= is_due;
    }

    /// One that cannot be made now is left out, and is still owed.
    pub fn due(self, db: &dyn Read, context: &Context) -> Result<Vec<Withdrawal>, StoreError> {
        let mut due = Vec::new();
        for (grantor, Change { revoke, latest, .. }) in self.0.into_iter().filter(|it| it.1.is_due)
        {
            let made = LedgerSnapshot::new(db, context).and_then(|snapshot| {
                let (id, expires_at) = (format!("as at {latest}"), snapshot.default_expiry());
                let change = MandateChange { grantor, revoke, grant: Vec::new(), id, expires_at };
                snapshot.change_or_withdrawal(&change)
            });
            match made {
                Ok(withdrawal) => due.push(withdrawal),
                Err(CallError::Problem(_)) => {}
                Err(CallError::Store(error)) => return Err(error),
            }
        }
        Ok(due)
    }
}
