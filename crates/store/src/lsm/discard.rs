//! Deleting by files: a table that lies within a range of needless keys is dropped without being read.
//!
//! A table that is only partly needless is rewritten once that is worth its cost. So some needless
//! rows stay for a while, and their owner must pass over them.

use std::ops::Range;
use std::sync::Arc;

use super::files::Files;
use super::run::{Mark, Run};
use super::table::{Table, TableCursor, TableWriter};
use super::{Limits, LsmStore};
use crate::StoreError;

/// A table is rewritten once one part in this many of it is needless.
const NEEDLESS_SHARE: u64 = 4;
/// About what a row takes beside its value, since most of its key is shared with the one before.
const ROW_BYTES: usize = 6;
/// Stepping over this many rows costs about as much as a seek.
const SEEK_ROWS: usize = 256;

/// The work on one run.
struct Trim {
    run: Arc<Run>,
    /// The number of the next table, and what is left of those before it.
    next: usize,
    kept: Vec<Table>,
    /// While this lives, no merge takes the run.
    _claim: Arc<Mark>,
}

impl LsmStore {
    /// Gives back the space of rows that the owner, as of the last sync, will never read or write again.
    /// The ranges ascend, and do not overlap. Each item is a step that reads one table at most, and the
    /// steps of two calls must not be mixed.
    ///
    /// It may leave some of the rows, and passes over a run that is being merged. So a key that was
    /// written twice may show its older value.
    pub fn discard(
        &self,
        needless: &[Range<Vec<u8>>],
    ) -> impl Iterator<Item = Result<(), StoreError>> {
        self.trim_runs(needless, true)
    }

    /// As [`Self::discard`], for a disk that is full: it rewrites no table.
    pub fn discard_whole_tables(
        &self,
        needless: &[Range<Vec<u8>>],
    ) -> impl Iterator<Item = Result<(), StoreError>> {
        self.trim_runs(needless, false)
    }

    fn trim_runs(
        &self,
        needless: &[Range<Vec<u8>>],
        may_rewrite: bool,
    ) -> impl Iterator<Item = Result<(), StoreError>> {
        let starts = Vec::from_iter(self.view().runs().iter().map(|run| run.from));
        let (mut trims, mut under_way) = (starts.into_iter().filter_map(|it| self.claim(it)), None);
        std::iter::from_fn(move || {
            let trim = under_way.take().or_else(|| trims.next())?;
            Some(self.step(trim, needless, may_rewrite).map(|unfinished| under_way = unfinished))
        })
    }

    /// Of the run that begins at that mark, unless it is busy or gone.
    fn claim(&self, from: Mark) -> Option<Trim> {
        let (mut merging, claim) = (self.merging.lock(), Arc::new(from));
        let run = self.view().runs().iter().find(|run| run.from == from)?.clone();
        (self.is_whole() && !merging.has(&run)).then(|| {
            merging.trimmed = Arc::downgrade(&claim);
            Trim { run, next: 0, kept: Vec::new(), _claim: claim }
        })
    }

    fn step(
        &self,
        mut trim: Trim,
        needless: &[Range<Vec<u8>>],
        may_rewrite: bool,
    ) -> Result<Option<Trim>, StoreError> {
        let (files, limits, run) = (&*self.files, &self.limits, trim.run.clone());
        while let Some(table) = run.tables.get(trim.next) {
            trim.next += 1;
            let ranges = &needless[needless.partition_point(|it| it.end <= table.first_key)..];
            let ranges = &ranges[..ranges.partition_point(|it| it.start <= table.last_key)];
            match ranges {
                [] => trim.kept.push(table.clone()),
                [all] if all.contains(&table.first_key) && all.contains(&table.last_key) => {}
                _ if !may_rewrite => trim.kept.push(table.clone()),
                _ => {
                    match bytes_within(files, table, ranges)? > table.bytes() / NEEDLESS_SHARE {
                        true => trim.kept.extend(rewrite(files, limits, table, ranges)?),
                        false => trim.kept.push(table.clone()),
                    }
                    return Ok(Some(trim));
                }
            }
        }
        if trim.kept[..] != run.tables[..] {
            let trimmed = Run::new(files, limits, (run.from, run.to), trim.kept)?;
            self.replace(&[run], trimmed)?;
        }
        Ok(None)
    }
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

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;
    use std::sync::Barrier;
    use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
    use std::{io, thread};

    use super::*;
    use crate::{Disk, MemoryDisk, Store};

    /// Once it is armed, its next renaming meets the test at the barrier twice.
    struct Gated {
        disk: MemoryDisk,
        is_armed: AtomicBool,
        gate: Barrier,
    }

    impl Disk for Gated {
        fn list(&self) -> io::Result<BTreeMap<String, u64>> {
            self.disk.list()
        }

        fn read(&self, name: &str, range: Range<u64>) -> io::Result<Vec<u8>> {
            self.disk.read(name, range)
        }

        fn write(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
            self.disk.write(name, bytes)
        }

        fn rename(&self, from: &str, to: &str) -> io::Result<()> {
            if self.is_armed.swap(false, SeqCst) {
                self.gate.wait();
                self.gate.wait();
            }
            self.disk.rename(from, to)
        }

        fn remove(&self, name: &str) -> io::Result<()> {
            self.disk.remove(name)
        }

        fn sync(&self) -> io::Result<()> {
            self.disk.sync()
        }
    }

    #[test]
    fn a_merge_that_is_chosen_just_as_a_discarding_ends_adopts_no_table_that_was_dropped() {
        let disk = Arc::new(Gated {
            disk: MemoryDisk::default(),
            is_armed: false.into(),
            gate: Barrier::new(2),
        });
        let limits = Limits { table_bytes: 1 << 10, fan_in: 2, ..Limits::default() };
        let store = LsmStore::open(disk.clone(), limits, None).unwrap();
        for key in [1, 2] {
            store.write(&[(vec![key], Some(vec![key; 1 << 10]))].into()).unwrap();
            store.sync().unwrap();
        }
        let manifest = store.view().manifest.clone();
        disk.is_armed.store(true, SeqCst);
        thread::scope(|threads| {
            let sweeper = threads.spawn(|| store.discard(&[vec![1]..vec![2]]).next());
            disk.gate.wait();
            // The merger stops at this lock, just after it has taken the list of runs.
            let (stop, readers) = (store.files.absent.count.lock(), Arc::strong_count(&manifest));
            threads.spawn(|| store.merge_a_step().unwrap());
            while Arc::strong_count(&manifest) == readers {
                thread::yield_now();
            }
            disk.gate.wait();
            assert_eq!(sweeper.join().unwrap(), Some(Ok(())));
            drop(stop);
        });
        drop(manifest);
        while store.maintain().unwrap() {}

        let reopened = LsmStore::open(disk, limits, None).unwrap();
        assert!(reopened.snapshot().get(&[2]).unwrap().is_some());
    }
}
