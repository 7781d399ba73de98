//! Snapshot transfer: one snapshot at a time for each follower, and the entries after it are kept.
//!
//! A snapshot can take longer to arrive than the leader takes to let go of the entries that follow
//! it. The follower would then need another, and so on for as long as the log is busy.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use raft::ProgressState;
use raft::eraftpb::MessageType::MsgAppend;

use super::{Consensus, raft_id};
use crate::entry::{Checkpoint, Entry};

/// The most that a leader keeps for followers beyond what it would keep anyway.
const MAX_HELD_BYTES: u64 = 256 << 20;
const MAX_HELD_ENTRIES: u64 = 1 << 20;
/// One that is lost may have met a broken connection. This many in a row show that none gets through.
const LOSSES_THAT_END_HOPE: u32 = 2;

struct Follower {
    term: u64,
    snapshot_index: u64,
    /// `None` once the snapshot has arrived or is lost.
    sent_at: Option<Duration>,
    /// How many snapshots before this one it never took.
    losses: u32,
}

#[derive(Default)]
pub struct CatchUp {
    /// Those that were sent a snapshot, until they keep up with the log.
    followers: BTreeMap<u8, Follower>,
    /// Where the log would have begun by now, but for them. The oldest is first.
    held: VecDeque<Checkpoint>,
}

impl Consensus {
    /// A follower that falls behind `base` will be sent a snapshot, unless it has just had one.
    pub fn forget_through(&mut self, base: Checkpoint) {
        // The disk is about to let go of these, so they could not be read back for a follower.
        if self.entries(self.history_start() + 1..=base.id.index).any(Entry::is_outline) {
            self.catch_up.held.clear();
            return self.node.mut_store().forget_through(base);
        }
        self.catch_up.held.push_back(base);
        self.release_held_entries();
    }

    /// Where the replica's own history begins. Entries that are held for followers may reach further back.
    pub(super) fn history_start(&self) -> u64 {
        let held = self.catch_up.held.back().map(|base| base.id.index);
        held.unwrap_or_default().max(self.node.store().base.index)
    }

    /// Whether a snapshot is on its way to that follower, and may well reach it. A follower echoes no probe
    /// once a connection from this replica has closed, until another has come through.
    pub(super) fn awaits_snapshot(&self, peer: u8) -> bool {
        let is_linked = self.detector.last_echoed(peer).is_some();
        let follower = self.catch_up.followers.get(&peer).filter(|_| is_linked);
        follower.is_some_and(|it| it.sent_at.is_some() && it.losses < LOSSES_THAT_END_HOPE)
    }

    pub(super) fn note_snapshot_sent(&mut self, now: Duration, to: u8, snapshot_index: u64) {
        let matched = self.node.raft.prs().get(raft_id(to)).map_or(0, |it| it.matched);
        let lost = self.catch_up.followers.get(&to).filter(|it| matched < it.snapshot_index);
        let losses = lost.map_or(0, |it| it.losses.saturating_add(1));
        let follower = Follower { term: self.term(), snapshot_index, sent_at: Some(now), losses };
        self.catch_up.followers.insert(to, follower);
    }

    /// Probes travel behind snapshots, so once a later one is echoed the snapshot has arrived or is
    /// lost. If it is lost, the next append is rejected, and another is sent.
    pub(super) fn follow_snapshots(&mut self) {
        let mut followers = std::mem::take(&mut self.catch_up.followers);
        followers.retain(|_, follower| self.leading() == Some(follower.term));
        for (peer, follower) in &mut followers {
            let echoed = self.detector.last_echoed(*peer);
            let Some(progress) = self.node.raft.mut_prs().get_mut(raft_id(*peer)) else { continue };
            let is_synced = progress.matched >= follower.snapshot_index;
            let has_ended =
                follower.sent_at.take_if(|at| is_synced || echoed > Some(*at)).is_some();
            // Raft would go on waiting for one that is lost, or probe from before it and send another.
            if has_ended && progress.state != ProgressState::Replicate {
                progress.become_replicate();
                progress.next_idx = progress.matched.max(follower.snapshot_index) + 1;
                self.node
                    .raft
                    .msgs
                    .retain(|it| it.to != raft_id(*peer) || it.msg_type != MsgAppend);
            }
        }
        followers.retain(|peer, follower| follower.sent_at.is_some() || !self.keeps_up(*peer));
        self.catch_up.followers = followers;
        self.release_held_entries();
    }

    fn release_held_entries(&mut self) {
        let CatchUp { followers, held } = &mut self.catch_up;
        let Some(latest) = held.back().copied() else { return };
        let has_through = followers.iter().map(|(peer, follower)| {
            let matched = self.node.raft.prs().get(raft_id(*peer)).map_or(0, |it| it.matched);
            matched.max(follower.snapshot_index)
        });
        let needed_after = has_through.min().unwrap_or(u64::MAX);
        let store = self.node.mut_store();
        while let Some(&base) = held.front() {
            let bytes =
                latest.stamp.sequenced_bytes.saturating_sub(store.base_stamp.sequenced_bytes);
            let entries = latest.id.index.saturating_sub(store.base.index);
            if base.id.index > needed_after
                && bytes <= MAX_HELD_BYTES
                && entries <= MAX_HELD_ENTRIES
            {
                break;
            }
            held.pop_front();
            // A snapshot from a later leader may have replaced the log meanwhile.
            if base.id.index > store.base.index {
                store.forget_through(base);
            }
        }
    }
}
