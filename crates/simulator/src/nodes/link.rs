//! A member's connections to the sequencer.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use base::Fingerprint;
use rand::RngExt;
use sequencer::ConnectionId;
use stream::wire::Request;
use stream::{
    AdmissionError, AttestedChange, Batch, Busy, EpochHistory, Event, MemberId, Outbox, Premise,
    Preview, Route, Start, Submission, Subscription, TICK, Timestamp, Work,
};

use crate::environment::Environment;
use crate::network::{End, Packet};
use crate::schedule::{ProcessId, Step};

const ACKNOWLEDGE_WEIGHT: usize = 128 << 10;

pub struct Link {
    process: ProcessId,
    member: MemberId,
    home: u8,
    outbox: Outbox,
    subscription: Subscription,
    /// A real node has them on its disk. These are lost with the process, as if that were.
    changes: BTreeMap<Fingerprint, AttestedChange>,
    sending: Option<ConnectionId>,
    reading: Option<ConnectionId>,
    scouting: Option<ConnectionId>,
    reporting: Option<ConnectionId>,
    unacknowledged_weight: [usize; 2],
    inbox: VecDeque<Event>,
    /// As of the last event that was taken from the inbox.
    pub is_connected: bool,
    /// What had been committed when this process started. It must say nothing before it is there.
    pub head_at_start: Timestamp,
}

impl Link {
    pub fn open(env: &mut Environment, process: ProcessId, member: MemberId, start: Start) -> Self {
        let replicas = env.scenario.sequencers;
        let home = env.dice.below(replicas) as u8;
        let route = Route::new(replicas as u8, home);
        env.schedule.step_after(Duration::ZERO, process, Step::Tick);
        Self {
            process,
            member,
            home,
            outbox: Outbox::new(route.clone(), env.dice.0.random()).based_on(start.position()),
            subscription: Subscription::new(route, start).at_home(Some(home)),
            changes: BTreeMap::new(),
            sending: None,
            reading: None,
            scouting: None,
            reporting: None,
            unacknowledged_weight: [0; 2],
            inbox: VecDeque::new(),
            is_connected: false,
            head_at_start: env.witness.log.lasting_head(),
        }
    }

    /// Its outbox shows this position, wherever it begins to read.
    pub fn showing(mut self, position: stream::Position, epochs: &EpochHistory) -> Self {
        self.outbox.set_epochs(epochs.clone());
        Self { outbox: self.outbox.based_on(position), ..self }
    }

    pub fn set_epochs(&mut self, epochs: &EpochHistory) {
        self.subscription.set_epochs(epochs.clone());
        self.outbox.set_epochs(epochs.clone());
    }

    /// Reads the member's stream again, on a new connection.
    pub fn subscribe(&mut self, env: &mut Environment, start: Start) {
        for connection in [self.reading.take(), self.scouting.take()].into_iter().flatten() {
            env.send(connection, End::Member, Packet::Close);
        }
        let route = Route::new(env.scenario.sequencers as u8, self.home);
        let epochs = self.subscription.epochs().clone();
        self.subscription = Subscription::new(route, start).at_home(Some(self.home));
        self.subscription.set_epochs(epochs);
        self.inbox.clear();
        self.pump(env);
    }

    /// Call it once a batch has been dealt with.
    pub fn has_read(&mut self, batch: &Batch) {
        self.outbox.has_read(batch);
    }

    pub fn set_quiet(&mut self, env: &mut Environment, is_quiet: bool) {
        self.subscription.set_quiet(env.schedule.uptime(self.process), is_quiet);
        if let Some((connection, request)) = self.reading.zip(self.subscription.next_request()) {
            env.send(connection, End::Member, Packet::Request(request));
        }
    }

    pub fn send(&mut self, env: &mut Environment, submission: Submission) -> Result<(), Busy> {
        self.send_if(env, None, submission)
    }

    pub fn send_if(
        &mut self,
        env: &mut Environment,
        premise: Option<Premise>,
        submission: Submission,
    ) -> Result<(), Busy> {
        if submission.check(self.member).is_ok() {
            self.outbox.send_if(premise, submission)?;
            self.pump(env);
        }
        Ok(())
    }

    pub fn admit(
        &mut self,
        now: Duration,
        submission: &Submission,
        work: Work,
    ) -> Result<(), AdmissionError> {
        self.outbox.admit(now, submission, work)
    }

    pub fn is_sending(&self, tag: stream::DedupKey) -> bool {
        self.outbox.is_sending(tag)
    }

    pub fn congestion(&self) -> stream::Congestion {
        self.outbox.congestion()
    }

    pub fn hears(&mut self, now: Duration, members: &[MemberId]) -> Result<(), AdmissionError> {
        self.outbox.hears(now, members)
    }

    pub fn take_previews(&mut self) -> Vec<Preview> {
        self.outbox.take_previews()
    }

    pub fn log_time(&self) -> Timestamp {
        self.outbox.log_time()
    }

    pub fn archived_through(&self) -> Timestamp {
        self.outbox.archived_through()
    }

    pub fn pruned_through(&self) -> Timestamp {
        self.outbox.pruned_through()
    }

    pub fn backed_up(&mut self, env: &mut Environment, promise: impl Into<stream::Promise>) {
        self.outbox.backed_up(promise);
        self.pump(env);
    }

    pub fn synced(&mut self, env: &mut Environment, through: Timestamp) {
        self.outbox.synced(through);
        self.pump(env);
    }

    pub fn tick(&mut self, env: &mut Environment) {
        let now = env.schedule.uptime(self.process);
        self.outbox.tick(now);
        let event = self.subscription.tick(now);
        self.hand_on(env, event);
        self.pump(env);
        env.schedule.step_after(TICK, self.process, Step::Tick);
    }

    pub fn receive(&mut self, env: &mut Environment, connection: ConnectionId, packet: Packet) {
        let now = env.schedule.uptime(self.process);
        if self.scouting == Some(connection)
            && matches!(&packet, Packet::Reply(reply, _) if Subscription::precedes_head(reply))
        {
            return;
        }
        if self.scouting.take_if(|it| *it == connection).is_some() {
            env.send(connection, End::Member, Packet::Close);
            if let Packet::Reply(reply, _) = packet {
                self.subscription.scouted(now, &reply);
            }
            return self.pump(env);
        }
        if self.reporting == Some(connection) {
            self.outbox.second_front().close(now);
            return self.pump(env);
        }
        let is_reading = self.reading == Some(connection);
        if !is_reading && self.sending != Some(connection) {
            return;
        }
        match packet {
            Packet::Reply(reply, weight) => {
                let unacknowledged = &mut self.unacknowledged_weight[usize::from(is_reading)];
                *unacknowledged += weight;
                if *unacknowledged >= ACKNOWLEDGE_WEIGHT {
                    let weight = std::mem::take(unacknowledged);
                    env.send(connection, End::Member, Packet::Acknowledge(weight));
                }
                if is_reading {
                    let event = self.subscription.receive(now, reply);
                    self.subscription.tend(&mut self.changes);
                    if let Some(request) = self.subscription.next_request() {
                        env.send(connection, End::Member, Packet::Request(request));
                    }
                    self.hand_on(env, event);
                } else {
                    self.outbox.receive(now, reply);
                }
            }
            _ if is_reading => self.subscription.route().close(now),
            _ => self.outbox.route().close(now),
        }
        self.pump(env);
    }

    /// For [`Step::Work`], in a caller that applies a batch before any time passes.
    pub fn next_event(&mut self, env: &mut Environment) -> Option<Event> {
        let event = self.next_unreported_event(env);
        if let Some(Event::Batch(batch)) = &event {
            self.has_read(batch);
        }
        event
    }

    /// Batches that have piled up may come as one.
    pub fn next_unreported_event(&mut self, env: &mut Environment) -> Option<Event> {
        let mut event = self.inbox.pop_front()?;
        match &mut event {
            Event::Head(_) => self.is_connected = true,
            Event::Disconnected | Event::Broken(_) => self.is_connected = false,
            Event::Epochs(epochs) => self.outbox.set_epochs(epochs.clone()),
            Event::Abandoned(_) => {}
            Event::Batch(batch) => {
                while matches!(self.inbox.front(), Some(Event::Batch(_)))
                    && env.dice.chance(70)
                    && let Some(Event::Batch(more)) = self.inbox.pop_front()
                {
                    batch.deliveries.extend(more.deliveries);
                    batch.through = more.through;
                }
            }
        }
        if !self.inbox.is_empty() {
            self.work_soon(env);
        }
        Some(event)
    }

    fn hand_on(&mut self, env: &mut Environment, event: Option<Event>) {
        if event.is_some() && self.inbox.is_empty() {
            self.work_soon(env);
        }
        self.inbox.extend(event);
    }

    fn work_soon(&self, env: &mut Environment) {
        let delay = env.jitter(env.scenario.work_delay);
        env.schedule.step_after(delay, self.process, Step::Work);
    }

    fn passes(&self, env: &Environment) -> Vec<stream::RotationSecret> {
        env.seed_files.get(&self.member).map(commit::passes).unwrap_or_default()
    }

    fn dial(&self, env: &mut Environment, replica: u8) -> ConnectionId {
        let connection = env.dial(self.process, self.member, replica);
        let passes = self.passes(env);
        if !passes.is_empty() {
            env.send(connection, End::Member, Packet::Request(Request::Show(passes)));
        }
        connection
    }

    fn report_again(&mut self, env: &mut Environment, now: Duration) {
        if let Some(connection) = self.reporting.take_if(|_| !self.outbox.second_front().is_open())
        {
            env.send(connection, End::Member, Packet::Close);
        }
        if let Some(replica) = self.outbox.second_front().dial(now) {
            self.reporting = Some(self.dial(env, replica));
        }
        if let Some((connection, request)) =
            self.reporting.zip(self.outbox.second_front().next_request(now))
        {
            env.send(connection, End::Member, Packet::Request(request));
        }
    }

    /// Hangs up, dials and writes, as the cores wish.
    fn pump(&mut self, env: &mut Environment) {
        let now = env.schedule.uptime(self.process);
        self.outbox.follow(now, &mut self.subscription);
        self.report_again(env, now);
        if let Some(connection) = self.sending.take_if(|_| !self.outbox.route().is_open()) {
            env.send(connection, End::Member, Packet::Close);
        }
        if let Some(replica) = self.outbox.dial(now) {
            self.sending = Some(self.dial(env, replica));
            self.unacknowledged_weight[0] = 0;
        }
        while let Some((connection, request)) = self.sending.zip(self.outbox.next_request()) {
            env.send(connection, End::Member, Packet::Request(request));
        }

        if let Some(connection) = self.reading.take_if(|_| !self.subscription.route().is_open()) {
            env.send(connection, End::Member, Packet::Close);
            let event = self.subscription.tick(now);
            self.hand_on(env, event);
        }
        if let Some((replica, request)) = self.subscription.dial(now) {
            self.subscription.shows(&self.passes(env));
            let connection = self.dial(env, replica);
            env.send(connection, End::Member, Packet::Request(request));
            (self.reading, self.unacknowledged_weight[1]) = (Some(connection), 0);
        }
        if let Some((replica, request)) = self.subscription.scout(now) {
            let connection = self.dial(env, replica);
            env.send(connection, End::Member, Packet::Request(request));
            if let Some(earlier) = self.scouting.replace(connection) {
                env.send(earlier, End::Member, Packet::Close);
            }
        }
    }
}
