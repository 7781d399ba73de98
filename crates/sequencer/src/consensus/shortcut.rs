//! Of three replicas, a follower and its leader are a majority. So the leader says how far it has
//! synced, and a follower that has synced as far need not wait a round trip to be told of the commit.
//!
//! **Invariant.** A follower commits only what the leader would, given its acknowledgement: an entry
//! of the present term that both have synced. Two things follow from its knowing first.
//!
//! - The leader's word is void once the leader draws a line, just as a follower's is
//!   ([`crate::consensus::rollback::restart`]). Its disk may have lost the entry, and its floor would not cover it.
//! - A head must cover all that the leader has synced, and not only what it knows to be committed.
//!   So a head is no proof of a commit, and Raft is never shown one.

use raft::Raft;

use super::entries::Entries;
use crate::Seat;
use crate::entry::LogId;

pub struct Shortcut {
    pub is_open: bool,
    /// A leader, and how far it has synced in the term in which it said so.
    word: Option<(u8, LogId)>,
}

impl Shortcut {
    pub fn new(seat: Seat) -> Self {
        Self { is_open: seat.replica_count == 3, word: None }
    }

    pub fn hear(&mut self, leader: u8, synced: LogId) {
        if self.is_open && self.word.is_none_or(|(_, known)| known < synced) {
            self.word = Some((leader, synced));
        }
    }

    pub fn forget(&mut self, peer: u8) {
        self.word.take_if(|(leader, _)| *leader == peer);
    }

    /// Only the leader of a term makes entries in it, so one of those is the same on both disks.
    pub fn commit(&self, raft: &mut Raft<Entries>) {
        if let Some((_, synced)) = self.word.filter(|(_, synced)| synced.term == raft.term) {
            let log = &mut raft.raft_log;
            log.maybe_commit(synced.index.min(log.persisted), synced.term);
        }
    }

    /// For a replica that has synced through `synced`, when a leader has confirmed a commit at `index`.
    pub fn head(&self, index: u64, synced: LogId) -> u64 {
        if self.is_open { index.max(synced.index) } else { index }
    }
}
