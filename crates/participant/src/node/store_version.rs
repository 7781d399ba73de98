//! The version of a participant's store, which is checked before anything is written to it.
//!
//! The row [`VERSION`] decides, since the store's own checksums cover it. The name of a file beside
//! the rows repeats it, so that a store can be refused without being opened, whatever engine wrote it.

use std::fs;
use std::path::Path;
use std::sync::Arc;

use shell::version::{self, Mismatch, Version};
use store::lsm::{Limits, Remote, View};
use store::{Folder, LsmStore, Read, Store, StoreError};

use super::reader::Stop;
use crate::schema::VERSION;

const WHAT: &str = "the store";
const FILE_PREFIX: &str = "format-version-";
/// Builds from before versions kept their rows in RocksDB, which always has this file.
const UNMARKED_FILE: &str = "CURRENT";

/// Creates the store if there is none.
pub fn open(directory: &Path, remote: Arc<dyn Remote>) -> Result<LsmStore, Stop> {
    if directory.join(UNMARKED_FILE).exists() {
        Version::UNMARKED.check(WHAT)?;
    }
    let named = named_version(directory);
    match named {
        Some(version) => version.check(WHAT)?,
        // Opening it to write would change its files. If it cannot be read, that opening says why.
        None => {
            if let Ok(Some(version)) = look_at(directory).and_then(|db| stored_version(&db)) {
                version.check(WHAT)?;
            }
        }
    }
    let folder = Folder::create(directory).map_err(|it| StoreError::Unavailable(it.to_string()))?;
    let store = LsmStore::open(Arc::new(folder), Limits::default(), Some(remote))?;
    match stored_version(&store.synced())? {
        Some(version) => version.check(WHAT)?,
        None => store.write(&[(vec![VERSION.tag()], Some(version::marked(&[])))].into())?,
    }
    if named.is_none() {
        let file = directory.join(format!("{FILE_PREFIX}{}", Version::CURRENT.0));
        fs::write(file, "The name of this file gives the format of the store.\n")
            .map_err(|error| StoreError::Unavailable(error.to_string()))?;
    }
    Ok(store)
}

/// For a tool that only looks.
pub fn open_read_only(directory: &Path) -> Result<View, StoreError> {
    let check = |version: Option<Version>| {
        let checked = version.map_or(Ok(()), |version| version.check(WHAT));
        checked.map_err(|mismatch: Mismatch| StoreError::Unavailable(mismatch.to_string()))
    };
    check(named_version(directory))?;
    let store = look_at(directory)?;
    check(stored_version(&store)?).map(|()| store)
}

fn look_at(directory: &Path) -> Result<View, StoreError> {
    LsmStore::inspect(Arc::new(Folder::pinning(directory)))
}

/// If files name several versions, one that this build does not read.
fn named_version(directory: &Path) -> Option<Version> {
    let names = fs::read_dir(directory).ok()?.flatten().map(|file| file.file_name());
    let versions = names.filter_map(|name| name.to_str()?.strip_prefix(FILE_PREFIX)?.parse().ok());
    versions.map(Version).max_by_key(|version| *version != Version::CURRENT)
}

/// `None` if the store is new.
fn stored_version(db: &View) -> Result<Option<Version>, StoreError> {
    Ok(db.get(&[VERSION.tag()])?.map(|row| Version::split(&row).0))
}
