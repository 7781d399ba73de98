//! What participants tell each other, and themselves, about offers.

use std::hash::BuildHasher;

use commit::codec::decode;
use ledger::{Amendment, Controls, Offer, Offset, Party, TradeKey};
use seal::Release;
use serde::{Deserialize, Serialize};
use store::{Read, StoreError};

pub use crate::state::schema::OfferChange;
use crate::state::schema::{
    Advice, Census, Disclosure, Missed, OFFER_ALLOWANCES, OfferAllowance, OfferFate, OfferId,
    OfferKey, OfferName, OfferRecord,
};
use crate::{Context, Notice};

#[derive(Clone, Serialize, Deserialize)]
pub enum OfferNotice {
    /// From a party's host to itself. An offer to deliver goes with its advice, unless this node hosts the
    /// counterparty too, and with its contribution if it has a release.
    Made { offer: Offer, id: OfferId, release: Option<Release> },
    /// Format 5's form of [`Self::ChangedByName`].
    Changed { key: OfferKey, change: OfferChange, told: Option<Disclosure>, barrier: Option<u64> },
    /// From a party's host to its counterparty's. With `asks`, it wants the matching offer alleged again.
    Advice { advice: Advice, asks: bool },
    /// Format 5's form of [`Self::AdvisedByName`].
    Advised { key: OfferKey, told: Disclosure },
    /// From a deliverer's host to itself and to the receiver's, with its contribution for that quantity.
    Part { from: Party, key: TradeKey, quantity: u64, release: Release },
    /// From a party's host to itself. `told` is what the advice that goes with it discloses.
    /// `barrier` is its nonce.
    ChangedByName {
        name: OfferName,
        change: OfferChange,
        told: Option<Disclosure>,
        barrier: Option<u64>,
        /// With what the offer was paired when the change was made.
        pairing: Option<OfferId>,
    },
    /// From a party's host to itself, with an advice that it owed.
    AdvisedByName { name: OfferName, told: Disclosure },
    /// From a replica to its member, after the upgrade from format 5.
    Census(Census),
    /// The same, if two of those have differed.
    Restated(Vec<Restatement>),
    /// From a party's host to itself, in place of the offer that it has cancelled.
    Closure(OfferName),
    /// [`Self::Made`], with the party's note. One without a note takes this form too, so that sizes do not tell.
    MadeWithNote { offer: Offer, id: OfferId, release: Option<Release>, note: ledger::OfferNote },
    /// From a replica to its member: it has logged all that this many different censuses have called for.
    Present { replica: u8, censuses: u64 },
    /// The same, before that: what its journal of format 5 has, and its store lacks.
    Missed(Vec<(OfferName, Missed)>),
}

impl OfferNotice {
    /// What it has in common with the other messages of its trade, if it is of a kind that every trade brings. The
    /// receiver's node knows the trade only by its terms until it has paired the two offers.
    pub(crate) fn hash_of_trade(&self, hasher: &impl BuildHasher) -> Option<u64> {
        let terms = match self {
            Self::MadeWithNote { offer, id, .. } if offer.terms.delivers() => {
                return Some(hasher.hash_one(id.trade_key(&offer.terms, 1)));
            }
            Self::MadeWithNote { offer, .. } => &offer.terms,
            Self::Advice { advice, .. } => &advice.terms,
            _ => return None,
        };
        let quantity = terms.quantity.get();
        Some(hasher.hash_one((terms.deliverer(), terms.receiver(), &terms.instrument, quantity)))
    }

    pub(crate) fn has_particulars(&self) -> bool {
        match self {
            Self::Made { offer: Offer { terms, .. }, .. }
            | Self::Advice { advice: Advice { terms, .. }, .. } => !terms.particulars.is_empty(),
            _ => false,
        }
    }
}

/// How an offer stands at one replica.
#[derive(Clone, Serialize, Deserialize)]
pub struct Restatement {
    pub name: OfferName,
    pub standing: OfferChange,
    pub fate: OfferFate,
}

impl From<OfferNotice> for Notice {
    fn from(notice: OfferNotice) -> Self {
        Self::Offer(notice.into())
    }
}

impl OfferChange {
    /// It leaves the deadline as it is when the change is sequenced, since a new calendar may have moved it.
    pub(crate) const SAME_DEADLINE: Offset = Offset::ZERO;

    /// `None` if the offer is like that already. Lifting the hold withdraws a request to cancel.
    pub(crate) fn new(record: &OfferRecord, amendment: &Amendment, cancels: bool) -> Option<Self> {
        let standing @ Self { controls, settle_by, .. } = Self::standing(record);
        let hold = cancels || amendment.hold.unwrap_or(controls.is_held);
        let priority = amendment.priority.unwrap_or(controls.priority);
        let change = Self {
            controls: Controls {
                is_held: hold,
                priority,
                until: amendment.apply(controls).until,
                ..controls
            },
            settle_by: amendment.settle_by.unwrap_or(settle_by),
            is_cancel_requested: cancels || hold && record.is_cancel_requested,
        };
        (change != standing).then_some(change)
    }

    /// The amendment that leads to it, whatever an instruction has now.
    pub(crate) fn amendment(self) -> Amendment {
        let (hold, priority) = (Some(self.controls.is_held), Some(self.controls.priority));
        Amendment {
            hold,
            priority,
            settle_by: Some(self.settle_by),
            until: self.controls.until,
            if_revision: None,
        }
    }

    /// What it takes back of the party's consent, if anything, and whether it is a request to cancel.
    pub(crate) fn retraction(self, record: &OfferRecord) -> Option<(Amendment, bool)> {
        let restriction =
            self.amendment().restriction(record.offer.controls, record.offer.settle_by);
        let cancels = self.is_cancel_requested && !record.is_cancel_requested;
        (cancels || restriction.is_some()).then(|| (restriction.unwrap_or_default(), cancels))
    }

    pub(crate) fn apply_to(self, record: &mut OfferRecord) {
        // A new calendar may have moved the date while the change was on its way.
        let Controls { settle_from, settle_on, .. } = record.offer.controls;
        let controls = Controls { settle_from, settle_on, ..self.controls };
        (record.offer.controls, record.offer.settle_by) = (controls, self.settle_by);
        record.is_cancel_requested = self.is_cancel_requested;
    }
}

/// Whether this is an offer to receive, and the node may have had no room for the one that matches it.
pub(crate) fn asks(
    db: &dyn Read,
    context: &Context,
    record: &OfferRecord,
    now: Offset,
) -> Result<bool, StoreError> {
    let terms = &record.offer.terms;
    match context.directory.host(&terms.counterparty) {
        Ok(host) if !terms.delivers() => {
            // The rest of that row changes with each of the member's offers, which must not void a helper's work.
            let dropped_until =
                |row: &[u8]| Some(decode::<OfferAllowance>(row).ok()?.dropped_until.0.into());
            OFFER_ALLOWANCES.has_at_least(db, &host, dropped_until, now.0.into())
        }
        _ => Ok(false),
    }
}
