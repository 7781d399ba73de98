//! The streams of changes that each party has. They are numbered, followed and pruned alike.

use ledger::{InstructionChange, Offset, Party};
use store::{Read, StoreError};

use crate::state::schema::{
    CHANGE_COUNTS, CHANGES, CHANGES_PRUNED, EARLIER_OFFER_CHANGES, OFFER_CHANGES,
    OFFER_CHANGES_PRUNED, OFFER_COUNTS, StoredOfferChange,
};
use crate::state::table::{Row, Table};

/// A party, and the number of one of its changes.
pub type ChangeKey = (Party, u64);

pub trait Change: Row {
    const PRUNED: Table<Party, (u64, Offset)>;

    fn count(db: &dyn Read, party: &Party) -> Result<u64, StoreError>;

    fn get(db: &dyn Read, key: &ChangeKey) -> Result<Option<Self>, StoreError>;

    /// The party's changes from that one on.
    fn scan(
        db: &dyn Read,
        first: &ChangeKey,
    ) -> impl Iterator<Item = Result<(ChangeKey, Self), StoreError>>;

    fn offset(&self) -> Offset;
}

impl Change for InstructionChange {
    const PRUNED: Table<Party, (u64, Offset)> = CHANGES_PRUNED;

    fn count(db: &dyn Read, party: &Party) -> Result<u64, StoreError> {
        Ok(CHANGE_COUNTS.get(db, party)?.unwrap_or_default())
    }

    fn get(db: &dyn Read, key: &ChangeKey) -> Result<Option<Self>, StoreError> {
        CHANGES.get(db, key)
    }

    fn scan(
        db: &dyn Read,
        first: &ChangeKey,
    ) -> impl Iterator<Item = Result<(ChangeKey, Self), StoreError>> {
        CHANGES.between(db, first, &first.0)
    }

    fn offset(&self) -> Offset {
        self.offset
    }
}

impl Change for StoredOfferChange {
    const PRUNED: Table<Party, (u64, Offset)> = OFFER_CHANGES_PRUNED;

    fn count(db: &dyn Read, party: &Party) -> Result<u64, StoreError> {
        Ok(OFFER_COUNTS.get(db, party)?.unwrap_or_default().changes)
    }

    fn get(db: &dyn Read, key: &ChangeKey) -> Result<Option<Self>, StoreError> {
        match OFFER_CHANGES.get(db, key)? {
            None => Ok(EARLIER_OFFER_CHANGES.get(db, key)?.map(|it| Self::Whole(it.into()))),
            found => Ok(found),
        }
    }

    fn scan(
        db: &dyn Read,
        first: &ChangeKey,
    ) -> impl Iterator<Item = Result<(ChangeKey, Self), StoreError>> {
        let earlier = EARLIER_OFFER_CHANGES.between(db, first, &first.0);
        let earlier = earlier.map(|row| row.map(|(key, status)| (key, Self::Whole(status.into()))));
        earlier.chain(OFFER_CHANGES.between(db, first, &first.0))
    }

    fn offset(&self) -> Offset {
        self.offset()
    }
}
