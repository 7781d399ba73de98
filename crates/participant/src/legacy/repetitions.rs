//! What a member logged after `resume-log`, before format 7. Each replica made its parties' lost revocations,
//! cancellations and holds again from a journal, and then gave its *account* of the abandoned history.
//!
//! A hold or an earlier deadline that was lost together with the upgrade from format 4, which has neither, was
//! logged as a *deferral*, to be made once the upgrade had been repeated.

use ledger::{
    Amendment, InstructionChange, InstructionState, OfferStatus, Offset, Party, Reference, TradeKey,
};
use store::{Read, StoreError};
use stream::Delivery;

use crate::core::Step;
use crate::core::offer::life_cycle::offer_key;
use crate::state::schema::{
    CHANGE_COUNTS, CHANGES, DEFERRALS, Deferral, EARLIER_OFFER_CHANGES, ERAS, INSTRUCTION_RECORDS,
    InstructionKey, LOST_HISTORIES, OFFER_COUNTS, OFFERS, UPGRADED_AT,
};
use crate::state::table::{Row, Table};
use crate::{Context, Notice};

const MAX_HISTORIES_AT_ONCE: usize = 64;

/// A row of a party's stream.
type Found<T> = Result<Option<((Party, u64), T)>, StoreError>;

impl Context {
    /// The end of the last history that was abandoned before format 7 and after this member's admission, and that it never closed, or zero.
    /// It may hold retractions that nobody will make again. Only a later resumption can change that list of histories.
    pub(crate) fn unaccounted_loss(&self, db: &dyn Read) -> Result<Offset, StoreError> {
        if self.abandoned.is_empty() || !self.is_revised() {
            return Ok(Offset::ZERO);
        }
        let upgraded_at = UPGRADED_AT.get(db, &())?.unwrap_or_default();
        for end in self.abandoned.iter().rev().map(|it| it.before).filter(|it| *it <= upgraded_at) {
            if !LOST_HISTORIES.get(db, &end)?.is_some_and(|it| it.is_closed) {
                return Ok(if self.was_admitted_by(db, end)? { end } else { Offset::ZERO });
            }
        }
        Ok(Offset::ZERO)
    }

    /// A later member has given nothing on this log that it could have taken back before that offset.
    fn was_admitted_by(&self, db: &dyn Read, offset: Offset) -> Result<bool, StoreError> {
        for row in ERAS.between(db, &Offset::ZERO, &offset) {
            if row?.1.signing_keys.contains_key(&self.me()) {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

impl Step<'_> {
    pub(crate) fn on_repetition(
        &mut self,
        notice: &Notice,
        delivery: &Delivery,
    ) -> Result<(), StoreError> {
        if delivery.sender != self.context.me() {
            return Ok(());
        }
        match notice {
            Notice::Account { ends, replica, has_withdrawn } => {
                self.on_account(ends, *replica, *has_withdrawn, delivery.timestamp)
            }
            Notice::LostChange { subject, change, .. } => subject.note_loss(&mut self.db, change),
            Notice::CancelledEarlier { subject, at } => {
                subject.note_lost_cancellation(&mut self.db, *at)
            }
            Notice::CancelledInTime { party, key, at } if self.context.hosts(party) => {
                self.on_cancelled_in_time(party, key, *at)
            }
            Notice::OfferCancelledInTime { party, reference, at } if self.context.hosts(party) => {
                self.on_offer_cancelled_in_time(party, reference, *at)
            }
            _ => Ok(()),
        }
    }

    /// Without a `replica`, everything has been withdrawn.
    fn on_account(
        &mut self,
        ends: &[Offset],
        replica: Option<u8>,
        has_withdrawn: bool,
        now: Offset,
    ) -> Result<(), StoreError> {
        let replica_count = self.context.replica_count();
        for end in ends.iter().take(MAX_HISTORIES_AT_ONCE).filter(|end| **end < now) {
            let mut accounts = LOST_HISTORIES.get(&self.db, end)?.unwrap_or_default();
            if accounts.is_closed {
                continue;
            }
            accounts.replicas.extend(replica);
            accounts.is_closed = replica.is_none() || accounts.replicas.len() >= replica_count;
            if has_withdrawn {
                accounts.fence = now;
            }
            LOST_HISTORIES.put(&mut self.db, end, &accounts);
        }
        Ok(())
    }

    pub(crate) fn defer(
        &mut self,
        case: &InstructionKey,
        amendment: &Amendment,
    ) -> Result<(), StoreError> {
        let deferral = Deferral::with(DEFERRALS.get(&self.db, case)?, amendment);
        DEFERRALS.put(&mut self.db, case, &deferral);
        Ok(())
    }

    /// It follows each amendment.
    pub(crate) fn review_deferral(
        &mut self,
        case: &InstructionKey,
        now: Offset,
    ) -> Result<(), StoreError> {
        if let Some(deferral) = DEFERRALS.get(&self.db, case)?.filter(|it| now < it.until)
            && let Some(life) = INSTRUCTION_RECORDS.get(&self.db, case)?
            && deferral.amendment().restriction(life.controls(), life.term.end()).is_none()
        {
            DEFERRALS.put(&mut self.db, case, &Deferral { until: now, ..deferral });
        }
        Ok(())
    }

    /// For the offset at which format 7 begins.
    pub(crate) fn make_deferred_amendments(&mut self, now: Offset) -> Result<(), StoreError> {
        let all: Vec<_> = DEFERRALS.with_prefix(&self.db, &()).collect::<Result<_, _>>()?;
        for (case, deferral) in all {
            DEFERRALS.delete(&mut self.db, &case);
            if now < deferral.until
                && let Some(life) = INSTRUCTION_RECORDS.get(&self.db, &case)?
                && let Some(owed) =
                    deferral.amendment().restriction(life.controls(), life.term.end())
            {
                self.on_controls_amended(&case, &owed, now)?;
            }
        }
        Ok(())
    }

    /// A replica may have pruned the row of the stream, so nothing else depends on that.
    fn on_cancelled_in_time(
        &mut self,
        party: &Party,
        key: &TradeKey,
        at: Offset,
    ) -> Result<(), StoreError> {
        let (case, state) = ((party.clone(), key.clone()), InstructionState::Cancelled);
        if let Some(mut life) =
            INSTRUCTION_RECORDS.get(&self.db, &case)?.filter(|it| has_run_out(it.state))
        {
            (life.state, life.is_cancelling) = (state, true);
            INSTRUCTION_RECORDS.put(&mut self.db, &case, &life);
            let count = CHANGE_COUNTS.get(&self.db, party)?.unwrap_or_default();
            if let Some((place, end)) = later_change(&self.db, party, key, count, at)? {
                CHANGES.put(&mut self.db, &place, &InstructionChange { state, ..end });
            }
        }
        Ok(())
    }

    fn on_offer_cancelled_in_time(
        &mut self,
        party: &Party,
        reference: &Reference,
        at: Offset,
    ) -> Result<(), StoreError> {
        let state = InstructionState::Cancelled;
        if let Some(offer) = offer_key(&self.db, &(party.clone(), reference.clone()))?
            && let Some(mut record) =
                OFFERS.get(&self.db, &offer)?.filter(|it| has_run_out(it.state))
        {
            record.state = state;
            OFFERS.put(&mut self.db, &offer, &record);
            if let Some((place, end)) = later_change_of_offer(&self.db, party, reference, at)? {
                EARLIER_OFFER_CHANGES.put(&mut self.db, &place, &OfferStatus { state, ..end });
            }
            record
                .trade_key()
                .iter()
                .try_for_each(|it| self.on_cancelled_in_time(party, it, at))?;
        }
        Ok(())
    }
}

fn has_run_out(state: InstructionState) -> bool {
    matches!(state, InstructionState::Expired | InstructionState::OVERLOADED)
}

fn later_change(
    db: &dyn Read,
    party: &Party,
    key: &TradeKey,
    count: u64,
    after: Offset,
) -> Found<InstructionChange> {
    last_after(db, (&CHANGES, party, count), after, |it| (it.offset, it.key == *key))
}

fn later_change_of_offer(
    db: &dyn Read,
    party: &Party,
    reference: &Reference,
    after: Offset,
) -> Found<OfferStatus> {
    let count = OFFER_COUNTS.get(db, party)?.unwrap_or_default().changes;
    last_after(db, (&EARLIER_OFFER_CHANGES, party, count), after, |it| {
        (it.offset, it.reference.as_ref() == Some(reference))
    })
}

/// `read` gives a row's offset, and whether it is of the subject.
fn last_after<T: Row>(
    db: &dyn Read,
    (stream, party, count): (&Table<(Party, u64), T>, &Party, u64),
    after: Offset,
    read: impl Fn(&T) -> (Offset, bool),
) -> Found<T> {
    for place in (0..count).rev().map(|it| (party.clone(), it)) {
        let Some(change) = stream.get(db, &place)?.filter(|it| after < read(it).0) else { break };
        if read(&change).1 {
            return Ok(Some((place, change)));
        }
    }
    Ok(None)
}
