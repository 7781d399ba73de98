//! The changes in a party's stream of offers, as they are stored.
//!
//! An offer changes three or four times, and its terms never do. They stay in its record for ever, so a change of a
//! party's own offer leaves them out.

use ledger::{Controls, InstructionState, Obstacle, Offer, OfferStatus, Offset, Party, Reference};
use serde::{Deserialize, Serialize};
use store::{Read, StoreError};

use crate::state::schema::{OFFERS, OfferRecord, REFERENCES, Serial, Stance};

#[derive(Clone, Serialize, Deserialize)]
pub enum StoredOfferChange {
    /// Of an alleged offer, which leaves no record, or from before format 8.
    Whole(Box<OfferStatus>),
    Own(OfferProgress),
}

/// All that a party is shown of its own offer, and that can change.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct OfferProgress {
    offset: Offset,
    number: u64,
    /// The record is found by this, since twins that have differed may yet number their offers afresh.
    reference: Reference,
    /// From `offset` to the settle-by time.
    left_us: i64,
    controls: Controls,
    state: InstructionState,
    waiting_for: Vec<Obstacle>,
    is_cancel_requested: bool,
    /// How many parts have settled, and their quantity. Once one has, the offer keeps its pairing.
    parts: u8,
    delivered: u64,
}

impl StoredOfferChange {
    pub fn offset(&self) -> Offset {
        match self {
            Self::Whole(status) => status.offset,
            Self::Own(progress) => progress.offset,
        }
    }

    pub fn into_status(self, db: &dyn Read, party: &Party) -> Result<OfferStatus, StoreError> {
        let progress = match self {
            Self::Whole(status) => return Ok(*status),
            Self::Own(progress) => progress,
        };
        let lost = || StoreError::Damaged("the offer of a change is gone".into());
        let serial = REFERENCES.get(db, &(party.clone(), progress.reference.clone()))?;
        let record = OFFERS.get(db, &(party.clone(), serial.ok_or_else(lost)?))?;
        Ok(progress.into_status(&record.ok_or_else(lost)?))
    }
}

impl OfferProgress {
    pub fn of(record: &OfferRecord, serial: Serial, offset: Offset) -> Self {
        let Offer { reference, terms, settle_by, controls, .. } = &record.offer;
        let mut waiting_for = Vec::new();
        if !record.state.is_final() {
            waiting_for.clone_from(&record.waiting_for);
            if let Some(pairing) = &record.pairing {
                let they_ask = pairing.their_stance.1 == Stance::AsksToCancel;
                let asks =
                    [(record.is_cancel_requested, &terms.party), (they_ask, &terms.counterparty)];
                let askers = asks.into_iter().filter_map(|(asks, party)| asks.then_some(party));
                waiting_for.extend(askers.cloned().map(Obstacle::CancelRequested));
            }
        }
        Self {
            offset,
            number: serial.0,
            reference: reference.clone(),
            left_us: settle_by.0.wrapping_sub(offset.0).cast_signed(),
            controls: *controls,
            state: record.state,
            waiting_for,
            is_cancel_requested: record.is_cancel_requested,
            parts: record.pairing.as_ref().map_or(0, |it| it.parts),
            delivered: record.delivered(),
        }
    }

    /// The offer's `record` may be from any later time.
    pub fn into_status(self, record: &OfferRecord) -> OfferStatus {
        let Offer { terms, tolerance, min_partial, note, .. } = &record.offer;
        let settlements = (record.pairing.iter())
            .flat_map(|pairing| (1..=self.parts).map(|part| pairing.id.trade_key(terms, part)));
        OfferStatus {
            offset: self.offset,
            number: self.number,
            settlements: settlements.collect(),
            reference: Some(self.reference),
            note: note.clone(),
            terms: terms.clone(),
            tolerance: *tolerance,
            min_partial: *min_partial,
            settle_by: Offset(self.offset.0.wrapping_add_signed(self.left_us)),
            controls: self.controls,
            state: self.state,
            waiting_for: self.waiting_for,
            is_failing: false,
            is_cancel_requested: self.is_cancel_requested,
            is_withdrawn: false,
            settled_quantity: self.delivered,
            settled_cash: record.agreed_terms().cash_for(self.delivered),
            near_misses: Vec::new(),
            counterparty_settle_by: None,
        }
    }
}
