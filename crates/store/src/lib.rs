//! An ordered key-value store: a log-structured merge tree, and a plain map to test it against.
//!
//! A write is atomic but not durable. The log is everyone's write-ahead log, so all that a node
//! needs of its disk is that after a crash it holds some prefix of the writes. For the same
//! reason a [`Transaction`] may wait in a [`StagedStore`], and be written with many others.

mod disk;
mod draft;
mod filter;
pub mod lsm;
mod memory;
mod overlay;
mod prefetch;
pub mod progress;
mod staged;
mod transaction;

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

pub use disk::{Disk, Folder, MemoryDisk, is_unreadable};
pub use draft::Draft;
pub use lsm::{LsmStore, Patrol};
pub use memory::MemoryStore;
pub use overlay::{Overlay, Sorted, Tags};
pub use prefetch::prefetch;
pub use staged::StagedStore;
pub use transaction::Transaction;

/// New values by key. `None` deletes.
pub type Changes = BTreeMap<Vec<u8>, Option<Vec<u8>>>;

/// A key, and its value unless it is deleted.
pub type Change<'a> = (&'a [u8], Option<&'a [u8]>);

pub type Row = (Vec<u8>, Vec<u8>);
pub type Rows<'a> = Box<dyn Iterator<Item = Result<Row, StoreError>> + 'a>;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StoreError {
    /// A checksum failed, or a record makes no sense. Nothing in this store can be trusted.
    #[error("the store is damaged: {0}")]
    Damaged(String),
    /// What was written before is intact.
    #[error("the store cannot be used: {0}")]
    Unavailable(String),
    /// The same, for lack of room.
    #[error("the store cannot be used: {0}")]
    Full(String),
    /// The rows are still in a backup alone, and that cannot be reached. Others can be read.
    #[error("the store is not yet fully restored: {0}")]
    NotRestored(String),
}

impl StoreError {
    /// For a failure that casts no doubt on what is stored.
    pub fn unavailable(error: std::io::Error) -> Self {
        use std::io::ErrorKind::{FileTooLarge, QuotaExceeded, StorageFull};
        match error.kind() {
            StorageFull | QuotaExceeded | FileTooLarge => Self::Full(error.to_string()),
            _ => Self::Unavailable(error.to_string()),
        }
    }
}

/// How much one scan may pass. Neither is zero.
#[derive(Clone, Copy)]
pub struct ScanLimits {
    pub rows: usize,
    pub tombstones: usize,
}

/// It reads a quantity from a row, or returns `None` if the row makes no sense.
pub type Measure = fn(&[u8]) -> Option<u128>;

/// A row that is absent has none of the quantity.
fn reaches(row: Option<Cow<[u8]>>, measure: Measure, least: u128) -> Result<bool, StoreError> {
    let quantity = row.map_or(Some(0), |row| measure(&row));
    Ok(least <= quantity.ok_or_else(|| StoreError::Damaged("a row cannot be decoded".into()))?)
}

pub trait Read {
    fn get(&self, key: &[u8]) -> Result<Option<Cow<'_, [u8]>>, StoreError>;

    /// The same, without waiting for any [deferred](Transaction::defer) write. So it may be a stand-in, or out of date.
    fn get_early(&self, key: &[u8]) -> Result<Option<Cow<'_, [u8]>>, StoreError> {
        self.get(key)
    }

    /// Whether the [early](Self::get_early) row has at `least` so much. A [`Draft`] that asks only this outlasts most changes to the row.
    fn has_at_least(&self, key: &[u8], measure: Measure, least: u128) -> Result<bool, StoreError> {
        reaches(self.get_early(key)?, measure, least)
    }

    /// The rows in a range, in ascending order of key.
    fn scan(&self, keys: Range<Vec<u8>>) -> Rows<'_>;

    /// Where a scan must end to pass no more than `limits` on the disk, if that is before the range does.
    /// A scan steps over deleted rows unseen, so taking few rows from it does not make it short.
    fn scan_limit(
        &self,
        _keys: Range<Vec<u8>>,
        _: ScanLimits,
    ) -> Result<Option<Vec<u8>>, StoreError> {
        Ok(None)
    }
}

impl<R: Read + ?Sized> Read for Arc<R> {
    fn get(&self, key: &[u8]) -> Result<Option<Cow<'_, [u8]>>, StoreError> {
        R::get(self, key)
    }

    fn get_early(&self, key: &[u8]) -> Result<Option<Cow<'_, [u8]>>, StoreError> {
        R::get_early(self, key)
    }

    fn scan(&self, keys: Range<Vec<u8>>) -> Rows<'_> {
        R::scan(self, keys)
    }

    fn scan_limit(
        &self,
        keys: Range<Vec<u8>>,
        limits: ScanLimits,
    ) -> Result<Option<Vec<u8>>, StoreError> {
        R::scan_limit(self, keys, limits)
    }
}

pub trait Store: Send + Sync {
    /// The store as it is now, unmoved by later writes.
    fn snapshot(&self) -> Box<dyn Read + Send + Sync + '_>;

    /// The same, for a reader that passes over much of the store once. Its scans push nothing out
    /// of the cache.
    fn uncached_snapshot(&self) -> Box<dyn Read + Send + Sync + '_> {
        self.snapshot()
    }

    /// The keys must be in ascending order, each once.
    fn write_sorted(&self, changes: &[Change]) -> Result<(), StoreError>;

    fn write(&self, changes: &Changes) -> Result<(), StoreError> {
        self.write_sorted(&Vec::from_iter(
            changes.iter().map(|(key, it)| (&key[..], it.as_deref())),
        ))
    }

    /// Makes the writes so far survive a crash. That bounds how much of the log has to be read
    /// again, and lets the disk stand in for a backup that the object store loses.
    fn sync(&self) -> Result<(), StoreError> {
        Ok(())
    }
}
