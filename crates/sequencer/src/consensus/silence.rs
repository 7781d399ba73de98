//! An accrual failure detector for the leader: how long a follower bears its silence.
//!
//! Raft's own timeouts must suit the worst machine, and so replace a frozen leader only after 0.3 s.
//! A follower gives up sooner on a leader that has been regular. It can be wrong at little cost, since
//! the others refuse a pre-vote unless they too have long heard nothing.

use std::time::Duration;

use raft::{INVALID_ID, StateRole};

use super::fail_slow::PROBE_EVERY;
use super::{Consensus, ELECTION_TICKS, ELECTION_TICKS_PER_REPLICA, raft_id};
use crate::TICK;
use crate::config::MAX_REPLICAS;

/// In ticks. Followers lose patience at slightly different moments, so one that nearly has seconds
/// one that has. Otherwise the first would be refused, and not try again for a whole timeout.
const SECONDED_EARLY_BY: usize = 5;
/// With an election and the members' move, this leaves commits stopped for under a quarter of a second.
const LEAST_PATIENCE: Duration = Duration::from_millis(140);
/// A peer is waited for this many times as long as it has lately been overdue.
const TIMES_OVERDUE: u32 = 3;
const HALF_LIFE: Duration = Duration::from_secs(30);
/// So that one bad moment is forgotten within a minute.
const MOST_OVERDUE: Duration = Duration::from_millis(200);
/// A longer gap is an outage, and says nothing of how regular the peer is while it runs.
const OUTAGE: Duration = Duration::from_secs(1);
/// Until a peer has been heard for this long, it is not taken to be regular.
const ACQUAINTED_AFTER: Duration = Duration::from_secs(3);

/// How regularly one peer's probes arrive. This replica's own stalls show in it too.
#[derive(Clone, Default)]
pub struct Regularity {
    heard_for: Duration,
    overdue: Duration,
}

impl Regularity {
    /// A probe has arrived this long after the last.
    pub fn note_gap(&mut self, gap: Duration) {
        if gap < OUTAGE {
            self.heard_for += gap;
            let decayed = self.overdue.mul_f64(0.5_f64.powf(gap.div_duration_f64(HALF_LIFE)));
            self.overdue = decayed.max(gap.saturating_sub(PROBE_EVERY).min(MOST_OVERDUE));
        }
    }

    /// A lost packet takes a round trip to replace, so a peer that is far off is given that as well.
    pub fn patience(&self, round_trip: Duration) -> Option<Duration> {
        let patience = LEAST_PATIENCE.max(TIMES_OVERDUE * self.overdue) + round_trip;
        (self.heard_for >= ACQUAINTED_AFTER).then_some(patience)
    }
}

impl Consensus {
    /// A connection from this peer has closed, as it does at once when a process dies.
    pub fn lost_connection(&mut self, peer: u8) {
        self.detector.forget(peer);
        self.contact.lose(peer);
        if self.followed() == Some(peer) {
            self.give_up_on(peer, 0);
        }
    }

    /// Gives up on the leader if its patience ends within so many ticks. Silence is counted in Raft's
    /// ticks, which do not pass while this replica is itself held up.
    pub(super) fn suspect_silent_leader(&mut self, within_ticks: usize) {
        let Some(leader) = self.followed().filter(|_| self.pace.stretch() == 1) else { return };
        let Some(patience) = self.detector.patience_with(leader) else { return };
        let patience_ticks = patience.div_duration_f64(TICK).round() as usize;
        let ticks_left = patience_ticks.saturating_sub(self.node.raft.election_elapsed + 1);
        if ticks_left <= within_ticks {
            self.give_up_on(leader, ticks_left);
        }
    }

    /// Gives up the lead, and campaigns at the next tick. It has the longest log, so nobody is likelier to win.
    pub(super) fn stand_again(&mut self) {
        self.step_down();
        self.node.raft.election_elapsed = self.node.raft.randomized_election_timeout();
    }

    /// It has kept running through a cold start, and so knows the log's time and what members have reported. Whatever its
    /// seat, it campaigns before those that have started.
    pub(super) fn stand_first(&mut self) {
        self.node.raft.election_elapsed = ELECTION_TICKS_PER_REPLICA * MAX_REPLICAS;
    }

    /// A leader that asks for a later term has stepped down, so there is no silence to wait out.
    pub(super) fn hear_pre_canvass(&mut self, from: u8, term: u64) {
        if self.followed() == Some(from) && term > self.term() {
            self.node.raft.leader_id = INVALID_ID;
        }
        self.suspect_silent_leader(SECONDED_EARLY_BY);
    }

    pub(super) fn followed(&self) -> Option<u8> {
        let raft = &self.node.raft;
        let is_followed =
            |it: &u8| raft.state == StateRole::Follower && raft_id(*it) == raft.leader_id;
        self.seat.others().find(is_followed)
    }

    /// Winds the clock on, so that the first of the other replicas campaigns after `ticks` and the rest
    /// in their usual order. Should the leader be alive after all, its next message sets the clock back.
    fn give_up_on(&mut self, leader: u8, ticks: usize) {
        let its_turn = if leader < self.seat.replica { ELECTION_TICKS_PER_REPLICA } else { 0 };
        let raft = &mut self.node.raft;
        raft.leader_id = INVALID_ID;
        raft.election_elapsed = raft.election_elapsed.max(ELECTION_TICKS - 1 + its_turn - ticks);
    }
}
