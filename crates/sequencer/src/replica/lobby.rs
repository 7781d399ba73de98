//! Outboxes that wait to be welcomed, or sent on to the leader.
//!
//! **Invariant.** A relay changes the way that a member's submissions take, and nothing else. To the
//! leader it is a connection like any other, under the name in the member's certificate, which the
//! follower has checked. It opens an ordinary outbox there, so it is never relayed a second time.

use std::collections::BTreeMap;

use stream::wire::Reply;

use super::connections::{ConnectionId, Connections};
use crate::Output;

#[derive(Default)]
pub struct Lobby {
    /// Each with its outbox, and whether it asked to be relayed.
    waiting: BTreeMap<ConnectionId, (u64, bool)>,
    relays_to: Option<u8>,
}

impl Lobby {
    pub fn enter(&mut self, connection: ConnectionId, outbox: u64, wants_relay: bool) {
        self.waiting.insert(connection, (outbox, wants_relay));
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
        self.waiting.pop_first().map(|(connection, (outbox, _))| (connection, outbox))
    }

    pub fn send_on(&mut self, leader: u8, can_relay: bool, connections: &mut Connections) {
        if self.relays_to != Some(leader) {
            self.recall(connections);
        }
        while let Some((connection, (outbox, wants_relay))) = self.waiting.pop_first() {
            if wants_relay && can_relay {
                self.relays_to = Some(leader);
                connections.relay(connection, outbox, leader);
            } else {
                connections.close_with(connection, Reply::Redirect(leader));
            }
        }
    }

    /// Those that were relayed come back here, to wait for a leader.
    pub fn recall(&mut self, connections: &mut Connections) {
        connections.outputs.extend(self.relays_to.take().map(|_| Output::Recall));
    }
}
