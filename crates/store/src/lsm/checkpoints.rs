//! Checkpoints: earlier states of a store, which outlast the merging and pruning of their tables.
//!
//! One folder has a manifest for each, and their tables once, named by hash. A table is a hard link to
//! the store's own file, or a copy on a file system that has no such links.
//!
//! **Invariant:** a table is durable before a manifest names it, and goes only once none does.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::{fs, io};

use super::manifest::Manifest;
use super::{Table, View, files};
use crate::{Disk, Folder, StoreError};

const SUFFIX: &str = ".manifest";
const NEW_COPY: &str = "copy.new";
const NEW_LINK: &str = "link.new";

pub struct Checkpoints {
    path: PathBuf,
    link: fn(&Path, &Path) -> io::Result<()>,
    has_room_to_copy: fn(&Path) -> bool,
    /// Until then, its links may lead to the damaged files of a store that has been replaced.
    has_added: bool,
}

impl Checkpoints {
    pub fn in_folder(path: PathBuf) -> Self {
        let link = |from: &Path, to: &Path| fs::hard_link(from, to);
        Self { path, link, has_room_to_copy: is_half_free, has_added: false }
    }

    pub fn numbers(&self) -> Result<BTreeSet<u64>, StoreError> {
        Ok(self.names()?.iter().filter_map(|it| it.strip_suffix(SUFFIX)?.parse().ok()).collect())
    }

    /// `state` is a [synced](super::LsmStore::synced) view of the whole store in the folder `from`.
    pub fn add(&mut self, number: u64, state: &View, from: &Path) -> Result<(), StoreError> {
        let disk = if self.has_added { self.disk() } else { Folder::create(&self.path)? };
        let names = self.names()?;
        for table in state.manifest.files() {
            let (source, name) = (files::name(table.serial), name_of(table));
            if !names.contains(&name) {
                self.share(table, (from, &source), (&self.path, &name), self.has_room_to_copy)?;
            } else if !self.has_added {
                _ = self.link_over(&from.join(source), &self.path.join(name));
            }
        }
        self.has_added = true;
        state.manifest.write_as(&disk, &format!("{number}{SUFFIX}"))
    }

    /// A checkpoint whose manifest is damaged goes too, and so does whatever a crash has left over.
    pub fn retain(&self, is_kept: impl Fn(u64) -> bool) -> Result<(), StoreError> {
        let mut needless = self.names()?;
        for number in self.numbers()?.into_iter().filter(|it| is_kept(*it)) {
            let manifest = match self.manifest(number) {
                Err(StoreError::Damaged(_)) => continue,
                read => read?,
            };
            for name in manifest.files().map(name_of).chain([format!("{number}{SUFFIX}")]) {
                needless.remove(&name);
            }
        }
        let (manifests, tables): (Vec<_>, Vec<_>) =
            needless.iter().partition(|it| it.ends_with(SUFFIX));
        Ok(manifests.into_iter().chain(tables).try_for_each(|it| self.disk().remove(it))?)
    }

    /// Makes the new folder `to` a store in that state, and checks every byte. The checkpoint stays.
    pub fn restore(&self, number: u64, to: &Path) -> Result<(), StoreError> {
        let (manifest, disk) = (self.manifest(number)?, Folder::create(to)?);
        for table in manifest.files() {
            let name = files::name(table.serial);
            self.share(table, (&self.path, &name_of(table)), (to, &name), |_| true)?;
            files::whole(&disk, table)?;
        }
        manifest.write(&disk)
    }

    fn share(
        &self,
        table: &Table,
        (from, source): (&Path, &str),
        (to, name): (&Path, &str),
        may_copy_to: fn(&Path) -> bool,
    ) -> Result<(), StoreError> {
        let Err(error) = self.link_over(&from.join(source), &to.join(name)) else { return Ok(()) };
        if !may_copy_to(to) {
            let why = format!("a table cannot be linked ({error}), and the disk is over half full");
            return Err(StoreError::Unavailable(why));
        }
        let disk = Folder::pinning(to);
        disk.write(NEW_COPY, &files::whole_named(&Folder::pinning(from), source, table)?)?;
        Ok(disk.rename(NEW_COPY, name)?)
    }

    fn link_over(&self, source: &Path, target: &Path) -> io::Result<()> {
        let draft = target.with_file_name(NEW_LINK);
        _ = fs::remove_file(&draft);
        (self.link)(source, &draft).and_then(|()| fs::rename(&draft, target))
    }

    fn manifest(&self, number: u64) -> Result<Manifest, StoreError> {
        let name = format!("{number}{SUFFIX}");
        let bytes = self.path.join(&name).metadata()?.len();
        Manifest::read_from(&self.disk(), &name, bytes, name_of)
    }

    fn names(&self) -> Result<BTreeSet<String>, StoreError> {
        match fs::read_dir(&self.path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(BTreeSet::new()),
            entries => entries?.map(|it| Ok(it?.file_name().display().to_string())).collect(),
        }
    }

    fn disk(&self) -> Folder {
        Folder::pinning(&self.path)
    }
}

fn name_of(table: &Table) -> String {
    table.hash().iter().map(|byte| format!("{byte:02x}")).collect()
}

/// So that copies are never what fills the disk.
fn is_half_free(path: &Path) -> bool {
    rustix::fs::statvfs(path).is_ok_and(|disk| disk.f_bavail >= disk.f_blocks / 2)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::super::{Limits, LsmStore};
    use super::*;
    use crate::{Read, Store};

    fn open(path: &Path) -> LsmStore {
        let limits = Limits { fan_in: 2, table_bytes: 40, block_bytes: 6, ..Limits::default() };
        LsmStore::open(Arc::new(Folder::create(path).unwrap()), limits, None).unwrap()
    }

    /// So many rows that their run has pages.
    fn set_all(store: &LsmStore, value: u8) {
        store.write(&(0..50).map(|key| (vec![key], Some(vec![value; 20]))).collect()).unwrap();
        store.sync().unwrap();
        while store.maintain().unwrap() {}
    }

    fn restored(checkpoints: &Checkpoints, number: u64) -> Result<u8, StoreError> {
        let folder = tempfile::tempdir().unwrap();
        checkpoints.restore(number, folder.path())?;
        Ok(open(folder.path()).synced().get(&[7])?.unwrap()[0])
    }

    #[test]
    fn a_checkpoint_outlasts_merges_and_its_own_use_with_hard_links_or_without() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("store");
        let (store, mut kept) = (open(&path), Checkpoints::in_folder(folder.path().join("kept")));
        for value in 1..=4 {
            set_all(&store, value);
            kept.add(value.into(), &store.synced(), &path).unwrap();
        }
        kept.retain(|number| number % 2 == 1).unwrap();
        assert_eq!(kept.numbers(), Ok([1, 3].into()));
        assert_eq!([1, 3].map(|it| restored(&kept, it)), [Ok(1), Ok(3)]);

        kept.link = |_, _| Err(io::ErrorKind::Unsupported.into());
        kept.has_room_to_copy = |_| true;
        kept.add(4, &store.synced(), &path).unwrap();
        set_all(&store, 5);
        kept.has_room_to_copy = |_| false;
        assert!(kept.add(5, &store.synced(), &path).is_err());
        assert_eq!([1, 4].map(|it| restored(&kept, it)), [Ok(1), Ok(4)]);
        kept.retain(|_| false).unwrap();
        assert_eq!(kept.names(), Ok([].into()));
    }

    #[test]
    fn damage_is_found_before_a_checkpoint_is_used_and_a_restored_store_mends_it() {
        let folder = tempfile::tempdir().unwrap();
        let [first, second, path] = ["first", "second", "kept"].map(|it| folder.path().join(it));
        let (store, mut kept) = (open(&first), Checkpoints::in_folder(path.clone()));
        set_all(&store, 1);
        kept.add(1, &store.synced(), &first).unwrap();
        let table = store.synced().runs()[0].tables.last().unwrap().clone();
        fs::write(first.join(files::name(table.serial)), vec![0; table.bytes() as usize]).unwrap();
        assert!(matches!(restored(&kept, 1), Err(StoreError::Damaged(_))));

        let (store, mut kept) = (open(&second), Checkpoints::in_folder(path));
        set_all(&store, 1);
        kept.add(2, &store.synced(), &second).unwrap();
        assert_eq!([1, 2].map(|it| restored(&kept, it)), [Ok(1), Ok(1)]);
    }
}
