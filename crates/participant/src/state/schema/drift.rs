//! The rows with which replicas compare their offers at the upgrade from format 5, and come to agree.

use ledger::{Offset, Party, Reference};
use serde::{Deserialize, Serialize};

use crate::state::schema::{OfferChange, OfferId, OfferRecord};

/// Unlike an offer's number, this is the same at every replica whatever else they have stored.
pub type OfferName = (Party, Reference);

/// What one replica had at the offset of the upgrade.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Census {
    pub digest: [u8; 32],
    /// No party's offer had a higher number.
    pub last_number: u64,
}

/// What has become of an offer.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct OfferFate {
    pub pairing: Option<OfferId>,
    pub delivered: u64,
    pub is_final: bool,
    pub standing: OfferChange,
}

impl OfferFate {
    pub fn of(record: &OfferRecord) -> Self {
        let pairing = record.pairing.as_ref().map(|it| it.id);
        let (is_final, standing) = (record.state.is_final(), OfferChange::standing(record));
        Self { pairing, delivered: record.delivered(), is_final, standing }
    }

    /// Whether they agree in all that no amendment can change.
    pub fn has_outcome_of(self, other: Self) -> bool {
        Self { standing: other.standing, ..self } == other
    }
}

/// How an offer has differed at a twin.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OfferDispute {
    /// The twin has matched, settled or ended it otherwise.
    pub is_about_outcome: bool,
    /// When it turned out that the twin had other amendments.
    pub merged_at: Option<Offset>,
}

/// What a replica's journal has taken back of an offer, beyond what its store had at the upgrade.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Missed {
    /// The last that those changes took.
    pub revision: u32,
    pub holds: bool,
    pub cancels: bool,
    pub settle_by: Offset,
}

impl Missed {
    pub const NOTHING: Self =
        Self { revision: 0, holds: false, cancels: false, settle_by: Offset::MAX };

    /// The stricter of the two, field by field.
    pub fn with(self, other: Self) -> Self {
        Self {
            revision: self.revision.max(other.revision),
            holds: self.holds || other.holds,
            cancels: self.cancels || other.cancels,
            settle_by: self.settle_by.min(other.settle_by),
        }
    }

    pub fn restricts(self, record: &OfferRecord) -> bool {
        self.cancels && !record.is_cancel_requested
            || self.holds && !record.offer.controls.is_held
            || self.settle_by < record.offer.settle_by
    }
}
