//! A snapshot of a log-structured store: its buffers and runs, which never change, read newest first.

use std::borrow::Cow;
use std::ops::Range;
use std::sync::Arc;

use super::block::filter_hash;
use super::buffer::Buffer;
use super::cursor::Cursor;
use super::files::{self, Files};
use super::manifest::Manifest;
use super::prefetch::Lookup;
use super::run::Run;
use super::table::Table;
use crate::{Read, Row, Rows, ScanLimits, StoreError, filter};

/// While it lives, its tables stay on the disk.
#[derive(Clone)]
pub struct View {
    pub(super) files: Arc<Files>,
    pub(super) manifest: Arc<Manifest>,
    /// Those that a sync is writing out, and those that came later. Each has the oldest first.
    pub(super) syncing: Vec<Arc<Buffer>>,
    pub(super) fresh: Vec<Arc<Buffer>>,
    pub(super) fills_cache: bool,
}

impl View {
    /// Oldest first.
    pub fn runs(&self) -> &[Arc<Run>] {
        &self.manifest.runs
    }

    /// The file of one of its tables, checked in full.
    pub fn file(&self, table: &Table) -> Result<Vec<u8>, StoreError> {
        files::whole(&*self.files.disk, table)
    }

    pub(super) fn buffers(&self) -> impl DoubleEndedIterator<Item = &Arc<Buffer>> {
        self.syncing.iter().chain(&self.fresh)
    }

    fn seek(&self, start: &[u8]) -> Result<Cursor, StoreError> {
        if self.manifest.is_partial && self.fills_cache {
            self.files.prefetch(self.runs(), &[Lookup { key: start, filter_hash: None }])?;
        }
        Cursor::seek(&self.files, self.runs(), self.buffers(), start, self.fills_cache)
    }

    /// `cursor` is at the row that was returned last, if any has been.
    fn next_row(
        &self,
        cursor: &mut Option<Cursor>,
        keys: &Range<Vec<u8>>,
    ) -> Result<Option<Row>, StoreError> {
        let files = &*self.files;
        let cursor = match cursor {
            Some(cursor) => cursor.advance(files).map(|()| cursor)?,
            None => cursor.insert(self.seek(&keys.start)?),
        };
        while cursor.key().is_some_and(|key| key < &keys.end[..]) {
            if let Some((key, Some(value))) = cursor.change(files)? {
                return Ok(Some((key.to_vec(), value.to_vec())));
            }
            cursor.advance(files)?;
        }
        Ok(None)
    }
}

impl Read for View {
    fn get(&self, key: &[u8]) -> Result<Option<Cow<'_, [u8]>>, StoreError> {
        let hash = filter::hash(key);
        if let Some(value) = self.buffers().rev().find_map(|buffer| buffer.get(key, hash)) {
            return Ok(value.map(Cow::Borrowed));
        }
        let hash = filter_hash(key);
        let lookup = Lookup { key, filter_hash: Some(hash) };
        for (number, run) in
            self.runs().iter().enumerate().rev().filter(|(_, it)| it.may_have(key, hash))
        {
            if let Some(table) = run.table_around(key) {
                if self.manifest.is_partial && !self.files.lacking(table, lookup)?.is_empty() {
                    self.files.prefetch(&self.runs()[..=number], &[lookup])?;
                }
                if let Some(value) = table.get(&self.files, key, hash)? {
                    return Ok(value.map(Cow::Owned));
                }
            }
            run.note_miss(key, &self.files);
        }
        Ok(None)
    }

    fn scan(&self, keys: Range<Vec<u8>>) -> Rows<'_> {
        let (mut cursor, mut has_ended) = (None, keys.is_empty());
        Box::new(std::iter::from_fn(move || {
            let row = if has_ended { None } else { self.next_row(&mut cursor, &keys).transpose() };
            has_ended = !matches!(row, Some(Ok(_)));
            row
        }))
    }

    fn scan_limit(
        &self,
        keys: Range<Vec<u8>>,
        mut left: ScanLimits,
    ) -> Result<Option<Vec<u8>>, StoreError> {
        let mut cursor = self.seek(&keys.start)?;
        while let Some(key) = cursor.key().filter(|key| *key < &keys.end[..]) {
            if left.rows == 0 || left.tombstones == 0 {
                return Ok(Some(key.to_vec()));
            }
            match cursor.change(&self.files)? {
                Some((_, Some(_))) => left.rows -= 1,
                _ => left.tombstones -= 1,
            }
            cursor.advance(&self.files)?;
        }
        Ok(None)
    }
}
