//! One term of leadership, in three parts. [`Sessions`] takes submissions in and reports back, [`Admission`]
//! decides whose turn it is and who must wait, and [`Stamping`] makes the entries.
//!
//! **Invariant.** A submission is reported settled only once the entry that took it, or passed it
//! over, is committed: so is then whatever it lost to.

mod admission;
mod sessions;
mod stamping;

use std::time::Duration;

use admission::Admission;
use sessions::Sessions;
pub use stamping::MAX_ENTRIES_IN_FLIGHT;
use stamping::{Parts, Stamping};
use stream::wire::{Refusal, Reply, Status};
use stream::{MemberId, Premise, Submission, Timestamp};

use crate::Retention;
use crate::archive::PrunedThrough;
use crate::entry::Stamp;
use crate::replica::archiving::Backlog;
use crate::replica::delivery::connections::{ConnectionId, Connections};
use crate::replica::flow_control::delays::Delays;
use crate::replica::flow_control::shares::Shares;
use crate::replica::history::History;
use crate::replica::ordering::fair::Waiting;
use crate::replica::ordering::log_ends::LogEnds;

pub struct Leader {
    pub term: u64,
    pub sessions: Sessions,
    pub admission: Admission,
    pub stamping: Stamping,
    pub delays: Delays,
    /// See [`Status::archived_through`].
    pub archived_through: Timestamp,
    /// See [`Status::pruned_through`].
    pub pruned_through: PrunedThrough,
    pub log_ends: LogEnds,
}

impl Leader {
    /// `history` must have applied the whole of this leader's log, and `tip` is its head in a new epoch.
    pub fn new(term: u64, tip: Stamp, history: &History, retention: Retention) -> Self {
        Self {
            term,
            sessions: Sessions::default(),
            admission: Admission::new(history, retention),
            stamping: Stamping::new(tip, history, retention),
            delays: Delays::default(),
            archived_through: Timestamp::ZERO,
            pruned_through: PrunedThrough::default(),
            log_ends: LogEnds::default(),
        }
    }

    pub fn welcome(
        &mut self,
        now: Duration,
        connection: ConnectionId,
        outbox: u64,
        time: Timestamp,
        connections: &mut Connections,
    ) {
        let Some(member) = connections.member(connection) else { return };
        self.sessions.open(now, connection, member, outbox);
        self.admission.open(connection);
        self.report(now, connection, time, connections);
    }

    /// What it had queued goes too. The member sends it again on its next connection.
    pub fn forget(&mut self, connection: ConnectionId) {
        if let Some(member) = self.sessions.forget(connection) {
            self.admission.forget(member, connection);
            self.stamping.previews.forget(connection);
        }
    }

    pub fn resign(self, successor: Option<u8>, connections: &mut Connections) {
        for connection in self.sessions.connections() {
            match successor {
                Some(successor) => connections.close_with(connection, Reply::Redirect(successor)),
                None => connections.close(connection),
            }
        }
    }

    pub fn submit(
        &mut self,
        now: Duration,
        connection: ConnectionId,
        number: u64,
        premise: Option<Premise>,
        submission: Submission,
    ) -> Result<(), Refusal> {
        let member = self.sessions.member(connection).ok_or(Refusal::OutOfTurn)?;
        submission.check(member)?;
        if member == MemberId::GOVERNANCE && self.stamping.is_forged(&submission) {
            return Err(Refusal::NotGovernance);
        }
        let quota = self.stamping.policy().quota(member);
        let origin = self.sessions.take(connection, number, &submission, quota)?;
        if let Some(premise) = premise {
            let took = self.admission.time_at(now).since(premise.timestamp);
            self.stamping.previews.note_answer(now, connection, took);
        }
        self.stamping.new_tags.extend(submission.once.map(|tag| (member, tag)));
        self.admission.push(Waiting { connection, origin, since: now, premise, submission });
        Ok(())
    }

    pub fn recall(
        &mut self,
        connection: ConnectionId,
        connections: &mut Connections,
    ) -> Result<(), Refusal> {
        let member = self.sessions.member(connection).ok_or(Refusal::OutOfTurn)?;
        let recalled = self.admission.recall(member, connection)?;
        self.sessions.give_back(connection, recalled.iter().map(|it| it.submission.weight()).sum());
        connections.send(connection, Reply::Recalled(recalled.len() as u64));
        Ok(())
    }

    pub fn has_read(
        &mut self,
        now: Duration,
        connection: ConnectionId,
        head: Timestamp,
        through: Timestamp,
    ) {
        let Some(member) = self.sessions.hear(now, connection, head.since(through)) else { return };
        // A follower's reader may have read what this leader does not yet know to be committed.
        let through = through.min(self.stamping.last_timestamp());
        self.admission.has_read(now, member, head, through);
    }

    /// See [`Request::SecondReport`](stream::wire::Request::SecondReport).
    pub fn hear_second_report(&mut self, now: Duration, member: MemberId, lag: Duration) {
        self.admission.failure_detector.hear_again(now, member, lag);
    }

    pub fn wants_entry(&mut self, now: Duration, backlog: Backlog) -> bool {
        self.admission.backlog = backlog;
        self.stamping.wants_entry(now, self.admission.has_work())
    }

    /// For how long members' requests may gather.
    pub fn intake_period(&self) -> Duration {
        self.stamping.intake_period(&self.admission)
    }

    pub fn ask_for_present(&mut self, connection: ConnectionId, question: u64) {
        self.sessions.ask_for_present(connection, question, self.stamping.last_timestamp());
    }

    /// See [`Admission::running_low`].
    pub fn running_low(&self) -> Vec<MemberId> {
        self.admission.running_low(self.stamping.last_timestamp(), self.stamping.policy())
    }

    /// See [`Stamping::stamp`].
    pub fn stamp(
        &mut self,
        now: Duration,
        time: Timestamp,
        index: u64,
        history: &History,
        shares: Option<Shares>,
        connections: &mut Connections,
    ) -> Vec<u8> {
        let (stamping, mut parts) = self.parts(history, shares, connections);
        stamping.stamp(now, time, index, &mut parts)
    }

    /// See [`Stamping::stamp_votes`].
    pub fn stamp_votes(
        &mut self,
        now: Duration,
        time: Timestamp,
        history: &History,
        shares: Option<Shares>,
        connections: &mut Connections,
    ) {
        let (stamping, mut parts) = self.parts(history, shares, connections);
        stamping.stamp_votes(now, time, &mut parts);
    }

    fn parts<'a>(
        &'a mut self,
        history: &'a History,
        shares: Option<Shares<'a>>,
        connections: &'a mut Connections,
    ) -> (&'a mut Stamping, Parts<'a>) {
        let Self { stamping, admission, sessions, archived_through, .. } = self;
        let archived_through = *archived_through;
        (stamping, Parts { admission, sessions, history, shares, archived_through, connections })
    }

    /// Only while still leading in this term: else other entries may have taken these indices.
    pub fn settle(&mut self, now: Duration, history: &History, connections: &mut Connections) {
        let mut due = Vec::new();
        for proposal in self.stamping.take_committed(history) {
            self.admission.controllers.note_commit(now - proposal.at);
            due.extend(proposal.settles.into_iter().filter_map(|it| self.sessions.settle(it)));
        }
        due.into_iter().for_each(|it| self.report(now, it, history.offset(), connections));
    }

    pub fn heartbeat(&mut self, now: Duration, time: Timestamp, connections: &mut Connections) {
        let has_news = self.admission.review(now, time, &mut self.stamping.batching);
        self.sessions.hang_up_on_the_quiet(now, connections);
        let edition = self.admission.failure_detector.edition();
        let is_calm = |connection| self.admission.is_calm_for(connection);
        for connection in self.sessions.due(now, has_news, edition, is_calm) {
            self.report(now, connection, time, connections);
        }
    }

    /// Only while the log is moving.
    pub fn answer_reports(
        &mut self,
        now: Duration,
        time: Timestamp,
        connections: &mut Connections,
    ) {
        while let Some(connection) = self.sessions.next_unanswered() {
            self.report(now, connection, time, connections);
        }
    }

    fn report(
        &mut self,
        now: Duration,
        connection: ConnectionId,
        time: Timestamp,
        connections: &mut Connections,
    ) {
        let (has_room, edition) =
            (connections.has_room(connection), self.admission.failure_detector.edition());
        let Some(report) = self.sessions.report((now, time), connection, has_room, edition) else {
            return;
        };
        let status = Status {
            role: match report.member {
                MemberId::MEDIATOR => self.stamping.previews.role(connection),
                _ => report.role,
            },
            settled: report.settled,
            passed_over: report.passed_over,
            lag: report.lag,
            present: report.present,
            time,
            epoch: self.stamping.epoch(),
            typical_delay: self.delays.median(),
            archived_through: self.archived_through,
            pruned_through: self.pruned_through.get(&report.member).copied().unwrap_or_default(),
            ..self.admission.advise(now, time, connection, report.member, &self.stamping)
        };
        connections.send(connection, Reply::Status(status));
        if report.wants_log_ends {
            connections.send(connection, Reply::LogEnds(self.log_ends.all()));
        }
        let liveness = self.admission.failure_detector.liveness();
        if let Some(liveness) = liveness.filter(|_| report.wants_liveness) {
            connections.send(connection, Reply::Liveness(liveness.clone()));
        }
    }
}
