//! Tiered compaction: runs are merged like the digits of a counter, so each row is rewritten once for
//! each power of the fan-in, and a store has fewer than that many runs for each power.
//!
//! A merge goes a table at a time and the smallest goes first, so a long one holds up no other.

use std::ops::Range;
use std::sync::Arc;

use super::Limits;
use super::cursor::Cursor;
use super::files::Files;
use super::run::{Run, RunWriter};
use crate::StoreError;

/// A table is rewritten, though it need not be, if it is under this share of a merge and under half
/// full. That bounds the number of files.
const SMALLEST_SHARE: u64 = 1024;

pub struct Merge {
    /// Consecutive, oldest first.
    pub inputs: Vec<Arc<Run>>,
    pub bytes: u64,
    cursor: Cursor,
    output: RunWriter,
}

/// Some consecutive runs that are due to be merged, if any are. None of them `is_busy`.
pub fn due(runs: &[Arc<Run>], fan_in: u64, is_busy: impl Fn(&Run) -> bool) -> Option<Range<usize>> {
    let syncs = |first: &Run, last: &Run| last.to.syncs.saturating_sub(first.from.syncs);
    let all = syncs(runs.first()?, runs.last()?);
    let spans = std::iter::successors(Some(fan_in), |span| span.checked_mul(fan_in));
    spans.take_while(|span| *span <= all).find_map(|span| {
        let mut first = 0;
        for (last, run) in runs.iter().enumerate() {
            if is_busy(run) || syncs(run, run) >= span {
                first = last + 1;
            } else if syncs(&runs[first], run) >= span {
                return Some(first..last + 1);
            }
        }
        None
    })
}

/// Whether all runs are due to be merged, as much of them has been deleted or overwritten. In a store
/// that only grows, the oldest run is never outweighed this far.
pub fn is_bloated(runs: &[Arc<Run>], fan_in: u64) -> bool {
    let bytes = runs.iter().map(|run| run.bytes()).sum::<u64>();
    runs.first().is_some_and(|oldest| bytes > (fan_in + 1) * oldest.bytes())
}

impl Merge {
    pub fn new(files: &Files, inputs: &[Arc<Run>]) -> Result<Self, StoreError> {
        Ok(Self {
            cursor: Cursor::seek(files, inputs, [].iter(), &[], false)?,
            bytes: inputs.iter().map(|run| run.bytes()).sum(),
            inputs: inputs.to_vec(),
            output: RunWriter::default(),
        })
    }

    pub fn has(&self, run: &Run) -> bool {
        self.inputs.iter().any(|input| input.to == run.to)
    }

    /// Reads about a table's worth. Returns the merged run once there is no more.
    pub fn step(&mut self, files: &Files, limits: &Limits) -> Result<Option<Run>, StoreError> {
        let (from, to) = (self.inputs[0].from, self.inputs[self.inputs.len() - 1].to);
        // Nothing lies beneath the oldest run, so its deletions have nothing left to hide.
        let keeps_deletions = from.syncs > 0;
        let (least, most) = (limits.series_bytes() as u64 / 2, limits.table_bytes as u64 / 2);
        let worth_keeping = (self.bytes / SMALLEST_SHARE).clamp(least, most);
        let mut read_bytes = 0;
        while read_bytes < limits.table_bytes {
            let untouched = self.cursor.take_table(|table| {
                table.bytes() >= worth_keeping && (keeps_deletions || !table.has_deletions)
            });
            if let Some(table) = untouched {
                self.output.adopt(files, limits, table)?;
                continue;
            }
            let Some((key, value)) = self.cursor.change(files)? else {
                let tables = std::mem::take(&mut self.output).finish(files, limits)?;
                return Run::new(files, limits, (from, to), tables).map(Some);
            };
            read_bytes += key.len() + value.map_or(0, <[u8]>::len);
            if value.is_some() || keeps_deletions {
                self.output.push(files, limits, key, value)?;
            }
            self.cursor.advance(files)?;
        }
        Ok(None)
    }
}
