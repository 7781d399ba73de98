//! Sending one copy of the log to each site. A follower passes the leader's entries on to its *neighbour*, which is a replica
//! far nearer to it than the leader is. The replicas find their neighbours by the round trips that they measure anyway.
//! While the log is heavy, the leader's own neighbour also passes one far site's copy on, so that the leader sends two and not three.
//!
//! **Invariant.** A relay is only a part of the network. A follower gets the very message that the leader made for it, and
//! answers the leader itself. So a relay that fails costs time, and the leader then sends directly for a while.

use std::time::Duration;

use raft::ProgressState;

use super::message::{Body, Call};
use super::{Consensus, PeerMessage, raft_id};
use crate::config::MAX_REPLICAS;
use crate::entry::{Entry, LogId};
use crate::{Input, Now, Output};

/// The leader is in another site if it is this many times as far off as the neighbour, and this much further.
const OTHER_SITE: (u32, Duration) = (2, Duration::from_micros(500));
/// Beyond two round trips, for a follower to acknowledge anything of what is relayed to it.
const PATIENCE: Duration = Duration::from_millis(100);
const DIRECT_AFTER_FAILURE: Duration = Duration::from_secs(5);

/// What a leader knows of the relay to one follower.
#[derive(Clone, Copy, Default)]
struct Relay {
    /// The last entry that went this way.
    sent_through: u64,
    /// While some are on their way: what the follower has acknowledged, and since when.
    waiting: Option<(u64, Duration)>,
    direct_until: Duration,
}

#[derive(Default)]
pub struct Relays([Relay; MAX_REPLICAS]);

impl PeerMessage {
    /// Those of an append, which may carry others for its receiver to pass on.
    fn entries_mut(&mut self) -> Option<&mut Vec<Entry>> {
        match &mut self.body {
            Body::Raft { call: Call::Append { entries, .. }, .. } => Some(entries),
            Body::Fanned { own, .. } => own.entries_mut(),
            _ => None,
        }
    }
}

/// The receiver of an append, its first entry, and how many it has.
fn append_in(output: &mut Output) -> Option<(u8, Option<LogId>, usize)> {
    let Output::Peer { to, message } = output else { return None };
    message.entries_mut().map(|entries| (*to, entries.first().map(|it| it.id), entries.len()))
}

impl Consensus {
    /// Whether the first of these peers is in this replica's site, and the second is not.
    pub fn is_far_nearer(&self, peer: u8, other: u8) -> bool {
        self.detector.last_echoed(peer).is_some()
            && self.detector.round_trip(peer) * OTHER_SITE.0 + OTHER_SITE.1
                <= self.detector.round_trip(other)
    }

    /// The replica through which this one would have its entries. Of two neighbours, the one with the lower number relays.
    pub(super) fn neighbour(&self, now: Duration) -> Option<u8> {
        let leader = self.followed()?;
        let mut heard = self.detector.fitness(now).map(|(peer, _)| peer);
        heard.find(|peer| *peer < self.seat.replica && self.is_far_nearer(*peer, leader))
    }

    /// Folds each append that can be relayed into the one with the same entries for its relay.
    pub fn fan_out(&mut self, now: Now, is_log_heavy: bool, outputs: &mut Vec<Output>) {
        if self.leading().is_none() || !outputs.iter_mut().any(|it| append_in(it).is_some()) {
            return;
        }
        if is_log_heavy {
            outputs.iter_mut().for_each(|output| _ = self.refer(now, output));
        }
        let named = self.detector.fitness(now.monotonic);
        let mut hops = Vec::from_iter(named.filter_map(|(peer, it)| Some((peer, it.neighbour?))));
        hops.retain(|hop| self.is_sound(now.monotonic, *hop));
        let far_hop = is_log_heavy.then(|| self.hop_to_a_far_site(now.monotonic)).flatten();
        // It comes last, so that it takes along what its far end passes on.
        hops.extend(far_hop.filter(|hop| self.is_sound(now.monotonic, *hop)));
        for (follower, relay) in (0..).zip(&mut self.relays.0) {
            relay.waiting.take_if(|_| hops.iter().all(|hop| hop.0 != follower));
        }
        // An empty one would overtake those that are on their way, and be rejected. Heartbeats tell of commits too.
        outputs.retain_mut(|output| match append_in(output) {
            Some((to, None, _)) => self.relays.0[usize::from(to)].waiting.is_none(),
            _ => true,
        });
        for hop in hops {
            while self.fold(now, hop, outputs).is_some() {}
        }
    }

    /// From the leader's neighbour, if there are two far sites. A commit then waits for that neighbour, for up to [`PATIENCE`].
    fn hop_to_a_far_site(&self, now: Duration) -> Option<(u8, u8)> {
        let heard = || self.detector.fitness(now);
        let near = heard().map(|(peer, _)| peer).min_by_key(|it| self.detector.round_trip(*it))?;
        let mut far =
            heard().filter(|(peer, it)| it.neighbour.is_none() && self.is_far_nearer(near, *peer));
        Some((far.nth(1)?.0, near))
    }

    /// Whether the `follower` should have its entries through that `relay`. One that is merely late keeps it, since to
    /// send it a copy of its own would add to whatever delays it.
    fn is_sound(&mut self, now: Duration, (follower, relay): (u8, u8)) -> bool {
        let Some(progress) = self.node.raft.prs().get(raft_id(follower)) else { return false };
        let matched = progress.matched;
        let is_passed = self.seat.others().any(|peer| self.acknowledged_by(peer) > matched);
        let own = &mut self.relays.0[usize::from(follower)];
        let since = own.waiting.filter(|it| it.0 == matched).map_or(now, |it| it.1);
        own.waiting = own.waiting.filter(|_| matched < own.sent_through).map(|_| (matched, since));
        let due = since + PATIENCE + 2 * self.detector.round_trip(follower);
        if own.waiting.take_if(|_| is_passed && now >= due).is_some() {
            own.direct_until = now + DIRECT_AFTER_FAILURE;
        }
        progress.state == ProgressState::Replicate
            && now >= own.direct_until
            && self.detector.fittest_peer(now, |peer| peer == relay).is_some()
    }

    /// Folds the first append for the `follower` that its `relay` is being sent too.
    fn fold(
        &mut self,
        now: Now,
        (follower, relay): (u8, u8),
        outputs: &mut Vec<Output>,
    ) -> Option<()> {
        let appends = Vec::from_iter(outputs.iter_mut().map(append_in));
        let (place, twin, last) = appends.iter().enumerate().find_map(|(place, append)| {
            let (_, first, count) = append.filter(|it| it.0 == follower)?;
            let twin = appends.iter().position(|it| *it == Some((relay, first, count)))?;
            Some((place, twin, first?.index + count as u64 - 1))
        })?;
        let matched = self.acknowledged_by(follower);
        let own = &mut self.relays.0[usize::from(follower)];
        own.waiting.get_or_insert((matched, now.monotonic));
        own.sent_through = last;
        let wrapper = self.addressed(now, relay, Body::Greeting);
        if let Output::Peer { message: own, .. } = std::mem::replace(&mut outputs[twin], wrapper)
            && let Output::Peer { message: onward, .. } = outputs.remove(place)
            && let Output::Peer { message, .. } = &mut outputs[twin - usize::from(twin > place)]
        {
            let mut onward = Box::new(onward);
            onward.entries_mut().map(std::mem::take);
            message.body = Body::Fanned { own: own.into(), neighbour: follower, onward };
        }
        Some(())
    }

    /// Returns the input as it would have been without a relay, and passes on what is for the neighbour.
    pub fn unfold(&mut self, now: Now, input: Input) -> Input {
        match input {
            Input::Peer {
                from,
                message: PeerMessage { body: Body::Fanned { mut own, neighbour, mut onward }, .. },
            } => {
                if let Some((entries, copy)) = own.entries_mut().zip(onward.entries_mut())
                    && self.seat.others().any(|peer| peer == neighbour)
                {
                    copy.clone_from(entries);
                    self.send(now, neighbour, Body::Relayed { leader: from, message: onward });
                }
                self.unfold(now, Input::Peer { from, message: *own })
            }
            Input::Peer {
                message: PeerMessage { body: Body::Relayed { leader, message }, .. },
                ..
            } => self.unfold(now, Input::Peer { from: leader, message: *message }),
            input => input,
        }
    }
}
