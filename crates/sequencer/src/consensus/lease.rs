//! A leader's lease, in the log's own time. Raft does not need it: it only keeps a deposed leader's entries
//! earlier than its successor's, so that old disks cannot make them pass for the end of the true log.
//!
//! **Invariant.** Every entry of a term is earlier than every entry of a later one, however late any
//! message is. It holds because each heartbeat asks for leave to stamp up to some time, and a leader stamps
//! only what a majority has granted. Each vote names the latest time that its voter has granted, and the
//! successor stamps only after that. A replica that has started learns it from the others' answers.
//!
//! A successor waits for its clock to get there, so that time does not jump. A leader that hands over
//! gives up what it has been granted, so its successor need not wait.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use stream::Timestamp;

use super::Consensus;
use super::message::{Body, Call};
use crate::Output;
use crate::config::MAX_REPLICAS;

/// How much should be left of a lease when its grant arrives. It is more than the time between two heartbeats.
const LEASE: Duration = Duration::from_millis(120);
/// Each submission in an entry takes a microsecond, and no entry has as many as this.
const LONGEST_ENTRY: Duration = Duration::from_millis(10);
/// A lease allows for the last round trip, but for no more than this many times the lease that was asked
/// for in it. So one long stall does not hold up the next election.
const MOST_GROWTH: u32 = 3;

/// Leave to stamp up to a time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grant {
    through: Timestamp,
    /// How long that is from now.
    left: Duration,
}

/// It comes with a heartbeat, and goes back with the answer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeaseRequest {
    grant: Grant,
    /// By the leader's monotonic clock.
    pub sent_at: Duration,
}

/// The latest of some grants, and when by this replica's monotonic clock they will all be over.
#[derive(Clone, Copy, Default)]
struct Leave {
    through: Timestamp,
    until: Duration,
}

impl Leave {
    fn extend(&mut self, now: Duration, grant: Grant) {
        self.through = self.through.max(grant.through);
        self.until = self.until.max(now.saturating_add(grant.left));
    }

    fn at(self, now: Duration) -> Grant {
        Grant { through: self.through, left: self.until.saturating_sub(now) }
    }
}

/// What a leader has of its followers, for one term.
#[derive(Default)]
struct Held {
    term: u64,
    /// By replica.
    through: [Timestamp; MAX_REPLICAS],
    round_trips: [Option<Duration>; MAX_REPLICAS],
    /// The log's time, while it wants to stamp.
    wanted_from: Option<Timestamp>,
    asked: Leave,
    /// It has told a successor that it will not use any grant up to here.
    released_through: Timestamp,
}

#[derive(Default)]
pub struct Lease {
    held: Held,
    /// Up to what time another replica may have stamped, as far as this one and its voters know.
    granted: Leave,
    /// The last request that it has granted, and the term of that.
    answered: (u64, LeaseRequest),
    /// The term that a leader has invited it to lead in, and what that leader has released.
    invitation: (u64, Timestamp),
}

impl Lease {
    fn held_in(&mut self, term: u64) -> &mut Held {
        if self.held.term != term {
            self.held = Held { term, ..Held::default() };
        }
        &mut self.held
    }

    /// For an answer of the restart rule.
    pub fn latest(&self, now: Duration) -> Grant {
        let mut latest = self.granted;
        latest.extend(now, self.held.asked.at(now));
        latest.at(now)
    }

    /// That follower may have started, and so forgotten what it has granted.
    pub fn forget(&mut self, peer: u8) {
        self.held.through[usize::from(peer)] = Timestamp::ZERO;
    }
}

impl Consensus {
    /// What an earlier leader may still use.
    fn predecessors_grant(&self, now: Duration) -> Grant {
        let Lease { granted, invitation: (term, released), .. } = self.lease;
        match self.leading() == Some(term) && granted.through <= released {
            true => Grant::default(),
            false => granted.at(now),
        }
    }

    /// The time to which a leader must set its clock forward, if that has not got there by itself.
    pub fn earliest_stamp(&self, now: Duration) -> Timestamp {
        let Grant { through, left } = self.predecessors_grant(now);
        if left.is_zero() { through.plus(Duration::from_micros(1)) } else { Timestamp::ZERO }
    }

    /// For a leader that would stamp at `time`, before each [`Self::take_outputs`]. Returns whether
    /// Raft must take a turn, as the request cannot wait for the next heartbeat.
    pub fn renew_lease(&mut self, time: Timestamp) -> bool {
        let held = self.lease.held_in(self.node.raft.term);
        held.wanted_from = Some(time);
        let is_urgent = held.asked.through <= time;
        if is_urgent {
            self.node.ping();
        }
        is_urgent
    }

    pub fn may_stamp(&self, now: Duration, time: Timestamp) -> bool {
        let held = &self.lease.held;
        let needed = time.plus(LONGEST_ENTRY).max(held.released_through);
        let followers = held.through.iter().filter(|through| needed < **through).count();
        self.leading() == Some(held.term)
            && self.seat.is_majority(followers + 1)
            && time > self.predecessors_grant(now).through
    }

    /// For an invitation to take over. Only a leader that has stamped has waited its own predecessor out.
    pub(super) fn release_lease(&mut self, now: Duration) -> Timestamp {
        let (term, latest) = (self.term(), self.lease.latest(now).through);
        if self.stamped_at(u64::MAX).0.term != term {
            return Timestamp::ZERO;
        }
        self.lease.held_in(term).released_through = latest;
        latest
    }

    /// From an answer of the restart rule.
    pub(super) fn inherit_lease(&mut self, now: Duration, grant: Grant) {
        if self.leading().is_none() {
            self.lease.granted.extend(now, grant);
        }
    }

    /// For a call that Raft is about to be given.
    pub(super) fn note_for_lease(&mut self, now: Duration, from: u8, term: u64, call: &Call) {
        let (leading, own_term, peer) = (self.leading(), self.term(), usize::from(from));
        let lease = &mut self.lease;
        match *call {
            Call::Heartbeat { request, .. } if term >= own_term => {
                lease.granted.extend(now, request.grant);
                lease.answered = (term, request);
            }
            Call::HeartbeatHeard { request: Some(request), .. } if leading == Some(term) => {
                let held = lease.held_in(term);
                held.through[peer] = held.through[peer].max(request.grant.through);
                let longest = request.grant.left.max(LEASE).saturating_mul(MOST_GROWTH);
                held.round_trips[peer] = Some(now.saturating_sub(request.sent_at).min(longest));
            }
            Call::Vote { pre_vote: false, granted: true, lease: grant } if leading.is_none() => {
                lease.granted.extend(now, grant);
            }
            Call::TakeOver { released, .. } => {
                lease.invitation = (term.saturating_add(1), released);
            }
            _ => {}
        }
    }

    /// For the outputs as they leave, since a vote may have waited for the disk.
    pub(super) fn add_leases(&mut self, now: Duration, outputs: &mut [Output]) {
        let (wanted_from, earlier) =
            (self.lease.held.wanted_from.take(), self.predecessors_grant(now));
        for output in outputs {
            let Output::Peer { to, message } = output else { continue };
            let Body::Raft { term, call } = &mut message.body else { continue };
            let Lease { held, granted, answered, .. } = &mut self.lease;
            match call {
                Call::Heartbeat { request, .. } => {
                    request.sent_at = now;
                    let Some(time) = wanted_from.filter(|_| held.term == *term) else { continue };
                    let round_trip = held.round_trips[usize::from(*to)];
                    let span =
                        LEASE + LONGEST_ENTRY + round_trip.unwrap_or(self.detector.round_trip(*to));
                    let through = time.max(earlier.through).plus(span);
                    request.grant = Grant { through, left: span + earlier.left };
                    held.asked.extend(now, request.grant);
                }
                Call::HeartbeatHeard { request, .. } => {
                    *request = (answered.0 == *term).then_some(answered.1);
                }
                Call::Vote { lease, .. } => *lease = granted.at(now),
                _ => {}
            }
        }
    }
}
