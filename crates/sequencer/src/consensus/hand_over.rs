//! Leadership transfer, as in section 3.10 of Ongaro's thesis on Raft.
//!
//! The leader stops proposing, waits until its successor has the whole log, and tells it to campaign.
//! The election is an ordinary one, so a transfer is as safe as any other change of leader.

use std::time::Duration;

/// Long enough to drain what is in flight over a slow link. The log stands still meanwhile.
const PATIENCE: Duration = Duration::from_millis(800);
const REST_AFTER_FAILURE: Duration = Duration::from_secs(3);
/// Voters that have been [out of touch](crate::consensus::rollback::contact) refuse a successor until they have had heartbeats.
const LEADS_AT_LEAST: Duration = Duration::from_millis(200);
const INVITE_EVERY: Duration = Duration::from_millis(20);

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
}

impl HandOver {
    /// It stays set for a moment after the lead has gone, so that members can be sent after it.
    pub fn successor(&self) -> Option<u8> {
        self.attempt.as_ref().map(|attempt| attempt.successor)
    }

    /// `leading` is the term in which this replica leads, and `wanted` the successor that it would
    /// choose now, if it wants one.
    pub fn tick(&mut self, now: Duration, leading: Option<u64>, wanted: Option<u8>) {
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

    /// Whether to tell the successor again, now that it has the whole log.
    pub fn is_invitation_due(&mut self, now: Duration) -> bool {
        let is_due = now >= self.invite_at;
        if is_due {
            self.invite_at = now + INVITE_EVERY;
        }
        is_due
    }
}
