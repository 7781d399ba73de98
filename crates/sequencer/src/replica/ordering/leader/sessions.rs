//! The far ends of the members' [outboxes](stream::Outbox): what each has sent, and when it is due a status.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use stream::wire::{Lane, REPORT_SETTLED_EVERY, Refusal, Role, WINDOW_WEIGHT};
use stream::{MemberId, Quota, Submission, Timestamp};

use crate::entry::Origin;
use crate::replica::HEARTBEAT;
use crate::replica::delivery::connections::{ConnectionId, Connections};
use crate::replica::ordering::twins::Twins;

/// A member that has just reported is awake, so that a status then costs it little. It gets one in
/// answer once the last is this old.
const ANSWER_AFTER: Duration = Duration::from_millis(100);
/// For a member that has sent no new work, and has not been answered. It is longer than between a
/// quiet member's reports, and under half of its patience.
const QUIET_HEARTBEAT: Duration = Duration::from_millis(170);
/// A member reports many times a second. If it falls quiet, it may still hear us and suspect nothing,
/// so we hang up: it then either gets through on a new connection, or says that it cannot.
const HANG_UP_AFTER: Duration = Duration::from_secs(2);

struct Session {
    member: MemberId,
    outbox: u64,
    settled: [u64; 3],
    passed_over: u64,
    unsettled_weight: [usize; 3],
    unreported_weight: usize,
    unreported_new_work: usize,
    reported_at: Duration,
    /// When the member was last heard, once it has said how far it has read.
    heard_at: Option<Duration>,
    /// How far behind the head that was.
    lag: Duration,
    /// The last edition of the liveness that it was sent.
    edition: u64,
    wants_log_ends: bool,
    /// Its open question for the present, and the last timestamp that had been given when that came.
    question: Option<(u64, Timestamp)>,
}

impl Session {
    fn is_report_due(&self) -> bool {
        self.unreported_weight >= WINDOW_WEIGHT / 4
            || self.unreported_new_work >= REPORT_SETTLED_EVERY
    }
}

/// A submission that an entry has taken or passed over.
pub struct Settlement {
    pub connection: ConnectionId,
    pub lane: Lane,
    pub weight: usize,
}

/// A session's own part of a status, and what should follow that.
pub struct Report {
    pub member: MemberId,
    pub role: Role,
    pub settled: [u64; 3],
    pub passed_over: u64,
    pub lag: Duration,
    pub present: Option<u64>,
    pub wants_log_ends: bool,
    pub wants_liveness: bool,
}

#[derive(Default)]
pub struct Sessions {
    all: BTreeMap<ConnectionId, Session>,
    twins: Twins,
    /// Those whose reports are due an answer, or whose roles have changed.
    unanswered: BTreeSet<ConnectionId>,
}

impl Sessions {
    pub(super) fn open(
        &mut self,
        now: Duration,
        connection: ConnectionId,
        member: MemberId,
        outbox: u64,
    ) {
        let session = Session {
            member,
            outbox,
            settled: [0; 3],
            passed_over: 0,
            unsettled_weight: [0; 3],
            unreported_weight: 0,
            unreported_new_work: 0,
            reported_at: now,
            heard_at: None,
            lag: Duration::ZERO,
            edition: 0,
            wants_log_ends: false,
            question: None,
        };
        self.all.insert(connection, session);
    }

    pub(super) fn forget(&mut self, connection: ConnectionId) -> Option<MemberId> {
        let Session { member, .. } = self.all.remove(&connection)?;
        self.unanswered.remove(&connection);
        self.unanswered.extend(self.twins.forget(member, connection));
        Some(member)
    }

    pub fn has(&self, connection: ConnectionId) -> bool {
        self.all.contains_key(&connection)
    }

    pub(super) fn member(&self, connection: ConnectionId) -> Option<MemberId> {
        self.all.get(&connection).map(|session| session.member)
    }

    /// Once for each of its nodes that has a session.
    pub fn members(&self) -> impl Iterator<Item = MemberId> {
        self.all.values().map(|session| session.member)
    }

    pub(super) fn connections(&self) -> impl Iterator<Item = ConnectionId> {
        self.all.keys().copied()
    }

    /// When it was last heard, and how far behind it had last said that it was.
    pub(super) fn last_report(&self, connection: ConnectionId) -> Option<(Duration, Duration)> {
        self.all.get(&connection).and_then(|session| Some((session.heard_at?, session.lag)))
    }

    pub(super) fn answer_soon(&mut self, connections: impl Iterator<Item = ConnectionId>) {
        self.unanswered.extend(connections);
    }

    /// The queues of a replica that is behind hold up no trade, since its twin votes and sends.
    pub fn is_behind(&self, member: MemberId, connection: ConnectionId) -> bool {
        self.twins.role(member, connection) == Role::Behind
    }

    /// On a slow line, a member's reports wait behind its submissions.
    pub fn note_bytes(&mut self, now: Duration, connection: ConnectionId) {
        if let Some(session) = self.all.get_mut(&connection) {
            session.heard_at = session.heard_at.and(Some(now));
        }
    }

    /// The answer follows the next status, so that no member can pile answers up.
    pub fn ask_for_log_ends(&mut self, connection: ConnectionId) {
        self.all.entry(connection).and_modify(|it| it.wants_log_ends = true);
    }

    /// The first status with a time after `tip` answers it. The leader makes entries even while it takes no work.
    pub(super) fn ask_for_present(
        &mut self,
        connection: ConnectionId,
        question: u64,
        tip: Timestamp,
    ) {
        self.all.entry(connection).and_modify(|it| it.question = Some((question, tip)));
    }

    /// Counts a submission against its lane's window.
    pub(super) fn take(
        &mut self,
        connection: ConnectionId,
        number: u64,
        submission: &Submission,
        quota: Option<Quota>,
    ) -> Result<Origin, Refusal> {
        let session = self.all.get_mut(&connection).ok_or(Refusal::OutOfTurn)?;
        let lane = Lane::from(submission.class);
        let unsettled_weight = &mut session.unsettled_weight[lane as usize];
        if *unsettled_weight >= lane.window_weight(quota) {
            return Err(Refusal::WindowExceeded);
        }
        *unsettled_weight += submission.weight();
        Ok(Origin { sender: session.member, outbox: session.outbox, number })
    }

    /// See [`Status::passed_over`](stream::wire::Status::passed_over).
    pub(super) fn note_passed_over(&mut self, connection: ConnectionId) {
        self.all.entry(connection).and_modify(|it| it.passed_over += 1);
    }

    /// New work of this weight has been recalled.
    pub(super) fn give_back(&mut self, connection: ConnectionId, weight: usize) {
        if let Some(session) = self.all.get_mut(&connection) {
            session.unsettled_weight[Lane::NewWork as usize] -= weight;
        }
    }

    /// Returns the connection, if this makes a status due.
    pub(super) fn settle(
        &mut self,
        Settlement { connection, lane, weight }: Settlement,
    ) -> Option<ConnectionId> {
        let session = self.all.get_mut(&connection)?;
        session.settled[lane as usize] += 1;
        session.unsettled_weight[lane as usize] -= weight;
        // Nobody waits for a report until its window is nearly used, so most ride on heartbeats.
        let was_due = session.is_report_due();
        session.unreported_weight += weight;
        session.unreported_new_work += usize::from(lane == Lane::NewWork);
        (!was_due && session.is_report_due()).then_some(connection)
    }

    /// The connection has said that it has read to within `lag` of the head.
    pub(super) fn hear(
        &mut self,
        now: Duration,
        connection: ConnectionId,
        lag: Duration,
    ) -> Option<MemberId> {
        let session = self.all.get_mut(&connection)?;
        (session.heard_at, session.lag) = (Some(now), lag);
        self.unanswered.extend((now >= session.reported_at + ANSWER_AFTER).then_some(connection));
        let former = self.twins.note_report(now, session.member, connection, lag);
        self.unanswered.extend(former.into_iter().flat_map(|it| [it, connection]));
        Some(session.member)
    }

    pub(super) fn hang_up_on_the_quiet(&self, now: Duration, connections: &mut Connections) {
        for (connection, session) in &self.all {
            if session.heard_at.is_some_and(|heard_at| now >= heard_at + HANG_UP_AFTER) {
                connections.close(*connection);
            }
        }
    }

    /// Those that are due a heartbeat, or lack this `edition` of the liveness.
    pub(super) fn due(
        &self,
        now: Duration,
        has_news: bool,
        edition: u64,
        is_calm: impl Fn(ConnectionId) -> bool,
    ) -> Vec<ConnectionId> {
        let due = self.all.iter().filter(|(connection, session)| {
            let is_quiet = || {
                session.unreported_new_work == 0
                    && session.unsettled_weight[Lane::NewWork as usize] == 0
                    && is_calm(**connection)
            };
            has_news
                || session.edition < edition
                || now >= session.reported_at + QUIET_HEARTBEAT
                || now >= session.reported_at + HEARTBEAT && !is_quiet()
        });
        due.map(|(connection, _)| *connection).collect()
    }

    pub(super) fn next_unanswered(&mut self) -> Option<ConnectionId> {
        self.unanswered.pop_first()
    }

    /// The caller must send it, and then this `edition` of the liveness if it is wanted.
    pub(super) fn report(
        &mut self,
        (now, time): (Duration, Timestamp),
        connection: ConnectionId,
        has_room: bool,
        edition: u64,
    ) -> Option<Report> {
        self.unanswered.remove(&connection);
        let session = self.all.get_mut(&connection).filter(|_| has_room)?;
        (session.reported_at, session.unreported_weight, session.unreported_new_work) = (now, 0, 0);
        Some(Report {
            member: session.member,
            role: self.twins.role(session.member, connection),
            settled: session.settled,
            passed_over: session.passed_over,
            lag: session.lag,
            present: session.question.take_if(|(_, tip)| *tip < time).map(|it| it.0),
            wants_log_ends: std::mem::take(&mut session.wants_log_ends),
            wants_liveness: std::mem::replace(&mut session.edition, edition) < edition,
        })
    }
}
