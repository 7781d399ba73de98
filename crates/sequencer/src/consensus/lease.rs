//! A leader's lease. Raft does not need it: it only keeps a deposed leader's entries earlier than its
//! successor's commits, so that old disks cannot make them pass for the end of the true log.
//!
//! **Invariant.** Two leaders do not stamp at the same time, unless a message between replicas is much
//! later than usual. A leader stamps only while a majority has answered it lately. Each vote says how
//! long the voter's last answer lasts, and a successor stamps nothing until that is over. A leader that
//! hands over has stopped stamping, so its successor need not wait.

use std::time::Duration;

use super::Consensus;
use super::message::{Body, Call};
use crate::Output;

/// From the arrival of an answer. It is more than the time between two heartbeats.
const LEASE: Duration = Duration::from_millis(120);
/// With a round trip, it allows for the answer's way, and for a follower's clock being behind by as much.
const MARGIN: Duration = Duration::from_millis(10);

#[derive(Default)]
pub struct Lease {
    /// By replica, until when its last answer lets this one stamp.
    held_until: [Duration; 5],
    /// Until when another replica may stamp, by the answers of this one and of its voters.
    granted_until: Duration,
    /// The term that a leader has invited it to lead in.
    invited_for: Option<u64>,
}

impl Consensus {
    pub fn may_stamp(&self, now: Duration) -> bool {
        let Lease { held_until, granted_until, invited_for } = &self.lease;
        let followers = held_until.iter().filter(|until| now < **until).count();
        2 * (followers + 1) > usize::from(self.seat.replica_count)
            && (now >= *granted_until || *invited_for == self.leading())
    }

    /// For a call that Raft is about to be given.
    pub(super) fn note_for_lease(&mut self, now: Duration, from: u8, term: u64, call: &Call) {
        let (leading, lease) = (self.leading(), &mut self.lease);
        match call {
            Call::HeartbeatHeard { .. } | Call::Appended { .. } if leading == Some(term) => {
                lease.held_until[usize::from(from)] = now + LEASE;
            }
            Call::Vote { pre_vote: false, granted: true, lease_left } if leading.is_none() => {
                lease.granted_until = lease.granted_until.max(now.saturating_add(*lease_left));
            }
            Call::TakeOver => lease.invited_for = term.checked_add(1),
            _ => {}
        }
    }

    /// For an output as it leaves, since an answer may have waited for the disk.
    pub(super) fn grant_lease(&mut self, now: Duration, output: &mut Output) {
        let Output::Peer { to, message } = output else { return };
        let Body::Raft { call, .. } = &mut message.body else { return };
        match call {
            Call::HeartbeatHeard { .. } | Call::Appended { .. } if self.leading().is_none() => {
                self.lease.granted_until = now + LEASE + MARGIN + self.detector.round_trip(*to);
            }
            Call::Vote { lease_left, .. } => {
                *lease_left = self.lease.granted_until.saturating_sub(now);
            }
            _ => {}
        }
    }
}
