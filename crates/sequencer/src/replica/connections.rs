//! Members' connections, and the two bounds on what they can make a replica hold: how many a member
//! may have, and how much may be waiting to be written to each.

use std::collections::BTreeSet;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use stream::wire::{Reply, Request};
use stream::{Delivery, MAX_PASSES, MemberId, Pass, PassHashes, Position};

use crate::Output;

/// Two for each of a member's replicas, and room for some that died without a word.
const MAX_PER_MEMBER: usize = 16;
const MAX_UNFLUSHED_WEIGHT: usize = 1 << 20;
const REPLY_WEIGHT: usize = 128;

/// Chosen by the shell. A later connection has a greater one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ConnectionId(pub u64);

struct Connection {
    member: MemberId,
    shown: Vec<Pass>,
    basis: Position,
    unflushed_weight: usize,
}

#[derive(Default)]
pub struct Connections {
    /// Never iterated.
    open: FxHashMap<ConnectionId, Connection>,
    by_member: BTreeSet<(MemberId, ConnectionId)>,
    /// For the other parts of the replica to forget.
    pub closed: Vec<ConnectionId>,
    pub outputs: Vec<Output>,
}

impl Connections {
    pub fn open(&mut self, connection: ConnectionId, member: MemberId, wanted: &PassHashes) {
        let existing: Vec<_> = self.of(member).collect();
        if existing.len() >= MAX_PER_MEMBER {
            // Or whoever has a retired certificate could crowd the member out.
            let stranger = existing.iter().find(|it| self.lacks_pass(**it, wanted));
            self.close(*stranger.unwrap_or(&existing[0]));
        }
        let (shown, basis, unflushed_weight) = Default::default();
        self.open.insert(connection, Connection { member, shown, basis, unflushed_weight });
        self.by_member.insert((member, connection));
    }

    pub fn of(&self, member: MemberId) -> impl Iterator<Item = ConnectionId> {
        let all = (member, ConnectionId(0))..=(member, ConnectionId(u64::MAX));
        self.by_member.range(all).map(|(_, connection)| *connection)
    }

    pub fn member(&self, connection: ConnectionId) -> Option<MemberId> {
        self.open.get(&connection).map(|open| open.member)
    }

    pub fn show(&mut self, connection: ConnectionId, passes: &[Pass]) {
        if let Some(open) = self.open.get_mut(&connection) {
            open.shown = passes.iter().take(MAX_PASSES).cloned().collect();
        }
    }

    pub fn base_on(&mut self, connection: ConnectionId, position: Position) {
        if let Some(open) = self.open.get_mut(&connection) {
            open.basis = position;
        }
    }

    /// See [`Request::BasedOn`].
    pub fn basis(&self, connection: ConnectionId) -> Position {
        self.open.get(&connection).map(|open| open.basis).unwrap_or_default()
    }

    pub fn lacks_pass(&self, connection: ConnectionId, wanted: &PassHashes) -> bool {
        let lacks = |open: &Connection| {
            let wanted = wanted.get(&open.member);
            wanted.is_some_and(|hash| open.shown.iter().all(|pass| pass.hash() != *hash))
        };
        self.open.get(&connection).is_some_and(lacks)
    }

    /// A member that has its new keys shows their pass when it dials again.
    pub fn close_those_without_pass(&mut self, wanted: &PassHashes) {
        let rotated = wanted.keys().flat_map(|member| self.of(*member));
        for connection in Vec::from_iter(rotated.filter(|it| self.lacks_pass(*it, wanted))) {
            self.close(connection);
        }
    }

    pub fn has_room(&self, connection: ConnectionId) -> bool {
        self.open.get(&connection).is_some_and(|open| open.unflushed_weight < MAX_UNFLUSHED_WEIGHT)
    }

    pub fn flushed(&mut self, connection: ConnectionId, weight: usize) {
        if let Some(open) = self.open.get_mut(&connection) {
            open.unflushed_weight = open.unflushed_weight.saturating_sub(weight);
        }
    }

    pub fn send(&mut self, connection: ConnectionId, reply: Reply) {
        let Some(open) = self.open.get_mut(&connection) else { return };
        let contents = match &reply {
            Reply::Batch { batch, .. } => batch.deliveries.iter().map(Delivery::weight).sum(),
            Reply::Attendance(attendance) => attendance.bytes(),
            Reply::Status(status) => size_of_val(&status.paces[..]),
            _ => 0,
        };
        let weight = REPLY_WEIGHT + contents;
        open.unflushed_weight += weight;
        self.outputs.push(Output::Reply { connection, reply, weight });
    }

    pub fn close_with(&mut self, connection: ConnectionId, last_word: Reply) {
        self.send(connection, last_word);
        self.close(connection);
    }

    pub fn close(&mut self, connection: ConnectionId) {
        self.let_go(connection, Output::Close(connection));
    }

    /// The leader's bounds and checks hold for it from now on.
    pub fn relay(&mut self, connection: ConnectionId, outbox: u64, leader: u8) {
        let Some(open) = self.open.get(&connection) else { return };
        let opening = vec![
            Request::Show(open.shown.clone()),
            Request::BasedOn(open.basis),
            Request::OpenOutbox { outbox },
        ];
        self.let_go(connection, Output::Relay { connection, opening, leader });
    }

    fn let_go(&mut self, connection: ConnectionId, output: Output) {
        if let Some(open) = self.open.remove(&connection) {
            self.by_member.remove(&(open.member, connection));
            self.closed.push(connection);
            self.outputs.push(output);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn connections_without_the_pass_do_not_crowd_out_one_that_has_it() {
        let (member, pass) = (MemberId::FIRST_PARTICIPANT, Pass([7; 32]));
        let (wanted, mut connections) = ([(member, pass.hash())].into(), Connections::default());
        connections.open(ConnectionId(0), member, &wanted);
        connections.show(ConnectionId(0), &[pass]);
        (1..100).for_each(|number| connections.open(ConnectionId(number), member, &wanted));
        assert_eq!(connections.of(member).next(), Some(ConnectionId(0)));
        assert_eq!(connections.of(member).count(), MAX_PER_MEMBER);
    }
}
