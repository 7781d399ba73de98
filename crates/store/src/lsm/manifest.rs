//! The one file of a store that is ever replaced. It lists the runs, and so holds every table's hash.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::block::{self, Hash};
use super::run::Run;
use super::table::Table;
use crate::{Disk, StoreError};

pub const NAME: &str = "MANIFEST";
const DRAFT: &str = "MANIFEST.new";

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Manifest {
    /// Oldest first.
    pub runs: Vec<Arc<Run>>,
    /// Whether the disk may still lack tables, which are then in a backup.
    pub is_partial: bool,
    pub label: Vec<u8>,
    /// About how much of the runs has been deleted since they were last merged into one.
    pub deleted_bytes: u64,
}

impl Manifest {
    pub fn read(disk: &dyn Disk, bytes: u64) -> Result<Self, StoreError> {
        let file = disk.read(NAME, 0..bytes)?;
        let parts = file.split_first_chunk::<{ size_of::<Hash>() }>();
        let body = parts.filter(|(hash, body)| **hash == block::hash(body)).map(|(_, body)| body);
        let manifest = body.and_then(|body| postcard::from_bytes(body).ok());
        manifest.ok_or_else(|| StoreError::Damaged(format!("{NAME} does not match its hash")))
    }

    /// Its tables are durable before it is, and it is durable when this returns.
    pub fn write(&self, disk: &dyn Disk) -> Result<(), StoreError> {
        let body = postcard::to_stdvec(self).expect("a manifest is plain data");
        disk.write(DRAFT, &[&block::hash(&body)[..], &body].concat())?;
        disk.sync()?;
        disk.rename(DRAFT, NAME)?;
        Ok(disk.sync()?)
    }

    pub fn tables(&self) -> impl DoubleEndedIterator<Item = &Table> {
        self.runs.iter().flat_map(|run| &run.tables)
    }
}
