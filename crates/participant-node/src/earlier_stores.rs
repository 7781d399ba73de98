//! Earlier states of the store, as hard links on the node's own disk. With one of them a node can go back from a
//! history that has been given up, although the object store has been lost with its anchor.
//!
//! **Invariant:** the latest one that the archive has reached stays until the archive has reached another.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use ledger::Offset;
use participant::state::schema::POSITION;
use store::LsmStore;

use crate::STORE_DIRECTORY;

/// Each is a folder in here, whose name is an offset beyond which it has not read.
const DIRECTORY: &str = "earlier";
const UNFINISHED: &str = "unfinished";

pub fn list(data_dir: &Path) -> BTreeMap<Offset, PathBuf> {
    let entries = fs::read_dir(data_dir.join(DIRECTORY)).into_iter().flatten().flatten();
    entries
        .filter_map(|it| Some((Offset(it.file_name().to_str()?.parse().ok()?), it.path())))
        .collect()
}

/// Once the archive has reached the newest, this drops the others and adds the store as it is now.
pub fn advance(data_dir: &Path, store: &LsmStore, archived_through: Offset) -> io::Result<()> {
    let newest = list(data_dir).into_keys().max().unwrap_or_default();
    if archived_through < newest || !store.is_whole() {
        return Ok(());
    }
    remove_if(data_dir, |it| it < newest)?;
    let (folder, draft) = (data_dir.join(DIRECTORY), clear_unfinished(data_dir)?);
    LsmStore::link(&data_dir.join(STORE_DIRECTORY), &draft)?;
    if let Some((_, position)) = POSITION.get(&store.latest(), &()).map_err(io::Error::other)?
        && newest < position.offset
    {
        fs::rename(draft, folder.join(position.offset.0.to_string()))?;
        File::open(folder)?.sync_all()?;
        File::open(data_dir)?.sync_all()?;
    }
    Ok(())
}

pub fn remove_if(data_dir: &Path, is_needless: impl Fn(Offset) -> bool) -> io::Result<()> {
    for (_, path) in list(data_dir).into_iter().filter(|it| is_needless(it.0)) {
        // It leaves in one step, as half of one could pass for a store.
        fs::rename(path, clear_unfinished(data_dir)?)?;
    }
    clear_unfinished(data_dir).map(drop)
}

fn clear_unfinished(data_dir: &Path) -> io::Result<PathBuf> {
    let path = data_dir.join(DIRECTORY).join(UNFINISHED);
    match fs::remove_dir_all(&path) {
        Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
        _ => Ok(path),
    }
}
