//! Fronts, by which the leader's packets depend on the number of replicas, and not of members.
//!
//! Where the ledger spans sites, a follower is a [`Front`](front::Front) for the participants that read from it. It
//! has one connection to the leader, its [`Trunk`], and what they send leaves on that in bundles. The
//! leader [makes](tunnels) an ordinary connection of each. In one site a front would only add a hop, so a follower
//! there sends members on to the leader, as it does everywhere with the mediator and governance.
//!
//! **Invariant.** A front is only a part of the network. The leader gets each lane of a connection whole and in order,
//! until that connection ends, and judges its member's certificate, pass and windows itself. When a trunk ends,
//! so do the leader's ends of all its connections. Each member is then told to [reopen](Reply::Reopen) its outbox,
//! which is to it just like a new connection.

mod backlog;
pub(super) mod front;
mod spares;
mod trunk;
pub(super) mod tunnels;
mod window;

use std::time::Duration;

use stream::wire::{Reply, Request};
use stream::{MemberId, Timestamp};
use trunk::Item;
pub use trunk::{Bundle, Trunk, TrunkAction, TrunkEvent};

use crate::replica::{ConnectionId, Replica, SILENT_AFTER};
use crate::{Now, Output};

const INVITE_EVERY: Duration = Duration::from_millis(250);

impl Replica {
    pub(super) fn hear_trunk(&mut self, now: Now, trunk: Trunk, event: TrunkEvent) {
        let time = now.monotonic;
        if trunk.front == self.consensus.seat().replica {
            return self.front.hear(time, trunk, event, &mut self.connections);
        }
        let is_peer = self.consensus.seat().others().any(|it| it == trunk.front);
        if !is_peer || self.consensus.retired() == Some(trunk.front) {
            return self.tunnels.close(trunk, &mut self.connections);
        }
        let term = self.consensus.leading();
        for (far, item) in self.tunnels.hear(time, term, trunk, event, &mut self.connections) {
            if let Item::Open(introduction) = item {
                let connection = self.tunnels.open(trunk, far);
                self.connections.open_for(connection, *introduction, &self.history.policy);
            } else if let Some(connection) = self.tunnels.connection(trunk, far) {
                match item {
                    Item::Request(request) => self.hear_request(now, connection, request),
                    Item::Receiving => self.hear_bytes(time, connection),
                    Item::Flushed(weight) => self.connections.flushed(connection, weight),
                    Item::Open(_) | Item::Reply(_) | Item::Close => {
                        self.connections.close(connection)
                    }
                }
            }
        }
    }

    /// Returns the request if it is this replica's own to answer.
    pub(super) fn forward(
        &mut self,
        now: Now,
        connection: ConnectionId,
        request: Request,
    ) -> Option<Request> {
        if self.front.is_sending(connection) {
            // This replica may be the next to lead.
            match (&request, self.connections.member(connection)) {
                (Request::Clock(wall), _) => self.hear_clock(now, connection, *wall),
                (Request::Saturated, Some(member)) => self.note_saturation(now, member),
                _ => {}
            }
        }
        self.front.forward(connection, request, &self.history.policy, &mut self.connections)
    }

    pub(super) fn hear_second_report(
        &mut self,
        now: Duration,
        connection: ConnectionId,
        member: MemberId,
        through: Timestamp,
    ) {
        match &mut self.leader {
            Some(leader) => {
                leader.hear_second_report(now, member, self.history.offset().since(through))
            }
            None => self.front.report(connection, through, &mut self.connections),
        }
    }

    /// Before outboxes are welcomed, or sent on.
    pub(super) fn tend_fronts(&mut self, now: Duration) {
        let (term, retired) = (self.consensus.leading(), self.consensus.retired());
        self.tunnels.close_stale(now, term, retired, &mut self.connections);
        self.front.tend(
            now,
            &mut self.consensus,
            &mut self.pending_sessions,
            &mut self.connections,
        );
        if now >= self.invite_at {
            self.invite_at = now + INVITE_EVERY;
            self.invite(now);
        }
    }

    /// A member reads from the best replica that it can find, so its outbox should be there too.
    fn invite(&mut self, now: Duration) {
        let takes_outboxes = match &self.leader {
            Some(_) => self.consensus.spans_sites() && self.delegation.helpers.is_empty(),
            None => self.front.is_answered(now),
        };
        if !takes_outboxes || !self.has_committed(now, SILENT_AFTER) {
            return;
        }
        let is_outbox = |it: ConnectionId| {
            let is_welcome = self.leader.as_ref().is_some_and(|leader| leader.sessions.has(it));
            is_welcome && !tunnels::is_tunnel(it) || self.front.is_sending(it)
        };
        let sends_elsewhere = |reader: &ConnectionId| {
            self.connections.node(*reader).is_some_and(|node @ (member, _)| {
                let mut own = self
                    .connections
                    .of(member)
                    .filter(|it| self.connections.node(*it) == Some(node));
                member >= MemberId::FIRST_PARTICIPANT && !own.any(is_outbox)
            })
        };
        let readers = self.readers.admitted().filter(|it| self.connections.has_room(*it));
        for reader in Vec::from_iter(readers.filter(sends_elsewhere)) {
            self.connections.send(reader, Reply::Invitation);
        }
    }

    /// After all else that a poll does with connections.
    pub(super) fn bundle_up(&mut self, now: Duration, outputs: &mut Vec<Output>) {
        self.forget_closed();
        let is_moving = self.leader.is_some() && self.has_committed(now, SILENT_AFTER);
        self.tunnels.bundle_up(now, is_moving, &mut self.connections.outputs);
        outputs.append(&mut self.connections.outputs);
        self.front.bundle_up(now, outputs);
    }
}
