//! Where a participant's rows are: the latest in memory, and the rest on its disk.
//!
//! The log is the node's write-ahead log, so nothing waits for a flush. A crash loses what came
//! after the last one, and the node reads that from the log again.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use ledger::Offset;
use store::{FilterLimits, Overlay, Read, StagedStore, Store, StoreError};

use crate::schema::{CONTRIBUTORS, INSTRUCTIONS, POSITION, TRADES};

/// From 40 KiB to 40 MiB.
pub(crate) const FILTER: FilterLimits = FilterLimits {
    tables: &[TRADES.tag(), INSTRUCTIONS.tag(), CONTRIBUTORS.tag()],
    first_keys: 32 << 10,
    most_keys: 32 << 20,
    scanned_per_write: 10_000,
};

pub struct State {
    store: StagedStore,
    flushed_through: AtomicU64,
    decided_through: AtomicU64,
}

impl State {
    pub(crate) fn new(disk: Arc<dyn Store>, reaches: Offset) -> Self {
        Self {
            store: StagedStore::new(disk, FILTER),
            flushed_through: reaches.0.into(),
            decided_through: 0.into(),
        }
    }

    pub(crate) fn stage(&self, changes: Overlay, decided_through: Offset) {
        self.store.stage(changes);
        self.decided_through.store(decided_through.0, Ordering::Release);
    }

    /// Every request up to here has its outcome in the next flush. A backup of that may let the log be
    /// pruned this far and no further, since a later request may yet need its votes read back.
    pub fn decided_through(&self) -> Offset {
        Offset(self.decided_through.load(Ordering::Acquire))
    }

    /// As of the last whole batch.
    pub fn snapshot(&self) -> Box<dyn Read> {
        self.store.snapshot()
    }

    /// As of the last flush.
    pub(crate) fn flushed(&self) -> Box<dyn Read> {
        self.store.flushed()
    }

    pub fn unflushed_bytes(&self) -> usize {
        self.store.weight()
    }

    pub fn flushed_through(&self) -> Offset {
        Offset(self.flushed_through.load(Ordering::Acquire))
    }

    /// One write to the disk, which also puts it in the journal from which backups are made.
    pub fn flush(&self) -> Result<(), StoreError> {
        let mut through = Offset::ZERO;
        self.store.flush(|changes| {
            through = POSITION.among(changes, &()).expect("every batch stages it").1.offset;
            // The mere passing of time is not worth a backup.
            if changes.len() > 1 {
                backup::record(changes, through);
            }
        })?;
        self.flushed_through.fetch_max(through.0, Ordering::Release);
        Ok(())
    }
}
