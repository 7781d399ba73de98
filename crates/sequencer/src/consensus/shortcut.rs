//! The followers' shortcut. Replicas tell each other how far they have synced, as acceptors tell learners in Paxos.
//! So a follower need not wait a round trip for its leader to tell it of a commit. Of three, the leader's word is enough.
//!
//! **Invariant.** A follower commits only what the leader would, given the acknowledgements: an entry of the present
//! term that a majority has synced, with the leader and itself among them. Two things follow from its knowing first.
//!
//! - A replica's word is void once it draws a line, just as its acknowledgement is
//!   ([`crate::consensus::rollback::restart`]). Its disk may have lost the entry, and its floor would not cover it.
//! - A head must cover all that the leader has synced, and not only what it knows to be committed.
//!   So a head is no proof of a commit, and Raft is never shown one.

use std::collections::VecDeque;

use super::Consensus;
use super::message::Body;
use super::rollback::contact::Digest;
use crate::Now;
use crate::config::MAX_REPLICAS;
use crate::entry::LogId;
use crate::replica::MAX_ENTRIES_IN_FLIGHT;

#[derive(Default)]
pub struct Shortcut {
    /// By replica, the last entry of this log that it has synced, in that entry's own term.
    synced: [LogId; MAX_REPLICAS],
    /// By replica, its words about entries that have yet to arrive here. The oldest is first.
    early: [VecDeque<(LogId, Digest)>; MAX_REPLICAS],
}

impl Shortcut {
    pub fn hear(&mut self, peer: u8, synced: LogId, digest: Digest) {
        let early = &mut self.early[usize::from(peer)];
        early.truncate(MAX_ENTRIES_IN_FLIGHT);
        early.push_back((synced, digest));
    }

    pub fn forget(&mut self, peer: u8) {
        self.synced[usize::from(peer)] = LogId::default();
        self.early[usize::from(peer)].clear();
    }
}

impl Consensus {
    /// A follower in doubt says nothing, since whatever is committed with it must make the leader audit the log.
    pub(super) fn tell_of_sync(&mut self, now: Now) {
        let is_needed =
            self.leading().is_some() || !(self.seat.is_majority(2) || self.doubt.is_raised());
        let digest = self.digest_of(self.synced).filter(|_| self.synced.term == self.term());
        let (Some(digest), leader) = (digest.filter(|_| is_needed), self.followed()) else {
            return;
        };
        for peer in self.seat.others().filter(|peer| Some(*peer) != leader) {
            self.send(now, peer, Body::Synced(self.synced, digest));
        }
    }

    /// A leader that was put back may have made two entries with one id, so a word counts only if its digest is this log's.
    pub(super) fn take_shortcut(&mut self) {
        let Some(leader) = self.followed() else { return };
        let (term, last) = (self.term(), self.node.store().last());
        let mut indices = [0; MAX_REPLICAS];
        for peer in self.seat.others().map(usize::from) {
            while let Some(&(id, digest)) =
                self.shortcut.early[peer].front().filter(|it| it.0 <= last)
            {
                self.shortcut.early[peer].pop_front();
                if self.digest_of(id) == Some(digest) {
                    self.shortcut.synced[peer] = id.max(self.shortcut.synced[peer]);
                }
            }
            let synced = self.shortcut.synced[peer];
            indices[peer] = if synced.term == term { synced.index } else { 0 };
        }
        let log = &mut self.node.raft.raft_log;
        let on_both = indices[usize::from(leader)].min(log.persisted);
        indices.sort_unstable_by(|a, b| b.cmp(a));
        let on_enough_others = indices[usize::from(self.seat.replica_count / 2) - 1];
        log.maybe_commit(on_both.min(on_enough_others), term);
    }
}
