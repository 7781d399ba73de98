//! Replicas that come straight from format 5 finish their [census](super::census), and log what their stores have
//! [missed](super::missed), before any votes on an earlier offer.
//!
//! **Invariant: no offer from before the upgrade settles until the log has all that each replica knows of it.** One
//! of them alone may have its hold or its cancellation. A replica answers the roll call once it has nothing left to log.
//! A census that differs gives all of them more, so it voids the answers so far.

use std::collections::BTreeSet;

use store::{Read, StoreError};

use super::missed::Journal;
use crate::core::Step;
use crate::matching::offer_link;
use crate::scheduler::News;
use crate::state::schema::{
    InstructionKey, LOGGED_CENSUSES, OFFER_COUNTS, OFFERS, ROLL_CALL, UNLOGGED_CENSUS,
    UNSTATED_OFFERS, UPGRADED_AT,
};
use crate::{Context, OfferNotice};

impl Step<'_> {
    pub(super) fn begin_roll_call(&mut self) -> Result<(), StoreError> {
        if OFFER_COUNTS.with_prefix(&self.db, &()).next().transpose()?.is_some() {
            ROLL_CALL.put(&mut self.db, &(), &BTreeSet::new());
            self.instructions.reminders.wake();
        }
        self.note_revisions()
    }

    pub(super) fn void_answers(&mut self) -> Result<(), StoreError> {
        if ROLL_CALL.get(&self.db, &())?.is_some() {
            ROLL_CALL.put(&mut self.db, &(), &BTreeSet::new());
        }
        self.instructions.reminders.wake();
        Ok(())
    }

    pub(super) fn on_answer(&mut self, replica: u8, censuses: u64) -> Result<(), StoreError> {
        let Some(mut answered) = ROLL_CALL.get(&self.db, &())? else { return Ok(()) };
        if censuses == census_count(&self.db)? {
            answered.insert(replica);
        }
        if answered.len() < self.context.replica_count() {
            ROLL_CALL.put(&mut self.db, &(), &answered);
        } else {
            ROLL_CALL.delete(&mut self.db, &());
            self.tell_scheduler(News::ForAll);
        }
        Ok(())
    }
}

pub fn awaits_answer(db: &dyn Read, context: &Context) -> Result<bool, StoreError> {
    Ok(ROLL_CALL.get(db, &())?.is_some_and(|it| !it.contains(&context.replica)))
}

/// What this replica has to answer now, if anything. It cannot until it has been given its `journal`.
pub(super) fn answer(
    db: &dyn Read,
    context: &Context,
    journal: Option<&mut Journal>,
) -> Result<Option<OfferNotice>, StoreError> {
    let is_asked = awaits_answer(db, context)?;
    let Some(journal) = journal.filter(|_| is_asked) else { return Ok(None) };
    let missed = journal.missed(db, context)?;
    if !missed.is_empty() {
        return Ok(Some(OfferNotice::Missed(missed)));
    }
    let is_due = UNLOGGED_CENSUS.get(db, &())?.is_none()
        && UNSTATED_OFFERS.with_prefix(db, &()).next().transpose()?.is_none();
    let censuses = census_count(db)?;
    Ok(is_due.then_some(OfferNotice::Present { replica: context.replica, censuses }))
}

/// Whether the instruction is that of an offer which must wait.
pub fn holds_up(
    db: &dyn Read,
    context: &Context,
    case: &InstructionKey,
) -> Result<bool, StoreError> {
    let Some(link) = offer_link(db, case)? else { return Ok(false) };
    // Governance may have removed the replica that never answered.
    if ROLL_CALL.get(db, &())?.is_none_or(|it| it.len() >= context.replica_count()) {
        return Ok(false);
    }
    let made_at = OFFERS.get(db, &(case.0.clone(), link.serial))?.map(|it| it.made_at);
    Ok(made_at < UPGRADED_AT.get(db, &())?)
}

fn census_count(db: &dyn Read) -> Result<u64, StoreError> {
    Ok(LOGGED_CENSUSES.get(db, &())?.map_or(0, |it| it.len() as u64))
}
