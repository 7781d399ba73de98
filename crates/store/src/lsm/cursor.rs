//! A k-way merge of buffers and runs, in which the newest change to each key hides the others.
//!
//! A table is not read until one of its rows is needed, so a scan of recent rows fetches no old ones.

use std::sync::Arc;

use super::buffer::Buffer;
use super::files::Files;
use super::run::Run;
use super::table::{Table, TableCursor};
use crate::{Change, StoreError};

enum Source {
    /// With the number of a change.
    Buffer(Arc<Buffer>, usize),
    /// With the number of a table. Without a cursor it is at that table's first row.
    Run(Arc<Run>, usize, Option<TableCursor>),
}

impl Source {
    fn key(&self) -> Option<&[u8]> {
        match self {
            Self::Buffer(buffer, number) => buffer.change(*number).map(|(key, _)| key),
            Self::Run(_, _, Some(cursor)) => Some(&cursor.rows.key),
            Self::Run(run, number, None) => run.tables.get(*number).map(|it| &it.first_key[..]),
        }
    }

    fn value(&self) -> Option<&[u8]> {
        match self {
            Self::Buffer(buffer, number) => buffer.change(*number)?.1,
            Self::Run(.., cursor) => cursor.as_ref().expect("it has been opened").rows.value(),
        }
    }

    fn open(&mut self, files: &Files, fills_cache: bool) -> Result<(), StoreError> {
        if let Self::Run(run, number, cursor @ None) = self {
            *cursor = Some(TableCursor::seek(files, &run.tables[*number], &[], fills_cache)?);
        }
        Ok(())
    }

    fn advance(&mut self, files: &Files, fills_cache: bool) -> Result<(), StoreError> {
        self.open(files, fills_cache)?;
        match self {
            Self::Buffer(_, number) => *number += 1,
            Self::Run(run, number, cursor) => {
                let open = cursor.as_mut().expect("it has been opened");
                if !open.advance(files, &run.tables[*number])? {
                    (*number, *cursor) = (*number + 1, None);
                }
            }
        }
        Ok(())
    }
}

pub struct Cursor {
    /// In descending order of key and then of age, so the last has the current row. None is at its end.
    sources: Vec<(Source, usize)>,
    fills_cache: bool,
}

impl Cursor {
    /// At the first key that is not before `start`. Each list has the oldest first, and any buffer
    /// is newer than any run.
    pub fn seek<'a>(
        files: &Files,
        runs: &[Arc<Run>],
        buffers: impl Iterator<Item = &'a Arc<Buffer>>,
        start: &[u8],
        fills_cache: bool,
    ) -> Result<Self, StoreError> {
        let mut sources = Vec::new();
        for run in runs {
            let number = run.find(start);
            let entered = run.tables.get(number).filter(|table| &table.first_key[..] < start);
            let cursor = entered.map(|table| TableCursor::seek(files, table, start, fills_cache));
            sources.push(Source::Run(run.clone(), number, cursor.transpose()?));
        }
        sources.extend(buffers.map(|it| Source::Buffer(it.clone(), it.find(start))));
        let mut cursor = Self { sources: Vec::with_capacity(sources.len()), fills_cache };
        for source in sources.into_iter().rev().zip(0..) {
            cursor.sources.push(source);
            cursor.reorder();
        }
        Ok(cursor)
    }

    pub fn key(&self) -> Option<&[u8]> {
        self.sources.last()?.0.key()
    }

    /// `None` at the end.
    pub fn change(&mut self, files: &Files) -> Result<Option<Change<'_>>, StoreError> {
        let Some((source, _)) = self.sources.last_mut() else { return Ok(None) };
        source.open(files, self.fills_cache)?;
        Ok(source.key().map(|key| (key, source.value())))
    }

    pub fn advance(&mut self, files: &Files) -> Result<(), StoreError> {
        loop {
            let is_repeated = self.runner_up().is_some() && self.runner_up() == self.key();
            let Some((source, _)) = self.sources.last_mut() else { return Ok(()) };
            source.advance(files, self.fills_cache)?;
            self.reorder();
            if !is_repeated {
                return Ok(());
            }
        }
    }

    /// Moves past the table that begins here and returns it, if no other source has a key within it
    /// and it `is_wanted`.
    pub fn take_table(&mut self, is_wanted: impl FnOnce(&Table) -> bool) -> Option<Table> {
        let (Source::Run(run, number, None), _) = self.sources.last()? else { return None };
        let table = &run.tables[*number];
        let is_alone = self.runner_up().is_none_or(|key| key > &table.last_key[..]);
        let table = (is_alone && is_wanted(table)).then(|| table.clone())?;
        if let Some((Source::Run(_, number, _), _)) = self.sources.last_mut() {
            *number += 1;
        }
        self.reorder();
        Some(table)
    }

    fn runner_up(&self) -> Option<&[u8]> {
        self.sources.iter().nth_back(1)?.0.key()
    }

    /// Puts the last source in its place.
    fn reorder(&mut self) {
        let Some(((moved, age), others)) = self.sources.split_last() else { return };
        let Some(key) = moved.key() else { return drop(self.sources.pop()) };
        let is_later =
            |(other, its_age): &(Source, usize)| (other.key(), its_age) > (Some(key), age);
        let place = others.iter().rposition(is_later).map_or(0, |it| it + 1);
        self.sources[place..].rotate_right(1);
    }
}
