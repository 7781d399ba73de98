//! A sorted run: the net effect of some consecutive writes, as tables whose keys do not overlap.
//!
//! **Why history is written about once:** a *series* is the keys that are alike up to their first zero
//! byte, such as one party's updates. A long series gets tables of its own. If it only grows at its
//! end, they overlap with nothing in other runs, and a merge passes them on as they are.

use std::mem;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::Limits;
use super::block::{self, Hash, RowReader, RowWriter};
use super::files::Files;
use super::resident::ResidentFilters;
use super::table::{Table, TableWriter};
use crate::StoreError;

/// A point in the life of a store, between two syncs. Copies of a disk that have gone different ways
/// have different marks from there on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    pub(super) syncs: u64,
    lineage: Hash,
}

impl Mark {
    pub(super) fn after(self, tables: &[Table]) -> Self {
        let hashes =
            Vec::from_iter([self.lineage].into_iter().chain(tables.iter().map(Table::hash)));
        Self { syncs: self.syncs.saturating_add(1), lineage: block::hash(hashes.as_flattened()) }
    }
}

/// Any runs that lead from one mark to another can stand in for each other.
#[derive(Clone, Debug)]
pub struct Run {
    pub from: Mark,
    pub to: Mark,
    pub tables: Arc<[Table]>,
    /// The files that list those tables, if they are many.
    pub pages: Vec<Table>,
    pub(super) filters: Arc<ResidentFilters>,
}

impl Run {
    /// Its tables, and then its pages.
    pub fn files(&self) -> impl DoubleEndedIterator<Item = &Table> {
        self.tables.iter().chain(&self.pages)
    }

    pub fn bytes(&self) -> u64 {
        self.tables.iter().map(Table::bytes).sum()
    }

    /// The only table that can have `key`.
    pub(super) fn table_around(&self, key: &[u8]) -> Option<&Table> {
        self.tables.get(self.find(key)).filter(|table| &table.first_key[..] <= key)
    }

    /// The number of the first table that reaches `key`.
    pub(super) fn find(&self, key: &[u8]) -> usize {
        self.tables.partition_point(|table| &table.last_key[..] < key)
    }
}

/// Cuts ascending rows into tables, and writes those.
#[derive(Default)]
pub struct RunWriter {
    tables: Vec<Table>,
    table: TableWriter,
    series: Vec<u8>,
    /// The series so far, until it has ended or has proved to be long.
    held: RowWriter,
    is_long: bool,
}

impl RunWriter {
    pub fn push(
        &mut self,
        files: &Files,
        limits: &Limits,
        key: &[u8],
        value: Option<&[u8]>,
    ) -> Result<(), StoreError> {
        let series = key.split_inclusive(|byte| *byte == 0).next().unwrap_or_default();
        if series != self.series {
            self.end_series(files, limits)?;
            series.clone_into(&mut self.series);
        }
        if self.is_long {
            return self.append(files, limits, key, value);
        }
        self.held.push(key, value);
        if self.held.bytes.len() >= limits.series_bytes() {
            self.is_long = true;
            self.cut(files)?;
            self.release(files, limits)?;
        }
        Ok(())
    }

    /// Takes a table that is on the disk already.
    pub fn adopt(
        &mut self,
        files: &Files,
        limits: &Limits,
        table: Table,
    ) -> Result<(), StoreError> {
        self.end_series(files, limits)?;
        self.cut(files)?;
        self.tables.push(table);
        Ok(())
    }

    pub fn finish(mut self, files: &Files, limits: &Limits) -> Result<Vec<Table>, StoreError> {
        self.end_series(files, limits)?;
        self.cut(files)?;
        Ok(self.tables)
    }

    fn end_series(&mut self, files: &Files, limits: &Limits) -> Result<(), StoreError> {
        if mem::take(&mut self.is_long) { self.cut(files) } else { self.release(files, limits) }
    }

    fn release(&mut self, files: &Files, limits: &Limits) -> Result<(), StoreError> {
        let mut rows = RowReader::new(self.held.bytes[..].into());
        self.held.bytes.clear();
        while rows.advance()? {
            self.append(files, limits, &rows.key, rows.value())?;
        }
        Ok(())
    }

    fn append(
        &mut self,
        files: &Files,
        limits: &Limits,
        key: &[u8],
        value: Option<&[u8]>,
    ) -> Result<(), StoreError> {
        self.table.push(key, value, limits.block_bytes);
        if self.table.bytes() >= limits.table_bytes { self.cut(files) } else { Ok(()) }
    }

    fn cut(&mut self, files: &Files) -> Result<(), StoreError> {
        self.tables.extend(files.write(mem::take(&mut self.table))?);
        Ok(())
    }
}
