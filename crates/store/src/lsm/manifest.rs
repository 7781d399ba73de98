//! The one file of a store that is ever replaced. It has the head of each run, and so fixes every byte.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::block::{self, Hash};
use super::files;
use super::listing::RunHead;
use super::run::Run;
use super::table::Table;
use crate::{Disk, StoreError};

pub const NAME: &str = "MANIFEST";
const DRAFT: &str = "MANIFEST.new";

/// On the disk, it has a [`RunHead`] for each run.
#[derive(Clone, Serialize, Deserialize)]
pub struct Manifest<R = Arc<Run>> {
    /// Oldest first.
    pub runs: Vec<R>,
    /// Whether the disk may still lack tables, which are then in a backup.
    pub is_partial: bool,
    pub label: Vec<u8>,
}

impl<R> Manifest<R> {
    fn with_runs<S>(&self, runs: Vec<S>) -> Manifest<S> {
        Manifest { runs, is_partial: self.is_partial, label: self.label.clone() }
    }
}

impl Manifest {
    pub fn empty() -> Self {
        Self { runs: Vec::new(), is_partial: false, label: Vec::new() }
    }

    pub fn read(disk: &dyn Disk, bytes: u64) -> Result<Self, StoreError> {
        Self::read_from(disk, NAME, bytes, |page| files::name(page.serial))
    }

    pub fn read_from(
        disk: &dyn Disk,
        name: &str,
        bytes: u64,
        name_of: fn(&Table) -> String,
    ) -> Result<Self, StoreError> {
        let file = files::read(disk, name, 0..bytes)?;
        let parts = file.split_first_chunk::<{ size_of::<Hash>() }>();
        let body = parts.filter(|(hash, body)| **hash == block::hash(body)).map(|(_, body)| body);
        let stored: Manifest<RunHead> = (body.and_then(|body| postcard::from_bytes(body).ok()))
            .ok_or_else(|| StoreError::Damaged(format!("{name} does not match its hash")))?;
        let read_run = |head: &RunHead| {
            let pages =
                head.pages.iter().map(|page| files::whole_named(disk, &name_of(page), page));
            head.clone().into_run(&pages.collect::<Result<Vec<_>, _>>()?).map(Arc::new)
        };
        Ok(stored.with_runs(stored.runs.iter().map(read_run).collect::<Result<_, _>>()?))
    }

    /// Its tables are durable before it is, and it is durable when this returns.
    pub fn write(&self, disk: &dyn Disk) -> Result<(), StoreError> {
        self.write_as(disk, NAME)
    }

    pub fn write_as(&self, disk: &dyn Disk, name: &str) -> Result<(), StoreError> {
        let stored = self.with_runs(self.runs.iter().map(|run| run.head()).collect());
        let body = postcard::to_stdvec(&stored).expect("a manifest is plain data");
        disk.write(DRAFT, &[&block::hash(&body)[..], &body].concat())?;
        disk.sync()?;
        disk.rename(DRAFT, name)?;
        Ok(disk.sync()?)
    }

    pub fn tables(&self) -> impl DoubleEndedIterator<Item = &Table> {
        self.runs.iter().flat_map(|run| run.tables.iter())
    }

    pub fn files(&self) -> impl Iterator<Item = &Table> {
        self.runs.iter().flat_map(|run| run.files())
    }
}
