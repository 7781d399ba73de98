//! Outboxes that wait to be welcomed, or sent on to the leader.

use std::collections::BTreeMap;

use stream::MemberId;
use stream::wire::Reply;

use crate::replica::delivery::connections::{ConnectionId, Connections};

#[derive(Default)]
pub struct PendingSessions {
    /// Each with its outbox.
    waiting: BTreeMap<ConnectionId, u64>,
}

impl PendingSessions {
    pub fn enter(&mut self, connection: ConnectionId, outbox: u64) {
        self.waiting.insert(connection, outbox);
    }

    pub fn has(&self, connection: ConnectionId) -> bool {
        self.waiting.contains_key(&connection)
    }

    pub fn connections(&self) -> impl Iterator<Item = ConnectionId> {
        self.waiting.keys().copied()
    }

    pub fn forget(&mut self, connection: ConnectionId) {
        self.waiting.remove(&connection);
    }

    pub fn next(&mut self) -> Option<(ConnectionId, u64)> {
        self.waiting.pop_first()
    }

    /// Each with its member and its outbox.
    pub fn take_participants(
        &mut self,
        connections: &Connections,
    ) -> Vec<(ConnectionId, MemberId, u64)> {
        let participant =
            |it| connections.member(it).filter(|it| *it >= MemberId::FIRST_PARTICIPANT);
        let taken = self.waiting.extract_if(.., |it, _| participant(*it).is_some());
        taken.filter_map(|(it, outbox)| Some((it, participant(it)?, outbox))).collect()
    }

    pub fn send_on(&mut self, leader: u8, connections: &mut Connections) {
        while let Some((connection, _)) = self.next() {
            connections.close_with(connection, Reply::Redirect(leader));
        }
    }
}
