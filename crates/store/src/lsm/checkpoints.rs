//! A second name for each file of a store, which keeps that state for as long as somebody wants it.

use std::path::Path;
use std::{fs, io};

use super::manifest::{self, Manifest};
use super::{LsmStore, files};
use crate::{Disk, Folder};

impl LsmStore {
    /// Makes the new folder `to` a store as of the last sync of that in `from`, without copying a byte.
    /// It fails if a merge removes a table meanwhile.
    pub fn link(from: &Path, to: &Path) -> io::Result<()> {
        let disk = Folder::create(to)?;
        let link = |name: &str| fs::hard_link(from.join(name), to.join(name));
        link(manifest::NAME)?;
        let bytes = to.join(manifest::NAME).metadata()?.len();
        let names = Folder::pinning(from).list()?.into_keys();
        names.filter(|it| !it.starts_with(manifest::NAME)).try_for_each(|it| link(&it))?;
        let manifest = Manifest::read(&disk, bytes).map_err(io::Error::other)?;
        for table in manifest.files() {
            to.join(files::name(table.serial)).metadata()?;
        }
        disk.sync()
    }
}
