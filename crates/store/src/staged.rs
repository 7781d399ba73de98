//! A store whose writes gather in memory, and go to the disk many at a time.
//!
//! **Invariant:** a snapshot shows every whole transaction staged before it and no other, and the
//! disk holds some prefix of those. It holds because an overlay is never changed while a snapshot
//! or a flush shares it, and is dropped only once the disk has all of it, in one write.
//!
//! A quiet node's transactions are absorbed into one overlay. A busy node's readers always share that, so
//! each of its transactions stays a *layer* of its own, until another thread [merges](StagedStore::merge_layers) it.

use std::borrow::Cow;
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};

use crate::{Change, Changes, Overlay, Read, Rows, ScanLimits, Store, StoreError};

/// A transaction of this many changes is not absorbed, as its maker has no time for that.
const LARGE_CHANGES: usize = 256;
/// About this many layers of one size are merged into one.
const FAN_IN: usize = 6;

pub struct StagedStore {
    disk: Arc<dyn Store>,
    current: Mutex<Snapshot>,
    /// It is locked for the whole of a flush, or of a merge of layers.
    flushing: Mutex<()>,
}

#[derive(Clone)]
struct Snapshot {
    /// The oldest comes first. The list is shared, so that readers on many threads do not contend for each layer's count.
    overlays: Arc<Vec<Arc<Overlay>>>,
    flushed: Arc<Flushed>,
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
        let current = Snapshot { overlays: Arc::default(), flushed: Flushed::of(&disk) };
        Self { disk, current: current.into(), flushing: Mutex::default() }
    }

    /// A point read is cheap. A scan also costs a look at all that is staged.
    pub fn snapshot(&self) -> Box<dyn Read + Send + Sync> {
        Box::new(lock(&self.current).clone())
    }

    /// Without what is staged, and so cheap to scan.
    pub fn flushed(&self) -> Box<dyn Read> {
        Box::new(Snapshot {
            overlays: Arc::default(),
            flushed: lock(&self.current).flushed.clone(),
        })
    }

    pub fn stage(&self, changes: Overlay) {
        let mut current = lock(&self.current);
        let overlays = Arc::make_mut(&mut current.overlays);
        let mut newest = changes;
        while newest.count() < LARGE_CHANGES
            && let Some(unshared) = overlays.pop_if(|it| Arc::get_mut(it).is_some())
        {
            let mut older = Arc::into_inner(unshared).expect("nobody else has it");
            older.absorb(&newest);
            newest = older;
        }
        overlays.push(Arc::new(newest));
    }

    /// How many of the newest layers are due to be merged.
    pub fn layers_due(&self) -> usize {
        let (mut newer_changes, mut alike) = (0, 0);
        for (number, layer) in (1..).zip(lock(&self.current).overlays.iter().rev()) {
            // A change is copied only into a layer that had three times as many, and so only a few times.
            if 2 * layer.count() <= newer_changes {
                alike = number;
            }
            newer_changes += layer.count();
        }
        if alike >= FAN_IN { alike } else { 0 }
    }

    /// Keeps lookups short. Staging and reading go on meanwhile.
    pub fn merge_layers(&self) {
        let _flushing = lock(&self.flushing);
        let (count, layers) = (self.layers_due(), lock(&self.current).overlays.clone());
        let due = layers.len().saturating_sub(count)..layers.len();
        if due.len() > 1 {
            let merged = Overlay::merged(layers[due.clone()].iter().map(Arc::as_ref));
            Arc::make_mut(&mut lock(&self.current).overlays).splice(due, [merged.into()]);
        }
    }

    /// About the memory that a flush would free.
    pub fn weight(&self) -> usize {
        lock(&self.current).overlays.iter().map(|overlay| overlay.weight()).sum()
    }

    /// Writes all that is staged, if anything is, together with whatever `amend` adds when it has seen
    /// that, under keys that are never staged. Staging and reading go on meanwhile.
    pub fn flush(&self, amend: impl FnOnce(&[Change], &mut Changes)) -> Result<(), StoreError> {
        let _flushing = lock(&self.flushing);
        let due = lock(&self.current).overlays.clone();
        if due.is_empty() {
            return Ok(());
        }
        let (mut changes, mut added) =
            (Overlay::sorted(due.iter().map(Arc::as_ref)), Changes::new());
        amend(&changes, &mut added);
        changes.extend(added.iter().map(|(key, value)| (&key[..], value.as_deref())));
        // All but the last few are in order already, which this sort notices.
        changes.sort_by_key(|(key, _)| *key);
        self.disk.write_sorted(&changes)?;
        let mut flushed = Flushed::of(&self.disk);
        let mut current = lock(&self.current);
        Arc::make_mut(&mut current.overlays).drain(..due.len());
        // So that the old one is released outside the lock.
        std::mem::swap(&mut current.flushed, &mut flushed);
        Ok(())
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no holder of this lock panics")
}

impl Read for Snapshot {
    fn get(&self, key: &[u8]) -> Result<Option<Cow<'_, [u8]>>, StoreError> {
        Overlay::get(
            self.overlays.iter().rev().map(Arc::as_ref),
            &**self.flushed.borrow_dependent(),
            key,
        )
    }

    fn scan(&self, keys: Range<Vec<u8>>) -> Rows<'_> {
        let stored = self.flushed.borrow_dependent().scan(keys.clone());
        self.overlays.iter().fold(stored, |rows, overlay| overlay.scan_staged(rows, &keys))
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
            assert!(lock(&store.current).overlays.len() < 20);
        }
        assert!(store.weight() < 3000 * 150, "{}", store.weight());
    }
}
