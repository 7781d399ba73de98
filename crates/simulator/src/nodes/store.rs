//! A participant's disk, beneath its real store. A crash may come in the middle of a sync or a merge,
//! and lose or tear whatever had not been synced. It may also be full for a while.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

use store::{Change, Disk, LsmStore, MemoryDisk, Read, Store, StoreError};

use super::Loss;
use crate::dice::Dice;

/// How far back from its last operation a loss of power may strike.
const RECENT_OPERATIONS: usize = 12;

#[derive(Default)]
pub struct StoreDisk {
    /// `None` if it has no store.
    pub files: Option<Arc<MemoryDisk>>,
    /// Its age when the node last told anybody what it had synced.
    reported_age: usize,
    /// Every store that has been on it, the present one included, each with its age when it was whole.
    all: Vec<(Arc<MemoryDisk>, usize)>,
    /// Every value that was given to any of them. One that is soon deleted may never reach a file.
    values: Arc<Mutex<Vec<u8>>>,
    is_full: Arc<AtomicBool>,
}

/// While it is full, a write leaves half of its file, and fails.
struct Mounted(Arc<MemoryDisk>, Arc<AtomicBool>);

impl Disk for Mounted {
    fn list(&self) -> io::Result<BTreeMap<String, u64>> {
        self.0.list()
    }

    fn read(&self, name: &str, range: Range<u64>) -> io::Result<Vec<u8>> {
        self.0.read(name, range)
    }

    fn write(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        if !self.1.load(Relaxed) {
            return self.0.write(name, bytes);
        }
        self.0.write(name, &bytes[..bytes.len() / 2])?;
        Err(io::ErrorKind::StorageFull.into())
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.0.rename(from, to)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.0.remove(name)
    }

    fn sync(&self) -> io::Result<()> {
        self.0.sync()
    }
}

struct Watched(Arc<LsmStore>, Arc<Mutex<Vec<u8>>>);

impl Store for Watched {
    fn snapshot(&self) -> Box<dyn Read + Send + Sync + '_> {
        self.0.snapshot()
    }

    fn write_sorted(&self, changes: &[Change]) -> Result<(), StoreError> {
        self.1
            .lock()
            .expect("a panic ends the run")
            .extend(changes.iter().filter_map(|it| it.1).flatten());
        self.0.write_sorted(changes)
    }
}

impl StoreDisk {
    pub fn install(&mut self, files: Arc<MemoryDisk>) {
        self.reported_age = files.age();
        self.all.push((self.files.insert(files).clone(), self.reported_age));
    }

    /// `None` if it has no store.
    pub fn mount(&self) -> Option<Arc<dyn Disk>> {
        Some(Arc::new(Mounted(self.files.clone()?, self.is_full.clone())))
    }

    pub fn set_full(&self, is_full: bool) {
        self.is_full.store(is_full, Relaxed);
    }

    /// What the core is given, so that [`Self::all_written`] has its writes.
    pub fn watch(&self, store: &Arc<LsmStore>) -> Arc<dyn Store> {
        Arc::new(Watched(store.clone(), self.values.clone()))
    }

    pub fn note_report(&mut self) {
        self.reported_age = self.files.as_ref().map_or(0, |files| files.age());
    }

    pub fn suffer(&mut self, loss: Loss, dice: &mut Dice) {
        let (files, earliest) = match (loss, &self.files) {
            (Loss::Unsynced, Some(files)) => {
                let recent = files.age().saturating_sub(RECENT_OPERATIONS);
                (files.clone(), self.reported_age.max(recent))
            }
            (Loss::Recent, _) if !self.all.is_empty() => dice.pick(&self.all),
            // A store that fails a checksum is set aside.
            (Loss::Everything | Loss::OneBit, _) => return self.files = None,
            _ => return,
        };
        let age = dice.between(earliest, files.age());
        let left = Arc::new(files.after_crash(age, |sides| dice.between(0, sides - 1)));
        // An old disk can be from any time since its store was made.
        let made_at = self.all.iter().find(|(it, _)| Arc::ptr_eq(it, &files)).map_or(0, |it| it.1);
        self.reported_age = left.age();
        self.all.push((self.files.insert(left).clone(), made_at.min(self.reported_age)));
    }

    /// Every byte that it has held, those deleted or lost since included.
    pub fn all_written(&self) -> Vec<u8> {
        let mut all = self.values.lock().expect("a panic ends the run").clone();
        self.all.iter().for_each(|(files, _)| all.extend(files.all_written()));
        all
    }
}
