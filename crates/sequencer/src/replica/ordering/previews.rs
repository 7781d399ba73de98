//! Speculative execution, on the leader's side: which mediator is sent a [`Preview`] of the votes.
//!
//! **Invariant.** A preview holds every vote between its two timestamps. It holds because a connection
//! that misses an entry begins again after it. Previews are only a shortcut, since the mediator reads
//! the same votes once they are committed, so any may be left out and none is sent twice.
//!
//! Only the first verdict on a request counts, so only the replica of the mediator that answers soonest
//! is sent them. That is usually the one at the leader's site. The others are tried now and then.

use std::collections::BTreeMap;
use std::time::Duration;

use stream::wire::Reply;
use stream::{Class, Delivery, MemberId, Preview, Submission, Timestamp};

use crate::replica::delivery::connections::{ConnectionId, Connections};

/// All replicas are sent previews for the first of these spans in each of the second.
const TRIAL: (Duration, Duration) = (Duration::from_millis(100), Duration::from_secs(1));

#[derive(Default)]
pub struct Previews {
    /// Those who are to see the entry in the making, each with where its last preview ended.
    readers: BTreeMap<ConnectionId, Timestamp>,
    votes: Vec<Delivery>,
    /// A moving average of the time from a vote to the verdict that rests on it.
    answer_times: BTreeMap<ConnectionId, Duration>,
}

impl Previews {
    pub fn note_answer(&mut self, connection: ConnectionId, took: Duration) {
        let average = self.answer_times.entry(connection).or_insert(took);
        *average = (7 * *average + took) / 8;
    }

    pub fn forget(&mut self, connection: ConnectionId) {
        self.answer_times.remove(&connection);
    }

    pub fn has_readers(&self) -> bool {
        !self.readers.is_empty()
    }

    /// For an entry that follows `tip`. The `candidates` are the mediator's connections that keep up.
    pub fn begin_entry(&mut self, tip: Timestamp, mut candidates: Vec<ConnectionId>) {
        if tip.since(Timestamp::ZERO).as_micros() % TRIAL.1.as_micros() >= TRIAL.0.as_micros() {
            candidates.sort_by_key(|connection| self.answer_times.get(connection));
            candidates.truncate(1);
        }
        let after = |connection| self.readers.get(&connection).copied().unwrap_or(tip);
        self.readers = candidates.into_iter().map(|it| (it, after(it))).collect();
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
