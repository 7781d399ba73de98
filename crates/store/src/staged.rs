//! A store whose writes gather in memory, and go to the disk many at a time.
//!
//! **Invariant:** a snapshot shows every whole transaction staged before it and no other, and the
//! disk holds some prefix of those. It holds because an overlay is never changed while a snapshot
//! or a flush shares it, and is dropped only once the disk has all of it, in one write.
//!
//! A quiet node's transactions are absorbed into one overlay. A busy node's readers always share that, so
//! each of its transactions stays a *layer* of its own, until another thread [merges](StagedStore::merge_layers) it.
//! Many layers share one [filter](Filter), which gets each key before any snapshot does.

use std::borrow::Cow;
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};

use crate::filter::{Filter, hash};
use crate::{Changes, Overlay, Read, Rows, ScanLimits, Sorted, Store, StoreError, Tags};

/// A transaction of this many changes is not absorbed, as its maker has no time for that.
const LARGE_CHANGES: usize = 256;
/// About this many layers of one size are merged into one.
const FAN_IN: usize = 6;
/// Fewer layers are asked as quickly as a filter.
const FILTERED_FROM: usize = 4;

pub struct StagedStore {
    disk: Arc<dyn Store>,
    current: Mutex<Snapshot>,
    /// How many keys the latest filter has. It is locked while a transaction is staged, and while a flush chooses its layers.
    filtered: Mutex<usize>,
    /// It is locked for the whole of a flush.
    flushing: Mutex<()>,
    /// It is locked for the whole of a merge of layers, and while a flush chooses its own.
    merging: Mutex<()>,
}

#[derive(Clone)]
struct Snapshot {
    /// They are shared as one, so that readers on many threads do not contend for each layer's count.
    layers: Arc<Layers>,
    flushed: Arc<Flushed>,
}

#[derive(Clone, Default)]
struct Layers {
    /// A flush has taken these, which are therefore not merged.
    in_flush: Generation,
    later: Generation,
}

#[derive(Clone, Default)]
struct Generation {
    /// The oldest comes first.
    overlays: Vec<Arc<Overlay>>,
    /// It has all of their keys, and those of any that have joined them since.
    filter: Option<Arc<Filter>>,
    /// Those of all its overlays. The filter's line is seldom in a reader's cache, and this is.
    tags: Tags,
}

impl Generation {
    fn push(&mut self, overlay: Arc<Overlay>) {
        self.tags.include(overlay.tags());
        self.overlays.push(overlay);
    }

    fn layers_due(&self) -> usize {
        let (mut newer_changes, mut alike) = (0, 0);
        for (number, layer) in (1..).zip(self.overlays.iter().rev()) {
            // A change is copied only into a layer that had three times as many, and so only a few times.
            if 2 * layer.count() <= newer_changes {
                alike = number;
            }
            newer_changes += layer.count();
        }
        if alike >= FAN_IN { alike } else { 0 }
    }

    fn find(&self, key: &[u8], hash: u64) -> Option<Option<&[u8]>> {
        if !self.tags.may_have(key) || self.filter.as_ref().is_some_and(|it| !it.may_have(hash)) {
            return None;
        }
        self.overlays.iter().rev().find_map(|it| it.find(key, hash))
    }
}

impl Layers {
    fn oldest_first(&self) -> impl Iterator<Item = &Arc<Overlay>> {
        self.in_flush.overlays.iter().chain(&self.later.overlays)
    }
}

type DiskSnapshot<'a> = Box<dyn Read + Send + Sync + 'a>;

self_cell::self_cell! {
    /// The disk as the last flush left it.
    struct Flushed {
        owner: Arc<dyn Store>,
        #[covariant]
        dependent: DiskSnapshot,
    }
}

impl Flushed {
    fn of(disk: &Arc<dyn Store>) -> Arc<Self> {
        Arc::new(Self::new(disk.clone(), |disk| disk.snapshot()))
    }
}

impl StagedStore {
    /// Others may go on writing to `disk`, but only under keys that are neither staged nor read here.
    pub fn new(disk: Arc<dyn Store>) -> Self {
        let current = Snapshot { layers: Arc::default(), flushed: Flushed::of(&disk) }.into();
        let (filtered, flushing, merging) = Default::default();
        Self { disk, current, filtered, flushing, merging }
    }

    /// A point read is cheap. A scan also costs a look at all that is staged.
    pub fn snapshot(&self) -> Box<dyn Read + Send + Sync> {
        Box::new(lock(&self.current).clone())
    }

    /// Without what is staged, and so cheap to scan.
    pub fn flushed(&self) -> Box<dyn Read + Send> {
        Box::new(Snapshot { layers: Arc::default(), flushed: lock(&self.current).flushed.clone() })
    }

    pub fn stage(&self, changes: Overlay) {
        let mut filtered = lock(&self.filtered);
        let filter = self.filter_with(&[&changes], &mut filtered);
        let mut current = lock(&self.current);
        let later = &mut Arc::make_mut(&mut current.layers).later;
        let mut newest = changes;
        while newest.count() < LARGE_CHANGES
            && let Some(unshared) = later.overlays.pop_if(|it| Arc::get_mut(it).is_some())
        {
            let mut older = Arc::into_inner(unshared).expect("nobody else has it");
            older.absorb(&newest);
            newest = older;
        }
        later.push(Arc::new(newest));
        later.filter = filter;
    }

    /// Stages the parts of one transaction, oldest first, which others may go on reading.
    pub fn stage_shared<const N: usize>(&self, parts: [Arc<Overlay>; N]) {
        let mut filtered = lock(&self.filtered);
        let filter = self.filter_with(&parts.each_ref().map(Arc::as_ref), &mut filtered);
        let mut current = lock(&self.current);
        let later = &mut Arc::make_mut(&mut current.layers).later;
        parts.into_iter().for_each(|it| later.push(it));
        later.filter = filter;
    }

    /// The filter for the later layers once these have joined them. Readers wait for none of this work.
    fn filter_with(&self, new: &[&Overlay], filtered: &mut usize) -> Option<Arc<Filter>> {
        let layers = lock(&self.current).layers.clone();
        let Generation { overlays, filter, .. } = &layers.later;
        let filter = match filter {
            None if overlays.len() + new.len() < FILTERED_FROM => return None,
            Some(filter) if *filtered < filter.room() => filter.clone(),
            _ => {
                // This generation will probably come to as many keys as the last.
                let all = overlays.iter().map(Arc::as_ref).chain(new.iter().copied());
                let keys = all.map(Overlay::count).sum::<usize>().max(*filtered);
                let filter = Filter::with_room_for(2 * keys);
                *filtered = overlays.iter().map(|it| filter.add(it.hashes())).sum();
                filter.into()
            }
        };
        *filtered += new.iter().map(|it| filter.add(it.hashes())).sum::<usize>();
        Some(filter)
    }

    /// How many of the newest layers are due to be merged.
    pub fn layers_due(&self) -> usize {
        lock(&self.current).layers.later.layers_due()
    }

    /// Keeps lookups short. Staging, reading and flushing go on meanwhile.
    pub fn merge_layers(&self) {
        let _merging = lock(&self.merging);
        let before = lock(&self.current).layers.clone();
        let overlays = &before.later.overlays;
        let due = overlays.len() - before.later.layers_due()..overlays.len();
        if due.len() > 1 {
            let merged = Overlay::merged(&overlays[due.clone()]);
            let mut current = lock(&self.current);
            // A flush may have ended meanwhile, but none has begun.
            Arc::make_mut(&mut current.layers).later.overlays.splice(due, [merged.into()]);
        }
    }

    /// About the memory that a flush would free.
    pub fn weight(&self) -> usize {
        lock(&self.current).layers.oldest_first().map(|overlay| overlay.weight()).sum()
    }

    /// Writes all that is staged, if anything is, together with whatever `amend` adds when it has seen
    /// that, under keys that are never staged. Staging and reading go on meanwhile.
    pub fn flush(&self, amend: impl FnOnce(&Sorted, &mut Changes)) -> Result<(), StoreError> {
        let _flushing = lock(&self.flushing);
        let due = self.begin_flush();
        if due.is_empty() {
            return Ok(());
        }
        let (sorted, mut added) = (Overlay::sorted(&due), Changes::new());
        amend(&sorted, &mut added);
        let (mut changes, first_added) = (sorted.changes, added.keys().next());
        let in_place =
            changes.partition_point(|it| first_added.is_none_or(|first| it.0 < first.as_slice()));
        changes.extend(added.iter().map(|(key, value)| (&key[..], value.as_deref())));
        changes[in_place..].sort_by_key(|(key, _)| *key);
        self.disk.write_sorted(&changes)?;
        let mut flushed = Flushed::of(&self.disk);
        let mut current = lock(&self.current);
        // These and the old view of the disk are released outside the lock.
        let _written = std::mem::take(&mut Arc::make_mut(&mut current.layers).in_flush);
        std::mem::swap(&mut current.flushed, &mut flushed);
        drop(current);
        Ok(())
    }

    /// Returns all layers, with any that a failed flush has left.
    fn begin_flush(&self) -> Vec<Arc<Overlay>> {
        let _unchanging = (lock(&self.merging), lock(&self.filtered));
        let mut current = lock(&self.current);
        let Layers { in_flush, later } = Arc::make_mut(&mut current.layers);
        let Generation { overlays, filter, .. } = std::mem::take(later);
        in_flush.filter = filter.filter(|_| in_flush.overlays.is_empty());
        overlays.into_iter().for_each(|it| in_flush.push(it));
        in_flush.overlays.clone()
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no holder of this lock panics")
}

impl Read for Snapshot {
    fn get(&self, key: &[u8]) -> Result<Option<Cow<'_, [u8]>>, StoreError> {
        let (Layers { in_flush, later }, hash) = (&*self.layers, hash(key));
        match later.find(key, hash).or_else(|| in_flush.find(key, hash)) {
            Some(value) => Ok(value.map(Cow::Borrowed)),
            None => self.flushed.borrow_dependent().get(key),
        }
    }

    fn scan(&self, keys: Range<Vec<u8>>) -> Rows<'_> {
        let stored = self.flushed.borrow_dependent().scan(keys.clone());
        self.layers.oldest_first().fold(stored, |rows, overlay| overlay.scan_staged(rows, &keys))
    }

    fn scan_limit(
        &self,
        keys: Range<Vec<u8>>,
        limits: ScanLimits,
    ) -> Result<Option<Vec<u8>>, StoreError> {
        self.flushed.borrow_dependent().scan_limit(keys, limits)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{MemoryStore, Transaction};

    #[test]
    fn layers_stay_few_and_rows_that_came_and_went_take_no_memory_while_readers_never_pause() {
        let store = StagedStore::new(Arc::new(MemoryStore::default()));
        for number in 0..3000u32 {
            let (_reader, mut db) = (store.snapshot(), Transaction::new(store.snapshot()));
            db.put(format!("history {number}").as_bytes(), &[]);
            db.insert(format!("open {number}").as_bytes(), &[0; 1000]);
            db.delete(format!("open {}", number.wrapping_sub(10)).as_bytes());
            store.stage(db.into_changes());
            store.merge_layers();
            assert!(lock(&store.current).layers.oldest_first().count() < 20);
        }
        assert!(store.weight() < 3000 * 150, "{}", store.weight());
    }

    /// Each number gets a row in a layer of its own, and one row has the latest.
    fn stage(store: &StagedStore, numbers: Range<u32>) {
        for number in numbers {
            let (before, mut db) = (store.snapshot(), Transaction::new(store.snapshot()));
            let latest = before.get(b"latest").unwrap().map(|it| it.to_vec());
            assert_eq!(latest, number.checked_sub(1).map(|it| it.to_be_bytes().into()));
            db.put(&number.to_be_bytes(), b"");
            db.put(b"latest", &number.to_be_bytes());
            store.stage(db.into_changes());
        }
    }

    #[test]
    fn the_layers_that_are_staged_during_a_flush_are_merged_before_it_ends() {
        let store = StagedStore::new(Arc::new(MemoryStore::default()));
        stage(&store, 0..10);
        let flushed = store.flush(|_, _| {
            stage(&store, 10..30);
            store.merge_layers();
            assert_eq!(lock(&store.current).layers.oldest_first().count(), 11);
        });
        flushed.unwrap();
        let count = |db: &dyn Read| db.scan(vec![0]..vec![1]).count();
        assert_eq!([count(&*store.flushed()), count(&*store.snapshot())], [10, 30]);
    }

    #[test]
    fn no_change_is_lost_or_overtaken_when_flushes_and_merges_race() {
        let store = StagedStore::new(Arc::new(MemoryStore::default()));
        let (is_staging, chores) = (Mutex::new(()), [true, false]);
        std::thread::scope(|threads| {
            let (_staging, is_staging, store) = (lock(&is_staging), &is_staging, &store);
            for flushes in chores {
                threads.spawn(move || {
                    while matches!(is_staging.try_lock(), Err(std::sync::TryLockError::WouldBlock))
                    {
                        if flushes { store.flush(|_, _| {}).unwrap() } else { store.merge_layers() }
                    }
                });
            }
            stage(store, 0..10_000);
        });
        assert_eq!(store.snapshot().scan(vec![0]..vec![1]).count(), 10_000);
    }
}
