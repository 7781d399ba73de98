use std::cell::RefCell;
use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::rc::Rc;

use rand::{Rng, RngExt};

use crate::Disk;

/// So small that an entry has several.
const SECTOR_BYTES: usize = 64;

#[derive(Clone, Default)]
struct File {
    cached: Vec<u8>,
    synced: Vec<u8>,
    /// Where `cached` has changed since the last sync, which would otherwise copy the whole file.
    dirty: Vec<Range<usize>>,
    has_bad_sector: bool,
}

impl File {
    fn write_at(&mut self, offset: usize, bytes: &[u8]) {
        let end = self.cached.len().min(offset + bytes.len());
        let (over, beyond) = bytes.split_at(end - offset);
        self.cached[offset..end].copy_from_slice(over);
        self.cached.extend(beyond);
        self.dirty.push(offset..offset + bytes.len());
    }

    fn append(&mut self, bytes: &[u8]) {
        self.write_at(self.cached.len(), bytes);
    }

    fn resize(&mut self, length: usize) {
        self.dirty.push(self.cached.len().min(length)..length);
        self.cached.resize(length, 0);
    }

    fn sync(&mut self) {
        let length = self.cached.len();
        self.synced.resize(length, 0);
        for Range { start, end } in self.dirty.drain(..) {
            let range = start.min(length)..end.min(length);
            self.synced[range.clone()].copy_from_slice(&self.cached[range]);
        }
    }
}

#[derive(Clone, Default)]
pub struct State {
    files: Vec<File>,
    names: BTreeMap<String, usize>,
    synced_names: BTreeMap<String, usize>,
    /// How many more changes succeed, if not all.
    pub fails_after: Option<usize>,
    pub is_full: bool,
    /// How much all the files may hold.
    pub room_bytes: Option<usize>,
}

/// Clones share one state.
#[derive(Clone, Default)]
pub struct FakeDisk(pub Rc<RefCell<State>>);

impl FakeDisk {
    pub fn copy(&self) -> Self {
        Self(Rc::new(RefCell::new(self.0.borrow().clone())))
    }

    /// Without the reserve, which does not grow with the log.
    pub fn bytes(&self) -> usize {
        let state = self.0.borrow();
        let files = state.names.iter().filter(|(name, _)| *name != "reserve");
        files.map(|(_, file)| state.files[*file].cached.len()).sum()
    }

    pub fn all_bytes(&self) -> usize {
        let state = self.0.borrow();
        state.names.values().map(|file| state.files[*file].cached.len()).sum()
    }

    /// Takes what there is room for, as a real disk does.
    fn check_room(&self, name: &str, end: impl Fn(usize) -> usize) -> io::Result<()> {
        let Some(room) = self.0.borrow().room_bytes else { return Ok(()) };
        let free = room.saturating_sub(self.all_bytes());
        let mut state = self.0.borrow_mut();
        let file = state.file(name);
        let length = file.cached.len();
        if end(length) <= length + free {
            return Ok(());
        }
        file.resize(length + free);
        Err(io::ErrorKind::StorageFull.into())
    }

    /// Each unsynced change is kept, lost or torn, regardless of the others.
    pub fn lose_power(&self, rng: &mut impl Rng) {
        let state = &mut *self.0.borrow_mut();
        for file in state.files.iter_mut().filter(|file| file.cached != file.synced) {
            if let Some(tail) = file.cached.get(file.synced.len()..) {
                // Any sector that was written over may still be as it was.
                let sectors = file.synced.chunks_mut(SECTOR_BYTES);
                for (old, new) in sectors.zip(file.cached.chunks(SECTOR_BYTES)) {
                    if *old != new[..old.len()] && rng.random_ratio(3, 4) {
                        old.copy_from_slice(&new[..old.len()]);
                    }
                }
                file.synced.extend(&tail[..rng.random_range(0..=tail.len())]);
                file.synced.extend(vec![0; rng.random_range(0..3) * 8]);
            } else if rng.random() {
                file.synced = file.cached.clone();
            }
            file.cached = file.synced.clone();
        }
        let names: Vec<_> = state.names.keys().chain(state.synced_names.keys()).cloned().collect();
        for name in names.into_iter().filter(|_| rng.random()) {
            match state.names.get(&name) {
                Some(file) => state.synced_names.insert(name, *file),
                None => state.synced_names.remove(&name),
            };
        }
        (state.names, state.fails_after) = (state.synced_names.clone(), None);
    }

    pub fn set_unreadable(&self, name: &str, has_bad_sector: bool) {
        self.0.borrow_mut().file(name).has_bad_sector = has_bad_sector;
    }

    pub fn flip_a_bit(&self, rng: &mut impl Rng) {
        let state = &mut *self.0.borrow_mut();
        let read = Vec::from_iter(state.names.iter().filter(|(name, _)| *name != "reserve"));
        let file = &mut state.files[*read[rng.random_range(0..read.len())].1];
        if !file.cached.is_empty() {
            let at = rng.random_range(0..file.cached.len());
            file.cached[at] ^= 1 << rng.random_range(0..8);
            file.synced = file.cached.clone();
        }
    }

    fn change(&self, change: impl FnOnce(&mut State)) -> io::Result<()> {
        let mut state = self.0.borrow_mut();
        if let Some(left) = &mut state.fails_after {
            *left = left.checked_sub(1).ok_or(io::ErrorKind::Other)?;
        }
        change(&mut state);
        Ok(())
    }
}

impl State {
    fn file(&mut self, name: &str) -> &mut File {
        let file = *self.names.entry(name.to_owned()).or_insert_with(|| {
            self.files.push(File::default());
            self.files.len() - 1
        });
        &mut self.files[file]
    }
}

impl Disk for FakeDisk {
    fn list(&mut self) -> io::Result<Vec<String>> {
        Ok(self.0.borrow().names.keys().cloned().collect())
    }

    fn read(&mut self, name: &str) -> io::Result<Vec<u8>> {
        let state = self.0.borrow();
        let file = &state.files[*state.names.get(name).ok_or(io::ErrorKind::NotFound)?];
        if file.has_bad_sector {
            return Err(io::Error::from_raw_os_error(5));
        }
        Ok(file.cached.clone())
    }

    fn append(&mut self, name: &str, bytes: &[u8]) -> io::Result<()> {
        self.check_room(name, |length| length + bytes.len())?;
        let (first, second) = bytes.split_at(bytes.len() / 2);
        self.change(|state| state.file(name).append(first))?;
        if self.0.borrow().is_full {
            return Err(io::ErrorKind::StorageFull.into());
        }
        self.change(|state| state.file(name).append(second))
    }

    fn write_at(&mut self, name: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.check_room(name, |_| offset as usize + bytes.len())?;
        let (first, second) = bytes.split_at(bytes.len() / 2);
        self.change(|state| state.file(name).write_at(offset as usize, first))?;
        if self.0.borrow().is_full {
            return Err(io::ErrorKind::StorageFull.into());
        }
        self.change(|state| state.file(name).write_at(offset as usize + first.len(), second))
    }

    fn truncate(&mut self, name: &str, length: u64) -> io::Result<()> {
        self.change(|state| state.file(name).resize(length as usize))
    }

    fn sync(&mut self, name: &str) -> io::Result<()> {
        self.change(|state| state.file(name).sync())
    }

    fn rename(&mut self, from: &str, to: &str) -> io::Result<()> {
        self.0.borrow().names.get(from).ok_or(io::ErrorKind::NotFound)?;
        self.change(|state| {
            let file = state.names.remove(from).unwrap();
            state.names.insert(to.to_owned(), file);
        })
    }

    fn remove(&mut self, name: &str) -> io::Result<()> {
        self.change(|state| _ = state.names.remove(name))
    }

    fn sync_directory(&mut self) -> io::Result<()> {
        self.change(|state| state.synced_names = state.names.clone())
    }
}
