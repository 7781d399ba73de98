//! The prefix rule: an election compares two logs that end in the same term by hash, and not by length.
//!
//! Two majorities of an even count share two replicas, so one machine that runs on from a snapshot cannot make an
//! election forget a commit. But a leader that runs on from one makes a second branch of its term, and
//! Raft would choose the longer branch, though the shorter may be the committed one.
//!
//! **Invariant.** A candidate wins only if no other branch of its last term can have been committed. It holds because
//! the voters whose logs are prefixes of its own must *rule out* every other branch: together with the
//! leader of that term, they must be a majority. Every other majority then includes one of them who is not that
//! leader. A second branch proves that the leader is the machine that has forgotten, so that voter has not.
//!
//! The longest log may be unable to win, while Raft and the restart rule's floor bar every shorter one. So a replica
//! drops entries that the others' logs rule out. One of two branches always has most of the other replicas on its side,
//! so an election never needs the machine that was put back.
//!
//! With an odd count both branches may have been committed, so Raft's own rule stands. The `models` crate checks all this.

use std::time::Duration;

use raft::StateRole;

use crate::config::MAX_REPLICAS;
use crate::consensus::message::{Body, Call, PeerMessage};
use crate::consensus::rollback::contact::Digest;
use crate::consensus::rollback::survey::{Report, Survey};
use crate::consensus::{Consensus, raft_id};
use crate::entry::{LogId, Stamp};
use crate::{Now, Write, lineage};

#[derive(Default)]
pub struct PrefixRule {
    /// Where each replica last said that its log ends.
    ends: [Option<(LogId, Digest)>; MAX_REPLICAS],
    /// One such vote is enough, since the others fall at most one short of a majority when it comes to count.
    diverging_vote: Option<DivergingVote>,
}

/// A vote from a replica that has another branch of the candidate's last term.
struct DivergingVote {
    voter: u8,
    term: u64,
    call: Call,
}

impl PrefixRule {
    pub fn forget(&mut self, peer: u8) {
        self.diverging_vote.take_if(|vote| vote.voter == peer);
    }
}

impl Consensus {
    /// Returns whether Raft may be given `message` now.
    pub(crate) fn check_prefix(&mut self, from: u8, message: &PeerMessage) -> bool {
        let Body::Raft { term, call } = &message.body else { return true };
        let end = self.prefix_rule.ends[usize::from(from)];
        match call {
            _ if !self.seat.is_count_even() => true,
            // A candidate that was put back could otherwise win one term twice, with two different logs.
            Call::Canvass { pre_vote: false, .. } => {
                *term != self.term() || self.node.raft.vote != raft_id(from)
            }
            // Pre-votes go by the same rule, or a candidate that cannot win would keep interrupting one that can.
            Call::Vote { pre_vote, granted: true, .. }
                if *term == self.term() + u64::from(*pre_vote)
                    && end.is_some_and(|end| self.diverges(end)) =>
            {
                let vote = DivergingVote { voter: from, term: *term, call: call.clone() };
                self.prefix_rule.diverging_vote = Some(vote);
                false
            }
            _ => true,
        }
    }

    pub(crate) fn note_end(&mut self, from: u8, message: &PeerMessage) {
        let known = &mut self.prefix_rule.ends[usize::from(from)];
        *known = message.end.or(*known);
    }

    /// Lets an election go on that the logs of two branches have held up.
    pub(crate) fn settle_branches(&mut self, now: Now) {
        if self.seat.is_count_even() && self.is_leaderless() {
            self.drop_ruled_out_entries(now.monotonic);
            self.count_diverging_vote(now);
        }
    }

    /// Whether a log with this end has another branch of this replica's last term. Only the longer log can tell.
    fn diverges(&self, (last, digest): (LogId, Digest)) -> bool {
        let own = self.node.store().last();
        last.term == own.term
            && self.stamped_at(own.index).0 == own
            && self.has_other_than(last, digest)
    }

    /// Whether a branch of this replica's last term can never be committed if these replicas lack it.
    fn is_ruled_out_by(&self, lacks_it: impl Fn(u8) -> bool) -> bool {
        let leader = lineage::author(self.last_stamp().position);
        let replicas = (0..self.seat.replica_count).filter(|it| *it == leader || lacks_it(*it));
        self.seat.is_majority(replicas.count())
    }

    fn count_diverging_vote(&mut self, now: Now) {
        let raft = &self.node.raft;
        let has_voted = |replica| raft.prs().votes().get(&raft_id(replica)) == Some(&true);
        if matches!(raft.state, StateRole::Candidate | StateRole::PreCandidate)
            && self.is_ruled_out_by(has_voted)
            && let Some(DivergingVote { voter, term, call }) =
                self.prefix_rule.diverging_vote.take()
        {
            self.step(now, voter, term, call, true);
        }
    }

    fn drop_ruled_out_entries(&mut self, now: Duration) {
        let first = self.first_ruled_out(|peer| {
            let end = self.prefix_rule.ends[usize::from(peer)]?;
            (self.contact.hears(now, peer) && self.diverges(end)).then_some(end.0)
        });
        first.into_iter().for_each(|first| self.drop_from(now, first));
    }

    /// The same in a cold start, which would otherwise go on from the longer branch. The author of both may not drop either.
    pub(super) fn drop_ruled_out_stamps(&mut self, now: Duration, survey: &Survey) {
        let own = self.stamped_at(u64::MAX).0;
        let first = self.first_ruled_out(|peer| {
            let Report { stamped, end, .. } = survey.0[usize::from(peer)];
            let (id, Stamp { position, .. }) = self.stamped_at(stamped.index);
            let is_rival = position.epoch == end.epoch && position != end;
            (stamped.term == own.term && id == stamped && is_rival).then_some(stamped)
        });
        match first.filter(|_| self.seat.is_count_even()) {
            Some(first) if self.is_author_of(first.index) => self.forked_at = Some(first),
            Some(first) => self.drop_from(now, first),
            None => {}
        }
    }

    /// Takes the end of each peer's log that has another branch of this replica's last term.
    fn first_ruled_out(&self, diverging_end: impl Fn(u8) -> Option<LogId>) -> Option<LogId> {
        let is_ruled_out = |id: &LogId| {
            self.is_ruled_out_by(|peer| diverging_end(peer).is_some_and(|end| end <= *id))
        };
        self.seat.others().filter_map(&diverging_end).filter(is_ruled_out).min()
    }

    /// The disk keeps the entries until a leader overwrites them, and a copy of them after that.
    fn drop_from(&mut self, now: Duration, first: LogId) {
        if !self.may_overwrite(first) || !self.is_settled() {
            return;
        }
        let overwritten = self.node.mut_store().split_off(first.index);
        self.synced = self.node.store().last();
        let log = &mut self.node.raft.raft_log;
        (log.persisted, log.unstable.offset) = (self.synced.index, first.index);
        self.step_down();
        self.submit(now, Write { overwritten, ..Write::default() });
    }
}
