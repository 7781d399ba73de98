//! What replicas tell each other of their fitness to lead, and who takes the lead from one that is unfit.
//!
//! **Invariant.** A replica gives way only to one that is better off in the very respect in which it
//! fails. So a fault that all of them share, such as a store that is away, does not pass the lead round.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::Consensus;
use crate::entry::LogId;

/// For so long must a peer have had the object store while this replica has not.
const WITHOUT_STORE_FOR: Duration = Duration::from_secs(3);

/// How well a replica reaches the object store.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum StoreAccess {
    Good,
    #[default]
    Doubtful,
    Lost,
    /// It has been without the store for so long that it takes no more entries.
    Overflowing,
}

impl StoreAccess {
    fn is_lost(self) -> bool {
        matches!(self, Self::Lost | Self::Overflowing)
    }
}

/// It travels in every probe.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fitness {
    pub store: StoreAccess,
    /// The last entry that it has, synced or not. `None` if it takes no entries or could not lead.
    pub received: Option<LogId>,
    /// It has lately [given up the lead](super::stranded) for a fault that may not show while it follows.
    pub was_stranded: bool,
    /// The replica in its own site that could [pass entries on](super::relay) to it.
    pub neighbour: Option<u8>,
    /// The index after which it has every entry, and so could be a [source](super::referrals).
    pub holds_after: u64,
}

impl Consensus {
    pub fn set_store_access(&mut self, now: Duration, access: StoreAccess) {
        self.store_access = access;
        // A peer's backlog comes and goes, since it waits a while for the leader's uploads.
        if !access.is_lost() || self.detector.fitness(now).all(|(_, peer)| peer.store.is_lost()) {
            self.lacks_store_since = None;
        } else if self.is_store_good_elsewhere(now) {
            self.lacks_store_since.get_or_insert(now);
        }
    }

    fn is_store_good_elsewhere(&self, now: Duration) -> bool {
        self.detector.fitness(now).any(|(_, peer)| peer.store == StoreAccess::Good)
    }

    /// Whether another replica reaches the object store, and this one has not for a while.
    pub fn lacks_store_alone(&self, now: Duration) -> bool {
        self.lacks_store_since.is_some_and(|since| now >= since + WITHOUT_STORE_FOR)
            && self.is_store_good_elsewhere(now)
    }

    pub(super) fn fitness(&self, now: Duration) -> Fitness {
        let could_lead = self.restart.is_electable(self.synced)
            && self.disk_keeps_up()
            && !self.is_unfit()
            && !self.is_stopping
            && self.store_access != StoreAccess::Overflowing;
        let received = could_lead.then(|| self.node.store().last());
        Fitness {
            store: self.store_access,
            received,
            was_stranded: self.stranded.has_stepped_down(),
            neighbour: self.neighbour(now),
            holds_after: self.node.store().base.index,
        }
    }

    /// The peer that should take the lead from it, if there is a reason and one is fit to.
    pub(super) fn heir(&self, now: Duration) -> Option<u8> {
        let has_store = |peer: u8| {
            let mut peers = self.detector.fitness(now);
            peers.any(|(it, fitness)| it == peer && fitness.store == StoreAccess::Good)
                && self.keeps_up(peer)
        };
        // Even one that limps is better than a leader that refuses every trade.
        let with_store = || {
            let fittest = self.detector.fittest_peer(now, has_store);
            fittest.or_else(|| self.seat.others().find(|peer| has_store(*peer)))
        };
        let sought = self.better_placed.and_then(|first| self.first_fit_from(now, first));
        self.lacks_store_alone(now)
            .then(with_store)
            .flatten()
            .or(sought)
            .or_else(|| self.deputy(now))
    }

    /// Members that lose the leader try the replicas after it in turn, and only the `first` that they reach ever sees them.
    /// If that one cannot lead, they may well reach the next. If not, the lead moves on from there, and never back.
    fn first_fit_from(&self, now: Duration, first: u8) -> Option<u8> {
        let could_lead = |peer: u8| {
            self.detector.fitness(now).any(|(it, fitness)| it == peer && fitness.received.is_some())
        };
        let in_turn = (0..self.seat.replica_count).cycle().skip(first.into());
        in_turn
            .take_while(|it| *it != self.seat.replica)
            .find(|it| could_lead(*it) && self.keeps_up(*it) && !self.would_hand_back(now, *it))
    }

    /// Whether that peer would soon give the lead up again, for want of the object store or as it has before.
    pub(super) fn would_hand_back(&self, now: Duration, peer: u8) -> bool {
        let mut peers = self.detector.fitness(now);
        let is_worse_off = |it: Fitness| {
            it.was_stranded || self.store_access == StoreAccess::Good && it.store.is_lost()
        };
        self.leading().is_some() && peers.any(|(it, fitness)| it == peer && is_worse_off(fitness))
    }

    /// See [`super::stranded::Stranded::tick`].
    pub(super) fn undelivered(&self, now: Duration) -> Option<u64> {
        let (term, log) = (self.leading()?, &self.node.raft.raft_log);
        let next = log.committed.min(log.persisted) + 1;
        let fit = || self.detector.fitness(now).filter_map(|(_, peer)| peer.received);
        let holders = 1 + fit().filter(|last| last.term == term && last.index >= next).count();
        let has_hung = self.detector.has_hung_alone(now);
        let is_stuck = !self.seat.is_majority(holders) || has_hung;
        // A peer whose link to this replica is cut may well reach the others.
        let is_unheard = |peer: &u8| {
            self.retired() != Some(*peer) && self.detector.fitness(now).all(|(it, _)| it != *peer)
        };
        // But it may be down, and then a new term would only begin a follower's catching up again.
        let is_repairing = self
            .detector
            .fitness(now)
            .any(|(peer, _)| self.awaits_snapshot(peer) || self.is_gaining(now, peer));
        let unheard = self.seat.others().filter(is_unheard).filter(|_| has_hung || !is_repairing);
        let voters = fit().count() + unheard.count();
        (next <= self.last_index() && is_stuck && self.seat.is_majority(voters)).then_some(next)
    }
}
