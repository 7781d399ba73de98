//! Deleting by files: a table that lies within a range of needless keys is dropped without being read.
//!
//! A table that is only partly needless is rewritten once that is worth its cost. So some needless
//! rows stay for a while, and their owner must pass over them.

use std::ops::Range;

use super::Limits;
use super::files::Files;
use super::run::Run;
use super::table::{Table, TableCursor, TableWriter};
use crate::StoreError;

/// A table is rewritten once one part in this many of it is needless.
const NEEDLESS_SHARE: u64 = 4;
/// About what a row takes beside its value, since most of its key is shared with the one before.
const ROW_BYTES: usize = 6;
/// Stepping over this many rows costs about as much as a seek.
const SEEK_ROWS: usize = 256;

/// `None` if the run is best left as it is. The ranges ascend, and do not overlap.
pub fn trim(
    files: &Files,
    limits: &Limits,
    run: &Run,
    needless: &[Range<Vec<u8>>],
) -> Result<Option<Run>, StoreError> {
    let mut tables = Vec::with_capacity(run.tables.len());
    for table in run.tables.iter() {
        let ranges = &needless[needless.partition_point(|it| it.end <= table.first_key)..];
        let ranges = &ranges[..ranges.partition_point(|it| it.start <= table.last_key)];
        if ranges.iter().any(|it| it.contains(&table.first_key) && it.contains(&table.last_key)) {
            continue;
        }
        match bytes_within(files, table, ranges)? > table.bytes() / NEEDLESS_SHARE {
            true => tables.extend(rewrite(files, limits, table, ranges)?),
            false => tables.push(table.clone()),
        }
    }
    let is_changed = tables[..] != run.tables[..];
    is_changed.then(|| Run::new(files, limits, (run.from, run.to), tables)).transpose()
}

/// Each range begins no later than the table ends.
fn bytes_within(
    files: &Files,
    table: &Table,
    ranges: &[Range<Vec<u8>>],
) -> Result<u64, StoreError> {
    let Some(first) = ranges.first() else { return Ok(0) };
    let (mut cursor, mut bytes) = (TableCursor::seek(files, table, &first.start, false)?, 0);
    for range in ranges {
        let mut skipped = 0;
        while cursor.rows.key < range.end {
            if range.start <= cursor.rows.key {
                bytes += (ROW_BYTES + cursor.rows.value().map_or(0, <[u8]>::len)) as u64;
            } else if skipped < SEEK_ROWS {
                skipped += 1;
            } else {
                cursor = TableCursor::seek(files, table, &range.start, false)?;
                continue;
            }
            if !cursor.advance(files, table)? {
                return Ok(bytes);
            }
        }
    }
    Ok(bytes)
}

fn rewrite(
    files: &Files,
    limits: &Limits,
    table: &Table,
    mut needless: &[Range<Vec<u8>>],
) -> Result<Option<Table>, StoreError> {
    let (mut cursor, mut kept) =
        (TableCursor::seek(files, table, &[], false)?, TableWriter::default());
    loop {
        let key = &cursor.rows.key;
        needless = &needless[needless.partition_point(|it| it.end <= *key)..];
        if !needless.first().is_some_and(|it| it.contains(key)) {
            kept.push(key, cursor.rows.value(), limits.block_bytes);
        }
        if !cursor.advance(files, table)? {
            return files.write(kept);
        }
    }
}
