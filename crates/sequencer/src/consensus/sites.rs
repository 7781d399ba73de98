//! Which replicas are in other sites, by the round trips that they measure anyway.

use std::time::Duration;

use super::Consensus;

/// A front adds about a millisecond to a submission's way, which is only worth it beside a longer one.
const FAR: Duration = Duration::from_millis(4);

impl Consensus {
    pub fn is_far(&self, peer: u8) -> bool {
        self.detector.round_trip(peer) >= FAR
    }

    /// Whether every majority that this replica is in has one from another site.
    pub fn spans_sites(&self) -> bool {
        !self.seat.is_majority(1 + self.seat.others().filter(|it| !self.is_far(*it)).count())
    }

    pub fn heard_lately(&self, now: Duration) -> impl Iterator<Item = u8> {
        self.detector.fitness(now).map(|(peer, _)| peer)
    }

    /// Another replica in its site, if the ledger has several sites.
    pub fn site_mate(&self, now: Duration) -> Option<u8> {
        self.heard_lately(now).find(|peer| !self.is_far(*peer)).filter(|_| self.spans_sites())
    }

    /// Another replica in its site that could serve its members, if the ledger has several sites.
    pub fn fit_neighbour(&self, now: Duration) -> Option<u8> {
        self.detector.fittest_peer(now, |peer| !self.is_far(peer)).filter(|_| self.spans_sites())
    }

    pub fn latest_round_trip(&self, peer: u8) -> Duration {
        self.detector.latest_round_trip(peer)
    }

    /// The replica through which this one's members should also report. It is best in another site, which
    /// does not fail with this one, and is best not the `leader`. But the `former` stays even if it has just been
    /// elected, since each of the members would need a handshake.
    pub fn second_front(&self, now: Duration, leader: u8, former: Option<u8>) -> u8 {
        let count = self.seat.replica_count;
        let rank = |peer: &u8| {
            let turn = (peer + count - self.seat.replica) % count;
            (!self.is_far(*peer), Some(*peer) != former, *peer == leader, turn)
        };
        self.heard_lately(now).min_by_key(rank).unwrap_or(leader)
    }
}
