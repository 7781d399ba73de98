//! A durability barrier for an object store in a directory.
//!
//! A file can be seen from when it is renamed into place, but survives a loss of power only once its
//! folder has been synced. A [`Guard`](super::Guard) relies on the marks that it lists and on the
//! objects that it probes, whoever wrote them. So their folder is synced before it is told of them.

use std::collections::HashSet;
use std::path::PathBuf;
use std::{fs, io, path};

use object_store::path::Path;
use object_store::{Error, ObjectMeta, Result};
use parking_lot::Mutex;

use super::listing::unblock;

const MAX_REMEMBERED: usize = 8192;

#[derive(Debug)]
pub struct Barrier {
    /// Each object with its tag, so that most need no sync.
    durable: Mutex<HashSet<(Path, Option<String>)>>,
    sync_folder: fn(&path::Path) -> io::Result<()>,
}

impl Default for Barrier {
    fn default() -> Self {
        Self::syncing_with(|folder| fs::File::open(folder)?.sync_all())
    }
}

impl Barrier {
    pub fn syncing_with(sync_folder: fn(&path::Path) -> io::Result<()>) -> Self {
        Self { durable: Mutex::default(), sync_folder }
    }

    pub fn note_durable(&self, object: &Path, tag: &Option<String>) {
        let mut durable = self.durable.lock();
        if durable.len() >= MAX_REMEMBERED {
            durable.clear();
        }
        durable.insert((object.clone(), tag.clone()));
    }

    /// `object` has just been seen in `file`.
    pub async fn make_durable(&self, object: &ObjectMeta, mut file: PathBuf) -> Result<()> {
        if self.durable.lock().contains(&(object.location.clone(), object.e_tag.clone())) {
            return Ok(());
        }
        file.pop();
        let sync_folder = self.sync_folder;
        let synced = unblock(move || Ok(sync_folder(&file))).await?;
        synced.map_err(|error| Error::Generic { store: "directory", source: error.into() })?;
        self.note_durable(&object.location, &object.e_tag);
        Ok(())
    }
}
