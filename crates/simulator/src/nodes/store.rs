//! A participant's disk. A crash may leave any prefix of the writes since its store was last synced.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};

use store::{Changes, MemoryStore, Read, Store, StoreError};

use super::Loss;
use crate::dice::Dice;

const CACHED_WRITES: usize = 12;

#[derive(Default)]
pub struct ForgetfulStore {
    rows: MemoryStore,
    writes: Mutex<Vec<Changes>>,
    /// Those of a restore, which is synced before it is used.
    synced_writes: usize,
    /// Those that survive a loss of power, though not a return to an old disk.
    durable_writes: AtomicUsize,
}

impl ForgetfulStore {
    fn writes(&self) -> MutexGuard<'_, Vec<Changes>> {
        self.writes.lock().expect("a panic ends the run")
    }

    fn unsynced_writes(&self) -> usize {
        self.writes().len() - self.durable_writes.load(Relaxed)
    }

    /// The store with at most `most` of its last writes lost.
    fn forget(&self, most: usize, dice: &mut Dice) -> Self {
        let writes = self.writes();
        let kept =
            dice.between(writes.len().saturating_sub(most).max(self.synced_writes), writes.len());
        let store = Self { synced_writes: self.synced_writes, ..Self::default() };
        for changes in &writes[..kept] {
            store.write(changes).expect("memory does not fail");
        }
        store.durable_writes.store(kept.min(self.durable_writes.load(Relaxed)), Relaxed);
        store
    }
}

impl Store for ForgetfulStore {
    fn snapshot(&self) -> Box<dyn Read + Send + Sync + '_> {
        self.rows.snapshot()
    }

    fn sync(&self) -> Result<(), StoreError> {
        self.durable_writes.store(self.writes().len(), Relaxed);
        Ok(())
    }

    fn approximate_bytes(&self) -> u64 {
        self.rows.approximate_bytes()
    }

    fn write(&self, changes: &Changes) -> Result<(), StoreError> {
        self.writes().push(changes.clone());
        self.rows.write(changes)
    }
}

#[derive(Default)]
pub struct StoreDisk {
    /// `None` on an empty disk.
    pub store: Option<Arc<ForgetfulStore>>,
    /// Every store that has been on it, the present one included.
    all: Vec<Arc<ForgetfulStore>>,
}

impl StoreDisk {
    pub fn install(&mut self, store: ForgetfulStore) {
        let synced_writes = store.writes().len();
        self.replace(ForgetfulStore { synced_writes, ..store });
    }

    pub fn suffer(&mut self, loss: Loss, dice: &mut Dice) {
        match (loss, &self.store) {
            (Loss::Unsynced, Some(store)) => {
                self.replace(store.forget(CACHED_WRITES.min(store.unsynced_writes()), dice));
            }
            (Loss::Recent, _) if !self.all.is_empty() => {
                let store = dice.pick(&self.all).forget(usize::MAX, dice);
                self.replace(store);
            }
            // A store that fails a checksum is set aside.
            (Loss::Everything | Loss::OneBit, _) => self.store = None,
            _ => {}
        }
    }

    /// Every value that it has held, those deleted or lost since included.
    pub fn all_written(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        for store in &self.all {
            let writes = store.writes();
            writes.iter().flat_map(Changes::values).flatten().for_each(|it| bytes.extend(it));
        }
        bytes
    }

    fn replace(&mut self, store: ForgetfulStore) {
        self.all.push(self.store.insert(store.into()).clone());
    }
}
