//! Partial settlement: a deliverer that stays short releases what it has, and the rest follows under a new id.
//!
//! **Invariant: the parts of a trade add up to no more than its quantity, and to exactly its cash with the last.**
//! Each side's node approves a part only if it has the legs that it works out itself from the quantity, and
//! from what has settled before. It counts that quantity, and never what the other side has announced.

use std::time::Duration;

use base::version::Feature;
use ledger::{InstructionState, Leg, Obstacle, Offset, Party, TradeKey};
use seal::Release;
use store::StoreError;

use crate::core::Step;
use crate::matching::deliverable;
use crate::state::schema::{
    INSTRUCTION_RECORDS, InstructionKey, OFFER_LINKS, OFFERS, OPEN_OFFERS, OfferKey, OfferRecord,
    RELEASED_PARTS, Side,
};

/// A delivery that waits for a receipt has this long to settle whole.
const SPLIT_AFTER: Duration = Duration::from_secs(2);
/// A release that the receiver has not used is compared with the holdings at least this often.
const LONGEST_UNCHECKED: Duration = Duration::from_secs(60);

impl Step<'_> {
    /// Lets a deliverer release a part once it has been matched, due and unsettled for long enough.
    /// From then on the same timer looks after a release that the receiver has not used.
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
        let is_watched = self.has_current_parts()
            && INSTRUCTION_RECORDS.get(&self.db, case)?.is_some_and(|it| it.released.is_some());
        let span = now.since(record.made_at).min(record.offer.settle_by.since(now));
        let check_at = due_at.plus((span / 4).clamp(SPLIT_AFTER, LONGEST_UNCHECKED));
        let next = if may_split { check_at } else { due_at.plus(SPLIT_AFTER) };
        let split_at = &mut record.pairing.as_mut().expect("it has parts").split_at;
        *split_at = (is_waiting && (is_watched || !may_split)).then(|| split_at.unwrap_or(next));
        if split_at.take_if(|at| *at <= now).is_none() {
            return Ok(());
        }
        self.update_link(case, now, |link| link.part = part)?;
        if is_watched {
            *split_at = Some(check_at);
            self.void_unfunded_release(case, record, now)?;
        }
        Ok(())
    }

    /// For the offset of the upgrade, since format 5 keeps no timer for a release.
    pub(crate) fn watch_earlier_releases(&mut self, now: Offset) -> Result<(), StoreError> {
        let open = OPEN_OFFERS.with_prefix(&self.db, &()).collect::<Result<Vec<_>, _>>()?;
        let may_split = |it: OfferRecord| it.offer.terms.delivers() && it.least_part().is_some();
        for (key, ()) in open {
            if OFFERS.get(&self.db, &key)?.is_some_and(may_split) {
                self.update_offer(&key, now, |_, _| Ok(()))?;
            }
        }
        Ok(())
    }

    /// A receiver that cannot pay for what was released makes no attempt, though it might pay for what is there.
    fn void_unfunded_release(
        &mut self,
        case: &InstructionKey,
        record: &OfferRecord,
        now: Offset,
    ) -> Result<(), StoreError> {
        let released = RELEASED_PARTS.get(&self.db, case)?.unwrap_or(record.remainder());
        let held = deliverable(&self.db, self.context, record, now)?;
        if released <= held || legs_of_part(record, held).is_none() {
            return Ok(());
        }
        self.amend(case, now, |life| {
            (life.released, life.control.get_or_insert_default().extended_at) = (None, now);
        })
    }

    fn has_current_parts(&self) -> bool {
        self.context.protocol().allows(Feature::CurrentParts)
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
            let own = (from.clone(), key.clone());
            if self.has_current_parts() {
                RELEASED_PARTS.put(&mut self.db, &own, &quantity);
            }
            self.on_turn(&own, Some(release), now)?;
        }
        let case = (key.submitter.clone(), key.clone());
        let Some((_, record)) = self.offer_of(&case)? else { return Ok(()) };
        if record.offer.terms.counterparty != *from {
            return Ok(());
        }
        self.update_link(&case, now, |link| link.part = legs_of_part(&record, quantity))
    }

    /// An attempt at the case has these legs. If the case's offer may settle in parts, this returns what the party's
    /// side of that attempt must be: the part of that quantity, or else the whole. It also returns whether the legs
    /// deliver a part although the party has since got the whole.
    pub(crate) fn expect_part<'a>(
        &mut self,
        case: &InstructionKey,
        legs: impl Iterator<Item = &'a Leg>,
        now: Offset,
    ) -> Result<(Option<Side>, bool), StoreError> {
        let Some((key, mut record)) = self.offer_of(case)? else { return Ok((None, false)) };
        let quantity = quantity_in(&record, legs);
        let is_needless = self.has_current_parts()
            && record.offer.terms.delivers()
            && quantity < record.remainder()
            && deliverable(&self.db, self.context, &record, now)? == record.remainder();
        if record.least_part().is_none() {
            return Ok((None, is_needless));
        }
        let part = legs_of_part(&record, quantity);
        record.pairing.iter_mut().for_each(|it| it.attempted = part.as_ref().and(Some(quantity)));
        OFFERS.put(&mut self.db, &key, &record);
        let legs = part.or_else(|| legs_of_part(&record, record.remainder()));
        Ok((legs.map(|legs| Side::of(&legs, None)), is_needless))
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

fn quantity_in<'a>(record: &OfferRecord, mut legs: impl Iterator<Item = &'a Leg>) -> u64 {
    legs.find(|leg| leg.instrument == record.offer.terms.instrument)
        .map_or(0, |leg| leg.amount.get())
}
