//! Fencing a replica that is gone, so that the others can restart without its answer.
//!
//! **Invariant.** Skipping a retired replica is as safe as if its disk had been wiped, which four
//! or more survive beside one other. It holds even if the replica still runs, because every message carries
//! the sender's [`Retirement`]. So whoever answers a question has first stopped hearing that replica,
//! and sending it votes or acknowledgements, and what it had sent before shows in the answer. A replica
//! that is reinstated goes through the restart rule before it counts again. A majority keeps its size.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use stream::{Approval, EpochHistory, MemberId, Order, Submission, Timestamp};

use crate::consensus::Consensus;
use crate::consensus::message::{Body, PeerMessage};
use crate::entry::{Entry, LogId};
use crate::replica::flow_control::signs::SignsReport;
use crate::{Now, Output, Write};

/// The latest of an operator's orders. The greatest spreads to every replica, and is kept on disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Retirement {
    serial: u64,
    replica: u8,
    /// False once it has been reinstated.
    is_retired: bool,
}

impl Retirement {
    pub fn retired(self) -> Option<u8> {
        self.is_retired.then_some(self.replica)
    }
}

/// Before a replica takes an order, it asks whether the others know of later governors.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Consultation {
    Question {
        nonce: u64,
        order: Order,
        approval: Approval,
    },
    Answer {
        nonce: u64,
        /// If its governors have not approved: its last stamped entry, and how many of them must sign.
        objection: Option<(LogId, usize)>,
    },
    /// The epoch histories that witnesses have shown to a replica which has halted.
    Branches(Vec<EpochHistory>),
    /// What came with the order that resumed the log at this offset. See [`stream::wire::Request::Replay`].
    Replay {
        at: Timestamp,
        changes: Vec<Submission>,
    },
    /// To the leader: the members that keep coming back to the sender, although it sends them on.
    Seekers(Vec<MemberId>),
    /// Of overload, which the log may not have marked yet.
    Signs(SignsReport),
}

impl Consensus {
    pub fn retired(&self) -> Option<u8> {
        self.restart.retirement().retired()
    }

    pub fn retirement_serial(&self) -> u64 {
        self.restart.retirement().serial
    }

    /// Whether a loss of power would leave the latest order in force.
    pub fn is_retirement_synced(&self) -> bool {
        self.retirement_write.is_none()
    }

    /// Committed or not.
    pub fn entries_after(&self, index: u64) -> impl Iterator<Item = &Entry> {
        self.node.store().entries.iter().skip_while(move |entry| entry.id.index <= index)
    }

    /// Only one replica is retired at a time, and none of three, which could then lose no other disk.
    pub fn can_set_retired(&self, replica: u8, is_retired: bool) -> bool {
        self.seat.replica_count > 3
            && replica < self.seat.replica_count
            && self.retired() == (!is_retired).then_some(replica)
    }

    pub fn set_retired(&mut self, now: Duration, replica: u8, is_retired: bool) {
        if self.can_set_retired(replica, is_retired) {
            let serial = self.restart.retirement().serial.saturating_add(1);
            self.note_retirement(now, Retirement { serial, replica, is_retired });
        }
    }

    /// Whether `message` may be from the process that has its sender's seat.
    pub fn may_hear(&self, from: u8, message: &PeerMessage) -> bool {
        self.seat.others().any(|it| it == from)
            && message.replica_count == self.seat.replica_count
            && self.restart.hears(from, message.run) != Some(false)
    }

    pub fn consult(&mut self, now: Now, peer: u8, consultation: Consultation) {
        self.send(now, peer, Body::Consultation(consultation.into()));
    }

    pub(crate) fn note_retirement(&mut self, now: Duration, new: Retirement) {
        let old = self.restart.retirement();
        if new <= old {
            return;
        }
        // An order that it has missed may have retired it.
        let may_have_been_skipped =
            new.replica == self.seat.replica || new.serial - old.serial != 1;
        self.restart.set_retirement(new, may_have_been_skipped);
        if may_have_been_skipped {
            self.step_down();
        }
        self.retirement_write =
            Some(self.submit(now, Write { retirement: Some(new), ..Write::default() }));
    }

    /// Old disks may bring back a retirement that has ended. This run has then not claimed its seat at `peer`,
    /// which still hears an earlier one. It must not claim it now, as it may be the old process of a replica that
    /// was moved. So it greets that peer under the order that it joined under.
    pub(crate) fn explain_skipping(&mut self, now: Now, peer: u8) {
        let Some(retirement) = *self.restart.skipped_under(peer) else { return };
        let mut greeting = self.addressed(now, peer, Body::Greeting);
        if let Output::Peer { message, .. } = &mut greeting {
            message.retirement = retirement;
        }
        self.outputs.push(greeting);
    }

    /// On such a greeting, it takes the runs that all the others hear, as after any start.
    pub(crate) fn start_over_if_skipped(&mut self, from: u8, message: &PeerMessage) {
        if message.retirement.retired() == Some(self.seat.replica)
            && self.restart.hears(from, message.run) == Some(false)
        {
            self.restart.set_retirement(self.restart.retirement(), true);
            self.step_down();
        }
    }

    /// A message may have waited for the disk since before the last order.
    pub(crate) fn may_leave(&self, output: &Output) -> bool {
        let Output::Peer { to, message } = output else { return true };
        message.body == Body::Greeting
            || (message.retirement == self.restart.retirement() && self.retired() != Some(*to))
    }
}
