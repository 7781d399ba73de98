//! The rows with which replicas compare their offers at the upgrade from format 5, and come to agree.

use ledger::{Party, Reference};
use serde::{Deserialize, Serialize};

use crate::state::schema::{OfferId, OfferRecord};

/// Unlike an offer's number, this is the same at every replica whatever else they have stored.
pub type OfferName = (Party, Reference);

/// What one replica had at the offset of the upgrade.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Census {
    pub digest: [u8; 32],
    /// No party's offer had a higher number.
    pub last_number: u64,
}

/// What has become of an offer, as far as no amendment can change that.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct OfferFate {
    pub pairing: Option<OfferId>,
    pub delivered: u64,
    pub is_final: bool,
}

impl OfferFate {
    pub fn of(record: &OfferRecord) -> Self {
        let pairing = record.pairing.as_ref().map(|it| it.id);
        Self { pairing, delivered: record.delivered(), is_final: record.state.is_final() }
    }
}
