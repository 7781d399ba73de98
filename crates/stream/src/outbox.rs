//! What a member has sent and cannot yet forget.
//!
//! **Invariant.** A submission that was taken is sequenced at least once, or expires, or loses to another
//! with its tag, or its premise is false, or a recipient has no room for it. It holds because it leaves only when a leader reports it
//! settled, or reports a committed time past its expiry; and whatever a lost connection leaves
//! unsettled is sent again, in its old order, on the next. The sequencer knows a resend by its number
//! for [`crate::ONCE_WINDOW`], so only an outage longer than that can sequence one twice.
//!
//! A submission gets its number when it is first written. It gives that up only if the one leader that
//! has ever been sent it says that it has forgotten it, so new work can [change its order](crate::admission::credits).
//!
//! An urgent submission goes as new work while nothing would hinder that, so that its class [tells nothing](fallbacks).

mod fallbacks;
mod present;

use std::collections::VecDeque;
use std::time::Duration;

use self::fallbacks::Fallbacks;
use self::present::Questions;
use crate::admission::AdmissionControl;
use crate::admission::credits::Credits;
use crate::admission::late_calls::LateCalls;
use crate::admission::own_rate_limit::OwnRateLimit;
use crate::fail_slow::{FailSlowDetector, Limp, Sample};
use crate::wire::{
    Lane, OwnWaits, Promise, REPORT_READ_EVERY, Reply, Request, Role, Status, WINDOW_WEIGHT,
};
use crate::{
    AdmissionError, AdmissionRequest, Batch, Class, DedupKey, Delivery, EpochHistory, Liveness,
    MemberId, OverloadMark, Position, Premise, Preview, QuotaUsage, Route, SecondFront, Submission,
    Subscription, Timestamp, Touch, Work,
};

/// By [`Lane`]. They are separate, so that new work cannot crowd out the votes that end old work.
const CAPACITY_WEIGHT: [usize; 3] = [32 << 20, 8 << 20, 8 << 20];
/// What waits for credit has room of its own, or one reader could have all new work turned away.
const CAPACITY_FOR_LAGGARDS: usize = 16 << 20;
/// A batch that comes this long after the last report prompts the next.
const REPORT_AFTER: Duration = Duration::from_millis(75);
/// The mediator takes them at every turn, and can do without any that are dropped.
const MAX_PREVIEWS: usize = 64;
/// A member reports after this long even if no batch has come, by when one is overdue.
const REPEAT_REPORT_AFTER: Duration = Duration::from_millis(175);
/// While overload makes it turn work away, a member tells the leader so this often.
const TELL_REFUSALS_EVERY: Duration = Duration::from_millis(250);
/// Calls arrive in lumps, so an API that is far behind still runs out of them for moments.
const UNREAD_CALLS_COUNT_FOR: Duration = Duration::from_millis(250);
/// The leader is told the wall clock whenever that has moved this far, by running or by a step.
const TELL_CLOCK_EVERY: Duration = Duration::from_secs(1);
/// For this long after it has turned work away, a member says so to each replica that it dials.
const TELL_REPLICAS_FOR: Duration = Duration::from_secs(1);

/// What a member knows of who cannot keep up.
#[derive(Clone, Debug, Default)]
pub struct Congestion {
    /// The log's latest time, as the link knows it.
    pub through: Timestamp,
    /// The readers for which this member is held to a pace.
    pub paced: Vec<MemberId>,
    /// One of those has stood in the way of some of this member's work.
    pub is_held_up: bool,
    /// This member's own API, or its share of the log, is full.
    pub is_own: bool,
    pub liveness: Option<Liveness>,
    /// See [`Status::paused`].
    pub paused: Vec<MemberId>,
    /// How many more submissions that can wait the member should send, if that is bounded.
    pub room: Option<usize>,
    /// Work that can wait has lately had to, here or for some reader.
    pub is_deferring: bool,
    pub role: Role,
}

impl Congestion {
    pub fn is_silent(&self, member: MemberId) -> bool {
        self.liveness.as_ref().is_some_and(|it| !it.has(member))
    }
}

/// This send was not taken. It says nothing about earlier sends of the same thing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the sequencer cannot take more now; try again in {retry_after:?}")]
pub struct Busy {
    pub retry_after: Duration,
}

impl Busy {
    pub(crate) const OVERLOADED: Self = Self { retry_after: Duration::from_millis(100) };
    pub const UNREACHABLE: Self = Self { retry_after: Duration::from_millis(500) };
}

#[derive(Clone)]
struct Queued {
    number: Option<u64>,
    premise: Option<Premise>,
    submission: Submission,
    stands_for: StandsFor,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum StandsFor {
    Itself,
    /// It is the ordinary copy of something among the [`Fallbacks`].
    Fallback,
    /// It was, but that has gone out.
    Nothing,
}

#[derive(Default)]
struct Queue {
    unsent: VecDeque<Queued>,
    unsent_weight: usize,
    sent: VecDeque<Queued>,
    sent_weight: usize,
    /// As the last status has it.
    window_weight: usize,
    /// All that the queue holds counts for this much against the quota.
    quota_bytes: u64,
    /// On this connection.
    settled: u64,
    /// Those up to this number may be in the log by way of an earlier connection.
    doubtful_through: u64,
    credits: Credits,
    /// Unsent ones that the credits did not cover. They are tried again after the next status.
    set_aside: Vec<Queued>,
    recall: Recall,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Recall {
    #[default]
    None,
    Due,
    Sent,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Dialled,
    Introduced,
    Opened,
    Welcomed,
}

/// The core of a member's connection to the leader.
pub struct Outbox {
    id: u64,
    last_number: u64,
    route: Route,
    /// Whether this connection is to a front, which follows the leader for it.
    is_fronted: bool,
    second_front: SecondFront,
    stage: Stage,
    queues: [Queue; 3],
    fallbacks: Fallbacks,
    /// The leader's last status says that new work is waiting there.
    is_held_up: bool,
    /// See [`Status::passed_over`].
    passed_over: u64,
    shedding: bool,
    role: Role,
    refusal_told_at: Option<Duration>,
    late_calls: LateCalls,
    /// As the leader last gave it, with all the new work that has yet to settle.
    usage: Option<QuotaUsage>,
    /// The last change of the registry that has been read. It may have changed the quota.
    governed_at: Timestamp,
    log_time: Timestamp,
    /// Of the leader that last gave a status.
    epoch: [u8; 8],
    reported_lag: Duration,
    leaderless_for: Duration,
    /// For how long the member has had no replica to read from, if it has none.
    headless_for: Option<Duration>,
    archived_through: Timestamp,
    pruned_through: Timestamp,
    backed_up: Promise,
    is_promise_due: bool,
    /// Until it has been sent. One that is lost is made good by the next.
    synced: Option<Timestamp>,
    wants_log_ends: bool,
    log_ends: Vec<Timestamp>,
    questions: Questions,
    read_through: Timestamp,
    /// Of the log on which all that it sends rests.
    position: Position,
    epochs: EpochHistory,
    unreported_deliveries: usize,
    unreported_for: Duration,
    reported_through: Timestamp,
    admission: AdmissionControl,
    own_pace: OwnRateLimit,
    detector: FailSlowDetector,
    typical_delay: Option<Duration>,
    is_delay_due: bool,
    is_saturation_due: bool,
    /// The least that a call has waited in front of the API since the last report.
    call_wait: Option<Duration>,
    unread_calls_until: Duration,
    follow_up_lag: Duration,
    /// Whether the report that is due has had its [`Request::Queueing`].
    has_told_queueing: bool,
    /// The latest time that it has been given.
    now: Duration,
    previews: Vec<Preview>,
    /// As of the last turn, and as the leader was last told it.
    wall_clock: Timestamp,
    told_clock: Timestamp,
}

impl Outbox {
    /// `id` must differ at every start, and between a member's replicas.
    pub fn new(route: Route, id: u64) -> Self {
        Self {
            id,
            last_number: 0,
            route,
            is_fronted: false,
            second_front: SecondFront::default(),
            stage: Stage::Dialled,
            queues: Default::default(),
            fallbacks: Fallbacks::default(),
            is_held_up: false,
            passed_over: 0,
            shedding: false,
            role: Role::Primary,
            refusal_told_at: None,
            late_calls: LateCalls::default(),
            usage: None,
            governed_at: Timestamp::ZERO,
            log_time: Timestamp::ZERO,
            epoch: Default::default(),
            reported_lag: Duration::ZERO,
            leaderless_for: Duration::ZERO,
            headless_for: None,
            archived_through: Timestamp::ZERO,
            pruned_through: Timestamp::ZERO,
            backed_up: Promise::default(),
            is_promise_due: false,
            synced: None,
            wants_log_ends: false,
            log_ends: Vec::new(),
            questions: Questions::default(),
            read_through: Timestamp::ZERO,
            position: Position::default(),
            epochs: EpochHistory::default(),
            unreported_deliveries: 0,
            unreported_for: Duration::ZERO,
            reported_through: Timestamp::ZERO,
            admission: AdmissionControl::default(),
            own_pace: OwnRateLimit::default(),
            detector: FailSlowDetector::default(),
            typical_delay: None,
            is_delay_due: false,
            is_saturation_due: false,
            call_wait: None,
            unread_calls_until: Duration::ZERO,
            follow_up_lag: Duration::ZERO,
            has_told_queueing: false,
            now: Duration::ZERO,
            previews: Vec::new(),
            wall_clock: Timestamp::ZERO,
            told_clock: Timestamp::ZERO,
        }
    }

    /// For a member that begins with a state, and not from nothing.
    pub fn based_on(self, position: Position) -> Self {
        Self { position, ..self }
    }

    /// Shows `epochs` with its position on every later connection.
    pub fn set_epochs(&mut self, epochs: EpochHistory) {
        self.epochs = epochs;
    }

    /// `submission` must pass [`Submission::check`], or every leader will hang up on it.
    pub fn send(&mut self, submission: Submission) -> Result<(), Busy> {
        self.send_if(None, submission)
    }

    /// As [`Self::send`], but only a leader whose log has the `premise` sequences it.
    pub fn send_if(
        &mut self,
        premise: Option<Premise>,
        submission: Submission,
    ) -> Result<(), Busy> {
        let lane = Lane::from(submission.class);
        if lane != Lane::Completion && !self.reaches_leader() {
            return Err(Busy::UNREACHABLE);
        }
        if self.is_full(lane) {
            return Err(Busy::OVERLOADED);
        }
        if lane != Lane::Urgent {
            self.enqueue(premise, submission, StandsFor::Itself);
        } else if premise.is_some() || !self.may_go_as_new_work(&submission) {
            // Or it would pass those that came before it.
            self.send_fallbacks();
            self.enqueue(premise, submission, StandsFor::Itself);
        } else if self.fallbacks.keep(&submission) {
            let copy = Submission { class: Class::NewWork, ..submission };
            self.enqueue(None, copy, StandsFor::Fallback);
        }
        Ok(())
    }

    fn enqueue(&mut self, premise: Option<Premise>, submission: Submission, stands_for: StandsFor) {
        let lane = Lane::from(submission.class);
        if lane == Lane::NewWork {
            self.usage = self.usage.map(|usage| usage.plus(submission.quota_bytes()));
            self.admission.deferral.in_flight.note_sent(self.now);
        }
        let queue = &mut self.queues[lane as usize];
        queue.unsent_weight += submission.weight();
        queue.quota_bytes += submission.quota_bytes();
        queue.unsent.push_back(Queued { number: None, premise, submission, stands_for });
    }

    /// It needs a tag, by which the log takes it once. It must not pass anything in the urgent lane.
    fn may_go_as_new_work(&self, urgent: &Submission) -> bool {
        urgent.once.is_some()
            && self.queues[Lane::Urgent as usize].weight() == 0
            && self.queues[Lane::NewWork as usize].weight() < WINDOW_WEIGHT
            && !self.hinders(urgent)
    }

    /// Whether the leader has said anything for which this could have to wait as new work.
    fn hinders(&self, submission: &Submission) -> bool {
        self.is_held_up
            || self.usage.is_some_and(|it| it.wait().is_some())
            || self.queues[Lane::NewWork as usize].credits.limit(submission)
    }

    fn send_fallbacks(&mut self) {
        let fallbacks = self.fallbacks.take();
        if fallbacks.is_empty() {
            return;
        }
        let Queue { sent, set_aside, unsent, .. } = &mut self.queues[Lane::NewWork as usize];
        for queued in sent.iter_mut().chain(set_aside).chain(unsent) {
            if queued.stands_for == StandsFor::Fallback {
                queued.stands_for = StandsFor::Nothing;
            }
        }
        fallbacks.into_iter().for_each(|it| self.enqueue(None, it, StandsFor::Itself));
    }

    /// Only the mediator is sent any.
    pub fn take_previews(&mut self) -> Vec<Preview> {
        std::mem::take(&mut self.previews)
    }

    /// False once no leader has answered for much longer than an election takes.
    pub fn reaches_leader(&self) -> bool {
        Touch::after(self.leaderless_for) != Touch::Lost
    }

    /// It takes both of the member's connections.
    pub fn touch(&self) -> Touch {
        Touch::after(self.leaderless_for.max(self.headless_for.unwrap_or_default()))
    }

    /// The latest committed timestamp that a leader has named, however far the member has read.
    pub fn log_time(&self) -> Timestamp {
        self.log_time
    }

    /// How far behind the log a member at `offset` is, by its own reckoning or by the leader's. The
    /// leader's includes the time on the way in both directions, and so shows a slow link.
    pub fn lag(&self, offset: Timestamp) -> Duration {
        self.log_time.since(offset).max(self.reported_lag)
    }

    /// Call it a few times a second, at random moments.
    pub fn sample(&mut self, sample: Sample) {
        if self.stage == Stage::Welcomed {
            self.detector.add(sample, self.lag(self.read_through), self.typical_delay);
            self.is_delay_due = true;
        }
    }

    pub fn is_calm(&self) -> bool {
        self.detector.is_calm()
    }

    /// In what this node is much slower than most members, if in anything.
    pub fn limp(&self) -> Option<Limp> {
        self.detector.limp()
    }

    /// See [`Status::pruned_through`].
    pub fn pruned_through(&self) -> Timestamp {
        self.pruned_through
    }

    /// See [`Status::archived_through`].
    pub fn archived_through(&self) -> Timestamp {
        self.archived_through
    }

    /// Returns the number under which [`Self::present`] will have the answer.
    pub fn ask_for_present(&mut self) -> u64 {
        self.questions.ask()
    }

    /// A committed time that follows all that was committed before the question was asked.
    pub fn present(&self, question: u64) -> Option<Timestamp> {
        self.questions.answer_to(question)
    }

    pub fn ask_for_log_ends(&mut self) {
        self.wants_log_ends = true;
    }

    /// The last [`Reply::LogEnds`].
    pub fn log_ends(&self) -> &[Timestamp] {
        &self.log_ends
    }

    pub fn backed_up(&mut self, promise: impl Into<Promise>) {
        (self.backed_up, self.is_promise_due) = (promise.into(), true);
    }

    pub fn synced(&mut self, through: Timestamp) {
        self.synced = Some(through);
    }

    /// Call it in every turn, so that a machine that wakes says the time before it sends anything else.
    pub fn set_wall_clock(&mut self, time: Timestamp) {
        self.wall_clock = time;
    }

    fn is_clock_due(&self) -> bool {
        let (now, told) = (self.wall_clock, self.told_clock);
        now.since(told).max(told.since(now)) >= TELL_CLOCK_EVERY
    }

    /// Returns whether a report is due. It closes the route if the batch shows that another leader has
    /// taken over, as a leader that is frozen would never say so.
    pub fn has_read(&mut self, batch: &Batch) -> bool {
        let Position { offset, epoch, .. } = batch.through;
        let is_at_leader = self.stage == Stage::Welcomed && !self.is_fronted;
        if is_at_leader && offset > self.log_time && epoch != self.epoch {
            self.route.leave();
        }
        self.second_front.read_through = offset;
        // A member may read again what it had already told its clients of, and is still a witness of that.
        (self.read_through, self.position) = (offset, batch.through.max(self.position));
        if let Some(change) = batch.deliveries.iter().rfind(|it| it.sender == MemberId::GOVERNANCE)
        {
            (self.governed_at, self.usage) = (change.timestamp, None);
        }
        let is_widespread = |delivery: &&Delivery| {
            OverloadMark::of(delivery).is_some_and(|mark| {
                mark.lasting(delivery.timestamp).any(|it| it == MemberId::SEQUENCER)
            })
        };
        if let Some(mark) = batch.deliveries.iter().rfind(is_widespread) {
            self.late_calls.note_mark(mark.timestamp);
        }
        self.unreported_deliveries += batch.deliveries.len();
        self.is_report_due()
    }

    /// By count for the senders' sake, and by time so that even an idle member is heard.
    fn is_report_due(&self) -> bool {
        let has_moved = self.read_through != self.reported_through;
        let after = if has_moved { REPORT_AFTER } else { REPEAT_REPORT_AFTER };
        self.unreported_deliveries >= REPORT_READ_EVERY
            || (self.unreported_for >= after && self.read_through > Timestamp::ZERO)
    }

    /// Whether new work should be [sent](Self::send), or turned away because it could only wait.
    pub fn admit(
        &mut self,
        now: Duration,
        submission: &Submission,
        work: Work,
    ) -> Result<(), AdmissionError> {
        if submission.class == Class::Urgent {
            return Ok(());
        }
        self.now = now;
        self.check_quota()?;
        let lane = Lane::from(submission.class);
        let is_full = self.reaches_leader()
            && (self.is_full(lane)
                || self.queues[lane as usize].credits.has_too_much_waiting(submission));
        self.admission
            .admit(now, submission, work, is_full)
            .inspect_err(|it| self.note_refusal(now, *it))
    }

    /// Decides on a call before any work is done on it. A call that is [held](AdmissionError::hold_for)
    /// asks again with the same `call`, which keeps its place in line.
    pub fn glance(
        &mut self,
        now: Duration,
        call: &mut AdmissionRequest,
    ) -> Result<(), AdmissionError> {
        self.check_quota()?;
        if let Work::Waiting { settle_by, .. } = call.work
            && self.late_calls.may_count(self.log_time)
            && settle_by <= self.log_time
            && self.late_calls.add(now)
        {
            self.tell_overload(now);
        }
        self.admission.glance(now, call).inspect_err(|shut| self.note_refusal(now, *shut))
    }

    /// A call has waited this long before the member's API came to it.
    pub fn note_call_wait(&mut self, wait: Duration) {
        self.call_wait = Some(self.call_wait.map_or(wait, |least| least.min(wait)));
    }

    /// More calls have arrived than the API reads in a turn, so their wait is the node's doing and not their client's.
    pub fn note_unread_calls(&mut self) {
        self.unread_calls_until = self.now + UNREAD_CALLS_COUNT_FOR;
    }

    /// What the member sends by itself, for work that it has taken, is waiting this long to be made.
    pub fn set_follow_up_lag(&mut self, lag: Duration) {
        self.follow_up_lag = lag;
    }

    fn take_queueing(&mut self) -> Option<OwnWaits> {
        let calls = self.call_wait.take().unwrap_or_default();
        let in_flight = &self.admission.deferral.in_flight;
        let sends = self.check_quota().map_or(Duration::ZERO, |()| in_flight.wait(self.now));
        let sends = sends + self.follow_up_lag;
        let waits = match self.admission.is_saturated || self.now < self.unread_calls_until {
            true => OwnWaits { at_node: sends.saturating_add(calls), at_clients: Duration::ZERO },
            false => OwnWaits { at_node: sends, at_clients: calls },
        };
        (waits != OwnWaits::default()).then_some(waits)
    }

    /// The leader enforces the quota, by making work wait. This is so that clients are told instead.
    pub fn check_quota(&self) -> Result<(), AdmissionError> {
        let wait = self.usage.filter(|_| self.reaches_leader()).and_then(|usage| usage.wait());
        wait.map_or(Ok(()), |wait| Err(AdmissionError::OverQuota(wait)))
    }

    /// Whether these members are all keeping up, for work that waits for them before it can be sent.
    pub fn hears(&mut self, now: Duration, members: &[MemberId]) -> Result<(), AdmissionError> {
        self.admission.hears(now, members.iter().copied())?;
        self.admission.shedder.check_calm(now, members)
    }

    /// Whether calls are queueing in front of this member's API. The leader then marks in the log
    /// that this one is overloaded, since their trades may be waiting for those calls.
    pub fn set_saturated(&mut self, is_saturated: bool) {
        self.admission.is_saturated = is_saturated;
        self.is_saturation_due |= is_saturated;
    }

    /// Whether any new work has waited long for the log, and not for the member's quota.
    pub fn is_stuck(&self, now: Duration) -> bool {
        self.check_quota().is_ok() && self.admission.deferral.in_flight.is_stuck(now)
    }

    /// What this member's own admission control knows of who cannot keep up.
    pub fn congestion(&self) -> Congestion {
        let deferral = &self.admission.deferral;
        Congestion {
            through: self.log_time,
            paced: self.admission.paced(),
            is_held_up: self.admission.has_held_up(),
            is_own: self.admission.is_own_overloaded() && self.check_quota().is_ok(),
            liveness: self.admission.liveness(),
            paused: deferral.paused.clone(),
            room: Some(deferral.in_flight.room()),
            role: self.role,
            is_deferring: deferral.is_deferring(self.now),
        }
    }

    /// The other sides of a trade that was turned away here would otherwise not know why it never came.
    fn note_refusal(&mut self, now: Duration, shut: AdmissionError) {
        if matches!(shut, AdmissionError::Overloaded(_)) {
            self.tell_overload(now);
        }
    }

    fn tell_overload(&mut self, now: Duration) {
        if self.refusal_told_at.is_none_or(|at| now >= at + TELL_REFUSALS_EVERY) {
            (self.is_saturation_due, self.refusal_told_at) = (true, Some(now));
        }
    }

    pub fn admission(&self) -> &AdmissionControl {
        &self.admission
    }

    /// Over the quota, [`Self::admit`] turns new work away. What is sent without asking there may wait
    /// at the leader, and is not shed for the wait that the quota itself causes.
    fn is_full(&self, lane: Lane) -> bool {
        let queue = &self.queues[lane as usize];
        let apart = queue.credits.waiting_weight.min(CAPACITY_FOR_LAGGARDS);
        let kept = if lane == Lane::Urgent { self.fallbacks.weight() } else { 0 };
        queue.weight() + kept >= CAPACITY_WEIGHT[lane as usize].max(2 * queue.window_weight) + apart
            || (lane == Lane::NewWork && self.shedding && self.check_quota().is_ok())
    }

    /// Whether new work with this tag has yet to be settled. Until then, later work may pass it.
    pub fn is_sending(&self, tag: DedupKey) -> bool {
        let Queue { unsent, set_aside, sent, .. } = &self.queues[Lane::NewWork as usize];
        let is_it =
            |it: &Queued| it.submission.once == Some(tag) && it.stands_for == StandsFor::Itself;
        sent.iter().chain(set_aside).chain(unsent).any(is_it)
    }

    pub fn is_empty(&self) -> bool {
        self.queues.iter().all(|queue| {
            queue.unsent.is_empty() && queue.set_aside.is_empty() && queue.sent.is_empty()
        })
    }

    pub fn route(&mut self) -> &mut Route {
        &mut self.route
    }

    pub fn second_front(&mut self) -> &mut SecondFront {
        &mut self.second_front
    }

    /// Call it in every turn. It moves to the replica that the member reads from, if that has invited it.
    pub fn follow(&mut self, now: Duration, subscription: &mut Subscription) {
        self.headless_for =
            (!subscription.has_head()).then(|| self.headless_for.unwrap_or_default());
        if let Some(replica) = subscription.invitation.take() {
            self.route.accept_invitation(now, replica);
        }
    }

    /// A tick can make a request due.
    pub fn tick(&mut self, now: Duration) {
        self.now = now;
        let elapsed = self.route.tick(now);
        self.leaderless_for += elapsed;
        self.headless_for = self.headless_for.map(|it| it + elapsed);
        self.unreported_for += elapsed;
    }

    /// The replica to connect to, if it is time for a new connection.
    pub fn dial(&mut self, now: Duration) -> Option<u8> {
        let replica = self.route.dial(now)?;
        self.begin_again(now);
        Some(replica)
    }

    fn begin_again(&mut self, now: Duration) {
        (self.stage, self.is_fronted) = (Stage::Dialled, false);
        self.questions.note_new_connection();
        self.is_promise_due |= self.backed_up.through > Timestamp::ZERO;
        self.unreported_for = REPEAT_REPORT_AFTER;
        self.is_saturation_due |= self.admission.is_saturated
            || self.refusal_told_at.is_some_and(|at| now < at + TELL_REPLICAS_FOR);
        self.admission.forget_paces(now);
        self.own_pace = OwnRateLimit::default();
        self.passed_over = 0;
        for queue in &mut self.queues {
            queue.take_back_what_is_aside();
            (queue.credits, queue.recall) = Default::default();
            queue.doubtful_through = self.last_number;
            queue.sent.append(&mut queue.unsent);
            std::mem::swap(&mut queue.sent, &mut queue.unsent);
            queue.unsent_weight += std::mem::take(&mut queue.sent_weight);
            queue.settled = 0;
        }
    }

    /// What to write next on the open connection.
    pub fn next_request(&mut self) -> Option<Request> {
        match self.stage {
            _ if !self.route.is_open() => None,
            Stage::Dialled if self.position != Position::default() => {
                self.stage = Stage::Introduced;
                Some(Request::BasedOn(self.position, self.epochs.clone()))
            }
            Stage::Dialled | Stage::Introduced if std::mem::take(&mut self.is_saturation_due) => {
                self.stage = Stage::Introduced;
                Some(Request::Saturated)
            }
            Stage::Dialled | Stage::Introduced => {
                self.stage = Stage::Opened;
                Some(Request::OpenOutbox { outbox: self.id })
            }
            Stage::Opened => None,
            Stage::Welcomed if self.is_clock_due() => {
                self.told_clock = self.wall_clock;
                Some(Request::Clock(self.wall_clock))
            }
            Stage::Welcomed if self.is_promise_due => {
                self.is_promise_due = false;
                Some(Request::BackedUp(self.backed_up))
            }
            Stage::Welcomed if self.synced.is_some() => self.synced.take().map(Request::Synced),
            Stage::Welcomed if self.questions.is_due() => {
                Some(Request::Present(self.questions.send()))
            }
            Stage::Welcomed if std::mem::take(&mut self.wants_log_ends) => Some(Request::LogEnds),
            Stage::Welcomed if std::mem::take(&mut self.is_saturation_due) => {
                Some(Request::Saturated)
            }
            // With a report, so that it costs no write of its own.
            Stage::Welcomed
                if self.is_report_due()
                    && std::mem::take(&mut self.is_delay_due)
                    && let Some(delay) = self.detector.delay() =>
            {
                Some(Request::Delay(delay))
            }
            Stage::Welcomed if self.is_report_due() && !self.has_told_queueing => {
                self.has_told_queueing = true;
                self.take_queueing().map(Request::Queueing).or_else(|| self.next_request())
            }
            Stage::Welcomed if self.is_report_due() => {
                self.has_told_queueing = false;
                (self.unreported_deliveries, self.unreported_for) = (0, Duration::ZERO);
                self.reported_through = self.read_through;
                Some(Request::HasRead(self.read_through))
            }
            Stage::Welcomed => self.queues.iter_mut().find_map(|it| it.next(&mut self.last_number)),
        }
    }

    pub fn receive(&mut self, now: Duration, reply: Reply) {
        if !self.route.is_open() {
            return;
        }
        self.route.heard();
        match reply {
            Reply::Alive => {}
            Reply::Reopen => self.begin_again(now),
            Reply::SecondFront(replica) => {
                self.is_fronted = true;
                self.second_front.name(now, Some(self.route.checked(replica)));
            }
            Reply::Status(status) => {
                if !self.is_fronted {
                    self.second_front.name(now, None);
                }
                if self.stage != Stage::Welcomed {
                    self.admission.deferral.in_flight.note_new_leader(now);
                }
                self.queues[Lane::NewWork as usize].take_back_what_is_aside();
                self.pace(now, &status);
                if std::mem::replace(&mut self.passed_over, status.passed_over) < status.passed_over
                {
                    self.send_fallbacks();
                }
                self.settle(&status);
                self.queues[Lane::NewWork as usize].renew_credits(&status);
                self.is_held_up = status.shedding || status.is_holding || status.is_blocked;
                if self.fallbacks.iter().any(|it| self.hinders(it)) {
                    self.send_fallbacks();
                }
                let Queue { sent, unsent, credits, .. } = &self.queues[Lane::NewWork as usize];
                let left = (sent.len() + unsent.len()).saturating_sub(credits.waiting_count);
                self.admission.deferral.in_flight.note_settled(now, left);
                self.admission.set_levels(now, &status);
            }
            Reply::Recalled(count)
                if self.queues[Lane::NewWork as usize].recall == Recall::Sent =>
            {
                self.queues[Lane::NewWork as usize].take_back_recalled(count);
            }
            Reply::LogEnds(ends) => self.log_ends = ends,
            Reply::Liveness(liveness) => self.admission.set_liveness(now, liveness),
            Reply::Preview(_) if self.previews.len() == MAX_PREVIEWS => {}
            Reply::Preview(preview) => self.previews.push(preview),
            Reply::Redirect(leader) => self.route.redirect(now, leader),
            last_word => self.route.close_after(now, &last_word),
        }
    }

    fn pace(&mut self, now: Duration, status: &Status) {
        self.admission.set_paces(now, &status.paces);
        // The leader gives credits only for the readers that this member's work has waited for.
        status.credits.iter().for_each(|credit| self.admission.note_held_up(credit.reader));
        self.admission.log_time = status.time;
        let queue = &self.queues[Lane::NewWork as usize];
        let taken = status.settled[Lane::NewWork as usize].saturating_sub(queue.settled);
        let waiting = (queue.sent.len() + queue.unsent.len())
            .saturating_sub(taken as usize + queue.credits.waiting_count);
        self.admission.set_own_pace(now, self.own_pace.judge(status, taken, waiting));
        if status.shedding || self.admission.is_pacing() {
            self.late_calls.note_other_sign(status.time);
        }
    }

    fn settle(&mut self, status: &Status) {
        if std::mem::replace(&mut self.epoch, status.epoch) != status.epoch {
            self.detector.note_new_leader();
        }
        (self.stage, self.typical_delay) = (Stage::Welcomed, status.typical_delay);
        (self.shedding, self.reported_lag) = (status.shedding, status.lag);
        self.log_time = self.log_time.max(status.time);
        status.present.inspect(|it| self.questions.note_answer(*it, status.time));
        self.role = status.role;
        self.archived_through = status.archived_through;
        self.pruned_through = status.pruned_through;
        self.leaderless_for = Duration::ZERO;
        for lane in [Lane::Completion, Lane::NewWork, Lane::Urgent] {
            self.queues[lane as usize].window_weight =
                lane.window_weight(status.usage.map(|it| it.quota));
        }
        for (queue, settled) in self.queues.iter_mut().zip(status.settled) {
            while queue.settled < settled
                && let Some(Queued { submission, stands_for, .. }) = queue.sent.pop_front()
            {
                if stands_for == StandsFor::Fallback {
                    self.fallbacks.forget(&submission);
                }
                queue.settled += 1;
                queue.sent_weight -= submission.weight();
                queue.quota_bytes -= submission.quota_bytes();
            }
            queue.unsent.retain(|Queued { submission, stands_for, .. }| {
                // The leader settles copies, so that they end in the order of their fallbacks.
                let expired =
                    submission.expires_at <= status.time && *stands_for != StandsFor::Fallback;
                if expired {
                    queue.unsent_weight -= submission.weight();
                    queue.quota_bytes -= submission.quota_bytes();
                }
                !expired
            });
        }
        let unsettled = self.queues[Lane::NewWork as usize].quota_bytes;
        let usage = status.usage.filter(|_| status.time >= self.governed_at);
        self.usage = usage.map(|usage| usage.plus(unsettled));
    }
}

impl Queue {
    fn weight(&self) -> usize {
        self.unsent_weight + self.sent_weight
    }

    fn take_back_what_is_aside(&mut self) {
        self.set_aside.drain(..).rev().for_each(|queued| self.unsent.push_front(queued));
    }

    fn take_back_recalled(&mut self, count: u64) {
        self.take_back_what_is_aside();
        for _ in 0..count {
            let Some(queued) = self.sent.pop_back() else { break };
            self.sent_weight -= queued.submission.weight();
            self.unsent_weight += queued.submission.weight();
            self.unsent.push_front(Queued { number: None, ..queued });
        }
        self.recall = Recall::None;
    }

    fn renew_credits(&mut self, status: &Status) {
        let [sent, unsent] =
            [&self.sent, &self.unsent].map(|queue| queue.iter().map(|it| &it.submission));
        self.credits = Credits::new(&status.credits, sent, unsent);
        let oldest = self.sent.front().and_then(|it| it.number);
        if status.is_blocked && self.recall == Recall::None && oldest > Some(self.doubtful_through)
        {
            self.recall = Recall::Due;
        }
    }

    fn next(&mut self, last_number: &mut u64) -> Option<Request> {
        if self.recall != Recall::None {
            let is_due = std::mem::replace(&mut self.recall, Recall::Sent) == Recall::Due;
            return is_due.then_some(Request::Recall);
        }
        if self.sent_weight >= self.window_weight {
            return None;
        }
        let mut queued = loop {
            let queued = self.unsent.pop_front()?;
            // One that has a number must keep its place.
            if queued.number.is_some() || self.credits.cover(&queued.submission) {
                break queued;
            }
            self.set_aside.push(queued);
        };
        let number = *queued.number.get_or_insert_with(|| {
            *last_number += 1;
            *last_number
        });
        self.credits.spend(&queued.submission);
        self.sent.push_back(queued.clone());
        let Queued { premise, submission, .. } = queued;
        self.unsent_weight -= submission.weight();
        self.sent_weight += submission.weight();
        Some(match premise {
            None => Request::Submit { number, submission },
            Some(premise) => Request::SubmitIf { premise, number, submission },
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{MemberId, TICK};

    const NOW: Duration = Duration::ZERO;

    fn submission(class: Class, expires_at: u64, bytes: usize) -> Submission {
        let parts = vec![(MemberId::MEDIATOR, vec![0; bytes].into())];
        Submission {
            class,
            expires_at: Timestamp(expires_at),
            once: None,
            common: "".into(),
            parts,
        }
    }

    /// Connects to a leader whose time is `time`, and returns the expiries of what is then sent.
    fn reconnect(outbox: &mut Outbox, time: u64) -> Vec<u64> {
        outbox.route().close(NOW);
        outbox.dial(NOW).unwrap();
        assert_eq!(outbox.next_request(), Some(Request::OpenOutbox { outbox: 7 }));
        assert_eq!(outbox.next_request(), None);
        outbox.receive(NOW, Reply::Status(Status { time: Timestamp(time), ..Status::default() }));
        let expiry = |request| match request {
            Request::Submit { submission, .. } => submission.expires_at.0,
            other => panic!("unexpected {other:?}"),
        };
        std::iter::from_fn(|| outbox.next_request()).map(expiry).collect()
    }

    #[test]
    fn what_is_neither_settled_nor_expired_is_sent_again_with_finishes_first() {
        let mut outbox = Outbox::new(Route::new(3, 0), 7);
        for expiry in [40, 10, 30] {
            outbox.send(submission(Class::NewWork, expiry, 1)).unwrap();
        }
        outbox.send(submission(Class::Completion, 50, 1)).unwrap();
        assert_eq!(reconnect(&mut outbox, 0), [50, 40, 10, 30]);
        outbox.receive(NOW, Reply::Status(Status { settled: [0, 1, 0], ..Status::default() }));
        assert_eq!(reconnect(&mut outbox, 20), [50, 30]);
    }

    #[test]
    fn what_an_earlier_leader_may_have_sequenced_is_never_recalled_and_keeps_its_number() {
        let mut outbox = Outbox::new(Route::new(3, 0), 7);
        outbox.send(submission(Class::NewWork, 10, 1)).unwrap();
        reconnect(&mut outbox, 0);
        outbox.send(submission(Class::NewWork, 20, 1)).unwrap();
        assert_eq!(reconnect(&mut outbox, 0), [10, 20]);
        for (settled, expected) in [(0, None), (1, Some(Request::Recall))] {
            let status = Status { is_blocked: true, settled: [0, settled, 0], ..Status::default() };
            outbox.receive(NOW, Reply::Status(status));
            assert_eq!(outbox.next_request(), expected);
        }
        // The answer is lost, so nothing is known of what was recalled.
        assert_eq!(reconnect(&mut outbox, 0), [20]);
        assert_eq!(outbox.queues[Lane::NewWork as usize].sent[0].number, Some(2));
    }

    /// Bugs 660 and 662.
    #[test]
    fn work_that_is_kept_back_for_a_reader_is_known_to_be_on_its_way_and_held_up() {
        let (mut outbox, tag) = (Outbox::new(Route::new(3, 0), 7), DedupKey([1; 16]));
        reconnect(&mut outbox, 0);
        let work = Submission { once: Some(tag), ..submission(Class::NewWork, 10, 1) };
        let reader = work.parts[0].0;
        let paces = vec![crate::wire::RateLimit { reader, per_s: 10, is_swamped: false }];
        let mut tell = |paces: &[_], credits: &[_]| {
            let (paces, credits) = (paces.to_vec(), credits.to_vec());
            outbox.receive(NOW, Reply::Status(Status { paces, credits, ..Status::default() }));
            outbox.congestion().is_held_up
        };
        let credits = [crate::wire::Credit { reader, envelopes: 0, bytes: 0 }];
        let held_up =
            [tell(&paces, &[]), tell(&paces, &credits), tell(&paces, &[]), tell(&[], &credits)];
        assert_eq!(held_up, [false, true, true, false]);

        outbox.send(work).unwrap();
        assert_eq!((outbox.next_request(), outbox.is_sending(tag)), (None, true));
        outbox.receive(NOW, Reply::Status(Status::default()));
        assert!(outbox.next_request().is_some() && outbox.is_sending(tag));
        outbox.receive(NOW, Reply::Status(Status { settled: [0, 1, 0], ..Status::default() }));
        assert!(!outbox.is_sending(tag));
    }

    #[test]
    fn a_quota_from_before_a_change_of_the_registry_turns_nothing_away() {
        let mut outbox = Outbox::new(Route::new(3, 0), 7);
        reconnect(&mut outbox, 0);
        let usage = Some(QuotaUsage { quota: Default::default(), used_bytes: u64::MAX / 2 });
        let is_over_after_status = |outbox: &mut Outbox, time| {
            let status = Status { time: Timestamp(time), usage, ..Status::default() };
            outbox.receive(NOW, Reply::Status(status));
            outbox.check_quota().is_err()
        };
        assert!(is_over_after_status(&mut outbox, 10));

        let (common, part, recipients) = Default::default();
        let (timestamp, sender) = (Timestamp(20), MemberId::GOVERNANCE);
        let deliveries = vec![Delivery { timestamp, sender, common, part, recipients }];
        outbox.has_read(&Batch { deliveries, through: Position::default() });
        assert!(outbox.check_quota().is_ok());
        assert!(!is_over_after_status(&mut outbox, 15), "this one was on its way");
        assert!(is_over_after_status(&mut outbox, 25));
    }

    #[test]
    fn over_its_quota_a_member_turns_away_new_work_and_nothing_else() {
        let mut outbox = Outbox::new(Route::new(3, 0), 7);
        reconnect(&mut outbox, 0);
        let usage = Some(QuotaUsage { quota: Default::default(), used_bytes: u64::MAX / 2 });
        outbox.receive(NOW, Reply::Status(Status { shedding: true, usage, ..Status::default() }));
        let [starts, urgent] = [Class::NewWork, Class::Urgent].map(|it| submission(it, 1, 1));
        assert!(matches!(outbox.admit(NOW, &starts, Work::New), Err(AdmissionError::OverQuota(_))));
        assert_eq!(outbox.admit(NOW, &urgent, Work::Unpaced), Ok(()));
        assert_eq!([outbox.send(starts), outbox.send(urgent)], [Ok(()); 2]);
    }

    /// Bug 941.
    #[test]
    fn a_single_submission_that_the_log_does_not_take_counts_as_stuck() {
        let mut outbox = Outbox::new(Route::new(3, 0), 7);
        outbox.send(submission(Class::NewWork, 1, 1)).unwrap();
        reconnect(&mut outbox, 0);
        let is_stuck =
            |outbox: &Outbox| [400, 500].map(|ms| outbox.is_stuck(Duration::from_millis(ms)));
        assert_eq!(is_stuck(&outbox), [false, true]);
        outbox.receive(NOW, Reply::Status(Status { settled: [0, 1, 0], ..Status::default() }));
        assert_eq!(is_stuck(&outbox), [false, false]);
    }

    #[test]
    fn an_outbox_full_of_starts_still_takes_and_sends_finishes() {
        let mut outbox = Outbox::new(Route::new(3, 0), 7);
        while outbox.send(submission(Class::NewWork, 1, WINDOW_WEIGHT)).is_ok() {}
        outbox.send(submission(Class::Completion, 2, 1)).unwrap();
        assert_eq!(reconnect(&mut outbox, 0), [2, 1]);
    }

    #[test]
    fn a_member_is_in_touch_only_while_it_both_reads_and_hears_from_the_leader() {
        let touches = |reads: bool, hears: bool| {
            let mut outbox = Outbox::new(Route::new(3, 0), 7);
            let mut subscription =
                Subscription::new(Route::new(3, 0), crate::Start::After(Position::default()));
            subscription.dial(NOW);
            reads.then(|| subscription.receive(NOW, Reply::Head(Timestamp(1))));
            reconnect(&mut outbox, 0);
            let after_each_tick = (1..=40).map(|ticks| {
                outbox.follow(NOW, &mut subscription);
                outbox.tick(TICK * ticks);
                hears.then(|| outbox.receive(NOW, Reply::Status(Status::default())));
                outbox.touch()
            });
            let all = Vec::from_iter(after_each_tick);
            [all[13], all[14], all[39]]
        };
        assert_eq!(touches(true, true), [Touch::Close; 3]);
        for (reads, hears) in [(true, false), (false, true)] {
            assert_eq!(touches(reads, hears), [Touch::Close, Touch::Doubtful, Touch::Lost]);
        }
    }

    #[test]
    fn new_work_is_turned_away_while_there_is_no_leader_or_it_sheds() {
        let mut outbox = Outbox::new(Route::new(3, 0), 7);
        (1..=40).for_each(|ticks| outbox.tick(TICK * ticks));
        assert_eq!(outbox.send(submission(Class::NewWork, 1, 1)), Err(Busy::UNREACHABLE));
        reconnect(&mut outbox, 0);
        assert_eq!(outbox.send(submission(Class::NewWork, 1, 1)), Ok(()));
        outbox.receive(NOW, Reply::Status(Status { shedding: true, ..Status::default() }));
        assert_eq!(outbox.send(submission(Class::NewWork, 1, 1)), Err(Busy::OVERLOADED));
        assert_eq!(outbox.send(submission(Class::Completion, 1, 1)), Ok(()));
        assert_eq!(outbox.send(submission(Class::Urgent, 1, 1)), Ok(()));
    }
}
