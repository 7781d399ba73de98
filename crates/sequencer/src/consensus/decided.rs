//! What may leave the replicas. Raft commits a predecessor's last stamps with a new leader's election entry, but a
//! [cold start](super::rollback::cold_start) goes by stamps alone, and may prefer a rival of theirs.
//!
//! **Invariant.** No entry is served, archived, noted or marked until it is *decided*: a stamp of its own term or a later one has
//! been committed in that stamp's term, or a stamp of a later term has been committed at all. A majority then has a stamp that
//! outranks every rival. The rest is applied all the same, since a leader needs its whole log to make its first stamp.

use stream::Position;

use super::Consensus;
use crate::entry::{LogId, Stamp};
use crate::replica::MAX_ENTRIES_IN_FLIGHT;

impl Consensus {
    /// Of the last entry that is decided and has been applied.
    pub fn decided_position(&self) -> Position {
        self.node.store().stamp_at(self.decided.index).position
    }

    /// The same, whether or not it has been applied.
    pub fn decided_by_now(&self) -> Position {
        let decided = self.decided_by(self.node.raft.raft_log.committed).max(self.decided);
        self.node.store().stamp_at(decided.index).position
    }

    pub(super) fn note_applied(&mut self, index: u64) {
        self.decided = self.decided.max(self.decided_by(index));
        // Old disks that are still in doubt may commit a deposed leader's last entries.
        if self.doubt.is_assured() && self.decided.index > self.history_start() {
            self.marks.raise(self.seat.replica, self.decided);
        }
    }

    fn decided_by(&self, committed: u64) -> LogId {
        let last = self.stamped_at(committed).0;
        if last.term == self.term() { last } else { self.known_from_log(committed) }
    }

    /// The last entry that its log up to `index` alone shows to be committed. A leader begins its epoch only once all
    /// before is, and then has only so many entries in flight.
    pub(crate) fn known_from_log(&self, index: u64) -> LogId {
        let (last, Stamp { epoch_count, .. }) = self.stamped_at(index);
        let is_of_last_epoch = |index: &u64| {
            let stamp = self.node.store().get(*index).and_then(|entry| entry.stamp());
            stamp.is_some_and(|it| it.epoch_count == epoch_count)
        };
        let in_flight = (1..=last.index).rev().take(MAX_ENTRIES_IN_FLIGHT);
        self.stamped_at(last.index - in_flight.take_while(is_of_last_epoch).count() as u64).0
    }

    /// Raft replaces nothing that it holds to be committed, and a cold start may have replaced whatever is not decided. So a replica
    /// that rejoins forgets that the rest is committed. Returns false if that must wait for its disk.
    pub(crate) fn forget_undecided(&mut self) -> bool {
        let committed = self.node.raft.raft_log.committed;
        if committed > self.decided.index && self.can_rewind() {
            let has_stamps = self.stamped_at(committed).0 > self.decided;
            self.rewind(if has_stamps { self.history_start() } else { self.decided.index });
        }
        self.node.raft.raft_log.committed <= self.decided.index
    }
}
