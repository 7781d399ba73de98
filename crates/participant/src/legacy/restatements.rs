//! Replicas that [have drifted apart](super::census) tell each other how their offers stand.
//!
//! **Invariant:** no hold, request to cancel or earlier settle-by time that one of them has is lost. Each merges
//! what it reads into its own row, field by field and towards the stricter, and owes a restatement until the log
//! has one with all that it has. Merging only goes one way, so this ends, and in any order with the same controls.
//!
//! A match or a settlement cannot be merged. An offer that differs in those is *disputed*, and is put on hold.
//! One that differs only in its amendments is named too, since no replica can tell which of those were meant for
//! another offer. One that does not differ is left alone: its party may have amended it since it was restated.

use std::time::Duration;

use base::Bound;
use ledger::{Controls, Offset};
use store::{Read, StoreError};

use crate::core::Step;
use crate::core::offer::life_cycle::{case_of, offer_key};
use crate::offer_notice::{OfferChange, Restatement};
use crate::state::schema::{
    DISPUTED_OFFERS, OFFER_FATES, OFFERS, OPEN_OFFERS, OfferFate, OfferKey, OfferRecord, POSITION,
    UNSTATED_OFFERS,
};

/// How long the alarm stands for a merge, which may itself have ended the offer.
const MERGE_IS_NAMED_FOR: Duration = Duration::from_secs(24 * 3600);
/// In one round.
const MAX_RESTATEMENTS: Bound = Bound::window(64, 1);

impl Step<'_> {
    /// For the offset at which the replicas are found to differ. Their fates are compared as of there.
    pub(super) fn owe_restatement(&mut self, record: &OfferRecord) {
        if !record.state.is_final() || record.offer.controls.revision > 0 {
            let name = (record.offer.terms.party.clone(), record.offer.reference.clone());
            OFFER_FATES.put(&mut self.db, &name, &OfferFate::of(record));
            UNSTATED_OFFERS.put(&mut self.db, &name, &());
            self.instructions.reminders.wake();
        }
    }

    pub(super) fn on_restatement(
        &mut self,
        stated: &Restatement,
        now: Offset,
    ) -> Result<(), StoreError> {
        let name = &stated.name;
        let Some(key) = offer_key(&self.db, name)? else { return Ok(()) };
        let Some(record) = OFFERS.get(&self.db, &key)? else { return Ok(()) };
        let Restatement { fate, standing, .. } = restatement(&self.db, &record)?;
        if fate == stated.fate {
            if merged(stated.standing, standing) == stated.standing {
                UNSTATED_OFFERS.delete(&mut self.db, name);
            }
            self.instructions.reminders.wake();
            return Ok(());
        }
        // An offer that had ended has no row yet, and the merge would hide how it stood.
        OFFER_FATES.put(&mut self.db, name, &fate);
        self.update_offer(&key, now, |step, record| step.merge(record, stated.standing, now))?;
        let Some(record) = OFFERS.get(&self.db, &key)? else { return Ok(()) };
        let own = restatement(&self.db, &record)?;
        let has_ended_alike =
            record.state.is_final() && record.delivered() == stated.fate.delivered;
        let known = DISPUTED_OFFERS.get(&self.db, name)?.unwrap_or_default();
        let mut dispute = known;
        dispute.is_about_outcome |= !fate.has_outcome_of(stated.fate) && !has_ended_alike;
        if fate.standing != stated.fate.standing {
            dispute.merged_at.get_or_insert(now);
        }
        if dispute != known {
            DISPUTED_OFFERS.put(&mut self.db, name, &dispute);
        }
        if dispute.is_about_outcome && !known.is_about_outcome && !record.state.is_final() {
            let mut held = own.standing;
            held.controls.is_held = true;
            self.update_offer(&key, now, |step, record| step.merge(record, held, now))?;
        }
        if dispute != known || merged(stated.standing, own.standing) != stated.standing {
            UNSTATED_OFFERS.put(&mut self.db, name, &());
        } else if fate.has_outcome_of(stated.fate) {
            UNSTATED_OFFERS.delete(&mut self.db, name);
        }
        self.instructions.reminders.wake();
        Ok(())
    }

    pub(super) fn merge(
        &mut self,
        record: &mut OfferRecord,
        other: OfferChange,
        now: Offset,
    ) -> Result<(), StoreError> {
        let own = OfferChange::standing(record);
        let change = merged(own, other);
        let is_news = change != own && !record.state.is_final();
        change.apply_to(record);
        match case_of(record).filter(|_| is_news) {
            Some(case) => self.on_controls_amended(&case, &change.amendment(), now),
            None => Ok(()),
        }
    }
}

fn restatement(db: &dyn Read, record: &OfferRecord) -> Result<Restatement, StoreError> {
    let name = (record.offer.terms.party.clone(), record.offer.reference.clone());
    // An offer without a row had ended by then.
    let fate = OFFER_FATES.get(db, &name)?.unwrap_or(OfferFate::of(record));
    Ok(Restatement { name, standing: OfferChange::standing(record), fate })
}

/// The next of those that this replica owes.
pub(super) fn unstated(db: &dyn Read) -> Result<Vec<Restatement>, StoreError> {
    let mut stated = Vec::new();
    for row in UNSTATED_OFFERS.with_prefix(db, &()).take(MAX_RESTATEMENTS.get()) {
        let record = offer_key(db, &row?.0)?.map(|key| OFFERS.get(db, &key)).transpose()?;
        stated.extend(record.flatten().map(|it| restatement(db, &it)).transpose()?);
    }
    Ok(stated)
}

fn merged(own: OfferChange, other: OfferChange) -> OfferChange {
    OfferChange {
        controls: Controls {
            is_held: own.controls.is_held || other.controls.is_held,
            priority: own.controls.priority.min(other.controls.priority),
            revision: own.controls.revision.max(other.controls.revision),
            ..own.controls
        },
        settle_by: own.settle_by.min(other.settle_by),
        is_cancel_requested: own.is_cancel_requested || other.is_cancel_requested,
    }
}

/// The disputed offers, and whether each still calls for the alarm.
pub(crate) fn disputes(db: &dyn Read) -> Result<Vec<(OfferKey, bool)>, StoreError> {
    let mut found = Vec::new();
    let now = POSITION.get(db, &())?.map_or(Offset::ZERO, |(_, position)| position.offset);
    for row in DISPUTED_OFFERS.with_prefix(db, &()) {
        let (name, dispute) = row?;
        if let Some(key) = offer_key(db, &name)? {
            let is_current = dispute.is_about_outcome && OPEN_OFFERS.get(db, &key)?.is_some()
                || dispute.merged_at.is_some_and(|at| now < at.plus(MERGE_IS_NAMED_FOR));
            found.push((key, is_current));
        }
    }
    Ok(found)
}
