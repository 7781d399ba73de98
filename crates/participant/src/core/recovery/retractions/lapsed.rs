//! Cancellations that cannot be made again, because the resumed log has let their subject expire first.
//!
//! From format 6, a notice puts the cancellation in that expiry's place, in the status and in the party's stream.
//!
//! **Invariant: no client sees two ends.** The expiry came after the loss, and from then on no replica answers until
//! the history is closed, which is after this notice.

use base::version::Feature;
use ledger::{
    InstructionChange, InstructionState, OfferStatus, Offset, Party, Reference, TradeKey,
};
use store::{Read, StoreError};

use super::Retraction;
use crate::core::Step;
use crate::core::offer::life_cycle::offer_key;
use crate::snapshot::Withdrawal;
use crate::state::schema::{
    CHANGE_COUNTS, CHANGES, INSTRUCTION_RECORDS, OFFER_CHANGES, OFFER_COUNTS, OFFERS,
};
use crate::state::table::{Row, Table};
use crate::{CallError, LedgerSnapshot, Notice};

/// A row of a party's stream.
type Found<T> = Result<Option<((Party, u64), T)>, StoreError>;

fn has_run_out(state: InstructionState) -> bool {
    matches!(state, InstructionState::Expired | InstructionState::OVERLOADED)
}

impl Retraction {
    /// The notice, if this is such a cancellation.
    pub(super) fn in_place_of_expiry(
        &self,
        db: &dyn Read,
        snapshot: &LedgerSnapshot,
    ) -> Result<Option<Withdrawal>, CallError> {
        let (context, at) = (snapshot.context(), self.at);
        if !context.protocol().allows(Feature::AgreeingEnds)
            || !context.abandoned.iter().any(|it| it.contains(at))
        {
            return Ok(None);
        }
        let notice = if let Some(case) = self.cancelled_instruction()
            && INSTRUCTION_RECORDS
                .get(db, &case)?
                .is_some_and(|it| has_run_out(it.state) && it.filed_at <= at)
            && snapshot.offer_behind(&case)?.is_none()
            && let (party, key) = case
            && let count = CHANGE_COUNTS.get(db, &party)?.unwrap_or_default()
            && later_change(db, &party, &key, count, at)?.is_some()
        {
            Notice::CancelledInTime { party, key, at }
        } else if let Some((party, reference)) = self.cancelled_offer()
            && snapshot
                .find_offer(&party, &reference)?
                .is_some_and(|(_, it)| has_run_out(it.state) && it.made_at <= at)
            && later_change_of_offer(db, &party, &reference, at)?.is_some()
        {
            Notice::OfferCancelledInTime { party, reference, at }
        } else {
            return Ok(None);
        };
        let whole =
            snapshot.note_to_self(notice, &("cancelled in time", self), Offset::MAX)?.urgent();
        Ok(Some(Withdrawal { whole, alone: None }))
    }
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
    last_after(db, (&OFFER_CHANGES, party, count), after, |it| {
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

/// A replica may have pruned the row of the stream, so nothing else depends on that.
impl Step<'_> {
    pub(crate) fn on_cancelled_in_time(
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
            let count = self.funds.cache.change_counts.get(&self.db, party)?.unwrap_or_default();
            if let Some((place, end)) = later_change(&self.db, party, key, count, at)? {
                CHANGES.put(&mut self.db, &place, &InstructionChange { state, ..end });
            }
        }
        Ok(())
    }

    pub(crate) fn on_offer_cancelled_in_time(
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
                OFFER_CHANGES.put(&mut self.db, &place, &OfferStatus { state, ..end });
            }
            record
                .trade_key()
                .iter()
                .try_for_each(|it| self.on_cancelled_in_time(party, it, at))?;
        }
        Ok(())
    }
}
