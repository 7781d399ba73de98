//! Retractions that a replica once reported, and that its store lacks although the log was not given up.
//!
//! Format 5 names an offer by its number, so a replica that read the log again could apply a change to another offer.

use std::collections::{BTreeMap, BTreeSet};

use base::version::Feature;
use ledger::{Amendment, InstructionState};
use store::StoreError;

use super::{Asker, Consent, OFFER_ENDED, Retraction};
use crate::Participant;
use crate::state::schema::{OFFERS, OfferKey, REFERENCES};

impl Participant {
    /// Returns the open or settled offers that lack one of the `reported` retractions, and have had too few changes for
    /// their parties to have undone it. It makes those again, unless a twin could take an offer's number for another's.
    pub fn make_up_for_missed(
        &mut self,
        reported: &BTreeSet<Retraction>,
    ) -> Result<BTreeSet<OfferKey>, StoreError> {
        let missed = self.missed(reported)?;
        if self.context.protocol().allows(Feature::StableOffers)
            || self.context.replica_count() == 1
        {
            self.repetitions.add(missed.values().flat_map(|it| as_repeated(it)));
        }
        Ok(missed.into_keys().collect())
    }

    /// Each such offer with the reported revisions that it has not reached, oldest first.
    fn missed(
        &self,
        reported: &BTreeSet<Retraction>,
    ) -> Result<BTreeMap<OfferKey, Vec<Retraction>>, StoreError> {
        let (db, mut found) = (self.state.snapshot(), BTreeSet::new());
        let (mut all, mut counts) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::new());
        for retraction @ Retraction { at, party, of } in reported {
            let is_read = *at <= self.position().offset
                && !self.context.abandoned.iter().any(|it| it.contains(*at) || it.doubts(*at));
            if let Consent::Offer(reference, change @ (amendment, cancels)) = of
                && is_read
                && *change != OFFER_ENDED
                && Asker::of(change).is_none()
                && let Some(serial) = REFERENCES.get(&*db, &(party.clone(), reference.clone()))?
                && let key = (party.clone(), serial)
                && let Some(record) = OFFERS.get(&*db, &key)?
            {
                let (count, offer) = (counts.entry(key.clone()).or_insert(0), &record.offer);
                *count += u32::from(amendment.if_revision.is_none());
                // The first release of format 5 did not record which revision a change took.
                let if_revision = amendment.if_revision.or(Some(*count));
                if Some(offer.controls.revision) >= if_revision {
                    continue;
                }
                let change = (Amendment { if_revision, ..*amendment }, *cancels);
                let of = Consent::Offer(reference.clone(), change);
                all.entry(key.clone()).or_default().push(Retraction { of, ..retraction.clone() });
                let lacks_it = *cancels && !record.is_cancel_requested
                    || amendment.restriction(offer.controls, offer.settle_by).is_some();
                let matters = !record.state.is_final() || record.state == InstructionState::Settled;
                found.extend((lacks_it && matters).then_some(key));
            }
        }
        all.retain(|key, _| found.contains(key));
        Ok(all)
    }
}

/// A request to cancel that a later change may have withdrawn comes back as a hold, which its party can lift.
fn as_repeated(reported: &[Retraction]) -> Vec<Retraction> {
    let mut repeated = reported.to_vec();
    for earlier in repeated.iter_mut().rev().skip(1) {
        if let Consent::Offer(_, change @ (_, true)) = &mut earlier.of {
            *change = (Amendment { hold: Some(true), ..change.0 }, false);
        }
    }
    repeated
}
