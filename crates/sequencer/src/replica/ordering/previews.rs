//! Speculative execution, on the leader's side: which mediator is sent a [`Preview`] of the votes.
//!
//! **Invariant.** A preview holds every vote between its two timestamps. It holds because a connection
//! that misses an entry begins again after it. Previews are only a shortcut, since the mediator reads
//! the same votes once they are committed, so any may be left out and none is sent twice.
//!
//! Only the first verdict on a request counts, so only the replica of the mediator that answers soonest
//! is sent them, and is the primary. That is usually the one at the leader's site. The others are tried now and then.

use std::collections::BTreeMap;
use std::time::Duration;

use stream::wire::{Reply, Role};
use stream::{Class, Delivery, MemberId, Preview, Submission, Timestamp};

use crate::replica::delivery::connections::{ConnectionId, Connections};

/// All replicas are sent previews for the first of these spans in each of the second.
const TRIAL: (Duration, Duration) = (Duration::from_millis(80), Duration::from_secs(2));
/// A replica that has answered nothing for so long, while another has, may be unable to.
const ANSWER_LASTS: Duration = TRIAL.1.saturating_mul(2);

#[derive(Default)]
pub struct Previews {
    /// Those who are to see the entry in the making, each with where its last preview ended.
    readers: BTreeMap<ConnectionId, Timestamp>,
    votes: Vec<Delivery>,
    /// A moving average of the time from a vote to the verdict that rests on it, and when the last came.
    answers: BTreeMap<ConnectionId, (Duration, Duration)>,
    /// Until one is known, and while none keeps up, all count as primary.
    primary: Option<ConnectionId>,
}

impl Previews {
    pub fn note_answer(&mut self, now: Duration, connection: ConnectionId, took: Duration) {
        let (average, at) = self.answers.entry(connection).or_insert((took, now));
        *average = (7 * *average + took) / 8;
        if std::mem::replace(at, now) != now {
            self.answers.retain(|_, (_, at)| now < *at + ANSWER_LASTS);
        }
    }

    pub fn forget(&mut self, connection: ConnectionId) {
        self.answers.remove(&connection);
    }

    /// Of one of the mediator's connections.
    pub fn role(&self, connection: ConnectionId) -> Role {
        if self.primary.is_none_or(|it| it == connection) { Role::Primary } else { Role::Standby }
    }

    pub fn has_readers(&self) -> bool {
        !self.readers.is_empty()
    }

    /// For an entry that follows `tip`. The `candidates` are the mediator's connections that keep up.
    /// Returns whether their roles have changed.
    pub fn begin_entry(&mut self, tip: Timestamp, mut candidates: Vec<ConnectionId>) -> bool {
        // A change of roles has some verdicts sent twice, so it must be worth that.
        let slowness = |it: ConnectionId| {
            let (average, _) = self.answers.get(&it)?;
            Some((*average * if self.primary == Some(it) { 3 } else { 4 }, it))
        };
        let primary = candidates.iter().copied().filter_map(slowness).min().map(|it| it.1);
        let has_changed = std::mem::replace(&mut self.primary, primary) != primary;
        if tip.since(Timestamp::ZERO).as_micros() % TRIAL.1.as_micros() >= TRIAL.0.as_micros() {
            candidates.retain(|it| primary == Some(*it) || !self.answers.contains_key(it));
        }
        let after = |connection| self.readers.get(&connection).copied().unwrap_or(tip);
        self.readers = candidates.into_iter().map(|it| (it, after(it))).collect();
        has_changed
    }

    pub fn push(&mut self, timestamp: Timestamp, sender: MemberId, submission: &Submission) {
        if submission.class == Class::Registry {
            // It may change the keys that open votes, and who may read them.
            self.readers.clear();
        } else if submission.is_for_mediator_alone() && self.has_readers() {
            self.votes.extend(submission.delivery_to(MemberId::MEDIATOR, sender, timestamp));
        }
    }

    /// Sends the votes that have been stamped since it was last called.
    pub fn send(&mut self, epoch: [u8; 8], connections: &mut Connections) {
        let votes = std::mem::take(&mut self.votes);
        let Some(through) = votes.last().map(|vote| vote.timestamp) else { return };
        let copies = std::iter::repeat_n(votes, self.readers.len());
        for ((connection, sent_through), deliveries) in self.readers.iter_mut().zip(copies) {
            let after = std::mem::replace(sent_through, through);
            connections
                .send(*connection, Reply::Preview(Preview { epoch, after, through, deliveries }));
        }
    }
}
