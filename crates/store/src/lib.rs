//! An ordered key-value store: RocksDB in production, memory in tests.
//!
//! A write is atomic but not durable. The log is everyone's write-ahead log, so all that a node
//! needs of its disk is that after a crash it holds some prefix of the writes. For the same
//! reason a [`Transaction`] may wait in a [`StagedStore`], and be written with many others.

mod filter;
mod memory;
mod overlay;
mod rocks;
mod staged;
mod transaction;

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::ops::Range;

pub use filter::FilterLimits;
pub use memory::MemoryStore;
pub use overlay::Overlay;
pub use rocks::RocksStore;
pub use staged::StagedStore;
pub use transaction::Transaction;

/// New values by key. `None` deletes.
pub type Changes = BTreeMap<Vec<u8>, Option<Vec<u8>>>;

pub type Row = (Vec<u8>, Vec<u8>);
pub type Rows<'a> = Box<dyn Iterator<Item = Result<Row, StoreError>> + 'a>;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StoreError {
    /// A checksum failed, or a record makes no sense. Nothing in this store can be trusted.
    #[error("the store is damaged: {0}")]
    Damaged(String),
    /// Such as a full disk. What was written before is intact.
    #[error("the store cannot be used: {0}")]
    Unavailable(String),
}

pub trait Read {
    fn get(&self, key: &[u8]) -> Result<Option<Cow<'_, [u8]>>, StoreError>;

    /// The rows in a range, in ascending order of key.
    fn scan(&self, keys: Range<Vec<u8>>) -> Rows<'_>;
}

pub trait Store: Send + Sync {
    /// The store as it is now, unmoved by later writes.
    fn snapshot(&self) -> Box<dyn Read + Send + Sync + '_>;

    /// The same, for a reader that passes over much of the store once. Its scans push nothing out
    /// of the cache.
    fn uncached_snapshot(&self) -> Box<dyn Read + Send + Sync + '_> {
        self.snapshot()
    }

    fn write(&self, changes: &Changes) -> Result<(), StoreError>;

    /// About the bytes of its keys and values, uncompressed. It may leave out the latest writes, and
    /// count some that have been replaced.
    fn approximate_bytes(&self) -> u64;

    /// Gives back the space of what has been deleted among `keys` now, rather than in the course of
    /// later writes. It may take long, and holds up nobody else.
    fn reclaim(&self, _keys: Range<Vec<u8>>) {}

    /// Makes the writes so far survive a loss of power. That bounds how much of the log has to be
    /// read again, and lets the disk stand in for a backup that the object store loses.
    fn sync(&self) -> Result<(), StoreError> {
        Ok(())
    }
}
