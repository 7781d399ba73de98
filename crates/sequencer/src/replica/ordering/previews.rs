//! Speculative execution, on the leader's side: which mediators are sent a [`Preview`] of an entry.
//!
//! **Invariant.** A preview holds every vote between its two timestamps. It holds because a connection
//! that misses an entry begins again after it. Previews are only a shortcut, since the mediator reads
//! the same votes once they are committed, so any may be left out and none is sent twice.

use std::collections::BTreeMap;

use stream::wire::Reply;
use stream::{Class, Delivery, MemberId, Position, Preview, Submission, Timestamp};

use crate::replica::delivery::connections::{ConnectionId, Connections};

#[derive(Default)]
pub struct Previews {
    /// Those who are to see the entry in the making, each with where its last preview ended.
    readers: BTreeMap<ConnectionId, Timestamp>,
    votes: Vec<Delivery>,
}

impl Previews {
    /// For an entry that follows `tip`.
    pub fn begin_entry(&mut self, tip: Timestamp, readers: impl Iterator<Item = ConnectionId>) {
        let after = |connection| self.readers.get(&connection).copied().unwrap_or(tip);
        self.readers = readers.map(|connection| (connection, after(connection))).collect();
    }

    pub fn push(&mut self, timestamp: Timestamp, sender: MemberId, submission: &Submission) {
        if submission.class == Class::Registry {
            // It may change the keys that open votes, and who may read them.
            self.readers.clear();
        } else if submission.is_for_mediator_alone() && !self.readers.is_empty() {
            self.votes.extend(submission.delivery_to(MemberId::MEDIATOR, sender, timestamp));
        }
    }

    pub fn finish_entry(&mut self, end: Position, connections: &mut Connections) {
        let (Position { epoch, offset: through, .. }, votes) =
            (end, std::mem::take(&mut self.votes));
        for (connection, sent_through) in self.readers.iter_mut().filter(|_| !votes.is_empty()) {
            let after = std::mem::replace(sent_through, through);
            let preview = Preview { epoch, after, through, deliveries: votes.clone() };
            connections.send(*connection, Reply::Preview(preview));
        }
    }
}
