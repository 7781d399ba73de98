//! Holds, cancellations and earlier deadlines that a replica confirmed under format 5, and that its store lacks.
//!
//! Format 5 names an offer by its number, so a replica that read the log again could apply a change to another offer.
//! But it also kept a journal of these *retractions*, by reference. A replica logs what its store has missed of those
//! before it answers the [roll call](super::roll_call), so no such offer settles first.

use std::collections::BTreeMap;

use base::Bound;
use ledger::{Amendment, InstructionState, Instrument, Offset, Party, Reference, TradeKey};
use serde::{Deserialize, Serialize};
use store::{Read, StoreError};

use crate::Context;
use crate::core::Step;
use crate::core::offer::life_cycle::offer_key;
use crate::state::schema::{
    DISPUTED_OFFERS, MADE_UP, Missed, OFFERS, OPEN_OFFERS, OfferChange, OfferName, OfferRecord,
    REVISIONS_AT_UPGRADE,
};

/// In one round.
const MAX_MISSED: Bound = Bound::window(64, 1);

/// An entry of the journal, as format 5 wrote it.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Retraction {
    pub at: Offset,
    pub party: Party,
    pub of: Consent,
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Consent {
    Mandates {
        grantee: Party,
        instruments: Vec<Instrument>,
    },
    Instruction(TradeKey),
    Restricted(TradeKey, Amendment),
    /// With whether it is a request to cancel. One that changes nothing says that the offer has ended as cancelled,
    /// and one with a priority that a request was withdrawn.
    Offer(Reference, (Amendment, bool)),
}

/// Each offer's retractions, oldest first, for as long as the log may lack one.
pub struct Journal(BTreeMap<OfferName, Vec<(Offset, Amendment, bool)>>);

impl Journal {
    pub fn new(mut all: Vec<Retraction>) -> Self {
        all.sort();
        all.dedup();
        let mut by_offer = BTreeMap::<_, Vec<_>>::new();
        for Retraction { at, party, of } in all {
            if let Consent::Offer(
                reference,
                (amendment @ Amendment { priority: None, .. }, cancels),
            ) = of
            {
                by_offer.entry((party, reference)).or_default().push((at, amendment, cancels));
            }
        }
        Self(by_offer)
    }

    /// The next of those that the log has yet to have.
    pub fn missed(
        &mut self,
        db: &dyn Read,
        context: &Context,
    ) -> Result<Vec<(OfferName, Missed)>, StoreError> {
        let (mut found, mut done) = (Vec::new(), Vec::new());
        for (name, retractions) in &self.0 {
            match missed_by(db, context, name, retractions)? {
                Some(missed) => found.push((name.clone(), missed)),
                None => done.push(name.clone()),
            }
            if found.len() == MAX_MISSED.get() {
                break;
            }
        }
        done.iter().for_each(|name| _ = self.0.remove(name));
        Ok(found)
    }
}

/// A retraction counts if the offer had had too few changes by the upgrade for its party to have undone it.
fn missed_by(
    db: &dyn Read,
    context: &Context,
    name: &OfferName,
    retractions: &[(Offset, Amendment, bool)],
) -> Result<Option<Missed>, StoreError> {
    let record = offer_key(db, name)?.map(|key| OFFERS.get(db, &key)).transpose()?.flatten();
    let matters = |it: &OfferRecord| !it.state.is_final() || it.state == InstructionState::Settled;
    let Some(record) = record.filter(matters) else { return Ok(None) };
    let unlisted = if record.state.is_final() { record.offer.controls.revision } else { 0 };
    let reached = REVISIONS_AT_UPGRADE.get(db, name)?.unwrap_or(unlisted);
    let (mut missed, mut count, mut has_ended) = (Missed::NOTHING, 0, false);
    for (at, amendment, cancels) in retractions {
        if context.abandoned.iter().any(|it| it.contains(*at) || it.doubts(*at)) {
            continue;
        }
        if *amendment == Amendment::default() && !cancels {
            has_ended = true;
            continue;
        }
        // The first release of format 5 did not record which revision a change took.
        count += u32::from(amendment.if_revision.is_none());
        let revision = amendment.if_revision.unwrap_or(count);
        if reached < revision {
            let holds = *cancels || amendment.hold == Some(true);
            let settle_by = amendment.settle_by.unwrap_or(Offset::MAX);
            // A request to cancel that a later change may have withdrawn comes back as a hold, which its party can lift.
            missed = Missed { cancels: false, ..missed }.with(Missed {
                revision,
                holds,
                cancels: *cancels,
                settle_by,
            });
        }
    }
    (missed.holds, missed.cancels) = (missed.holds || has_ended, missed.cancels || has_ended);
    let made_up = MADE_UP.get(db, name)?.unwrap_or(Missed::NOTHING);
    Ok((missed.restricts(&record) && made_up.with(missed) != made_up).then_some(missed))
}

impl Step<'_> {
    /// For the offset of the upgrade, since a later amendment must not hide that one is missing.
    pub(super) fn note_revisions(&mut self) -> Result<(), StoreError> {
        let open: Vec<_> = OPEN_OFFERS.with_prefix(&self.db, &()).collect::<Result<_, _>>()?;
        for (key, ()) in open {
            if let Some(OfferRecord { offer, .. }) = OFFERS.get(&self.db, &key)?
                && offer.controls.revision > 0
            {
                let name = (key.0, offer.reference);
                REVISIONS_AT_UPGRADE.put(&mut self.db, &name, &offer.controls.revision);
            }
        }
        Ok(())
    }

    /// Each counts once, so a late copy undoes no release.
    pub(super) fn on_missed(
        &mut self,
        (name, missed): &(OfferName, Missed),
        now: Offset,
    ) -> Result<(), StoreError> {
        self.instructions.reminders.wake();
        let made_up = MADE_UP.get(&self.db, name)?.unwrap_or(Missed::NOTHING);
        let key = offer_key(&self.db, name)?.filter(|_| made_up.with(*missed) != made_up);
        let Some(key) = key else { return Ok(()) };
        MADE_UP.put(&mut self.db, name, &made_up.with(*missed));
        let mut dispute = DISPUTED_OFFERS.get(&self.db, name)?.unwrap_or_default();
        dispute.merged_at.get_or_insert(now);
        DISPUTED_OFFERS.put(&mut self.db, name, &dispute);
        self.update_offer(&key, now, |step, record| {
            let mut change = OfferChange::standing(record);
            (change.controls.is_held, change.controls.revision) = (missed.holds, missed.revision);
            (change.settle_by, change.is_cancel_requested) =
                (missed.settle_by.max(now), missed.cancels);
            if record.state.is_final() { Ok(()) } else { step.merge(record, change, now) }
        })
    }
}
