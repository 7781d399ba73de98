//! The version of a participant's store, which is checked before anything is written to it.
//!
//! The row [`VERSION`] decides, since the store's own checksums cover it. The name of a file beside
//! the rows repeats it, so that a store can be refused without being opened, whatever engine wrote it.

use std::fs;
use std::path::Path;
use std::sync::Arc;

use base::version::{self, Mismatch, Version};
use participant::state::schema::VERSION;
use store::lsm::{Limits, Remote, View};
use store::{Folder, LsmStore, Read, Store, StoreError};

use crate::reader::Stop;

const WHAT: &str = "the store";
const FILE_PREFIX: &str = "format-version-";

/// Creates the store if there is none. A new one has the oldest version until the log raises that.
pub fn open(directory: &Path, remote: Arc<dyn Remote>) -> Result<LsmStore, Stop> {
    let named = named_versions(directory);
    named.iter().try_for_each(|version| version.check(WHAT))?;
    // Opening it to write would change its files. If it cannot be read, that opening says why.
    if named.is_empty()
        && let Ok(Some(checked)) = look_at(directory).and_then(|db| stored_version(&db))
    {
        checked?;
    }
    let folder = Folder::create(directory).map_err(StoreError::unavailable)?;
    let store = LsmStore::open(Arc::new(folder), Limits::default(), Some(remote))?;
    let stored = stored_version(&store.synced())?.transpose()?;
    if stored.is_none() {
        store.write(&[(vec![VERSION.tag()], Some(Version::OLDEST.mark().into()))].into())?;
    }
    name(directory, stored.unwrap_or(Version::OLDEST))?;
    Ok(store)
}

/// Makes the file's name say `version`, which the synced rows must have.
pub fn name(directory: &Path, version: Version) -> Result<(), StoreError> {
    let file = |version| directory.join(format!("{FILE_PREFIX}{version}"));
    let named = named_versions(directory);
    if named.is_empty() {
        let text = "The name of this file gives the format of the store.\n";
        return fs::write(file(version), text).map_err(StoreError::unavailable);
    }
    let mut others = named.into_iter().filter(|it| *it != version);
    others
        .try_for_each(|other| fs::rename(file(other), file(version)))
        .map_err(StoreError::unavailable)
}

/// For a tool that only looks.
pub fn open_read_only(directory: &Path) -> Result<View, StoreError> {
    named_versions(directory).iter().try_for_each(|it| it.check(WHAT)).map_err(unavailable)?;
    let store = look_at(directory)?;
    stored_version(&store)?.transpose().map_err(unavailable)?;
    Ok(store)
}

pub fn look_at(directory: &Path) -> Result<View, StoreError> {
    LsmStore::inspect(Arc::new(Folder::pinning(directory)))
}

fn named_versions(directory: &Path) -> Vec<Version> {
    let names = fs::read_dir(directory).into_iter().flatten().flatten().map(|it| it.file_name());
    let numbers = names.filter_map(|name| name.to_str()?.strip_prefix(FILE_PREFIX)?.parse().ok());
    numbers.map(Version).collect()
}

/// `None` if the store is new.
fn stored_version(db: &View) -> Result<Option<Result<Version, Mismatch>>, StoreError> {
    Ok(db.get(&[VERSION.tag()])?.map(|row| version::check(Version::split(&row).0, WHAT)))
}

fn unavailable(error: impl ToString) -> StoreError {
    StoreError::Unavailable(error.to_string())
}
