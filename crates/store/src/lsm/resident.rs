//! Bloom filters that stay in memory, for the keys of a run that have one first byte.
//!
//! A busy node asks every run, many times for each trade, for rows that exist only while a trade is open. A table's own
//! filters are reached through a search and two blocks of the shared cache. These cost one word, and no lock.
//! One is built only once its misses have cost about as much. A reader builds a small one, and the store's owner a
//! large one, in steps and within a budget.

use std::ops::ControlFlow;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::{Arc, OnceLock, Weak};

use super::block::filter_hash;
use super::files::Files;
use super::run::Run;
use super::table::{Table, TableCursor};
use crate::StoreError;
use crate::overlay::tag;

/// A reader builds a filter after at least and at most this many misses.
const BUILT_AFTER_MISSES: (u64, u64) = (16, 4096);
/// With cold caches, a miss takes about as long as reading this much of a table.
const BYTES_PER_MISS: u64 = 2048;
const MAX_KEYS_FOR_A_READER: usize = 1 << 15;
const KEYS_PER_WORD: usize = 4;

#[derive(Debug)]
pub struct ResidentFilters([Filter; 256]);

#[derive(Debug, Default)]
struct Filter {
    misses: AtomicU32,
    /// It holds `None` if there is no room for it.
    words: OnceLock<Option<Words>>,
}

impl Default for ResidentFilters {
    fn default() -> Self {
        Self(std::array::from_fn(|_| Filter::default()))
    }
}

#[derive(Debug)]
struct Words(Box<[u64]>);

impl Words {
    fn count_for(keys: usize) -> usize {
        keys.div_ceil(KEYS_PER_WORD).max(1)
    }

    fn for_keys(keys: usize) -> Self {
        Self(vec![0; Self::count_for(keys)].into())
    }

    /// Returns which word stands for the key, and by which bits.
    fn place(&self, hash: u64) -> (usize, u64) {
        let bits = [0, 6, 12, 18].iter().fold(0, |bits, shift| bits | 1 << (hash >> shift & 63));
        (((u128::from(hash) * self.0.len() as u128) >> 64) as usize, bits)
    }

    fn add(&mut self, hash: u64) {
        let (word, bits) = self.place(hash);
        self.0[word] |= bits;
    }
}

impl Run {
    /// `hash` is that of the `key`.
    pub(super) fn may_have(&self, key: &[u8], hash: u64) -> bool {
        let Some(Some(words)) = self.filter(tag(key)).words.get() else { return true };
        let (word, bits) = words.place(hash);
        words.0[word] & bits == bits
    }

    /// One reader builds the filter, and no other waits for that.
    pub(super) fn note_miss(&self, key: &[u8], files: &Files) {
        let Filter { misses, words } = self.filter(tag(key));
        if words.get().is_some() {
            return;
        }
        let (count, (least, most)) = (u64::from(misses.fetch_add(1, Relaxed)), BUILT_AFTER_MISSES);
        if count.is_power_of_two()
            && count == self.cost_in_misses(tag(key)).clamp(least, most).next_power_of_two()
            && self.has_on_disk(tag(key), files)
            && let Some(small) = self.small_filter(tag(key), files)
        {
            words.get_or_init(|| Some(small));
        }
    }

    fn filter(&self, tag: u8) -> &Filter {
        &self.filters.0[usize::from(tag)]
    }

    /// No filter is worth fetching tables for.
    fn has_on_disk(&self, tag: u8, files: &Files) -> bool {
        !self.tables_with(tag).iter().any(|it| files.is_absent(it))
    }

    fn cost_in_misses(&self, tag: u8) -> u64 {
        self.tables_with(tag).iter().map(Table::bytes).sum::<u64>() / BYTES_PER_MISS
    }

    fn tables_with(&self, wanted: u8) -> &[Table] {
        let end = self.tables.partition_point(|it| tag(&it.first_key) <= wanted);
        &self.tables[self.find(&[wanted]).min(end)..end]
    }

    /// `None` if the keys are too many, or cannot be read.
    fn small_filter(&self, wanted: u8, files: &Files) -> Option<Words> {
        let mut hashes = Vec::new();
        for table in self.tables_with(wanted) {
            let keep = |key: &[u8]| {
                hashes.push(filter_hash(key));
                match hashes.len() {
                    ..MAX_KEYS_FOR_A_READER => ControlFlow::Continue(()),
                    _ => ControlFlow::Break(()),
                }
            };
            visit_keys(table, wanted, files, keep).ok()?.continue_value()?;
        }
        let mut words = Words::for_keys(hashes.len());
        hashes.into_iter().for_each(|it| words.add(it));
        Some(words)
    }
}

fn visit_keys(
    table: &Table,
    wanted: u8,
    files: &Files,
    mut visit: impl FnMut(&[u8]) -> ControlFlow<()>,
) -> Result<ControlFlow<()>, StoreError> {
    let first = if tag(&table.first_key) == wanted { &table.first_key[..] } else { &[wanted] };
    let mut cursor = TableCursor::seek(files, table, first, false)?;
    while tag(&cursor.rows.key) == wanted {
        if visit(&cursor.rows.key).is_break() {
            return Ok(ControlFlow::Break(()));
        }
        if !cursor.advance(files, table)? {
            break;
        }
    }
    Ok(ControlFlow::Continue(()))
}

/// A large filter that is being built. It is given up if its run is merged meanwhile.
pub struct FilterBuilder {
    run: Weak<Run>,
    tag: u8,
    words: Words,
    /// So many of the tables with that tag are in it.
    done: usize,
}

impl FilterBuilder {
    /// For the newest run whose misses call for one, if the filters of all `runs` then fit the budget.
    pub fn next(
        runs: &[Arc<Run>],
        files: &Files,
        budget_bytes: usize,
    ) -> Result<Option<Self>, StoreError> {
        let all = || runs.iter().rev().flat_map(|run| (0..=u8::MAX).map(move |tag| (run, tag)));
        let is_due = |(run, tag): &(&Arc<Run>, u8)| {
            let Filter { misses, words } = run.filter(*tag);
            let misses = u64::from(misses.load(Relaxed));
            misses > BUILT_AFTER_MISSES.1
                && words.get().is_none()
                && misses > run.cost_in_misses(*tag)
                && run.has_on_disk(*tag, files)
        };
        for (run, tag) in all().filter(is_due) {
            let keys = run.tables_with(tag).iter().map(|it| it.most_keys(files));
            let keys = keys.sum::<Result<usize, _>>()?;
            let built = all().filter_map(|(run, tag)| run.filter(tag).words.get()?.as_ref());
            let words = built.map(|it| it.0.len()).sum::<usize>() + Words::count_for(keys);
            if words * size_of::<u64>() <= budget_bytes {
                let (run, words) = (Arc::downgrade(run), Words::for_keys(keys));
                return Ok(Some(Self { run, tag, words, done: 0 }));
            }
            run.filter(tag).words.get_or_init(|| None);
        }
        Ok(None)
    }

    /// Reads one table, and returns itself unless that was the last.
    pub fn step(mut self, files: &Files) -> Result<Option<Self>, StoreError> {
        let Some(run) = self.run.upgrade() else { return Ok(None) };
        let mut left = run.tables_with(self.tag).iter().skip(self.done);
        if let Some(table) = left.next() {
            let _ = visit_keys(table, self.tag, files, |key| {
                self.words.add(filter_hash(key));
                ControlFlow::Continue(())
            })?;
        }
        if left.next().is_some() {
            return Ok(Some(Self { done: self.done + 1, ..self }));
        }
        run.filter(self.tag).words.get_or_init(|| Some(self.words));
        Ok(None)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::lsm::Limits;
    use crate::{LsmStore, MemoryDisk, MemoryStore, Store};

    #[test]
    fn the_owner_builds_the_large_filters_that_are_missed_and_that_fit() {
        let key = |number: u32| [&[1][..], &number.to_be_bytes()].concat();
        for (cache_bytes, fits) in [(1 << 20, true), (1 << 10, false)] {
            let limits = Limits { table_bytes: 1 << 16, cache_bytes, ..Limits::default() };
            let store = LsmStore::open(Arc::new(MemoryDisk::default()), limits, None).unwrap();
            let rows = (0..100_000).step_by(2).map(|it| (key(it), Some(Vec::new())));
            store.write(&rows.collect()).and(store.sync()).unwrap();
            let run = store.synced().runs()[0].clone();
            let passed =
                || (0..100_000).map(key).filter(|it| run.may_have(it, filter_hash(it))).count();
            let assert_reads_right = |step| {
                while store.maintain().unwrap() {}
                let (db, numbers) = (store.snapshot(), (0..100_000).step_by(step));
                numbers.for_each(|it| assert_eq!(db.get(&key(it)).unwrap().is_some(), it % 2 == 0));
            };
            assert_reads_right(7);
            assert_eq!(passed(), 100_000);
            assert_reads_right(if fits { 1 } else { 99 });
            assert_eq!(passed() < 51_000, fits);
        }
    }

    #[test]
    fn a_store_that_is_being_restored_has_filters_for_the_tables_that_are_back() {
        let key = |tag, number: u32| [&[tag][..], &number.to_be_bytes()].concat();
        let limits = Limits { table_bytes: 4096, ..Limits::default() };
        let source = LsmStore::open(Arc::new(MemoryDisk::default()), limits, None).unwrap();
        let rows = [1, 2]
            .into_iter()
            .flat_map(|tag| (0..2_000).step_by(2).map(move |it| (key(tag, it), Some(Vec::new()))));
        source.write(&rows.collect()).and(source.sync()).unwrap();
        let (backup, disk) = (source.synced(), Arc::new(MemoryDisk::default()));
        LsmStore::create_from(disk.clone(), &[Run::clone(&backup.runs()[0])], &[]).unwrap();
        let store = LsmStore::open(disk, limits, None).unwrap();
        let run = store.synced().runs()[0].clone();
        for (table, original) in run.tables.iter().zip(backup.runs()[0].tables.iter()) {
            if tag(&table.first_key) == 1 {
                store.install(table, &backup.file(original).unwrap()).unwrap();
            }
        }
        let db = store.snapshot();
        (0..2_000).for_each(|it| assert_eq!(db.get(&key(1, it)).unwrap().is_some(), it % 2 == 0));
        (0..10_000).for_each(|it| assert_eq!(db.get(&key(2, u32::MAX - it)), Ok(None)));
        // It has no backup to read from, so this fails if it builds the second filter.
        while store.maintain().unwrap() {}
        let passed = |tag| {
            (0..2_000).map(|it| key(tag, it)).filter(|it| run.may_have(it, filter_hash(it))).count()
        };
        assert!(!store.is_whole() && passed(1) < 1_100 && passed(2) == 2_000);
    }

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
