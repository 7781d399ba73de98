//! The version of a participant's store, which is checked before anything is written to it.
//!
//! The row [`VERSION`] decides, since the store's own checksums cover it. The name of a file beside
//! the rows repeats it, so that a store can be refused without being opened, whatever engine wrote it.

use std::fs;
use std::path::Path;

use shell::version::{self, Mismatch, Version};
use store::{RocksStore, Store, StoreError};

use super::reader::Stop;
use crate::schema::VERSION;

const WHAT: &str = "the store";
const FILE_PREFIX: &str = "format-version-";
/// Builds from before versions read the row as an owner and a position, and must find enough bytes
/// there to refuse the store as another member's.
const PADDING: [u8; 16] = [0; 16];

/// Creates the store if there is none.
pub fn open(directory: &Path) -> Result<RocksStore, Stop> {
    let named = named_version(directory);
    match named {
        Some(version) => version.check(WHAT)?,
        // Opening it to write would change its files. If it cannot be read, that opening says why.
        None => {
            if let Ok(Some(version)) =
                RocksStore::open_read_only(directory).and_then(|store| stored_version(&store))
            {
                version.check(WHAT)?;
            }
        }
    }
    let store = RocksStore::open(directory)?;
    match stored_version(&store)? {
        Some(version) => version.check(WHAT)?,
        None => store.write(&[(vec![VERSION.tag()], Some(version::marked(&PADDING)))].into())?,
    }
    if named.is_none() {
        let file = directory.join(format!("{FILE_PREFIX}{}", Version::CURRENT.0));
        fs::write(file, "The name of this file gives the format of the store.\n")
            .map_err(|error| StoreError::Unavailable(error.to_string()))?;
    }
    Ok(store)
}

/// For a tool that only looks.
pub fn open_read_only(directory: &Path) -> Result<RocksStore, StoreError> {
    let check = |version: Option<Version>| {
        let checked = version.map_or(Ok(()), |version| version.check(WHAT));
        checked.map_err(|mismatch: Mismatch| StoreError::Unavailable(mismatch.to_string()))
    };
    check(named_version(directory))?;
    let store = RocksStore::open_read_only(directory)?;
    check(stored_version(&store)?).map(|()| store)
}

/// If files name several versions, one that this build does not read.
fn named_version(directory: &Path) -> Option<Version> {
    let names = fs::read_dir(directory).ok()?.flatten().map(|file| file.file_name());
    let versions = names.filter_map(|name| name.to_str()?.strip_prefix(FILE_PREFIX)?.parse().ok());
    versions.map(Version).max_by_key(|version| *version != Version::CURRENT)
}

/// `None` if the store is new.
fn stored_version(store: &RocksStore) -> Result<Option<Version>, StoreError> {
    Ok(store.snapshot().get(&[VERSION.tag()])?.map(|row| Version::split(&row).0))
}
