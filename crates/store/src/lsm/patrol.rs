//! Reads the tables back, so that damage to rows that nobody asks for shows while a backup still has them.

use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;

use super::LsmStore;
use crate::StoreError;

/// One round over the tables that a store had when it began. Later tables wait for the next.
pub struct Patrol {
    serials: Range<u64>,
}

impl Patrol {
    pub fn of(store: &LsmStore) -> Self {
        Self { serials: 0..store.files.next_serial.load(Relaxed) }
    }

    /// Checks about one large table's worth. Returns whether the round has ended.
    pub fn step(&mut self, store: &LsmStore) -> Result<bool, StoreError> {
        let view = store.synced();
        let files = view.runs().iter().flat_map(|run| run.files());
        let mut due = Vec::from_iter(files.filter(|table| self.serials.contains(&table.serial)));
        due.sort_unstable_by_key(|table| table.serial);
        let mut bytes = 0;
        // An absent table is checked as it is installed.
        for table in due.into_iter().filter(|table| !store.files.is_absent(table)) {
            if bytes >= store.limits.table_bytes {
                return Ok(false);
            }
            bytes += view.file(table)?.len();
            self.serials.start = table.serial + 1;
        }
        Ok(true)
    }
}
