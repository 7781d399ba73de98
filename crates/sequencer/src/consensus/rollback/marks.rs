//! Rollback detection by gossiped high-water marks: the replicas remember how far each other's disks
//! have reached, so that one which survives can tell an old disk from one that is merely behind.
//!
//! **Invariant.** A mark names a stamp that was decided in a log beyond doubt, and that the disk had synced. Raft never
//! takes such an entry away, so a log that ends before its mark has been rolled back. Answers carry
//! all the marks, so a replica learns its own before it rejoins. Only it can compare the two, since to
//! any other a mark may be newer than the answer.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::config::MAX_REPLICAS;
use crate::consensus::Consensus;
use crate::consensus::message::Body;
use crate::consensus::rollback::doubt::Doubt;
use crate::consensus::rollback::survey::Unproven;
use crate::entry::LogId;
use crate::{Now, Write};

const GOSSIP_EVERY: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Marks {
    /// The greatest that is known of each replica, in their order.
    pub by_replica: [LogId; MAX_REPLICAS],
    /// The term in which the log was last resumed. An operator has given up what earlier marks prove.
    pub void_before: u64,
    /// The latest that any replica has found.
    pub unproven: Option<Unproven>,
}

impl Marks {
    pub(crate) fn of(&self, replica: u8) -> LogId {
        let mark = self.by_replica[usize::from(replica)];
        if self.is_void(mark) { LogId::default() } else { mark }
    }

    pub(crate) fn is_void(&self, mark: LogId) -> bool {
        mark == LogId::default() || mark.term < self.void_before
    }

    pub(crate) fn all(&self) -> impl Iterator<Item = LogId> {
        (0..self.by_replica.len() as u8).map(|replica| self.of(replica))
    }

    pub(crate) fn raise(&mut self, replica: u8, applied: LogId) {
        let mark = &mut self.by_replica[usize::from(replica)];
        *mark = applied.max(*mark);
    }

    pub(crate) fn void_before(&mut self, term: u64) {
        self.void_before = term.max(self.void_before);
    }

    pub(crate) fn merge(&mut self, heard: Self) {
        self.void_before(heard.void_before);
        self.unproven = self.unproven.max(heard.unproven);
        self.by_replica
            .iter_mut()
            .zip(heard.by_replica)
            .for_each(|(known, heard)| *known = heard.max(*known));
    }
}

impl Consensus {
    pub(crate) fn gossip_marks(&mut self, now: Now) {
        if now.monotonic < self.gossip_marks_at {
            return;
        }
        self.gossip_marks_at = now.monotonic + GOSSIP_EVERY;
        let body = Body::Marks(self.marks.into());
        self.seat.others().for_each(|peer| self.send(now, peer, body.clone()));
    }

    /// A replica that finds itself behind its mark as it runs is a snapshot of one that had gone further.
    pub(crate) fn hear_marks(&mut self, now: Now, marks: Marks) {
        self.marks.merge(marks);
        if self.restart.waiting_for().is_none()
            && !self.is_suspect
            && self.marks.of(self.seat.replica) > self.mark_at_rejoining
            && self.is_behind_its_mark()
        {
            self.start_over(now, self.marks.of(self.seat.replica).index);
        }
    }

    /// For a replica that may have forgotten the entry at `index`, or what followed it.
    pub fn start_over(&mut self, now: Now, index: u64) {
        self.restart.start_over(now.wall.0 ^ index);
        (self.doubt, self.ballot) = (Doubt::default(), None);
        self.step_down();
    }

    /// Whether its disk is known to be an old one.
    pub(crate) fn is_behind_its_mark(&self) -> bool {
        self.node.store().stamped_at(self.synced.index).0 < self.marks.of(self.seat.replica)
    }

    /// An old disk must stay suspect until it reaches a floor, though it will pass its mark before that.
    pub(crate) fn suspect_if_old(&mut self, now: Duration) {
        if self.is_behind_its_mark() && !std::mem::replace(&mut self.is_suspect, true) {
            self.submit(now, Write { is_suspect: true, ..Write::default() });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Seat;
    use crate::consensus::rollback::restart::{Answered, Restart};
    use crate::consensus::rollback::survey::Report;

    #[test]
    fn a_round_is_repeated_until_an_old_disk_knows_that_it_is_old() {
        let mut restart = Restart::new(Seat::new(0, 3).unwrap(), Default::default(), 0);
        let marks =
            Marks { by_replica: [LogId { term: 1, index: 1 }; MAX_REPLICAS], ..Marks::default() };
        let aware = Report { is_suspect: true, stop: Some(0), marks, ..Report::default() };
        let unaware = Report { stop: Some(0), ..Report::default() };
        let survivor = Report { marks, ..Report::default() };
        let [_, second, third] = [unaware, unaware, aware].map(|other| {
            let (_, nonce) = restart.questions(Duration::ZERO, false)[0];
            restart.answer(Duration::ZERO, 1, nonce, other, aware);
            restart.answer(Duration::ZERO, 2, nonce, survivor, aware)
        });
        assert!(second.is_none() && matches!(third, Some(Answered::Halt)));
    }
}
