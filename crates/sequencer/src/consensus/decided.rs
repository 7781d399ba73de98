//! What may leave the replicas. Raft commits a predecessor's last stamps with a new leader's election entry, but a
//! [cold start](super::rollback::cold_start) goes by stamps alone, and may prefer a rival of theirs.
//!
//! **Invariant.** No entry is served, archived, noted or marked until it is *decided*: it or a later stamp has been committed in
//! that stamp's own term. A majority then has a stamp that outranks every rival. Only those who were there can know that,
//! so each stamp passes on what its leader knew. The rest is applied all the same, since a leader needs its whole log to make its first stamp.

use stream::Position;

use super::Consensus;
use crate::entry::LogId;
use crate::replica::MAX_ENTRIES_IN_FLIGHT;

impl Consensus {
    /// Of the last entry that is decided and has been applied.
    pub fn decided_position(&self) -> Position {
        self.node.store().stamp_at(self.decided.index).position
    }

    /// Of the same entry.
    pub fn decided_index(&self) -> u64 {
        self.decided.index
    }

    /// As [`Self::decided_position`], whether or not it has been applied.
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
        // A disk that fails cannot take a commit back, so it must not seem to have any that is undecided.
        let is_shown = || self.is_disk_failing() && last <= self.known_from_log(self.synced.index);
        if last.term == self.term() || is_shown() { last } else { self.known_from_log(committed) }
    }

    /// The last entry that its log up to `index` alone shows to be decided.
    pub(crate) fn known_from_log(&self, index: u64) -> LogId {
        let (last, stamp) = self.stamped_at(index);
        let index = match stamp.footer.decided_index() {
            // A stamp of an earlier format does not say. But its leader had only so many of its own in flight.
            0 => Some(last.index.saturating_sub(MAX_ENTRIES_IN_FLIGHT as u64))
                .filter(|it| self.stamped_at(*it).1.epoch_count == stamp.epoch_count),
            said => Some(said),
        };
        self.stamped_at(index.unwrap_or(0)).0
    }

    /// A replica that has started waits for an election's entry before it applies anything, and a full disk has no room for one.
    /// What its own log shows to be decided needs none, and can then be archived and leave the disk.
    pub(crate) fn commit_what_is_decided(&mut self) {
        let decided = self.known_from_log(self.synced.index).index;
        let log = &mut self.node.raft.raft_log;
        log.commit_to(decided.min(log.persisted));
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
