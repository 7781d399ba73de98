//! Knows, without asking the disk, that most keys which it lacks are not there.
//!
//! Every trade has each of its nodes look for an id that is almost always new. RocksDB has a filter
//! in each file, but a node wakes with cold caches, and the walk to those filters was a tenth of its work.
//!
//! **Invariant:** a [`Filter`] that is handed out has every key that the disk has in its tables. It
//! holds because one is built between writes, is told of every write from its beginning, and is
//! handed out only once its scan has ended. So it changes how long a read takes, and never its answer.

use std::sync::Arc;

use fastbloom::AtomicBloomFilter;

use crate::overlay::hash;
use crate::{Changes, Read, StoreError};

/// At most one absent key in a hundred gets through.
const BITS_PER_KEY: usize = 10;
const HASHES: u32 = 5;
const GROWTH: usize = 4;

#[derive(Clone, Copy)]
pub struct FilterLimits {
    /// The first bytes of the keys that are worth it: those mostly looked for in vain.
    pub tables: &'static [u8],
    pub first_keys: usize,
    /// A store with more does without, so that memory stays bounded.
    pub most_keys: usize,
    /// A filter is built a little with each write, so that a start never waits for one.
    pub scanned_per_write: usize,
}

pub(crate) struct Filter {
    tables: &'static [u8],
    bits: AtomicBloomFilter,
}

impl Filter {
    pub fn rules_out(&self, key: &[u8]) -> bool {
        self.covers(key) && !self.bits.contains_hash(hash(key))
    }

    fn covers(&self, key: &[u8]) -> bool {
        key.first().is_some_and(|table| self.tables.contains(table))
    }
}

struct Filling {
    filter: Arc<Filter>,
    keys: usize,
    room: usize,
}

impl Filling {
    fn new(tables: &'static [u8], room: usize) -> Self {
        let bits = AtomicBloomFilter::with_num_bits(room * BITS_PER_KEY).hashes(HASHES);
        Self { filter: Arc::new(Filter { tables, bits }), keys: 0, room }
    }

    fn add(&mut self, key: &[u8]) {
        if self.filter.covers(key) && !self.filter.bits.insert_hash(hash(key)) {
            self.keys += 1;
        }
    }
}

/// The filter in use, and the larger one that is to replace it.
pub(crate) struct Filters {
    limits: FilterLimits,
    ready: Option<Filling>,
    /// With the key at which its scan goes on.
    next: Option<(Filling, Vec<u8>)>,
}

impl Filters {
    pub fn new(limits: FilterLimits) -> Self {
        let next = Some((Filling::new(limits.tables, limits.first_keys), Vec::new()));
        Self { limits, ready: None, next }
    }

    /// `disk` has just taken `changes`. Returns a filter that is right for it, and for every
    /// earlier snapshot that was given the same one.
    pub fn after_write(
        &mut self,
        changes: &Changes,
        disk: &dyn Read,
    ) -> Result<Option<Arc<Filter>>, StoreError> {
        for filling in self.ready.iter_mut().chain(self.next.iter_mut().map(|(it, _)| it)) {
            let written = changes.iter().filter(|(_, value)| value.is_some());
            written.for_each(|(key, _)| filling.add(key));
        }
        self.scan(disk)?;
        let newest = self.next.as_ref().map(|(it, _)| it).or(self.ready.as_ref());
        if let Some(full) = newest.filter(|it| it.keys > it.room) {
            let (room, tables) = (full.room * GROWTH, self.limits.tables);
            let is_allowed = room <= self.limits.most_keys;
            self.next = is_allowed.then(|| (Filling::new(tables, room), Vec::new()));
            self.ready.take_if(|_| !is_allowed);
        }
        Ok(self.ready.as_ref().map(|it| it.filter.clone()))
    }

    fn scan(&mut self, disk: &dyn Read) -> Result<(), StoreError> {
        let Some((filling, from)) = &mut self.next else { return Ok(()) };
        let mut tables = self.limits.tables.to_vec();
        tables.sort_unstable();
        let start = from.clone();
        let rows =
            tables.iter().flat_map(|it| disk.scan(vec![*it].max(start.clone())..vec![it + 1]));
        for (scanned, row) in rows.enumerate() {
            let (key, _) = row?;
            if scanned == self.limits.scanned_per_write {
                *from = key;
                return Ok(());
            }
            filling.add(&key);
        }
        self.ready = self.next.take().map(|(filling, _)| filling);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{MemoryStore, Store};

    #[test]
    fn a_filter_grows_with_its_store_up_to_a_bound_and_never_rules_out_a_row() {
        let limits =
            FilterLimits { tables: b"ba", first_keys: 16, most_keys: 1_024, scanned_per_write: 40 };
        let key = |n: u32| [&[b'a' + (n % 2) as u8][..], &n.reverse_bits().to_be_bytes()].concat();
        let write = |disk: &MemoryStore, numbers: std::ops::Range<u32>| {
            let changes = Changes::from_iter(numbers.map(|n| (key(n), Some(Vec::new()))));
            disk.write(&changes).unwrap();
            changes
        };
        let (disk, mut filters) = (MemoryStore::default(), Filters::new(limits));
        write(&disk, 0..100);
        let mut ruled_out = Vec::new();
        for end in (102..1_300).step_by(2) {
            let changes = write(&disk, end - 2..end);
            let filter = filters.after_write(&changes, &*disk.snapshot()).unwrap();
            let count = |numbers: std::ops::Range<u32>| {
                numbers.filter(|n| filter.as_ref().is_some_and(|it| it.rules_out(&key(*n)))).count()
            };
            assert_eq!(count(0..end), 0);
            ruled_out.push(count(5_000..5_100));
        }
        assert_eq!((ruled_out[0], ruled_out[ruled_out.len() - 1]), (0, 0));
        assert!(ruled_out[20..400].iter().all(|it| *it > 80), "{ruled_out:?}");
    }
}
