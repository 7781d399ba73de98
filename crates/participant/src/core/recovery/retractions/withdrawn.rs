//! Requests to cancel that a lost history withdrew.
//!
//! **Invariant: two requests that never stood together do not cancel a trade by being made again.** A request comes back
//! as a mere hold if its party withdrew it, or if it would meet one that the counterparty had withdrawn.

use std::collections::{BTreeMap, BTreeSet};

use ledger::{Amendment, Offer, Offset, Party, Priority, Reference};

use super::{Consent, Retraction};
use crate::core::Effects;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Asker {
    Party,
    Counterparty,
}

impl Asker {
    /// No other retraction has a priority. A build of format 5 takes this for a change that takes nothing back.
    fn mark(self) -> (Amendment, bool) {
        let priority = Some(if self == Self::Party { Priority::Low } else { Priority::High });
        (Amendment { priority, ..Amendment::default() }, false)
    }

    /// Whose withdrawal a retraction stands for, if anybody's.
    pub(super) fn of(change: &(Amendment, bool)) -> Option<Self> {
        [Self::Party, Self::Counterparty].into_iter().find(|it| it.mark() == *change)
    }
}

impl Effects {
    pub(crate) fn note_withdrawn_request(&mut self, offer: &Offer, of: Asker, at: Offset) {
        self.note_offer_change(offer, of.mark(), at);
    }
}

/// The last withdrawal of each kind for each offer.
#[derive(Default)]
pub struct WithdrawnRequests(BTreeMap<(Party, Reference, Asker), Offset>);

impl WithdrawnRequests {
    pub fn among(all: &BTreeSet<Retraction>, is_lost: impl Fn(Offset) -> bool) -> Self {
        let withdrawals = all.iter().filter(|it| is_lost(it.at)).filter_map(|it| {
            let Consent::Offer(reference, change) = &it.of else { return None };
            Some(((it.party.clone(), reference.clone(), Asker::of(change)?), it.at))
        });
        Self(withdrawals.collect())
    }

    pub fn last(&self, party: &Party, reference: &Reference, by: Asker) -> Option<Offset> {
        self.0.get(&(party.clone(), reference.clone(), by)).copied()
    }
}
