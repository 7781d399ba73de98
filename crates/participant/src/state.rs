//! Where a participant's rows are: the latest in memory, and the rest on its disk.
//!
//! The log is the node's write-ahead log, so nothing waits for a flush. A crash loses what came
//! after the last sync of its disk, and the node reads that from the log again.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use ledger::Offset;
use store::{Overlay, Read, StagedStore, Store, StoreError};

use crate::schema::{CHANGES, CONTRACTS, LIVES, POSITION, TRADES, UNDO, UPDATES};

/// The first bytes of the keys of the tables that grow with every trade, with those that no vote reads
/// last. A restore fetches the small tables before them, since every vote reads those.
pub const GROWING_TABLES: &[u8] =
    &[TRADES.tag(), CONTRACTS.tag(), LIVES.tag(), CHANGES.tag(), UNDO.tag(), UPDATES.tag()];

pub struct State {
    store: StagedStore,
    decided_through: AtomicU64,
    changed_at: AtomicU64,
}

impl State {
    pub(crate) fn new(disk: Arc<dyn Store>) -> Self {
        Self { store: StagedStore::new(disk), decided_through: 0.into(), changed_at: 0.into() }
    }

    pub(crate) fn stage(&self, changes: Overlay, through: Offset, decided_through: Offset) {
        if changes.count() > 1 {
            self.changed_at.store(through.0, Ordering::Relaxed);
        }
        self.store.stage(changes);
        self.decided_through.store(decided_through.0, Ordering::Release);
    }

    /// Every request up to here has its outcome in the next flush. A backup of that may let the log be
    /// pruned this far and no further, since a later request may yet need its votes read back.
    pub fn decided_through(&self) -> Offset {
        Offset(self.decided_through.load(Ordering::Acquire))
    }

    /// The end of the last batch that changed more than the position, since the store was opened.
    pub fn changed_at(&self) -> Offset {
        Offset(self.changed_at.load(Ordering::Relaxed))
    }

    /// As of the last whole batch.
    pub fn snapshot(&self) -> Box<dyn Read + Send> {
        self.store.snapshot()
    }

    /// As of the last flush.
    pub(crate) fn flushed(&self) -> Box<dyn Read> {
        self.store.flushed()
    }

    pub fn unflushed_bytes(&self) -> usize {
        self.store.weight()
    }

    /// One write to the store, which notes for the backups how far it reaches.
    pub fn flush(&self) -> Result<(), StoreError> {
        self.store.flush(|changes, added| {
            let through = POSITION.among(changes, &()).expect("every batch stages it").1.offset;
            match changes.len() {
                // The mere passing of time is not worth a backup.
                1 => backup::record_idle(added, through),
                _ => backup::record(added, through),
            }
        })
    }
}
