//! Demand paging of the archive's backlog, which waits on the disk while the object store is away.
//!
//! A *page* is one segment. Once the segments that have yet to be archived take up more than [`Retention::resident_bytes`],
//! the older ones go *cold*: only their [outlines](crate::outline) stay in memory. Whoever needs one says so and waits,
//! be it a reader, a follower, an upload or the replay after a start.
//!
//! **Invariant.** No outline is sent, applied or archived, and a replica that cannot read a page back ends. Its next
//! start finds the damage, and has the others repair it.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use base::NodeError;

use crate::entry::Entry;
use crate::replica::Replica;
use crate::{Output, Retention};

/// An upload asks for this many pages at once.
pub const READ_AHEAD: usize = 8;
const MAX_CACHED: usize = 2 * READ_AHEAD;
const CACHED_FOR: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Paging {
    /// An index in each page that is waited for, oldest first.
    wanted: VecDeque<u64>,
    /// The first of those is being read.
    is_reading: bool,
    /// The pages that have been read back, and when.
    cached: VecDeque<(RangeInclusive<u64>, Duration)>,
    /// Where the open segment began when it last looked for pages to drop.
    trimmed_at: u64,
    failure: Option<String>,
}

impl Retention {
    /// How much of the log a replica keeps in memory, beside what is spare, before it leaves the rest on its disk.
    pub fn resident_bytes(&self) -> usize {
        self.local_bytes.saturating_add(self.spare_bytes).saturating_add(4 * self.segment_bytes)
    }
}

impl Replica {
    pub(super) fn turn_pages(
        &mut self,
        now: Duration,
        outputs: &mut Vec<Output>,
    ) -> Result<(), NodeError> {
        if let Some(problem) = self.paging.failure.take() {
            let message = format!(
                "cannot read its log back ({problem}); check its disk, and start it again to have \
                 the others repair the log"
            );
            return Err(NodeError::transient("DATA_DIR_UNUSABLE", message));
        }
        while let Some((_, read_at)) = self.paging.cached.front()
            && (self.paging.cached.len() > MAX_CACHED || now >= *read_at + CACHED_FOR)
            && let Some((page, _)) = self.paging.cached.pop_front()
        {
            self.page_out(page);
        }
        self.page_out_the_excess();
        for index in self.history.wanted.take().into_iter().chain(self.consensus.take_wanted()) {
            if !self.paging.wanted.contains(&index) {
                self.paging.wanted.push_back(index);
            }
        }
        while !self.paging.is_reading
            && let Some(&index) = self.paging.wanted.front()
        {
            self.paging.is_reading = self.is_cold(index);
            match self.paging.is_reading {
                true => outputs.push(Output::ReadPage(index)),
                false => _ = self.paging.wanted.pop_front(),
            }
        }
        Ok(())
    }

    /// The log may have changed since it asked, so only what is still missing is taken.
    pub(super) fn page_in(&mut self, now: Duration, page: Result<Vec<Entry>, String>) {
        let (entries, paging) = (page.as_deref().unwrap_or_default(), &mut self.paging);
        let Some(index) = paging.wanted.pop_front() else { return };
        paging.is_reading = false;
        if let Some((first, last)) = entries.first().zip(entries.last()) {
            paging.cached.push_back((first.id.index..=last.id.index, now));
        }
        self.consensus.page_in(entries);
        if let Some(place) =
            self.segment_with(index).filter(|it| self.history.closed[*it].is_cold())
            && let Some(whole) =
                self.history.closed[place].refilled(self.consensus.entries(self.page_at(place)))
        {
            self.history.closed[place] = Arc::new(whole);
            self.readers.wake_all();
        }
        if self.is_cold(index) {
            self.paging.failure = page.err().or_else(|| Some(format!("entry {index} is damaged")));
        }
    }

    fn page_out_the_excess(&mut self) {
        let open_at = self.history.open.after().id.index;
        if std::mem::replace(&mut self.paging.trimmed_at, open_at) == open_at {
            return;
        }
        let mut later_weight = 0;
        for place in (0..self.history.closed.len()).rev() {
            let (segment, page) = (&self.history.closed[place], self.page_at(place));
            if !self.archiving.is_storing(segment.through().offset) {
                return;
            }
            later_weight += segment.weight();
            if later_weight > self.retention.resident_bytes()
                && !segment.is_cold()
                && self.paging.cached.iter().all(|(cached, _)| *cached != page)
            {
                self.page_out(page);
            }
        }
    }

    fn page_out(&mut self, page: RangeInclusive<u64>) {
        // The disk may no longer have what comes before the history.
        if *page.start() <= self.history.start().id.index || !self.consensus.page_out(page.clone())
        {
            return;
        }
        if let Some(place) = self.segment_with(*page.start()) {
            self.history.closed[place] = Arc::new(self.history.closed[place].outline());
        }
    }

    #[cfg(test)]
    pub(crate) fn bytes_in_memory(&self) -> usize {
        let whole = self.history.closed.iter().filter(|it| !it.is_cold());
        let entries: usize = self.consensus.entries(0..=u64::MAX).map(|it| it.data.len()).sum();
        entries.max(whole.map(|it| it.weight()).sum())
    }

    fn is_cold(&self, index: u64) -> bool {
        self.consensus.entries(index..=index).any(Entry::is_outline)
            || self.segment_with(index).is_some_and(|place| self.history.closed[place].is_cold())
    }

    /// The place among the closed segments of the one that has the entry at `index`.
    fn segment_with(&self, index: u64) -> Option<usize> {
        let later = self.history.closed.partition_point(|it| it.after().id.index < index);
        later.checked_sub(1).filter(|place| self.page_at(*place).contains(&index))
    }

    fn page_at(&self, place: usize) -> RangeInclusive<u64> {
        let closed = &self.history.closed;
        let next = closed.get(place + 1).map_or(self.history.open.after(), |it| it.after());
        closed[place].after().id.index + 1..=next.id.index
    }
}
