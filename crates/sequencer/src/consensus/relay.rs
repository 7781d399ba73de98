//! Sending one copy of the log to each site. A follower passes the leader's entries on to its *neighbour*, which is a replica
//! far nearer to it than the leader is. The replicas find their neighbours by the round trips that they measure anyway.
//!
//! **Invariant.** A relay is only a part of the network. The neighbour gets the very message that the leader made for it, and
//! answers the leader itself. So a relay that fails costs time, and the leader then sends directly for a while.

use std::time::Duration;

use raft::ProgressState;

use super::message::{Body, Call};
use super::{Consensus, PeerMessage, raft_id};
use crate::config::MAX_REPLICAS;
use crate::entry::Entry;
use crate::{Input, Now, Output};

/// The leader is in another site if it is this many times as far off as the neighbour, and this much further.
const OTHER_SITE: (u32, Duration) = (2, Duration::from_micros(500));
/// Beyond two round trips, for the acknowledgement of a relayed entry.
const PATIENCE: Duration = Duration::from_millis(100);
const DIRECT_AFTER_FAILURE: Duration = Duration::from_secs(5);

/// What a leader knows of each follower's relay.
#[derive(Default)]
pub struct Relays {
    /// The index of a relayed entry that the follower has yet to acknowledge, and when it is due.
    awaited: [Option<(u64, Duration)>; MAX_REPLICAS],
    direct_until: [Duration; MAX_REPLICAS],
    /// Until then the last relayed entries may be on their way.
    in_flight_until: [Duration; MAX_REPLICAS],
}

impl PeerMessage {
    fn entries_mut(&mut self) -> Option<&mut Vec<Entry>> {
        match &mut self.body {
            Body::Raft { call: Call::Append { entries, .. }, .. } => Some(entries),
            _ => None,
        }
    }
}

/// The receiver and the entries of an append.
fn append_in(output: &Output) -> Option<(u8, &[Entry])> {
    let Output::Peer { to, message } = output else { return None };
    let Body::Raft { call: Call::Append { entries, .. }, .. } = &message.body else { return None };
    Some((*to, entries))
}

impl Consensus {
    /// The replica through which this one would have its entries. Of two neighbours, the one with the lower number relays.
    pub(super) fn neighbour(&self, now: Duration) -> Option<u8> {
        let to_leader = self.detector.round_trip(self.followed()?);
        let mut heard = self.detector.fitness(now).map(|(peer, _)| peer);
        heard.find(|peer| {
            *peer < self.seat.replica
                && self.detector.last_echoed(*peer).is_some()
                && self.detector.round_trip(*peer) * OTHER_SITE.0 + OTHER_SITE.1 <= to_leader
        })
    }

    /// Folds each append for a follower into the one with the same entries for its neighbour.
    pub fn fan_out(&mut self, now: Now, outputs: &mut Vec<Output>) {
        let mut place = 0;
        while self.leading().is_some() && place < outputs.len() {
            if !self.fold(now, place, outputs) {
                place += 1;
            }
        }
    }

    /// Returns whether the output at `place` has gone.
    fn fold(&mut self, now: Now, place: usize, outputs: &mut Vec<Output>) -> bool {
        let Some((neighbour, entries)) = append_in(&outputs[place]) else { return false };
        if entries.is_empty() {
            // It would overtake those, and be rejected. Heartbeats tell of commits too.
            let is_dropped = now.monotonic < self.relays.in_flight_until[usize::from(neighbour)];
            return is_dropped.then(|| outputs.remove(place)).is_some();
        }
        let Some(relay) = self.relay_for(now.monotonic, neighbour) else { return false };
        let span = |entries: &[Entry]| (entries.first().map(|it| it.id), entries.len());
        let is_twin =
            |it| append_in(it).is_some_and(|it| (it.0, span(it.1)) == (relay, span(entries)));
        let Some(twin) = outputs.iter().position(is_twin) else { return false };
        let due = now.monotonic + PATIENCE + 2 * self.detector.round_trip(neighbour);
        self.relays.awaited[usize::from(neighbour)].get_or_insert((entries[0].id.index, due));
        self.relays.in_flight_until[usize::from(neighbour)] = now.monotonic + PATIENCE / 2;
        let wrapper = self.addressed(now, relay, Body::Greeting);
        if let Output::Peer { message: own, .. } = std::mem::replace(&mut outputs[twin], wrapper)
            && let Output::Peer { message: onward, .. } = outputs.remove(place)
            && let Output::Peer { message, .. } = &mut outputs[twin - usize::from(twin > place)]
        {
            let mut onward = Box::new(onward);
            onward.entries_mut().map(std::mem::take);
            message.body = Body::Fanned { own: own.into(), neighbour, onward };
        }
        true
    }

    fn relay_for(&mut self, now: Duration, follower: u8) -> Option<u8> {
        let (_, fitness) = self.detector.fitness(now).find(|(peer, _)| *peer == follower)?;
        let (progress, seat) =
            (self.node.raft.prs().get(raft_id(follower))?, usize::from(follower));
        self.relays.awaited[seat].take_if(|(index, _)| *index <= progress.matched);
        if self.relays.awaited[seat].take_if(|(_, due)| now >= *due).is_some() {
            self.relays.direct_until[seat] = now + DIRECT_AFTER_FAILURE;
        }
        let is_well =
            progress.state == ProgressState::Replicate && now >= self.relays.direct_until[seat];
        let relay = fitness.neighbour.filter(|_| is_well)?;
        self.detector.fittest_peer(now, |peer| peer == relay)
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
                Input::Peer { from, message: *own }
            }
            Input::Peer {
                message: PeerMessage { body: Body::Relayed { leader, message }, .. },
                ..
            } => Input::Peer { from: leader, message: *message },
            input => input,
        }
    }
}
