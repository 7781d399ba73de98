//! Cold-start detection: whether a majority of the disks could have been rolled back unnoticed.
//!
//! A disk changes only while its replica is down. So a replica is *unconfirmed* from its start until
//! it has caught up with a leader that has no doubt, and one whose restart finds a majority
//! unconfirmed is *in doubt*. Every message says so, until a leader has audited its log against the
//! witnesses outside the replicas.
//!
//! **Invariant.** A leader that commits anything together with a replica in doubt begins an audit
//! after that replica's start, and until it ends no replica serves a reader. It holds because the
//! passes that a Raft message must show are issued in the very messages that carry the doubt. An
//! election among replicas that have kept running, or the restart of a minority, needs no audit.
//!
//! A doubt that arrives after its sender has said that it is over would begin a second audit, when the witnesses may be
//! gone. Its whole message is dropped, with the pass that it issues, as the network might have done.
//!
//! A replica that is cut off during a cold start stays in doubt after the audit. Whoever has been assured by a leader
//! that was elected in doubt since takes no notice of that, or an ordinary election would look like one among old disks.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use stream::Timestamp;

use crate::Seat;
use crate::consensus::message::{Body, PeerMessage};
use crate::consensus::rollback::recovery::LEAST_TERMS_SKIPPED;

/// A replica whose clock has gone back seems to send late messages too, and is heard again after this long.
pub(super) const OVERTAKES_FOR: Duration = Duration::from_secs(10);

/// What every message says of its sender.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Assurance {
    /// It does not lead, and has no doubt of its own.
    #[default]
    None,
    /// It does not lead, and is in doubt.
    InDoubt,
    /// It leads, and an audit is due or under way. No log that ends after this offset may be overwritten,
    /// unless it ends in an earlier term than this.
    Auditing(Timestamp, u64),
    /// It leads, and has settled every doubt that it has heard of.
    Assured,
}

#[derive(Clone, Copy, Default)]
struct Known {
    is_in_doubt: bool,
    /// Whether this leader has begun an audit since that replica last asked it anything.
    is_covered: bool,
    /// The latest that it has said with no doubt since it joined, and when that arrived.
    settled: Option<(Sent, Duration)>,
    life: Life,
    /// This replica's term when either of the two last started, or that one last spoke without doubt.
    doubts_after: u64,
}

/// A replica's run and incarnation.
type Life = (u64, u64);

/// When a message was made.
#[derive(Clone, Copy)]
struct Sent {
    life: Life,
    wall_clock: Timestamp,
}

pub struct Doubt {
    own: usize,
    /// In the replicas' order, this one included.
    replicas: Vec<Known>,
    /// The term in which it led at the last review. An audit counts for that term alone.
    leading: Option<u64>,
    is_auditing: bool,
    /// The audit cannot end for want of a commit, but a witness has vouched for the log meanwhile.
    may_overwrite: bool,
    is_confirmed: bool,
    /// What the latest leader has said.
    is_assured: bool,
    /// The latest term whose leader has said that it has no doubt.
    assured_term: u64,
}

impl Doubt {
    pub fn new(seat: Seat) -> Self {
        Self {
            own: seat.replica.into(),
            replicas: vec![Known::default(); seat.replica_count.into()],
            leading: None,
            is_auditing: false,
            may_overwrite: false,
            is_confirmed: false,
            is_assured: false,
            assured_term: 0,
        }
    }

    pub fn is_confirmed(&self) -> bool {
        self.is_confirmed
    }

    /// Whether the next leader that it follows will audit the log.
    pub fn is_raised(&self) -> bool {
        self.replicas[self.own].is_in_doubt
    }

    /// Whether this replica is in doubt, or has heard that another is.
    pub fn is_shared_by_any(&self) -> bool {
        self.replicas.iter().any(|it| it.is_in_doubt)
    }

    /// Whether the log may be shown to readers, and by a leader added to.
    pub fn is_assured(&self) -> bool {
        self.is_assured
    }

    pub fn raise(&mut self) {
        self.replicas[self.own].is_in_doubt = true;
        self.is_assured = false;
    }

    /// The peer may have just started.
    pub(crate) fn asked_by(&mut self, peer: u8) {
        self.replicas[usize::from(peer)].is_covered = false;
    }

    /// Whether `message` has a doubt that a later one has ended. Call it for every message.
    pub(crate) fn is_overtaken(&mut self, now: Duration, peer: u8, message: &PeerMessage) -> bool {
        let sent = Sent { life: (message.run, message.vector.own), wall_clock: message.wall_clock };
        let settled = &mut self.replicas[usize::from(peer)].settled;
        let is_late = settled.is_some_and(|(it, at)| {
            it.life == sent.life && sent.wall_clock < it.wall_clock && now < at + OVERTAKES_FOR
        });
        let is_in_doubt = message.assurance == Assurance::InDoubt;
        // Every replica that has joined probes all the others.
        if !is_in_doubt && !is_late && matches!(message.body, Body::Probe(_)) {
            *settled = Some((sent, now));
        }
        is_in_doubt && is_late
    }

    /// No term up to this one can have begun after a doubt that it has yet to hear of.
    pub(crate) fn rejoin_in(&mut self, term: u64) {
        self.replicas.iter_mut().for_each(|it| it.doubts_after = term);
    }

    /// A doubt counts even in a message that does not show the current pass.
    pub(crate) fn hear(&mut self, peer: u8, message: &PeerMessage, own_term: u64) {
        let (said, life) = (message.assurance, (message.run, message.vector.own));
        if let (Assurance::Assured, Body::Raft { term, .. }) = (said, &message.body) {
            self.assured_term = self.assured_term.max(*term);
        }
        let known = &mut self.replicas[usize::from(peer)];
        if std::mem::replace(&mut known.life, life) != life || said != Assurance::InDoubt {
            known.doubts_after = own_term.max(self.assured_term);
        }
        let is_answered =
            self.is_confirmed && self.assured_term >= known.doubts_after + LEAST_TERMS_SKIPPED;
        known.is_in_doubt = said == Assurance::InDoubt && !is_answered;
        self.is_assured &= !matches!(said, Assurance::Auditing(..)) || self.leading.is_some();
    }

    /// For a follower that has heard a leader without doubt, or for such a leader once it has committed.
    pub fn assure(&mut self, is_at_floor: bool) {
        self.replicas.iter_mut().for_each(|it| it.is_in_doubt = false);
        self.is_confirmed |= is_at_floor;
        self.assured_term = self.assured_term.max(self.leading.unwrap_or(0));
        (self.is_auditing, self.is_assured) = (false, true);
    }

    pub fn let_overwrite(&mut self) {
        self.may_overwrite = true;
    }

    pub(crate) fn assurance(
        &self,
        leading: Option<u64>,
        auditing: impl Fn() -> Assurance,
    ) -> Assurance {
        match leading {
            Some(_) if leading != self.leading || self.has_news() => auditing(),
            Some(_) if self.is_auditing && self.may_overwrite => {
                Assurance::Auditing(Timestamp::MAX, 0)
            }
            Some(_) if self.is_auditing => auditing(),
            Some(_) => Assurance::Assured,
            None if self.replicas[self.own].is_in_doubt => Assurance::InDoubt,
            None => Assurance::None,
        }
    }

    fn has_news(&self) -> bool {
        self.replicas.iter().any(|it| it.is_in_doubt && !it.is_covered)
    }

    /// Returns whether an audit must begin now, in place of any that is under way.
    pub fn review(&mut self, leading: Option<u64>) -> bool {
        if std::mem::replace(&mut self.leading, leading) != leading {
            self.replicas.iter_mut().for_each(|it| it.is_covered = false);
            self.is_auditing = false;
        }
        if leading.is_none() {
            return false;
        }
        let begins = self.has_news();
        if begins {
            self.replicas.iter_mut().for_each(|it| it.is_covered = true);
            (self.is_auditing, self.may_overwrite) = (true, false);
        }
        self.is_assured &= !self.is_auditing;
        begins
    }
}
