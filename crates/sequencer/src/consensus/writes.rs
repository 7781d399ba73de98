//! Asynchronous persistence: the writes that the disk has yet to finish, and what waits for them.

use std::time::Duration;

use super::Consensus;
use crate::entry::{Base, Entry, LogId};
use crate::{Now, Output, Write};

const MAX_UNSYNCED_BYTES: usize = 64 << 20;
const MAX_UNSYNCED_ITEMS: usize = 4096;
/// How often a write also notes how far the other disks reach.
const MARK_EVERY: Duration = Duration::from_millis(100);

/// A write that the disk has yet to finish, and what waits for it.
pub(super) struct Unsynced {
    write: u64,
    pub began: Duration,
    bytes: usize,
    term: u64,
    last: LogId,
    /// The last of Raft's own numbers that this write covers.
    pub ready: u64,
    pub held: Vec<Output>,
}

impl Consensus {
    pub(super) fn disk_keeps_up(&self) -> bool {
        let unsynced = || self.unsynced.iter();
        self.disk_problem.is_none()
            && unsynced().map(|write| write.bytes).sum::<usize>() < MAX_UNSYNCED_BYTES
            && unsynced().map(|write| 1 + write.held.len()).sum::<usize>() < MAX_UNSYNCED_ITEMS
    }

    pub fn written(&mut self, now: Now, number: u64) {
        self.disk_problem = None;
        let done = self.unsynced.iter().take_while(|write| write.write <= number).count();
        for write in self.unsynced.drain(..done) {
            if write.term == self.written_term {
                self.pace.end_term_sync(now.monotonic);
            }
            self.detector.note_sync(now.monotonic - write.began);
            (self.synced, self.synced_term) = (write.last, write.term);
            self.node.on_persist_ready(write.ready);
            self.outputs.extend(write.held);
        }
        self.repaired_by.take_if(|write| *write <= number);
        self.retirement_write.take_if(|write| *write <= number);
        self.check_floor(now.monotonic);
        self.tell_of_sync(now);
    }

    pub fn is_disk_failing(&self) -> bool {
        self.disk_problem.is_some()
    }

    pub fn write_failed(&mut self, problem: String) {
        self.disk_problem = Some(problem);
    }

    pub(super) fn write(&mut self, now: Now, snapshot: Option<Base>, entries: Vec<Entry>) {
        let term = self.node.raft.term;
        let term = (std::mem::replace(&mut self.written_term, term) != term).then_some(term);
        if term.is_some() {
            self.pace.begin_term_sync(now.monotonic);
        } else if snapshot.is_none() && entries.is_empty() {
            return;
        }
        let is_mark_due = !self.is_suspect && now.monotonic >= self.mark_at;
        if is_mark_due {
            self.mark_at = now.monotonic + MARK_EVERY;
        }
        let intact_through = is_mark_due.then(|| self.mark());
        let replaces_all = (snapshot.is_some() || !entries.is_empty())
            && std::mem::take(&mut self.must_empty_disk);
        let snapshot = snapshot.or_else(|| replaces_all.then(Base::default));
        let overwritten = self.overwritten_by(snapshot.as_ref(), &entries);
        let may_be_last_copy = self.may_be_last_copy(&overwritten, snapshot.as_ref(), &entries);
        let store = self.node.mut_store();
        snapshot.iter().for_each(|base| store.restart_at(base.checkpoint));
        store.append(&entries);
        let snapshot = snapshot.map(Box::new);
        self.submit(
            now.monotonic,
            Write {
                term,
                snapshot,
                entries,
                overwritten,
                may_be_last_copy,
                intact_through,
                ..Write::default()
            },
        );
    }

    /// Hands `write` to the disk, and returns its number.
    pub(super) fn submit(&mut self, now: Duration, write: Write) -> u64 {
        self.writes += 1;
        self.unsynced.push_back(Unsynced {
            write: self.writes,
            began: now,
            bytes: write.entries.iter().map(|entry| entry.data.len()).sum(),
            last: self.node.store().last(),
            term: self.written_term,
            ready: 0,
            held: Vec::new(),
        });
        self.outputs.push(Output::Write(Write { number: self.writes, ..write }));
        self.writes
    }
}
