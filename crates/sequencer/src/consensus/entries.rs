//! The log as Raft reads it: every entry since the base, in memory. Raft waits only for those that have been [paged out](crate::replica::paging).

use std::cell::RefCell;
use std::collections::VecDeque;
use std::ops::{Range, RangeInclusive};

use raft::eraftpb::{self, ConfState, HardState, Snapshot};
use raft::{GetEntriesContext, RaftState, Storage, StorageError};

use super::{Consensus, raft_id};
use crate::entry::{Checkpoint, Entry, LogId, Stamp};
use crate::outline::{self, WHOLE_TAIL};

pub fn to_raft(entry: &Entry) -> eraftpb::Entry {
    let LogId { term, index } = entry.id;
    eraftpb::Entry { term, index, data: entry.data.clone(), ..Default::default() }
}

pub fn from_raft(entry: eraftpb::Entry) -> Entry {
    Entry { id: LogId { term: entry.term, index: entry.index }, data: entry.data }
}

#[derive(Default)]
pub struct Entries {
    pub voters: ConfState,
    pub term_at_start: u64,
    pub commit_at_start: u64,
    pub base: LogId,
    pub base_stamp: Stamp,
    pub entries: VecDeque<Entry>,
    /// The indices of the outlines at which Raft has stopped since the last poll.
    pub wanted: RefCell<Vec<u64>>,
}

impl Consensus {
    /// Those that the log has, which may be outlines.
    pub fn entries(&self, indices: RangeInclusive<u64>) -> impl Iterator<Item = &Entry> {
        self.node.store().entries.range(self.node.store().slots(indices))
    }

    pub fn take_wanted(&mut self) -> Vec<u64> {
        self.node.store().wanted.take()
    }

    /// Returns false if the page is too near the end of the log.
    pub fn page_out(&mut self, page: RangeInclusive<u64>) -> bool {
        let log = self.node.mut_store();
        let is_old = page.end() + WHOLE_TAIL as u64 <= self.synced.index.min(log.last().index);
        if is_old {
            let before = log.stamp_at(page.start() - 1).registry_count;
            outline::reduce(log.entries.range_mut(log.slots(page)), before);
        }
        is_old
    }

    pub fn page_in(&mut self, page: &[Entry]) {
        let log = self.node.mut_store();
        for whole in page {
            let slots = log.slots(whole.id.index..=whole.id.index);
            let own = log.entries.range_mut(slots).filter(|own| own.stands_for(whole));
            own.for_each(|own| own.clone_from(whole));
        }
        if self.leading().is_some() {
            self.seat.others().for_each(|peer| self.fill_window(raft_id(peer)));
        }
    }
}

impl Entries {
    pub fn last(&self) -> LogId {
        self.entries.back().map_or(self.base, |entry| entry.id)
    }

    pub fn get(&self, index: u64) -> Option<&Entry> {
        self.entries.get(index.checked_sub(self.base.index + 1)?.try_into().ok()?)
    }

    /// The last entry up to `index` that has a stamp, or else the base.
    pub fn stamped_at(&self, index: u64) -> (LogId, Stamp) {
        let count = index.saturating_sub(self.base.index).min(self.entries.len() as u64);
        let mut through = self.entries.range(..count as usize).rev();
        through.find_map(|it| Some((it.id, it.stamp()?))).unwrap_or((self.base, self.base_stamp))
    }

    /// The state of the log after the entry at `index`.
    pub fn stamp_at(&self, index: u64) -> Stamp {
        self.stamped_at(index).1
    }

    pub fn append(&mut self, entries: &[Entry]) {
        if let Some(first) = entries.first() {
            self.entries.truncate(self.slot(first.id.index));
            self.entries.extend(entries.iter().cloned());
        }
    }

    /// Removes the entries from `index` on, and returns them.
    pub fn split_off(&mut self, index: u64) -> Vec<Entry> {
        self.entries.split_off(self.slot(index)).into()
    }

    pub fn forget_through(&mut self, base: Checkpoint) {
        self.entries.drain(..=self.slot(base.id.index));
        (self.base, self.base_stamp) = (base.id, base.stamp);
    }

    pub fn restart_at(&mut self, base: Checkpoint) {
        self.entries.clear();
        (self.base, self.base_stamp) = (base.id, base.stamp);
    }

    fn slots(&self, indices: RangeInclusive<u64>) -> Range<usize> {
        let count =
            |index: u64| (index.saturating_sub(self.base.index) as usize).min(self.entries.len());
        count(indices.start().saturating_sub(1))..count(*indices.end())
    }

    fn slot(&self, index: u64) -> usize {
        (index - self.base.index - 1) as usize
    }
}

impl Storage for Entries {
    fn initial_state(&self) -> raft::Result<RaftState> {
        let (term, commit) = (self.term_at_start, self.commit_at_start);
        Ok(RaftState::new(HardState { term, commit, ..Default::default() }, self.voters.clone()))
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_bytes: impl Into<Option<u64>>,
        context: GetEntriesContext,
    ) -> raft::Result<Vec<eraftpb::Entry>> {
        if low <= self.base.index {
            return Err(StorageError::Compacted.into());
        }
        if self.get(low).is_some_and(Entry::is_outline) {
            self.wanted.borrow_mut().push(low);
            if context.can_async() {
                return Err(StorageError::LogTemporarilyUnavailable.into());
            }
        }
        let (max_bytes, mut bytes) = (max_bytes.into().unwrap_or(u64::MAX), 0);
        let fits = |entry: &&Entry| {
            let is_first = bytes == 0;
            bytes += entry.data.len() as u64 + 1;
            (is_first || bytes <= max_bytes) && !entry.is_outline()
        };
        let entries = self.entries.range(self.slot(low)..self.slot(high));
        Ok(entries.take_while(fits).map(to_raft).collect())
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        if index < self.base.index {
            Err(StorageError::Compacted.into())
        } else if index == self.base.index {
            Ok(self.base.term)
        } else {
            Ok(self.entries.get(self.slot(index)).ok_or(StorageError::Unavailable)?.id.term)
        }
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.base.index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.last().index)
    }

    /// Only its name. The contents are added as the message leaves.
    fn snapshot(&self, _: u64, _: u64) -> raft::Result<Snapshot> {
        let mut snapshot = Snapshot::default();
        let metadata = snapshot.mut_metadata();
        LogId { term: metadata.term, index: metadata.index } = self.base;
        Ok(snapshot)
    }
}
