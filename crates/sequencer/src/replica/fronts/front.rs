//! A follower's end of its trunk, and the members' connections that lead into it.

use std::collections::BTreeMap;
use std::time::Duration;

use stream::wire::{Refusal, Reply, Request};
use stream::{MemberId, Policy, Timestamp};

use super::backlog::{Backlog, Parcel};
use super::spares::Spares;
use super::trunk::{
    BUNDLE_WEIGHT, Bundle, DEAD_AFTER, HEARTBEAT, Item, Trunk, TrunkAction, TrunkEvent,
};
use super::window::Window;
use crate::Output;
use crate::consensus::Consensus;
use crate::replica::delivery::connections::{ConnectionId, Connections};
use crate::replica::ordering::pending_sessions::PendingSessions;

/// After three of the leader's heartbeats, it begins to tell its members to wait, and does so this often.
const OVERDUE_AFTER: Duration = Duration::from_millis(150);
/// It keeps its members for this long after the leader's last word, which is enough for an election. They then go
/// round the replicas, whose restart rule may need them as witnesses, and are sent on to any leader.
const HOLDS_FOR: Duration = Duration::from_millis(700);
const REDIAL_AFTER: Duration = Duration::from_millis(50);
/// Each change of the second front costs all its members a handshake.
const SECOND_FRONT_LASTS: Duration = Duration::from_secs(2);
/// Its members' requests gather for this long, and so its bundles are this far apart.
const INTAKE_PERIOD: Duration = Duration::from_millis(1);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    /// For a trunk, with this outbox.
    Waiting(u64),
    Sending,
    /// It has been told to reopen. All that it sends before it does was meant for the last trunk.
    Reopening,
    /// This is its member's second front.
    Reporting,
}

struct Line {
    trunk: Trunk,
    term: u64,
    /// When it was dialled, or last brought any bytes.
    heard_at: Duration,
    sent_at: Duration,
    window: Window,
    /// These leave at the next poll.
    bundles: Vec<Bundle>,
    backlog: Backlog,
}

impl Line {
    fn send(&mut self, member: MemberId, parcel: Parcel) -> Result<(), Refusal> {
        if !self.backlog.is_empty() || !self.window.has_room() {
            return self.backlog.push(member, parcel);
        }
        self.add(parcel);
        Ok(())
    }

    fn add(&mut self, Parcel { connection, item, weight, .. }: Parcel) {
        self.window.sent += weight as u64;
        let through = self.window.sent;
        match self
            .bundles
            .last_mut()
            .filter(|it| it.through / BUNDLE_WEIGHT == through / BUNDLE_WEIGHT)
        {
            Some(bundle) => {
                bundle.through = through;
                bundle.items.push((connection, item));
            }
            None => self.bundles.push(Bundle { through, items: vec![(connection, item)] }),
        }
    }
}

#[derive(Default)]
pub struct Front {
    line: Option<Line>,
    spares: Spares,
    /// For the next line.
    window: Window,
    callers: BTreeMap<ConnectionId, (MemberId, Stage)>,
    /// Some caller may be waiting.
    has_waiting: bool,
    /// When any leader last sent a bundle.
    answered_at: Option<Duration>,
    dial_at: Duration,
    reassure_at: Duration,
    /// With the time until which it is kept.
    second_front: Option<(u8, Duration)>,
}

impl Front {
    pub fn is_sending(&self, connection: ConnectionId) -> bool {
        self.callers.get(&connection).is_some_and(|(_, stage)| *stage == Stage::Sending)
    }

    fn was_answered_within(&self, now: Duration, span: Duration) -> bool {
        self.answered_at.is_some_and(|at| now < at + span)
    }

    /// Whether the leader is taking what it sends.
    pub fn is_answered(&self, now: Duration) -> bool {
        self.line.is_some() && self.was_answered_within(now, OVERDUE_AFTER)
    }

    pub fn intake_period(&self) -> Duration {
        if self.line.is_some() { INTAKE_PERIOD } else { Duration::ZERO }
    }

    /// Returns the request if it is not for the leader.
    pub fn forward(
        &mut self,
        connection: ConnectionId,
        request: Request,
        policy: &Policy,
        connections: &mut Connections,
    ) -> Option<Request> {
        let Some(&(member, stage)) = self.callers.get(&connection) else { return Some(request) };
        let parcel = match (stage, &request) {
            (Stage::Sending, _) | (Stage::Reporting, Request::SecondReport(_)) => {
                Parcel::of_request(connection, request, policy.quota(member))
            }
            (Stage::Reopening, Request::BasedOn(..) | Request::Saturated | Request::Clock(_)) => {
                return Some(request);
            }
            (Stage::Reopening, Request::OpenOutbox { .. }) => {
                self.callers.remove(&connection);
                return Some(request);
            }
            (Stage::Reopening, _) => return None,
            (Stage::Waiting(_) | Stage::Reporting, _) => Err(Refusal::OutOfTurn),
        };
        let sent =
            parcel.and_then(|it| self.line.as_mut().map_or(Ok(()), |line| line.send(member, it)));
        if let Err(refusal) = sent {
            connections.close_with(connection, Reply::Refused(refusal));
        }
        None
    }

    /// The first second report of a connection, since this trunk began. Without a trunk it is dropped.
    pub fn report(
        &mut self,
        connection: ConnectionId,
        through: Timestamp,
        connections: &mut Connections,
    ) {
        self.open(connection, Stage::Reporting, [Request::SecondReport(through)], connections);
    }

    fn open(
        &mut self,
        connection: ConnectionId,
        stage: Stage,
        requests: impl IntoIterator<Item = Request>,
        connections: &mut Connections,
    ) {
        let Some((line, introduction)) =
            self.line.as_mut().zip(connections.introduction(connection))
        else {
            return;
        };
        let member = introduction.member;
        self.callers.insert(connection, (member, stage));
        let mut items = std::iter::once(Item::Open(introduction.into()))
            .chain(requests.into_iter().map(Item::Request));
        if let Err(refusal) =
            items.try_for_each(|it| line.send(member, Parcel::new(connection, it)))
        {
            connections.close_with(connection, Reply::Refused(refusal));
        }
    }

    /// The leader decides when a connection is too quiet, and when it has been sent too much.
    pub fn note_bytes(&mut self, connection: ConnectionId) {
        self.tell(connection, Item::Receiving);
    }

    pub fn note_flushed(&mut self, connection: ConnectionId, weight: usize) {
        self.tell(connection, Item::Flushed(weight));
    }

    /// These are few, and so need no room.
    fn tell(&mut self, connection: ConnectionId, item: Item) {
        if self.is_sending(connection)
            && let Some(line) = &mut self.line
        {
            line.add(Parcel::new(connection, item));
        }
    }

    pub fn forget(&mut self, connection: ConnectionId) {
        if let Some((member, Stage::Sending | Stage::Reporting)) = self.callers.remove(&connection)
            && let Some(line) = &mut self.line
            && !line.backlog.remove(member, connection)
        {
            line.add(Parcel::new(connection, Item::Close));
        }
    }

    pub fn hear(
        &mut self,
        now: Duration,
        trunk: Trunk,
        event: TrunkEvent,
        connections: &mut Connections,
    ) {
        if let TrunkEvent::Closed = event {
            self.spares.forget(trunk, &mut connections.outputs);
        }
        let Some(line) = self.line.as_mut().filter(|it| it.trunk == trunk) else { return };
        line.heard_at = now;
        match event {
            TrunkEvent::Opened | TrunkEvent::Receiving => {}
            TrunkEvent::Closed => self.hang_up(now, connections),
            TrunkEvent::Bundle(Bundle { through, items }) => {
                self.answered_at = Some(now);
                line.window.acknowledge(now, through);
                for (connection, item) in
                    items.into_iter().filter(|it| self.callers.contains_key(&it.0))
                {
                    match item {
                        Item::Reply(reply) => connections.send(connection, reply),
                        _ => connections.close(connection),
                    }
                }
            }
        }
    }

    fn hang_up(&mut self, now: Duration, connections: &mut Connections) {
        let Some(Line { trunk, window, .. }) = self.line.take() else { return };
        self.window = window.emptied();
        connections.outputs.push(Output::Trunk(trunk, TrunkAction::Close));
        self.dial_at = now + REDIAL_AFTER;
        self.callers.retain(|_, (_, stage)| *stage != Stage::Reporting);
        for (connection, (_, stage)) in
            self.callers.iter_mut().filter(|it| it.1.1 == Stage::Sending)
        {
            *stage = Stage::Reopening;
            // Each new trunk would allow one that never reads another window of replies.
            match connections.has_room(*connection) {
                true => connections.send(*connection, Reply::Reopen),
                false => connections.close(*connection),
            }
        }
    }

    /// Keeps its trunk to whoever leads, and takes those of the `pending` outboxes that it should.
    pub fn tend(
        &mut self,
        now: Duration,
        consensus: &mut Consensus,
        pending: &mut PendingSessions,
        connections: &mut Connections,
    ) {
        let is_fit = consensus.spans_sites()
            && consensus.leading().is_none()
            && !consensus.stands_aside(now);
        if let Some(line) = &mut self.line {
            line.window.round_trip = consensus.latest_round_trip(line.trunk.leader);
            let is_outdated = line.term != consensus.term();
            if is_outdated || !is_fit || now >= line.heard_at + DEAD_AFTER {
                self.hang_up(now, connections);
                self.dial_at = if is_outdated { now } else { self.dial_at };
            }
        }
        if let Some(leader) = consensus.fresh_leader().filter(|_| is_fit) {
            self.follow(now, leader, consensus, connections);
        }
        let in_use = self.line.as_ref().map(|line| line.trunk.leader);
        self.spares.tend(now, in_use, consensus, &mut connections.outputs);
        let is_holding = is_fit && self.was_answered_within(now, HOLDS_FOR);
        if is_holding {
            for (connection, member, outbox) in pending.take_participants(connections) {
                self.callers.insert(connection, (member, Stage::Waiting(outbox)));
                self.has_waiting = true;
            }
            self.reassure(now, connections);
        }
        if self.has_waiting && (self.line.is_some() || !is_holding) {
            self.has_waiting = false;
            for (connection, (_, stage)) in self.callers.clone() {
                let Stage::Waiting(outbox) = stage else { continue };
                self.callers.remove(&connection);
                match is_holding {
                    true => self.open_outbox(connection, outbox, connections),
                    false => pending.enter(connection, outbox),
                }
            }
        }
    }

    fn follow(
        &mut self,
        now: Duration,
        leader: u8,
        consensus: &mut Consensus,
        connections: &mut Connections,
    ) {
        if self.line.is_none() && now >= self.dial_at {
            self.line = Some(Line {
                trunk: self.spares.take(leader, consensus, &mut connections.outputs),
                term: consensus.term(),
                heard_at: now,
                sent_at: now,
                window: std::mem::take(&mut self.window),
                bundles: Vec::new(),
                backlog: Backlog::default(),
            });
        }
        if self.second_front.is_none_or(|(_, until)| now >= until) {
            let former = self.second_front.map(|(it, _)| it);
            let best = consensus.second_front(now, leader, former);
            let is_new = former != Some(best);
            self.second_front =
                Some((best, now + if is_new { SECOND_FRONT_LASTS } else { OVERDUE_AFTER }));
            if is_new {
                self.tell_senders(|it| it == Stage::Sending, Reply::SecondFront(best), connections);
            }
        }
    }

    fn open_outbox(
        &mut self,
        connection: ConnectionId,
        outbox: u64,
        connections: &mut Connections,
    ) {
        if let Some((replica, _)) = self.second_front {
            connections.send(connection, Reply::SecondFront(replica));
        }
        let requests =
            connections.based_on(connection).into_iter().chain([Request::OpenOutbox { outbox }]);
        self.open(connection, Stage::Sending, requests, connections);
    }

    fn reassure(&mut self, now: Duration, connections: &mut Connections) {
        if !self.was_answered_within(now, OVERDUE_AFTER) && now >= self.reassure_at {
            self.reassure_at = now + OVERDUE_AFTER;
            self.tell_senders(|it| it != Stage::Reporting, Reply::Alive, connections);
        }
    }

    fn tell_senders(
        &self,
        is_meant: impl Fn(Stage) -> bool,
        reply: Reply,
        connections: &mut Connections,
    ) {
        for (connection, (_, stage)) in &self.callers {
            if is_meant(*stage) && connections.has_room(*connection) {
                connections.send(*connection, reply.clone());
            }
        }
    }

    pub fn bundle_up(&mut self, now: Duration, outputs: &mut Vec<Output>) {
        let Some(line) = &mut self.line else { return };
        while line.window.has_room()
            && let Some(parcel) = line.backlog.pop()
        {
            line.add(parcel);
        }
        if line.bundles.is_empty() && now >= line.sent_at + HEARTBEAT {
            line.bundles.push(Bundle::default());
        }
        for bundle in line.bundles.drain(..) {
            line.sent_at = now;
            outputs.push(Output::Trunk(line.trunk, TrunkAction::Send(bundle)));
        }
    }
}
