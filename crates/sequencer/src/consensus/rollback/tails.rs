//! Handing on the log of a [ballot](super::cold_start) without a leader. Only a replica that has the ballot's stamp can be
//! elected, and those may all be unfit to, as with a full disk. Their last entries may be commits, so they cannot be dropped.
//!
//! **Invariant.** A replica gets only entries of the one log that all have voted for, right after its own last stamp. That is
//! just what a leader of the ballot's term would have sent it.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::Now;
use crate::consensus::Consensus;
use crate::consensus::entries::to_raft;
use crate::consensus::message::Body;
use crate::consensus::rollback::cold_start::Ballot;
use crate::consensus::rollback::contact::Digest;
use crate::entry::{Entry, LogId};
use crate::outline::WHOLE_TAIL;

/// An election is usually over by then.
const ASK_AFTER: Duration = Duration::from_secs(1);

/// Without entries it asks for those that follow `after`. Each answer ends with one stamp.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tail {
    ballot_term: u64,
    after: (LogId, Digest),
    entries: Vec<Entry>,
}

impl Consensus {
    /// The one under which it has gone on, until anybody campaigns.
    fn leaderless_ballot(&self) -> Option<Ballot> {
        self.ballot.filter(|it| it.term == self.term() && self.is_leaderless())
    }

    fn last_stamp_and_digest(&self) -> (LogId, Digest) {
        (self.stamped_at(u64::MAX).0, self.digest_at(u64::MAX))
    }

    pub(crate) fn fetch_tail(&mut self, now: Now) {
        let is_lacking = |it: &Ballot| self.node.raft.raft_log.last_term() < it.term;
        let Some(ballot) = self.leaderless_ballot().filter(is_lacking) else {
            self.ask_for_tail_at = None;
            return;
        };
        let ask_at = *self.ask_for_tail_at.get_or_insert(now.monotonic + ASK_AFTER);
        if now.monotonic < ask_at || !self.is_settled() {
            return;
        }
        self.ask_for_tail_at = Some(now.monotonic + ASK_AFTER);
        let after = self.last_stamp_and_digest();
        if after.0 == ballot.stamp {
            return self.append_ballots_entry(ballot);
        }
        for peer in self.seat.others() {
            let tail = Tail { ballot_term: ballot.term, after, entries: Vec::new() };
            self.send(now, peer, Body::Tail(tail.into()));
        }
    }

    pub(crate) fn on_tail(&mut self, now: Now, from: u8, tail: Tail) {
        let Some(ballot) = self.leaderless_ballot().filter(|it| it.term == tail.ballot_term) else {
            return;
        };
        match tail.entries.is_empty() {
            true => self.hand_on_tail(now, from, ballot, tail),
            false => self.take_tail(now, ballot, tail),
        }
    }

    /// A majority lacked no more than was in flight, and so much is never paged out.
    fn hand_on_tail(&mut self, now: Now, to: u8, ballot: Ballot, mut tail: Tail) {
        let (after, digest) = tail.after;
        let first = ballot.stamp.index.saturating_sub(WHOLE_TAIL as u64);
        let is_at_hand =
            (first.max(self.node.store().base.index)..ballot.stamp.index).contains(&after.index);
        if !is_at_hand
            || self.digest_of(ballot.stamp).is_none()
            || self.digest_of(after) != Some(digest)
        {
            return;
        }
        let following = || self.entries(after.index + 1..=ballot.stamp.index);
        let elections = following().take_while(|entry| entry.stamp().is_none()).count();
        tail.entries.extend(following().take(elections + 1).cloned());
        self.send(now, to, Body::Tail(tail.into()));
    }

    fn take_tail(&mut self, now: Now, ballot: Ballot, Tail { after, entries, .. }: Tail) {
        let are_in_order = (after.0.index.saturating_add(1)..=ballot.stamp.index)
            .map(Some)
            .chain([None])
            .zip(&entries)
            .all(|(index, entry)| index == Some(entry.id.index) && !entry.is_outline());
        let log = &self.node.raft.raft_log;
        let may_append = log.last_term() < ballot.term && log.committed <= after.0.index;
        if are_in_order && may_append && self.is_settled() && after == self.last_stamp_and_digest()
        {
            let entries = Vec::from_iter(entries.iter().map(to_raft));
            self.node.raft.raft_log.maybe_append(after.0.index, after.0.term, 0, &entries);
            self.ask_for_tail_at = Some(now.monotonic);
        }
    }
}
