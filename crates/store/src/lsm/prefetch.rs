//! Prefetching: a store that is being restored asks its backup for many blocks at once.
//!
//! A lookup may need a block or three of every run, and an old store has dozens of runs. All of them
//! are asked together, so it waits for three round trips at most, however old the store is.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::block::{self, Index, Pointer};
use super::files::Files;
use super::run::Run;
use super::table::Table;
use crate::StoreError;

/// A table's root, a section, and rows.
const DEPTH: usize = 3;
/// A block of rows comes with the next of its section, since queues are read in order.
const BLOCKS_AT_ONCE: usize = 8;

#[derive(Clone, Copy)]
pub struct Lookup<'a> {
    pub key: &'a [u8],
    /// `None` for the start of a scan, which no filter can spare.
    pub filter_hash: Option<u64>,
}

impl<'a> Lookup<'a> {
    pub fn of_row(key: &'a [u8]) -> Self {
        Self { key, filter_hash: Some(block::filter_hash(key)) }
    }
}

impl Files {
    /// The consecutive blocks for which the lookup would next have to ask the backup, if any.
    pub fn lacking(&self, table: &Table, lookup: Lookup) -> Result<Vec<Pointer>, StoreError> {
        if !self.is_absent(table) {
            return Ok(Vec::new());
        }
        let cached = |pointer: &Pointer| self.cache.get(&pointer.hash);
        let Some(root) = cached(&table.root) else { return Ok(vec![table.root]) };
        let root = Index::new(&root)?;
        let pointer = root.child(root.find(lookup.key)).ok_or_else(block::malformed)?;
        let Some(section) = cached(&pointer) else { return Ok(vec![pointer]) };
        let section = Index::new(&section)?;
        if lookup.filter_hash.is_some_and(|hash| !section.may_have(hash)) {
            return Ok(Vec::new());
        }
        let blocks = section.children().skip(section.find(lookup.key)).take(BLOCKS_AT_ONCE);
        Ok(blocks.take_while(|it| cached(it).is_none()).collect())
    }

    /// Brings into the cache what these lookups need of tables that are not on the disk.
    pub fn prefetch(&self, runs: &[Arc<Run>], lookups: &[Lookup]) -> Result<(), StoreError> {
        let Some(remote) = &self.remote else { return Ok(()) };
        for _ in 0..DEPTH {
            let mut wanted = BTreeMap::new();
            for lookup in lookups {
                for table in runs.iter().filter_map(|run| run.table_around(lookup.key)) {
                    let blocks = self.lacking(table, *lookup)?;
                    if let Some((first, last)) = blocks.first().zip(blocks.last()) {
                        let range = first.range().start..last.range().end;
                        wanted.insert(first.hash, ((table.clone(), range), blocks));
                    }
                }
            }
            let (ranges, blocks): (Vec<_>, Vec<_>) = wanted.into_values().unzip();
            if ranges.is_empty() {
                break;
            }
            let fetched = remote.read(&self.origin, &ranges)?;
            for (((table, _), blocks), bytes) in ranges.iter().zip(blocks).zip(fetched) {
                let mut rest = &bytes[..];
                for pointer in blocks {
                    let bytes = rest.split_off(..pointer.bytes as usize).unwrap_or_default();
                    self.admit(table, pointer, bytes.into(), true)?;
                }
            }
        }
        Ok(())
    }
}
