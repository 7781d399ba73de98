//! Leadership transfer, as in section 3.10 of Ongaro's thesis on Raft.
//!
//! The leader stops proposing, and tells its successor to campaign as soon as that has synced the whole log.
//! The election is an ordinary one, so a transfer is as safe as any other change of leader.

use std::time::Duration;

use stream::Timestamp;

use super::Consensus;
use super::message::{Body, Call};
use crate::Now;
use crate::entry::LogId;

/// Long enough to drain what is in flight over a slow link. The log stands still meanwhile.
const PATIENCE: Duration = Duration::from_millis(800);
const REST_AFTER_FAILURE: Duration = Duration::from_secs(3);
/// Voters that have been [out of touch](crate::consensus::rollback::contact) refuse a successor until they have had heartbeats.
const LEADS_AT_LEAST: Duration = Duration::from_millis(200);
const INVITE_EVERY: Duration = Duration::from_millis(20);
/// The leader may have given up since.
const INVITATION_LASTS: Duration = Duration::from_millis(50);

/// One that this replica has been sent.
pub struct Invitation {
    pub at: Duration,
    pub leader: u8,
    pub term: u64,
    pub last: LogId,
    pub released: Timestamp,
}

struct Attempt {
    term: u64,
    successor: u8,
    until: Duration,
}

#[derive(Default)]
pub struct HandOver {
    attempt: Option<Attempt>,
    next_attempt_at: Duration,
    /// The last term in which this replica has led.
    term: u64,
    invite_at: Duration,
    pub invitation: Option<Invitation>,
}

impl HandOver {
    /// It stays set for a moment after the lead has gone, so that members can be sent after it.
    pub fn successor(&self) -> Option<u8> {
        self.attempt.as_ref().map(|attempt| attempt.successor)
    }

    /// `leading` is the term in which this replica leads, and `wanted` the successor that it would
    /// choose now, if it wants one.
    fn tick(&mut self, now: Duration, leading: Option<u64>, wanted: Option<u8>) {
        let is_over =
            |it: &mut Attempt| now >= it.until || leading.is_some_and(|term| term != it.term);
        if self.attempt.take_if(is_over).is_some_and(|it| leading == Some(it.term)) {
            self.next_attempt_at = now + REST_AFTER_FAILURE;
        }
        if let Some(term) = leading.filter(|term| *term != self.term) {
            self.term = term;
            self.next_attempt_at = self.next_attempt_at.max(now + LEADS_AT_LEAST);
        }
        if self.attempt.is_none() && now >= self.next_attempt_at {
            let attempt = |(term, successor)| Attempt { term, successor, until: now + PATIENCE };
            self.attempt = leading.zip(wanted).map(attempt);
        }
    }
}

impl Consensus {
    pub(super) fn hand_over(&mut self, now: Now) {
        let heir = self.heir(now.monotonic).filter(|_| !self.is_filling_a_majority());
        self.hand_over.tick(now.monotonic, self.leading(), heir);
        let (Some(term), Some(successor)) = (self.leading(), self.successor()) else { return };
        if now.monotonic >= self.hand_over.invite_at {
            self.hand_over.invite_at = now.monotonic + INVITE_EVERY;
            let (released, last) = (self.release_lease(now.monotonic), self.node.store().last());
            self.send(now, successor, Body::Raft { term, call: Call::TakeOver { released, last } });
        }
    }

    pub(super) fn take_over_if_ready(&mut self, now: Now) {
        let Some(invitation) = self.hand_over.invitation.take() else { return };
        let Invitation { at, leader, term, last, released } = invitation;
        if now.monotonic >= at + INVITATION_LASTS
            || term != self.term()
            || self.contact.lapse.is_some()
        {
            return;
        }
        if self.synced >= last && self.may_campaign() {
            self.step(now, leader, term, Call::TakeOver { released, last }, true);
        } else {
            self.hand_over.invitation = Some(invitation);
        }
    }
}
