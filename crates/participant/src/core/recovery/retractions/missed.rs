//! Retractions that a replica once reported, and that its store lacks although the log was not given up.
//!
//! Format 5 names an offer by its number, so a replica that read the log again could apply a change to another offer.

use std::collections::{BTreeMap, BTreeSet};

use ledger::InstructionState;
use store::StoreError;

use super::{Asker, Consent, OFFER_ENDED, Retraction};
use crate::Participant;
use crate::state::schema::{OFFERS, OfferKey, REFERENCES};

impl Participant {
    /// The open or settled offers that lack one of the `reported` retractions, and have had too few changes for their
    /// parties to have undone it.
    pub fn offers_that_missed(
        &self,
        reported: &BTreeSet<Retraction>,
    ) -> Result<BTreeSet<OfferKey>, StoreError> {
        let (db, mut counts, mut found) = (self.state.snapshot(), BTreeMap::new(), BTreeSet::new());
        for Retraction { at, party, of } in reported {
            let is_read = *at <= self.position().offset
                && !self.context.abandoned.iter().any(|it| it.contains(*at));
            if let Consent::Offer(reference, change @ (amendment, cancels)) = of
                && is_read
                && *change != OFFER_ENDED
                && Asker::of(change).is_none()
                && let Some(serial) = REFERENCES.get(&*db, &(party.clone(), reference.clone()))?
                && let key = (party.clone(), serial)
                && let Some(record) = OFFERS.get(&*db, &key)?
            {
                let (count, offer) = (counts.entry(key.clone()).or_insert(0), &record.offer);
                *count += 1;
                let lacks_it = *cancels && !record.is_cancel_requested
                    || amendment.restriction(offer.controls, offer.settle_by).is_some();
                let matters = !record.state.is_final() || record.state == InstructionState::Settled;
                found.extend(
                    (lacks_it && matters && offer.controls.revision < *count).then_some(key),
                );
            }
        }
        Ok(found)
    }
}
