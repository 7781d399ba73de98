//! Whose submission goes next, which must wait for a reader, a quota or the object store, and what each
//! member is told to hold back. Nothing here decides what is valid: see [`Stamping`] for that.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use stream::wire::{Lane, Level, RateLimit, Refusal, Status};
use stream::{Class, MemberId, Policy, Submission, Timestamp};

use super::stamping::Stamping;
use crate::Retention;
use crate::quotas::{Charge, Quotas};
use crate::replica::archiving::Backlog;
use crate::replica::delivery::connections::ConnectionId;
use crate::replica::flow_control::controller::RELAPSE_WITHIN;
use crate::replica::flow_control::failure_detector::FailureDetector;
use crate::replica::flow_control::levels::Levels;
use crate::replica::flow_control::overloads::Overloads;
use crate::replica::flow_control::shares::{Shares, Written};
use crate::replica::flow_control::{FlowControl, PATIENCE};
use crate::replica::history::History;
use crate::replica::ordering::batching::Batching;
use crate::replica::ordering::fair::{FairQueue, Waiting};

/// A member whose new work has waited this long is told to send no more.
const SHED_AFTER: Duration = Duration::from_millis(250);
/// While less new work than this is waiting, a pause between two entries is no overload, however long.
const SHORT_LINE: usize = 128;
/// A member whose new work has waited this long is told to send no faster than it is taken.
const HOLDING_AFTER: Duration = Duration::from_millis(25);
/// A reader that has had no room for one submission for this long gives its sender credit from then on.
const BLOCKED_AFTER: Duration = Duration::from_millis(100);
/// Bounds how often readers can make the leader tell everybody.
const PACE_EVERY: Duration = Duration::from_millis(50);
const REFUSING_FOR: Duration = Duration::from_secs(1);
/// Long enough for a monitor to see the alarm that one submission has raised.
const LAGGARD_NAMED_FOR: Duration = Duration::from_secs(30);
/// A member that writes too much for the store is held at nearly every entry, so this alarm need not linger.
const HELD_NAMED_FOR: Duration = Duration::from_secs(5);

/// What stands in the way of one connection's new work.
#[derive(Default)]
struct Holdup {
    /// The reader for which the first of it waits, and since when.
    awaited: Option<(MemberId, Duration)>,
    /// The readers for which it is told its credit.
    laggards: BTreeSet<MemberId>,
    /// It has been told that it is blocked since its last recall. So answers to those are as few as statuses.
    may_recall: bool,
    /// Its last status paused some reader.
    is_paused: bool,
}

/// The next place in the entry that is being made.
pub struct Place<'a> {
    pub timestamp: Timestamp,
    pub takes_new_work: bool,
    /// Of all that is before it and in no closed segment.
    pub unclosed_weight: usize,
    pub policy: &'a Policy,
    pub history: &'a History,
    pub shares: Option<&'a Shares<'a>>,
}

/// A submission that waits no longer.
pub struct Turn {
    pub waiting: Waiting,
    /// If not, it must be passed over.
    pub has_room: bool,
}

pub struct Admission {
    queue: FairQueue,
    holdups: BTreeMap<ConnectionId, Holdup>,
    unread: FlowControl,
    pub(super) failure_detector: FailureDetector,
    pub controllers: Levels,
    /// Where the log stood when this leader took over, until its first entry.
    stood_at: Option<Timestamp>,
    /// The log had just had a mark of a lasting overload then.
    was_overloaded: bool,
    levels: Vec<Level>,
    /// See [`Levels::queueing`].
    queueing: Vec<MemberId>,
    paces: Vec<RateLimit>,
    paced_at: Duration,
    /// When a member was last told to hold new work back.
    refused_at: Option<Duration>,
    pub overloads: Overloads,
    /// When a submission was last passed over because each member was behind, and the spare room full.
    passed_over_for: BTreeMap<MemberId, Duration>,
    /// When each member last had to wait for its share of the archive's backlog.
    held_for_the_store: BTreeMap<MemberId, Duration>,
    /// Until when each member's new work last waited for its quota, or `Duration::MAX` if it still does.
    /// No wait before that is overload.
    held_for_quota: BTreeMap<MemberId, Duration>,
    /// These two include what is in flight.
    quotas: Quotas,
    written: Written,
    retention: Retention,
    pub(super) backlog: Backlog,
}

impl Admission {
    pub(super) fn new(history: &History, retention: Retention) -> Self {
        let mut unread = FlowControl::default();
        unread.set_policy(&history.policy);
        Self {
            queue: FairQueue::default(),
            holdups: BTreeMap::new(),
            unread,
            failure_detector: FailureDetector::default(),
            controllers: Levels::default(),
            stood_at: Some(history.offset()),
            was_overloaded: history.last_mark.as_ref().is_some_and(|(at, mark)| {
                history.offset() < at.plus(RELAPSE_WITHIN) && mark.lasting(*at).next().is_some()
            }),
            levels: Vec::new(),
            queueing: Vec::new(),
            paces: Vec::new(),
            paced_at: Duration::ZERO,
            refused_at: None,
            overloads: Overloads::default(),
            passed_over_for: BTreeMap::new(),
            held_for_the_store: BTreeMap::new(),
            held_for_quota: BTreeMap::new(),
            quotas: history.quotas.clone(),
            written: history.written.clone(),
            retention,
            backlog: Backlog::Clear,
        }
    }

    pub(super) fn open(&mut self, connection: ConnectionId) {
        self.holdups.insert(connection, Holdup::default());
    }

    pub(super) fn forget(&mut self, member: MemberId, connection: ConnectionId) {
        self.holdups.remove(&connection);
        self.queue.remove(member, connection);
    }

    pub(super) fn push(&mut self, waiting: Waiting) {
        self.queue.push(waiting);
    }

    pub(super) fn recall(
        &mut self,
        member: MemberId,
        connection: ConnectionId,
    ) -> Result<Vec<Waiting>, Refusal> {
        let holdup = self.holdups.get_mut(&connection).filter(|it| it.may_recall);
        let holdup = holdup.ok_or(Refusal::OutOfTurn)?;
        (holdup.awaited, holdup.may_recall) = (None, false);
        Ok(self.queue.recall(member, connection))
    }

    pub(super) fn has_read(
        &mut self,
        now: Duration,
        member: MemberId,
        head: Timestamp,
        through: Timestamp,
    ) {
        self.failure_detector.hear(now, member, head.since(through));
        if !self.failure_detector.is_present(member) {
            self.overloads.prolong(now, head, member);
        }
        let reading = self.unread.has_read(now, head.max(through), member, through);
        self.controllers.note_reading(now, member, reading);
        self.queue.release(Some(member));
    }

    /// See [`FlowControl::time_at`].
    pub(super) fn time_at(&self, now: Duration) -> Timestamp {
        self.unread.time_at(now)
    }

    pub(super) fn has_work(&self) -> bool {
        self.has_completions() || (self.backlog == Backlog::Clear && self.queue.has(Lane::NewWork))
    }

    pub(super) fn has_completions(&self) -> bool {
        self.backlog < Backlog::Full && self.queue.has(Lane::Completion)
    }

    pub(super) fn begin_entry(&mut self, now: Duration, time: Timestamp) {
        if let Some(stood_at) = self.stood_at.take() {
            match self.was_overloaded {
                true => self.controllers.inherit_overload(now),
                false => self.controllers.note_stall(now, time.since(stood_at)),
            }
        }
        // Time alone may have made room.
        self.queue.release(None);
        self.unread.begin_entry(now, time);
    }

    /// See [`Overloads::mark`].
    pub(super) fn mark(
        &mut self,
        now: Duration,
        after: Timestamp,
        time: Timestamp,
    ) -> Option<Submission> {
        (self.backlog < Backlog::Full).then(|| self.overloads.mark(now, after, time))?
    }

    pub(super) fn end_entry(&mut self) {
        self.unread.take_held_for_next_entry().for_each(|it| self.queue.release(Some(it)));
    }

    /// Whose turn it is, passing by those that must wait.
    pub(super) fn next(&mut self, now: Duration, place: &Place) -> Option<Turn> {
        while self.backlog < Backlog::Full
            && let Some(waiting) =
                self.queue.pop(place.takes_new_work && self.backlog == Backlog::Clear)
        {
            let (sender, submission) = (waiting.origin.sender, &waiting.submission);
            let written = (&self.written, place.unclosed_weight);
            let is_over =
                |it: &Shares| !it.allow(written, sender, submission.class, submission.weight());
            let lacks_share =
                place.timestamp <= submission.expires_at && place.shares.is_some_and(is_over);
            let awaited = if lacks_share {
                self.held_for_the_store.insert(sender, now);
                Some(MemberId::SEQUENCER)
            } else {
                self.find_room(place, sender, submission).err()
            };
            if submission.class == Class::NewWork {
                self.note_wait(now, &waiting, awaited.filter(|_| !lacks_share));
            }
            // Nothing of its sender's could go in its place, so even an urgent one waits for the share.
            if let Some(awaited) = awaited.filter(|it| lacks_share || may_wait_for(*it, &waiting)) {
                self.queue.hold(waiting, awaited);
                continue;
            }
            let has_room = self.can_be_kept(now, place, sender, submission) && awaited.is_none();
            return Some(Turn { waiting, has_room });
        }
        None
    }

    /// Fails with the reader that the submission must wait for, or with the sequencer if it must wait
    /// for its sender's quota. One that has expired needs no room, since it will be passed over.
    fn find_room(
        &mut self,
        place: &Place,
        sender: MemberId,
        submission: &Submission,
    ) -> Result<(), MemberId> {
        if place.timestamp > submission.expires_at {
            return Ok(());
        }
        if !self.quotas.allows(&charge(place.timestamp, sender, submission), place.policy) {
            return Err(MemberId::SEQUENCER);
        }
        self.unread.admit_to_entry(place.timestamp, sender, submission)
    }

    /// Whether the sequencers can keep it until its recipients have it on their own disks.
    fn can_be_kept(
        &mut self,
        now: Duration,
        place: &Place,
        sender: MemberId,
        submission: &Submission,
    ) -> bool {
        // An envelope for somebody who is no member would never be covered by a backup.
        let is_deliverable = submission.class == Class::Registry
            || submission.parts.iter().all(|(recipient, _)| place.policy.knows(*recipient));
        let (spare, is_present) = (&place.history.spare, |it| self.failure_detector.is_present(it));
        let lacks_room = spare.refuses(self.retention.spare_bytes, sender, submission, is_present);
        if lacks_room && is_deliverable {
            let laggards = spare.laggards(submission, is_present);
            self.passed_over_for.extend(laggards.map(|member| (member, now)));
        }
        is_deliverable && !lacks_room
    }

    /// The first of a member's new work has just been looked at. `awaited` is as [`Self::find_room`] gave it.
    fn note_wait(&mut self, now: Duration, waiting: &Waiting, awaited: Option<MemberId>) {
        let sender = waiting.origin.sender;
        if awaited == Some(MemberId::SEQUENCER) {
            self.held_for_quota.insert(sender, Duration::MAX);
        } else if let Some(until) = self.held_for_quota.get_mut(&sender) {
            *until = now.min(*until);
        }
        if let Some(holdup) = self.holdups.get_mut(&waiting.connection) {
            // Nearly all of a member's work needs itself and the mediator, so none could pass.
            let others = MemberId::FIRST_PARTICIPANT..MemberId::SEQUENCER;
            let since = holdup.awaited.map_or(now, |(_, since)| since);
            let reader = awaited.filter(|it| others.contains(it) && *it != sender);
            holdup.awaited = reader.map(|reader| (reader, since));
        }
    }

    /// The submission whose turn it was has been stamped.
    pub(super) fn count(
        &mut self,
        timestamp: Timestamp,
        sender: MemberId,
        submission: &Submission,
        policy: &Policy,
    ) {
        self.quotas.count(&charge(timestamp, sender, submission), policy);
        self.written.add(sender, submission.weight());
    }

    pub(super) fn set_policy(&mut self, policy: &Policy) {
        self.unread.set_policy(policy);
    }

    /// Returns whether there is news for everybody, which is a reader that has just been given a pace.
    /// The rest rides on heartbeats.
    pub(super) fn review(
        &mut self,
        now: Duration,
        time: Timestamp,
        batching: &mut Batching,
    ) -> bool {
        self.failure_detector.call(now);
        if now < self.paced_at + PACE_EVERY {
            return false;
        }
        self.levels = self.controllers.steer(now);
        batching.set_delay(self.controllers.common_delay());
        self.queueing = self.controllers.queueing().collect();
        let (old, new) = (std::mem::take(&mut self.paces), self.unread.paces(now));
        let is_known = |pace: &RateLimit| old.binary_search_by_key(&pace.reader, |it| it.reader);
        let has_news = new.iter().any(|pace| is_known(pace).is_err());
        (self.paces, self.paced_at) = (new, now);
        let shed = self.levels.iter().map(|level| level.member);
        let whole = (self.backlog != Backlog::Clear).then_some(MemberId::SEQUENCER);
        for member in self.paces.iter().map(|pace| pace.reader).chain(shed).chain(whole) {
            self.overloads.note(now, time..time, member);
        }
        self.overloads.review(now);
        has_news
    }

    /// Whether the connection has nothing to hold back.
    pub(super) fn is_calm_for(&self, connection: ConnectionId) -> bool {
        self.paces.is_empty()
            && self.levels.is_empty()
            && self.backlog == Backlog::Clear
            && !self.holdups.get(&connection).is_some_and(|it| it.is_paused)
    }

    /// Those parts of the connection's next status that say what it should hold back.
    pub(super) fn advise(
        &mut self,
        now: Duration,
        time: Timestamp,
        connection: ConnectionId,
        member: MemberId,
        stamping: &Stamping,
    ) -> Status {
        let (holdup, tip) =
            (self.holdups.entry(connection).or_default(), stamping.last_timestamp());
        self.overloads.add_reader(now, member);
        let held_for_quota = self.held_for_quota.get(&member).copied().unwrap_or_default();
        let waiting_since = self.queue.oldest_starts(member).map(|it| it.since.max(held_for_quota));
        let limited = BTreeMap::from_iter(self.unread.limits(now, member));
        let lags =
            |reader| limited.contains_key(&reader) || !self.failure_detector.is_present(reader);
        let blocked_by =
            holdup.awaited.filter(|(it, since)| lags(*it) || now >= *since + BLOCKED_AFTER);
        // The member is about to end that wait, so its work for other readers need not be turned away.
        let grace = if blocked_by.is_some() { PATIENCE } else { Duration::ZERO };
        let has_quota = |member| self.held_for_quota.get(&member) != Some(&Duration::MAX);
        let is_short = waiting_since.is_some() && self.queue.count_starts(has_quota) < SHORT_LINE;
        let until = if is_short { stamping.stamped_at() } else { now };
        let has_waited =
            |span| waiting_since.is_some_and(|since| until.saturating_sub(since) >= span + grace);
        let mut paces = self.paces.clone();
        for (&reader, &per_s) in &limited {
            match paces.binary_search_by_key(&reader, |it| it.reader) {
                Ok(index) => paces[index].per_s = paces[index].per_s.min(per_s),
                Err(index) => paces.insert(index, RateLimit { reader, per_s, is_swamped: true }),
            }
        }
        for pace in &mut paces {
            pace.is_swamped &= !self.controllers.has_in_hand(now, pace.reader);
        }
        holdup.may_recall |= blocked_by.is_some();
        holdup.laggards.extend(blocked_by.map(|(reader, _)| reader));
        let mut credits = Vec::new();
        holdup.laggards.retain(|reader| {
            let credit = self.unread.credit(tip, member, *reader);
            let is_kept = lags(*reader) || credit.envelopes == 0 || credit.bytes == 0;
            credits.extend(is_kept.then_some(credit));
            is_kept
        });
        if has_waited(SHED_AFTER) {
            self.overloads.note(now, time..time, member);
        }
        let busy = self.unread.busy_for(member).chain(self.queueing.iter().copied());
        let paused = Vec::from_iter(busy.filter(|it| self.failure_detector.is_present(*it)));
        holdup.is_paused = !paused.is_empty();
        let shedding = self.backlog != Backlog::Clear
            || has_waited(SHED_AFTER) && !self.controllers.has_in_hand(now, member);
        if shedding || !paces.is_empty() || !self.levels.is_empty() || holdup.is_paused {
            self.refused_at = Some(now);
        }
        Status {
            paused,
            shedding,
            is_holding: has_waited(HOLDING_AFTER),
            levels: self.levels.clone(),
            paces,
            credits,
            is_blocked: blocked_by.is_some(),
            usage: self.quotas.usage(tip, member, stamping.policy()),
            ..Status::default()
        }
    }

    /// Whether it has lately had members turn work away.
    pub fn is_refusing(&self, now: Duration) -> bool {
        self.refused_at.is_some_and(|at| now < at + REFUSING_FOR)
    }

    /// The members for whose sake it has lately passed submissions over.
    pub fn laggards(&self, now: Duration) -> Vec<MemberId> {
        let recent = self.passed_over_for.iter().filter(|(_, at)| now < **at + LAGGARD_NAMED_FOR);
        recent.map(|(member, _)| *member).collect()
    }

    /// The members that have lately filled their [shares](Shares).
    pub fn held_for_the_store(&self, now: Duration) -> Vec<MemberId> {
        let recent = self.held_for_the_store.iter().filter(|(_, at)| now < **at + HELD_NAMED_FOR);
        recent.map(|(member, _)| *member).collect()
    }

    /// See [`Quotas::running_low`].
    pub(super) fn running_low(&self, time: Timestamp, policy: &Policy) -> Vec<MemberId> {
        self.quotas.running_low(time, policy)
    }
}

/// An urgent submission waits only for what is its sender's own, or another member could hold up all
/// that are behind it. One that names another is passed over instead, and its sender tells that one later.
fn may_wait_for(awaited: MemberId, Waiting { origin, submission, .. }: &Waiting) -> bool {
    submission.class != Class::Urgent
        || awaited == origin.sender
        || matches!(submission.parts[..], [(to, _)] if to == origin.sender)
}

fn charge(timestamp: Timestamp, sender: MemberId, submission: &Submission) -> Charge<'_, Bytes> {
    let Submission { class, common, parts, .. } = submission;
    Charge { timestamp, sender, class: *class, common, parts }
}
