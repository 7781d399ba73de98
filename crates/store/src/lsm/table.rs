//! A sorted string table that is also a Merkle tree: a root indexes *sections*, and each section
//! indexes some blocks of rows and has the filter of their keys.
//!
//! Every pointer holds its block's hash. So whoever has the root's can check any block by itself,
//! whether it comes from the disk or from the object store, and memory need never hold a whole filter.

use std::mem;

use serde::{Deserialize, Serialize};

use super::block::{self, Hash, Index, IndexWriter, Pointer, RowReader, RowWriter};
use super::files::Files;
use crate::StoreError;

/// A section is closed at either of these, which keeps it to about the size of a block of rows.
const SECTION_BLOCKS: usize = 32;
const SECTION_KEYS: usize = 1024;

/// What a manifest says of one immutable file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Table {
    /// Names the file on this disk.
    pub(super) serial: u64,
    pub(super) root: Pointer,
    pub(super) first_key: Vec<u8>,
    pub(super) last_key: Vec<u8>,
    pub(super) has_deletions: bool,
}

impl Table {
    /// Tables with the same hash have the same bytes.
    pub fn hash(&self) -> Hash {
        self.root.hash
    }

    pub fn bytes(&self) -> u64 {
        self.root.range().end
    }

    /// Whether `file` is this table, in every byte.
    pub fn is_intact(&self, file: &[u8]) -> bool {
        let checked = |pointer: Pointer| {
            let range = pointer.range();
            let bytes = file.get(range.start as usize..range.end as usize);
            bytes.filter(|it| block::hash(it) == pointer.hash)
        };
        let index = |pointer| Index::new(checked(pointer)?).ok();
        let is_sound = |section: Index| section.children().all(|it| checked(it).is_some());
        file.len() as u64 == self.bytes()
            && index(self.root)
                .is_some_and(|it| it.children().all(|it| index(it).is_some_and(is_sound)))
    }

    /// It has no more keys than this. Only its indexes are read.
    pub(super) fn most_keys(&self, files: &Files) -> Result<usize, StoreError> {
        let root = files.block(self, self.root, false)?;
        let of_section = |it| Ok(Index::new(&files.block(self, it, false)?)?.most_keys());
        Index::new(&root)?.children().map(of_section).sum()
    }

    /// The outer `None` means that it says nothing of `key`, which is between its first and last.
    pub(super) fn get(
        &self,
        files: &Files,
        key: &[u8],
        filter_hash: u64,
    ) -> Result<Option<Option<Vec<u8>>>, StoreError> {
        let descend = |index: Index| {
            files.block(self, index.child(index.find(key)).ok_or_else(block::malformed)?, true)
        };
        let section = descend(Index::new(&files.block(self, self.root, true)?)?)?;
        let section = Index::new(&section)?;
        if !section.may_have(filter_hash) {
            return Ok(None);
        }
        let mut rows = RowReader::new(descend(section)?);
        rows.seek(key)?;
        Ok((rows.key == key).then(|| rows.value().map(<[u8]>::to_vec)))
    }
}

/// A place in a table.
pub struct TableCursor {
    /// The root and the section, each with the number of the child that is being read.
    path: Vec<(block::Block, usize)>,
    pub rows: RowReader,
    fills_cache: bool,
}

impl TableCursor {
    /// At the first row that is not before `key`, which is not after the table's last.
    pub fn seek(
        files: &Files,
        table: &Table,
        key: &[u8],
        fills_cache: bool,
    ) -> Result<Self, StoreError> {
        let (mut path, mut block) = (Vec::new(), files.block(table, table.root, fills_cache)?);
        while path.len() < 2 {
            let index = Index::new(&block)?;
            let number = index.find(key);
            let child = index.child(number).ok_or_else(block::malformed)?;
            path.push((mem::replace(&mut block, files.block(table, child, fills_cache)?), number));
        }
        let mut rows = RowReader::new(block);
        rows.seek(key)?;
        Ok(Self { path, rows, fills_cache })
    }

    /// Moves to the next row, if there is one.
    pub fn advance(&mut self, files: &Files, table: &Table) -> Result<bool, StoreError> {
        if self.rows.advance()? {
            return Ok(true);
        }
        let (section, number) = &mut self.path[1];
        *number += 1;
        if let Some(next) = Index::new(section)?.child(*number) {
            self.rows = RowReader::new(files.block(table, next, self.fills_cache)?);
            return self.rows.advance();
        }
        let (root, number) = &self.path[0];
        if Index::new(root)?.child(number + 1).is_none() {
            return Ok(false);
        }
        let successor = [&self.rows.key[..], &[0]].concat();
        *self = Self::seek(files, table, &successor, self.fills_cache)?;
        Ok(true)
    }
}

#[derive(Default)]
pub struct TableWriter {
    file: Vec<u8>,
    rows: RowWriter,
    section: IndexWriter,
    root: IndexWriter,
    first_key: Option<Vec<u8>>,
    has_deletions: bool,
}

impl TableWriter {
    pub fn bytes(&self) -> usize {
        self.file.len() + self.rows.bytes.len()
    }

    pub fn push(&mut self, key: &[u8], value: Option<&[u8]>, block_bytes: usize) {
        self.first_key.get_or_insert_with(|| key.to_vec());
        self.has_deletions |= value.is_none();
        self.rows.push(key, value);
        self.section.filter_hashes.push(block::filter_hash(key));
        if self.rows.bytes.len() >= block_bytes {
            self.close_block();
            let section = &self.section;
            if section.count() >= SECTION_BLOCKS || section.filter_hashes.len() >= SECTION_KEYS {
                self.close_section();
            }
        }
    }

    /// `None` if it has no row.
    pub fn finish(mut self, serial: impl FnOnce() -> u64) -> Option<(Table, Vec<u8>)> {
        let first_key = self.first_key.take()?;
        if !self.rows.bytes.is_empty() {
            self.close_block();
        }
        if self.section.count() > 0 {
            self.close_section();
        }
        let root = append(&mut self.file, &self.root.finish());
        let (last_key, has_deletions) = (self.rows.last_key, self.has_deletions);
        Some((Table { serial: serial(), root, first_key, last_key, has_deletions }, self.file))
    }

    fn close_block(&mut self) {
        self.section.push(&self.rows.last_key, append(&mut self.file, &self.rows.bytes));
        self.rows.bytes.clear();
    }

    fn close_section(&mut self) {
        let section = mem::take(&mut self.section).finish();
        self.root.push(&self.rows.last_key, append(&mut self.file, &section));
    }
}

fn append(file: &mut Vec<u8>, block: &[u8]) -> Pointer {
    let length = |bytes: &[u8]| u32::try_from(bytes.len()).expect("no table comes near 4 GiB");
    let pointer = Pointer { start: length(file), bytes: length(block), hash: block::hash(block) };
    file.extend_from_slice(block);
    pointer
}
