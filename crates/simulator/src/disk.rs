//! A sequencer's disk, which keeps no more of its promises than [`sequencer::Disk`] makes.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::io;
use std::rc::Rc;

use rand::Rng;

use crate::dice::Dice;

#[derive(Clone, Default)]
struct File {
    cached: Vec<u8>,
    synced: Vec<u8>,
    /// How far the two are known to agree.
    clean_bytes: usize,
    /// Where the writes end that have gone over synced bytes since the last sync.
    overwritten_to: Option<usize>,
}

/// A change to the directory: a name that goes, and one that comes, with its file.
type Renaming = (Option<String>, Option<(String, usize)>);

#[derive(Clone, Default)]
pub struct Platter {
    files: BTreeMap<usize, File>,
    files_created: usize,
    names: BTreeMap<String, usize>,
    synced_names: BTreeMap<String, usize>,
    unsynced_renamings: Vec<Renaming>,
    /// With `Some`, this many more changes succeed. The next does half its work, and all fail.
    pub changes_left: Option<usize>,
}

/// A clone is another handle on the same disk.
#[derive(Clone, Default)]
pub struct SimulatedDisk(pub Rc<RefCell<Platter>>);

fn rename(names: &mut BTreeMap<String, usize>, (gone, come): Renaming) {
    gone.and_then(|name| names.remove(&name));
    names.extend(come);
}

impl Platter {
    /// Any of the unsynced changes to the directory survive, and any part of each file's.
    /// Returns whether a write was torn.
    pub fn lose_power(&mut self, dice: &mut Dice) -> bool {
        for renaming in self.unsynced_renamings.drain(..).filter(|_| dice.chance(50)) {
            rename(&mut self.synced_names, renaming);
        }
        self.names = self.synced_names.clone();
        let mut is_torn = false;
        for file in self.files.values_mut().filter(|file| file.cached != file.synced) {
            if dice.chance(70) {
                let written = file.overwritten_to.unwrap_or(file.cached.len());
                let length = dice.between(file.clean_bytes, written);
                let garbage = dice.between(file.clean_bytes, length);
                let garbage = garbage..dice.between(garbage, length);
                file.cached.truncate(length);
                match dice.below(3) {
                    0 => file.cached[garbage].fill(0),
                    1 => dice.0.fill_bytes(&mut file.cached[garbage]),
                    // A hole in a recycled file shows what the file held before.
                    _ if file.overwritten_to.is_some() && garbage.end <= file.synced.len() => {
                        file.cached[garbage.clone()].copy_from_slice(&file.synced[garbage]);
                    }
                    _ => {}
                }
                if file.overwritten_to.is_some() {
                    file.cached.extend_from_slice(file.synced.get(length..).unwrap_or_default());
                }
                file.synced.clone_from(&file.cached);
                is_torn = true;
            }
            file.cached.clone_from(&file.synced);
        }
        for file in self.files.values_mut() {
            (file.clean_bytes, file.overwritten_to) = (file.synced.len(), None);
        }
        is_torn
    }

    /// Whether an unsynced write has gone into a file that holds older bytes beyond it.
    pub fn is_writing_over_old_bytes(&self) -> bool {
        self.files.values().any(|it| it.overwritten_to.is_some_and(|end| end < it.synced.len()))
    }

    /// Flips one bit that was synced. The power must be off.
    pub fn rot(&mut self, dice: &mut Dice) {
        let files: Vec<_> = self.names.values().copied().collect();
        let file = (!files.is_empty()).then(|| dice.pick(&files));
        if let Some(file) = file.and_then(|file| self.files.get_mut(&file))
            && !file.synced.is_empty()
        {
            let place = dice.below(file.synced.len());
            file.synced[place] ^= 1 << dice.below(8);
            file.cached.clone_from(&file.synced);
        }
    }

    /// Whether these bytes would survive any loss of power.
    pub fn has_synced(&self, bytes: &[u8]) -> bool {
        // Only the forward search uses vector instructions.
        let finder = memchr::memmem::Finder::new(bytes);
        self.synced_names.values().rev().any(|file| {
            let File { synced, clean_bytes, .. } = &self.files[file];
            finder.find(&synced[..*clean_bytes]).is_some()
        })
    }

    pub fn contents(&self) -> impl Iterator<Item = &[u8]> {
        self.files.values().map(|file| file.cached.as_slice())
    }

    fn spend(&mut self) -> io::Result<()> {
        match &mut self.changes_left {
            Some(0) => return Err(io::ErrorKind::StorageFull.into()),
            Some(left) => *left -= 1,
            None => {}
        }
        Ok(())
    }

    fn rename(&mut self, renaming: Renaming) {
        rename(&mut self.names, renaming.clone());
        self.unsynced_renamings.push(renaming);
    }

    fn open(&mut self, name: &str) -> &mut File {
        if !self.names.contains_key(name) {
            self.files_created += 1;
            self.rename((None, Some((name.to_owned(), self.files_created))));
        }
        self.files.entry(self.names[name]).or_default()
    }
}

impl sequencer::Disk for SimulatedDisk {
    fn list(&mut self) -> io::Result<Vec<String>> {
        Ok(self.0.borrow().names.keys().cloned().collect())
    }

    fn read(&mut self, name: &str) -> io::Result<Vec<u8>> {
        let platter = self.0.borrow();
        let file = platter.names.get(name).ok_or(io::ErrorKind::NotFound)?;
        Ok(platter.files[file].cached.clone())
    }

    fn append(&mut self, name: &str, bytes: &[u8]) -> io::Result<()> {
        let mut platter = self.0.borrow_mut();
        let spent = platter.spend();
        let written = if spent.is_ok() { bytes } else { &bytes[..bytes.len() / 2] };
        platter.open(name).cached.extend_from_slice(written);
        spent
    }

    fn write_at(&mut self, name: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let mut platter = self.0.borrow_mut();
        let spent = platter.spend();
        let written = if spent.is_ok() { bytes } else { &bytes[..bytes.len() / 2] };
        let (file, start) = (platter.open(name), offset as usize);
        let end = start + written.len();
        if start < file.cached.len() {
            file.overwritten_to = file.overwritten_to.max(Some(end));
        }
        file.cached.resize(file.cached.len().max(end), 0);
        file.cached[start..end].copy_from_slice(written);
        file.clean_bytes = file.clean_bytes.min(start);
        spent
    }

    fn truncate(&mut self, name: &str, length: u64) -> io::Result<()> {
        let mut platter = self.0.borrow_mut();
        platter.spend()?;
        let file = platter.open(name);
        file.cached.resize(length as usize, 0);
        file.clean_bytes = file.clean_bytes.min(length as usize);
        file.overwritten_to = None;
        Ok(())
    }

    fn sync(&mut self, name: &str) -> io::Result<()> {
        let mut platter = self.0.borrow_mut();
        platter.spend()?;
        let file = platter.open(name);
        file.synced.truncate(file.clean_bytes);
        file.synced.extend_from_slice(&file.cached[file.clean_bytes..]);
        (file.clean_bytes, file.overwritten_to) = (file.cached.len(), None);
        Ok(())
    }

    fn rename(&mut self, from: &str, to: &str) -> io::Result<()> {
        let mut platter = self.0.borrow_mut();
        platter.spend()?;
        let file = *platter.names.get(from).ok_or(io::ErrorKind::NotFound)?;
        platter.rename((Some(from.to_owned()), Some((to.to_owned(), file))));
        Ok(())
    }

    fn remove(&mut self, name: &str) -> io::Result<()> {
        let mut platter = self.0.borrow_mut();
        platter.spend()?;
        if platter.names.contains_key(name) {
            platter.rename((Some(name.to_owned()), None));
        }
        Ok(())
    }

    fn sync_directory(&mut self) -> io::Result<()> {
        let platter = &mut *self.0.borrow_mut();
        platter.spend()?;
        for renaming in platter.unsynced_renamings.drain(..) {
            rename(&mut platter.synced_names, renaming);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use sequencer::Disk;

    use super::*;

    /// What the file may read as after a loss of power, over many throws of the dice.
    fn survivors(disk: &SimulatedDisk, name: &str) -> BTreeSet<Option<Vec<u8>>> {
        let survivor = |seed| {
            let mut platter = disk.0.borrow().clone();
            platter.lose_power(&mut Dice::new(seed));
            SimulatedDisk(Rc::new(platter.into())).read(name).ok()
        };
        (0..10_000).map(survivor).collect()
    }

    #[test]
    fn a_loss_of_power_spares_what_was_synced_and_nothing_else() -> io::Result<()> {
        let mut disk = SimulatedDisk::default();
        disk.append("log", b"old")?;
        disk.sync("log")?;
        assert_eq!(survivors(&disk, "log"), [None, Some(b"old".to_vec())].into());
        assert!(!disk.0.borrow().has_synced(b"old"));

        disk.sync_directory()?;
        disk.append("log", b"new")?;
        let survivors = survivors(&disk, "log");
        assert!(survivors.iter().all(|it| it.as_ref().is_some_and(|it| it.starts_with(b"old"))));
        for possible in [&b"old"[..], b"oldn", b"oldnew", b"old\0ew"] {
            assert!(survivors.contains(&Some(possible.to_vec())), "{possible:?}");
        }
        assert!(disk.0.borrow().has_synced(b"old") && !disk.0.borrow().has_synced(b"new"));
        Ok(())
    }

    #[test]
    fn a_torn_write_over_old_bytes_leaves_some_of_them() -> io::Result<()> {
        let mut disk = SimulatedDisk::default();
        disk.append("log", b"<stale>")?;
        disk.sync("log")?;
        disk.sync_directory()?;
        disk.write_at("log", 1, b"NEW")?;
        let survivors = survivors(&disk, "log");
        assert!(survivors.iter().flatten().all(|it| it.starts_with(b"<") && it.ends_with(b"le>")));
        for possible in [b"<stale>", b"<Ntale>", b"<NtWle>", b"<NEWle>"] {
            assert!(survivors.contains(&Some(possible.to_vec())), "{possible:?}");
        }
        Ok(())
    }
}
