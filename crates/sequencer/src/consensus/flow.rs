//! Flow control towards a follower, as etcd's Raft has it: a heartbeat never causes entries to be sent.
//!
//! Heartbeats have a connection of their own, so their answers say nothing of the link that carries
//! entries. Left to itself, Raft takes each as leave to send another full append, which jams a slow link.
//!
//! **Invariant.** Entries are sent again only after a rejection or in a new term, and at most
//! [`MAX_APPENDS_IN_FLIGHT`] appends that have any are on their way. It holds because a probe that is
//! repeated is empty, and so is the append that tests a full window.

use std::time::Duration;

use raft::ProgressState;
use raft::eraftpb::Message;
use raft::eraftpb::MessageType::MsgAppend;

use super::message::Call;
use super::{Consensus, raft_id};
use crate::config::MAX_REPLICAS;
use crate::entry::LogId;

/// A new term wastes what is in flight, so the window is no larger than the busiest log needs.
pub const MAX_APPEND_BYTES: u64 = 256 << 10;
pub const MAX_APPENDS_IN_FLIGHT: usize = 64;
/// A follower that has acknowledged nothing for so long no longer counts as catching up.
const PROGRESS_LASTS: Duration = Duration::from_secs(10);

/// By replica, when it last acknowledged entries that it had lacked.
pub type Progressed = [Option<Duration>; MAX_REPLICAS];

impl Consensus {
    /// Gives Raft the message that `call` has been made into.
    pub(super) fn step_raft(&mut self, now: Duration, from: u8, call: &Call, message: Message) {
        let (peer, is_answer) = (raft_id(from), self.leading() == Some(message.term));
        let Some(before) = self.node.raft.prs().get(peer).filter(|_| is_answer) else {
            return self.step_unchecked(message);
        };
        let (state, matched, sent_through) = (before.state, before.matched, before.next_idx - 1);
        match *call {
            Call::HeartbeatHeard { .. }
                if state == ProgressState::Replicate && before.ins.full() =>
            {
                self.test_full_window(peer, sent_through, message);
            }
            Call::HeartbeatHeard { .. } if state == ProgressState::Probe => {
                let earlier = self.node.raft.msgs.len();
                self.step_unchecked(message);
                let new = self.node.raft.msgs[earlier..].iter_mut();
                new.filter(|it| it.msg_type == MsgAppend).for_each(|probe| probe.entries.clear());
            }
            Call::Appended { index, .. } => {
                self.step_unchecked(message);
                if index > matched {
                    self.progressed[usize::from(from)] = Some(now);
                } else if state == ProgressState::Probe && index == sent_through {
                    // Raft takes an answer that acknowledges nothing new for a stale one.
                    self.begin_replicating(peer);
                }
            }
            _ => self.step_unchecked(message),
        }
    }

    fn begin_replicating(&mut self, peer: u64) {
        self.progress_of(peer).become_replicate();
        self.fill_window(peer);
    }

    pub(super) fn fill_window(&mut self, peer: u64) {
        for _ in 0..MAX_APPENDS_IN_FLIGHT {
            if self.progress_of(peer).next_idx <= self.last_index() {
                self.node.raft.send_append(peer);
            }
        }
    }

    /// The whole window may have been lost. An empty append behind it finds out.
    fn test_full_window(&mut self, peer: u64, index: u64, heartbeat_heard: Message) {
        // Raft gives a term of zero for an entry that it has let go of, and any follower would match that.
        let Ok(term @ 1..) = self.node.raft.raft_log.term(index) else {
            return self.step_unchecked(heartbeat_heard);
        };
        // In this state alone does the answer not make Raft send anything.
        self.progress_of(peer).state = ProgressState::Snapshot;
        self.step_unchecked(heartbeat_heard);
        self.progress_of(peer).state = ProgressState::Replicate;

        let raft = &mut self.node.raft;
        let (after, commit) = (LogId { term, index }, raft.raft_log.committed);
        let empty = Call::Append { after, digest: None, commit, entries: Vec::new() };
        let empty = empty.to_raft(raft.term, &raft.store().voters);
        raft.msgs.extend(empty.map(|message| Message { to: peer, ..message }));
    }

    /// Whether that follower lacks committed entries, and has lately received some.
    pub(super) fn is_gaining(&self, now: Duration, peer: u8) -> bool {
        let raft = &self.node.raft;
        self.progressed[usize::from(peer)].is_some_and(|at| now < at + PROGRESS_LASTS)
            && raft.prs().get(raft_id(peer)).is_some_and(|it| it.matched < raft.raft_log.committed)
    }

    fn progress_of(&mut self, peer: u64) -> &mut raft::Progress {
        self.node.raft.mut_prs().get_mut(peer).expect("the voters never change")
    }

    fn step_unchecked(&mut self, message: Message) {
        self.node.step(message).expect("it is from a known peer, and is no local command");
    }
}
