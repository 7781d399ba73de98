//! Bloom filters that stay in memory, for the keys of a run that have one first byte.
//!
//! A busy node asks every run, many times for each trade, for rows that exist only while a trade is open. A table's own
//! filters are reached through a search and two blocks of the shared cache. These cost one word, and no lock.
//! One is built only once its misses have cost about as much, and only if it is small.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use super::block::filter_hash;
use super::files::Files;
use super::run::Run;
use super::table::{Table, TableCursor};
use crate::overlay::tag;

/// A filter is built after at least and at most this many misses.
const BUILT_AFTER_MISSES: (u64, u64) = (16, 4096);
/// With cold caches, a miss takes about as long as reading this much of a table.
const BYTES_PER_MISS: u64 = 2048;
const MAX_KEYS: usize = 1 << 15;
const KEYS_PER_WORD: usize = 4;

#[derive(Debug)]
pub struct ResidentFilters([Filter; 256]);

#[derive(Debug, Default)]
struct Filter {
    misses: AtomicU32,
    /// It holds `None` if the keys are too many, or could not be read.
    words: OnceLock<Option<Box<[u64]>>>,
}

impl Default for ResidentFilters {
    fn default() -> Self {
        Self(std::array::from_fn(|_| Filter::default()))
    }
}

/// Returns which of so many `words` stands for the key, and by which bits. They are a power of two.
fn place(hash: u64, words: usize) -> (usize, u64) {
    let bits = [40, 46, 52, 58].iter().fold(0, |bits, shift| bits | 1 << (hash >> shift & 63));
    (hash as usize & (words - 1), bits)
}

impl Run {
    /// `hash` is that of the `key`.
    pub(super) fn may_have(&self, key: &[u8], hash: u64) -> bool {
        let Some(Some(words)) = self.filters.0[usize::from(tag(key))].words.get() else {
            return true;
        };
        let (word, bits) = place(hash, words.len());
        words[word] & bits == bits
    }

    /// All of its tables must be on the disk. One reader builds the filter, and no other waits for that.
    pub(super) fn note_miss(&self, key: &[u8], files: &Files) {
        let Filter { misses, words } = &self.filters.0[usize::from(tag(key))];
        if words.get().is_some() {
            return;
        }
        let (count, (least, most)) = (u64::from(misses.fetch_add(1, Relaxed)), BUILT_AFTER_MISSES);
        let cost = || self.tables_with(tag(key)).map(Table::bytes).sum::<u64>() / BYTES_PER_MISS;
        if count.is_power_of_two() && count == cost().clamp(least, most).next_power_of_two() {
            words.get_or_init(|| self.build_filter(tag(key), files));
        }
    }

    fn tables_with(&self, wanted: u8) -> impl Iterator<Item = &Table> {
        let tags = |it: &Table| tag(&it.first_key)..=tag(&it.last_key);
        self.tables.iter().filter(move |it| tags(it).contains(&wanted))
    }

    fn build_filter(&self, wanted: u8, files: &Files) -> Option<Box<[u64]>> {
        let mut hashes = Vec::new();
        for table in self.tables_with(wanted) {
            let first =
                if tag(&table.first_key) == wanted { &table.first_key[..] } else { &[wanted] };
            let mut cursor = TableCursor::seek(files, table, first, false).ok()?;
            while tag(&cursor.rows.key) == wanted {
                (hashes.len() < MAX_KEYS).then(|| hashes.push(filter_hash(&cursor.rows.key)))?;
                if !cursor.advance(files, table).ok()? {
                    break;
                }
            }
        }
        let mut words = vec![0; hashes.len().div_ceil(KEYS_PER_WORD).next_power_of_two()];
        for hash in hashes {
            let (word, bits) = place(hash, words.len());
            words[word] |= bits;
        }
        Some(words.into())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::lsm::Limits;
    use crate::{LsmStore, MemoryDisk, MemoryStore, Store};

    #[test]
    fn a_filter_hides_no_row_and_no_deletion_and_spares_most_misses() {
        let limits = Limits { table_bytes: 4096, block_bytes: 256, ..Limits::default() };
        let store = LsmStore::open(Arc::new(MemoryDisk::default()), limits, None).unwrap();
        let model = MemoryStore::default();
        let keys = Vec::from_iter(
            (0..30_000u32).map(|it| [&[(it % 3) as u8][..], &it.to_be_bytes()].concat()),
        );
        for (step, value) in [(5, Some(vec![1])), (7, None)] {
            let changes = keys.iter().step_by(step).map(|it| (it.clone(), value.clone())).collect();
            store.write(&changes).and(store.sync()).and(model.write(&changes)).unwrap();
        }
        let (db, expected) = (store.snapshot(), model.snapshot());
        keys.iter().chain(&keys).for_each(|key| assert_eq!(db.get(key), expected.get(key)));
        let oldest = store.synced().runs()[0].clone();
        assert!(
            keys.iter().filter(|it| oldest.may_have(it, filter_hash(it))).count() < keys.len() / 4
        );
    }
}
