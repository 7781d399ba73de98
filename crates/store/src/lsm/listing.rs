//! Indirection: a long run lists its tables in immutable *pages*, and is then known by its *head*.
//!
//! A manifest or a backup's catalog holds only heads, of which there are a few for each power of the
//! fan-in. So neither grows with the store, and a run's list is written once, when the run is made.
//! A page is a table of one row, and so is checked, backed up and removed like any other.

use serde::{Deserialize, Serialize};

use super::Limits;
use super::block::{self, RowReader};
use super::files::Files;
use super::run::{Mark, Run};
use super::table::{Table, TableWriter};
use crate::StoreError;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunHead {
    from: Mark,
    to: Mark,
    /// Those of a short run.
    tables: Vec<Table>,
    pub pages: Vec<Table>,
}

impl RunHead {
    /// `files` are those of its pages, and [intact](Table::is_intact).
    pub fn into_run(self, files: &[Vec<u8>]) -> Result<Run, StoreError> {
        let Self { from, to, mut tables, pages } = self;
        if !pages.is_empty() {
            let mut list = Vec::new();
            for file in files {
                let mut rows = RowReader::new(file[..].into());
                rows.advance()?;
                list.extend_from_slice(rows.value().unwrap_or_default());
            }
            tables = postcard::from_bytes(&list).map_err(|_| block::malformed())?;
        }
        Ok(Run { from, to, tables: tables.into(), pages, filters: Default::default() })
    }
}

impl Run {
    /// Writes its pages, if it is long.
    pub(super) fn new(
        files: &Files,
        limits: &Limits,
        (from, to): (Mark, Mark),
        tables: Vec<Table>,
    ) -> Result<Self, StoreError> {
        let mut pages = Vec::new();
        if tables.len() as u64 > 2 * limits.fan_in {
            let list = postcard::to_stdvec(&tables).expect("a list of tables is plain data");
            for row in list.chunks(limits.table_bytes) {
                let mut page = TableWriter::default();
                page.push(&[], Some(row), limits.block_bytes);
                pages.extend(files.write(page)?);
            }
        }
        Ok(Self { from, to, tables: tables.into(), pages, filters: Default::default() })
    }

    /// Runs with the same head are the same.
    pub fn head(&self) -> RunHead {
        let tables = if self.pages.is_empty() { self.tables.to_vec() } else { Vec::new() };
        RunHead { from: self.from, to: self.to, tables, pages: self.pages.clone() }
    }
}
