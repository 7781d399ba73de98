//! The streams of changes that each party has. They are numbered, followed and pruned alike.

use ledger::{InstructionChange, OfferStatus, Offset, Party};
use store::{Read, StoreError};

use crate::state::schema::{
    CHANGE_COUNTS, CHANGES, CHANGES_PRUNED, OFFER_CHANGES, OFFER_CHANGES_PRUNED, OFFER_COUNTS,
};
use crate::state::table::{Row, Table};

pub trait Change: Row {
    const ROWS: Table<(Party, u64), Self>;
    const PRUNED: Table<Party, (u64, Offset)>;

    fn count(db: &dyn Read, party: &Party) -> Result<u64, StoreError>;

    fn offset(&self) -> Offset;
}

impl Change for InstructionChange {
    const ROWS: Table<(Party, u64), Self> = CHANGES;
    const PRUNED: Table<Party, (u64, Offset)> = CHANGES_PRUNED;

    fn count(db: &dyn Read, party: &Party) -> Result<u64, StoreError> {
        Ok(CHANGE_COUNTS.get(db, party)?.unwrap_or_default())
    }

    fn offset(&self) -> Offset {
        self.offset
    }
}

impl Change for OfferStatus {
    const ROWS: Table<(Party, u64), Self> = OFFER_CHANGES;
    const PRUNED: Table<Party, (u64, Offset)> = OFFER_CHANGES_PRUNED;

    fn count(db: &dyn Read, party: &Party) -> Result<u64, StoreError> {
        Ok(OFFER_COUNTS.get(db, party)?.unwrap_or_default().changes)
    }

    fn offset(&self) -> Offset {
        self.offset
    }
}
