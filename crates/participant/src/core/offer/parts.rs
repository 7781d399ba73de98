//! Partial settlement: a deliverer that stays short releases what it has, and the rest follows under a new id.
//!
//! **Invariant: the parts of a trade add up to no more than its quantity, and to exactly its cash with the last.**
//! Each side's node approves a part only if it has the legs that it works out itself from the quantity, and
//! from what has settled before. It counts that quantity, and never what the other side has announced.

use std::time::Duration;

use ledger::{InstructionState, Leg, Obstacle, Offset, Party, TradeKey};
use seal::Release;
use store::StoreError;

use crate::core::Step;
use crate::state::schema::{InstructionKey, OFFER_LINKS, OFFERS, OfferKey, OfferRecord, Side};

/// A delivery that waits for a receipt has this long to settle whole.
const SPLIT_AFTER: Duration = Duration::from_secs(2);

impl Step<'_> {
    /// Lets a deliverer release a part once it has been matched, due and unsettled for long enough.
    pub(super) fn consider_split(
        &mut self,
        case: &InstructionKey,
        record: &mut OfferRecord,
        now: Offset,
    ) -> Result<(), StoreError> {
        let Some(least) = record.least_part().filter(|_| record.offer.terms.delivers()) else {
            return Ok(());
        };
        let is_waiting = record.state == InstructionState::Pending
            && !record.waiting_for.iter().any(|it| matches!(it, Obstacle::Hold(_)));
        let may_split = OFFER_LINKS.get(&self.db, case)?.is_some_and(|it| it.part.is_some());
        let part = record.instruction(least).map(|it| it.legs);
        let due_at = now.max(record.offer.controls.settle_from.unwrap_or_default());
        let split_at = &mut record.pairing.as_mut().expect("it has parts").split_at;
        *split_at =
            (is_waiting && !may_split).then(|| split_at.unwrap_or(due_at.plus(SPLIT_AFTER)));
        match split_at.take_if(|at| *at <= now) {
            Some(_) => self.update_link(case, now, |link| link.part = part),
            None => Ok(()),
        }
    }

    /// The deliverer has released `quantity`, and its contribution follows.
    pub(super) fn on_part(
        &mut self,
        from: &Party,
        key: &TradeKey,
        quantity: u64,
        release: Release,
        now: Offset,
    ) -> Result<(), StoreError> {
        if self.context.hosts(from) {
            self.on_turn(&(from.clone(), key.clone()), Some(release), now)?;
        }
        let case = (key.submitter.clone(), key.clone());
        let Some((_, record)) = self.offer_of(&case)? else { return Ok(()) };
        if record.offer.terms.counterparty != *from {
            return Ok(());
        }
        self.update_link(&case, now, |link| link.part = legs_of_part(&record, quantity))
    }

    /// An attempt at the case has these legs. If the case's offer may settle in parts, this returns what
    /// the party's side of that attempt must be: the part of that quantity, or else the whole.
    pub(crate) fn expect_part<'a>(
        &mut self,
        case: &InstructionKey,
        mut legs: impl Iterator<Item = &'a Leg>,
    ) -> Result<Option<Side>, StoreError> {
        let found = self.offer_of(case)?.filter(|(_, record)| record.least_part().is_some());
        let Some((key, mut record)) = found else { return Ok(None) };
        let delivery = legs.find(|leg| leg.instrument == record.offer.terms.instrument);
        let quantity = delivery.map_or(0, |leg| leg.amount.get());
        let part = legs_of_part(&record, quantity);
        record.pairing.iter_mut().for_each(|it| it.attempted = part.as_ref().and(Some(quantity)));
        OFFERS.put(&mut self.db, &key, &record);
        let legs = part.or_else(|| legs_of_part(&record, record.remainder()));
        Ok(legs.map(|legs| Side::of(&legs, None)))
    }

    /// The offer's instruction has settled, with the quantity of its last attempt.
    pub(super) fn count_settlement(
        &mut self,
        key: &OfferKey,
        record: &mut OfferRecord,
        now: Offset,
    ) -> Result<(), StoreError> {
        let remainder = record.remainder();
        let pairing = record.pairing.as_mut().expect("it has an instruction");
        pairing.delivered += pairing.attempted.take().unwrap_or(remainder);
        (pairing.parts, pairing.split_at) = (pairing.parts + 1, None);
        if record.remainder() == 0 {
            record.state = InstructionState::Settled;
        }
        self.instruct_remainder(key, record, None, now)
    }

    fn offer_of(
        &self,
        case: &InstructionKey,
    ) -> Result<Option<(OfferKey, OfferRecord)>, StoreError> {
        let Some(link) = crate::matching::offer_link(&self.db, case)? else { return Ok(None) };
        let key = (case.0.clone(), link.serial);
        Ok(OFFERS.get(&self.db, &key)?.map(|record| (key, record)))
    }
}

/// `None` unless both offers allow a part of that quantity.
fn legs_of_part(record: &OfferRecord, quantity: u64) -> Option<Vec<Leg>> {
    record.least_part().filter(|least| *least <= quantity)?;
    record.instruction(quantity).map(|it| it.legs)
}
