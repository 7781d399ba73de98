//! What the life of one instruction does to the core's memory, which all trades share.
//!
//! None of it gives an answer. So a helper can put it on a list, which the core works through in the log's order.

use std::ops::Range;

use ledger::{InstructionChange, Offset, Party};
use store::StoreError;

use crate::core::Step;
use crate::core::memory::Instructions;
use crate::core::offer::tallies::Tallies;
use crate::core::trade::bookkeeper::Entry;
use crate::state::schema::{
    Expiry, InstructionKey, InstructionRecord, OfferKey, Rank, Resource, Shortfall, WaitKey,
};

pub enum Consequence {
    SetTimer(Expiry),
    ClearTimer(Expiry),
    /// The case next has something to send at that offset, if at all.
    Due(InstructionKey, Option<Offset>),
    /// The range is the first half of the instruction's time.
    JoinWaitlist(Resource, WaitKey, Range<Offset>),
    LeaveWaitlist(Resource, WaitKey),
    Released {
        case: InstructionKey,
        lack: Box<Shortfall>,
        rank: Option<Rank>,
        now: Offset,
    },
    Attempted(InstructionKey),
    AdviceOwed(OfferKey, Offset),
    Decided {
        case: InstructionKey,
        /// If it allows netting, this is when it was filed.
        netting_since: Option<Offset>,
        requested_at: Offset,
        now: Offset,
    },
}

/// What a helper has left for the core to do.
#[derive(Default)]
pub struct Postponed {
    pub(super) consequences: Vec<Consequence>,
    /// These go straight to the bookkeeper.
    pub(super) changes: Vec<(Party, InstructionChange)>,
    pub(super) tallies: Tallies,
    for_netting: Vec<(InstructionKey, InstructionRecord, bool, Offset)>,
}

impl Step<'_> {
    pub(crate) fn in_order(&mut self, consequence: Consequence) {
        match &mut self.postponed {
            Some(postponed) => postponed.consequences.push(consequence),
            None => self.bring_about(&consequence),
        }
    }

    /// Gives the change the next number in the party's stream.
    pub(crate) fn add_change(
        &mut self,
        party: &Party,
        change: &InstructionChange,
    ) -> Result<(), StoreError> {
        if let Some(postponed) = &mut self.postponed {
            postponed.changes.push((party.clone(), change.clone()));
            return Ok(());
        }
        self.book(Entry::Changed(party.clone(), change.clone()))
    }

    /// Shows a record to the search for batches. `others_are_ready` is as in its assessment.
    pub(crate) fn show_to_netting(
        &mut self,
        case: &InstructionKey,
        life: &InstructionRecord,
        others_are_ready: bool,
        now: Offset,
    ) -> Result<(), StoreError> {
        if let Some(postponed) = &mut self.postponed {
            postponed.for_netting.push((case.clone(), life.clone(), others_are_ready, now));
            return Ok(());
        }
        self.instructions.scheduler.netting.book.observe(
            &self.db,
            self.context,
            (case, life),
            others_are_ready,
            now,
        )
    }

    pub(super) fn make_up_for(&mut self, postponed: &Postponed) -> Result<(), StoreError> {
        postponed.consequences.iter().for_each(|it| self.bring_about(it));
        for (case, life, others_are_ready, now) in &postponed.for_netting {
            self.show_to_netting(case, life, *others_are_ready, *now)?;
        }
        Ok(())
    }

    fn bring_about(&mut self, consequence: &Consequence) {
        let Instructions { expiries, scheduler, .. } = &mut *self.instructions;
        match consequence {
            Consequence::SetTimer(expiry) => expiries.insert(expiry.clone()),
            Consequence::ClearTimer(expiry) => expiries.remove(expiry),
            Consequence::Due(case, due) => scheduler.set(case, *due),
            Consequence::JoinWaitlist(resource, place, first_half) => {
                scheduler.waitlists.join(resource.clone(), place.clone(), first_half.clone())
            }
            Consequence::LeaveWaitlist(resource, place) => {
                scheduler.waitlists.leave(resource, place)
            }
            Consequence::Released { case, lack, rank, now } => {
                scheduler.waitlists.on_release(case, lack, *rank, *now)
            }
            Consequence::AdviceOwed(key, now) => self.offers.outbox.push(key, *now),
            Consequence::Attempted(case) => scheduler.waitlists.on_attempt(case),
            Consequence::Decided { case, netting_since, requested_at, now } => {
                scheduler.waitlists.on_outcome(case, *netting_since, *requested_at, *now)
            }
        }
    }
}
