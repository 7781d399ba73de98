//! One term of leadership: taking submissions in, stamping them, and reporting back.
//!
//! **Invariant.** In any log, timestamps strictly increase, no submission is later than its expiry,
//! none lacks its premise, and no tag is there twice in one window. It holds because a leader stamps
//! nothing until it has applied its whole log, so that the committed history and its own proposals are all that can
//! precede a new entry. A submission is reported settled only once the entry that took it, or
//! passed it over, is committed: so is then whatever it lost to.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use stream::wire::{
    Lane, Level, REPORT_SETTLED_EVERY, RateLimit, Refusal, Reply, Role, Status, WINDOW_WEIGHT,
};
use stream::{Amendment, Class, MemberId, Policy, Position, Premise, Submission, Timestamp};

use crate::Retention;
use crate::archive::PrunedThrough;
use crate::entry::{Draft, Footer, Origin, Reached, Stamp, Tagged};
use crate::quotas::{Charge, Quotas};
use crate::replica::HEARTBEAT;
use crate::replica::archiving::Backlog;
use crate::replica::delivery::connections::{ConnectionId, Connections};
use crate::replica::flow_control::delays::Delays;
use crate::replica::flow_control::failure_detector::FailureDetector;
use crate::replica::flow_control::levels::Levels;
use crate::replica::flow_control::overloads::Overloads;
use crate::replica::flow_control::shares::{Shares, Written};
use crate::replica::flow_control::{FlowControl, PATIENCE};
use crate::replica::history::History;
use crate::replica::ordering::batching::Batching;
use crate::replica::ordering::dedup::DedupKeys;
use crate::replica::ordering::fair::{FairQueue, Waiting};
use crate::replica::ordering::log_ends::LogEnds;
use crate::replica::ordering::previews::Previews;
use crate::replica::ordering::resends::Resends;
use crate::replica::ordering::twins::Twins;

/// What arrives while this many entries are uncommitted shares the next one.
const EAGER_ENTRIES: usize = 3;
/// Or those would leave with one submission each, and all that came next would wait for them.
const EAGER_SPACING: Duration = Duration::from_micros(900);
/// Between sites, those three leave together, and all else would wait a round trip for them. So more
/// may follow, this far apart.
const ENTRY_SPACING: Duration = Duration::from_millis(5);
pub const MAX_ENTRIES_IN_FLIGHT: usize = 24;
/// Over the time that a commit takes, this is the most that the log can carry: 50,000 instructed trades a
/// second while that stays under 50 ms.
const MAX_WEIGHT_IN_FLIGHT: usize = 12 << 20;
const MAX_ENTRY_WEIGHT: usize = 512 << 10;
/// Members' requests gather for at least and at most this long. The votes among them are then stamped and previewed.
const INTAKE_PERIOD: (Duration, Duration) = (Duration::from_micros(250), Duration::from_millis(1));
/// They may take this much of the next entry, so that a flood of them leaves room for new work.
const MAX_EARLY_WEIGHT: usize = MAX_ENTRY_WEIGHT / 4;
/// An entry's timestamps run on from its first. So it takes nothing more once those would be this old.
const LONGEST_OPEN: Duration = Duration::from_millis(15);
const IDLE_ENTRY_EVERY: Duration = Duration::from_millis(50);
/// A member whose new work has waited this long is told to send no more.
const SHED_AFTER: Duration = Duration::from_millis(250);
/// While less new work than this is waiting, a pause between two entries is no overload, however long.
const SHORT_LINE: usize = 128;
/// A member whose new work has waited this long is told to send no faster than it is taken.
const HOLDING_AFTER: Duration = Duration::from_millis(25);
/// A reader that has had no room for one submission for this long gives its sender credit from then on.
const BLOCKED_AFTER: Duration = Duration::from_millis(100);
/// A member that has just reported is awake, so that a status then costs it little. It gets one in
/// answer once the last is this old.
const ANSWER_AFTER: Duration = Duration::from_millis(100);
/// For a member that has sent no new work, and has not been answered. It is longer than between a
/// quiet member's reports, and under half of its patience.
const QUIET_HEARTBEAT: Duration = Duration::from_millis(170);
/// Bounds how often readers can make the leader tell everybody.
const PACE_EVERY: Duration = Duration::from_millis(50);
const REFUSING_FOR: Duration = Duration::from_secs(1);
/// Long enough for a monitor to see the alarm that one submission has raised.
const LAGGARD_NAMED_FOR: Duration = Duration::from_secs(30);
/// A member that writes too much for the store is held at nearly every entry, so this alarm need not linger.
const HELD_NAMED_FOR: Duration = Duration::from_secs(5);
/// A mediator that is further behind than this has no use for previews.
const PREVIEW_WITHIN: Duration = Duration::from_millis(400);

/// A member reports many times a second. If it falls quiet, it may still hear us and suspect nothing,
/// so we hang up: it then either gets through on a new connection, or says that it cannot.
const HANG_UP_AFTER: Duration = Duration::from_secs(2);

/// The far end of a member's [`stream::Outbox`].
struct MemberSession {
    member: MemberId,
    outbox: u64,
    settled: [u64; 3],
    /// See [`Status::passed_over`].
    passed_over: u64,
    unsettled_weight: [usize; 3],
    unreported_weight: usize,
    unreported_new_work: usize,
    reported_at: Duration,
    /// When the member was last heard, once it has said how far it has read.
    heard_at: Option<Duration>,
    /// How far behind the head that was.
    lag: Duration,
    /// The last edition of the [`FailureDetector`] that it was sent.
    edition: u64,
    /// The reader for which its first new work waits, and since when.
    awaited: Option<(MemberId, Duration)>,
    /// The readers for which it is told its credit.
    laggards: BTreeSet<MemberId>,
    /// It has been told that it is blocked since its last recall. So answers to those are as few as statuses.
    may_recall: bool,
    /// Its last status paused some reader.
    is_paused: bool,
    wants_log_ends: bool,
}

impl MemberSession {
    fn is_report_due(&self) -> bool {
        self.unreported_weight >= WINDOW_WEIGHT / 4
            || self.unreported_new_work >= REPORT_SETTLED_EVERY
    }
}

/// The entry in the making.
struct OpenEntry {
    draft: Draft,
    weight: usize,
    settles: Vec<(ConnectionId, Lane, usize)>,
}

struct Proposal {
    index: u64,
    at: Duration,
    weight: usize,
    settles: Vec<(ConnectionId, Lane, usize)>,
}

pub struct Leader {
    pub term: u64,
    pub delays: Delays,
    failure_detector: FailureDetector,
    member_sessions: BTreeMap<ConnectionId, MemberSession>,
    twins: Twins,
    /// Those whose reports are due an answer, or whose roles have changed.
    unanswered: BTreeSet<ConnectionId>,
    queue: FairQueue,
    unread: FlowControl,
    pub controllers: Levels,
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
    batching: Batching,
    open: Option<OpenEntry>,
    previewed_at: Duration,
    in_flight: VecDeque<Proposal>,
    tags_in_flight: DedupKeys,
    previews: Previews,
    /// These four include what is in flight.
    resends: Resends,
    policy: Policy,
    quotas: Quotas,
    written: Written,
    tip: Stamp,
    retention: Retention,
    open_segment_weight: usize,
    open_segment_began_at: Option<Timestamp>,
    /// See [`Status::archived_through`].
    pub archived_through: Timestamp,
    /// See [`Status::pruned_through`].
    pub pruned_through: PrunedThrough,
    pub log_ends: LogEnds,
    idle_entry_at: Duration,
    backlog: Backlog,
    /// Changes to the registry that a resumed log had lost, and has yet to order again.
    replay: VecDeque<Submission>,
    /// The offset of the last of them that it has ordered.
    replayed_at: Timestamp,
}

impl Leader {
    /// `history` must have applied the whole of this leader's log, and `tip` is its head in a new epoch.
    pub fn new(term: u64, tip: Stamp, history: &History, retention: Retention) -> Self {
        let mut unread = FlowControl::default();
        unread.set_policy(&history.policy);
        Self {
            term,
            delays: Delays::default(),
            failure_detector: FailureDetector::default(),
            member_sessions: BTreeMap::new(),
            twins: Twins::default(),
            unanswered: BTreeSet::new(),
            queue: FairQueue::default(),
            unread,
            controllers: Levels::default(),
            levels: Vec::new(),
            queueing: Vec::new(),
            paces: Vec::new(),
            paced_at: Duration::ZERO,
            refused_at: None,
            overloads: Overloads::default(),
            passed_over_for: BTreeMap::new(),
            held_for_the_store: BTreeMap::new(),
            held_for_quota: BTreeMap::new(),
            batching: Batching::default(),
            open: None,
            previewed_at: Duration::ZERO,
            in_flight: VecDeque::new(),
            tags_in_flight: DedupKeys::default(),
            previews: Previews::default(),
            resends: history.resends.clone(),
            policy: history.policy.clone(),
            quotas: history.quotas.clone(),
            written: history.written.clone(),
            tip,
            retention,
            open_segment_weight: history.open.weight(),
            open_segment_began_at: history.open.began_at(),
            archived_through: Timestamp::ZERO,
            pruned_through: PrunedThrough::default(),
            log_ends: LogEnds::default(),
            idle_entry_at: Duration::ZERO,
            backlog: Backlog::Clear,
            replay: VecDeque::new(),
            replayed_at: Timestamp::ZERO,
        }
    }

    /// See [`Request::Replay`](stream::wire::Request::Replay).
    pub fn begin_with(&mut self, changes: &[Submission]) {
        self.replay = changes.iter().cloned().map(Submission::replayed).collect();
    }

    /// Until those changes have shut out whom they should, no outbox may be welcomed.
    pub fn is_replaying(&self, history: &History) -> bool {
        !self.replay.is_empty() || history.offset() < self.replayed_at
    }

    fn replay_next(&mut self, draft: &mut Draft) {
        let timestamp = draft.next_timestamp();
        while !draft.is_ended()
            && let Some(change) = self.replay.pop_front()
        {
            if change.class == Class::Registry
                && self.policy.charter.admits_whole(&change, timestamp)
            {
                self.policy.amend(&change);
                draft.push(Origin::of_own_change(timestamp), &change);
                self.replayed_at = timestamp;
            }
        }
    }

    /// Whether what a member has read is all on this leader's log. A follower's reader may have read
    /// entries of this epoch that `history` has yet to apply.
    pub fn builds_on(&self, read: Position, history: &History) -> bool {
        read.epoch == self.tip.position.epoch || history.contains(read)
    }

    /// An envelope of its own epoch is one that it has previewed itself, and so is on its log.
    fn has_premise(&self, premise: Premise, history: &History) -> bool {
        premise.epoch == self.tip.position.epoch || history.has_premise(premise)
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
        let (settled, unsettled_weight) = Default::default();
        let member_session = MemberSession {
            member,
            outbox,
            settled,
            passed_over: 0,
            unsettled_weight,
            unreported_weight: 0,
            unreported_new_work: 0,
            reported_at: now,
            heard_at: None,
            lag: Duration::ZERO,
            edition: 0,
            awaited: None,
            laggards: BTreeSet::new(),
            may_recall: false,
            is_paused: false,
            wants_log_ends: false,
        };
        self.member_sessions.insert(connection, member_session);
        self.report(now, connection, time, connections);
    }

    pub fn has(&self, connection: ConnectionId) -> bool {
        self.member_sessions.contains_key(&connection)
    }

    /// Once for each of its nodes that has a session.
    pub fn members(&self) -> impl Iterator<Item = MemberId> {
        self.member_sessions.values().map(|session| session.member)
    }

    /// On a slow line, a member's reports wait behind its submissions.
    pub fn note_bytes(&mut self, now: Duration, connection: ConnectionId) {
        if let Some(member_session) = self.member_sessions.get_mut(&connection) {
            member_session.heard_at = member_session.heard_at.and(Some(now));
        }
    }

    /// The queues of a replica that is behind hold up no trade, since its twin votes and sends.
    pub fn is_behind(&self, member: MemberId, connection: ConnectionId) -> bool {
        self.twins.role(member, connection) == Role::Behind
    }

    /// What it had queued goes too. The member sends it again on its next connection.
    pub fn forget(&mut self, connection: ConnectionId) {
        if let Some(member_session) = self.member_sessions.remove(&connection) {
            self.queue.remove(member_session.member, connection);
            self.unanswered.remove(&connection);
            self.unanswered.extend(self.twins.forget(member_session.member, connection));
            self.previews.forget(connection);
        }
    }

    pub fn resign(self, successor: Option<u8>, connections: &mut Connections) {
        for connection in self.member_sessions.into_keys() {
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
        let member_session = self.member_sessions.get_mut(&connection).ok_or(Refusal::OutOfTurn)?;
        submission.check(member_session.member)?;
        // Signatures are dear to check, so a forgery costs its sender the connection. A change that
        // has been overtaken or has expired is no forgery, and is passed over in its turn.
        let charter = &self.policy.charter;
        if member_session.member == MemberId::GOVERNANCE
            && Amendment::decode(&submission.common).is_none_or(|it| charter.is_followed_by(&it))
            && !charter.admits_whole(&submission, Timestamp::ZERO)
        {
            return Err(Refusal::NotGovernance);
        }
        let unsettled_weight =
            &mut member_session.unsettled_weight[Lane::from(submission.class) as usize];
        if *unsettled_weight >= WINDOW_WEIGHT {
            return Err(Refusal::WindowExceeded);
        }
        *unsettled_weight += submission.weight();
        let origin =
            Origin { sender: member_session.member, outbox: member_session.outbox, number };
        if let Some(premise) = premise {
            self.previews
                .note_answer(connection, self.unread.time_at(now).since(premise.timestamp));
        }
        self.queue.push(Waiting { connection, origin, since: now, premise, submission });
        Ok(())
    }

    /// The answer follows the next status, so that no member can pile answers up.
    pub fn ask_for_log_ends(&mut self, connection: ConnectionId) {
        self.member_sessions.entry(connection).and_modify(|it| it.wants_log_ends = true);
    }

    pub fn recall(
        &mut self,
        connection: ConnectionId,
        connections: &mut Connections,
    ) -> Result<(), Refusal> {
        let member_session = self.member_sessions.get_mut(&connection).filter(|it| it.may_recall);
        let member_session = member_session.ok_or(Refusal::OutOfTurn)?;
        let recalled = self.queue.recall(member_session.member, connection);
        let weight: usize = recalled.iter().map(|it| it.submission.weight()).sum();
        member_session.unsettled_weight[Lane::NewWork as usize] -= weight;
        (member_session.awaited, member_session.may_recall) = (None, false);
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
        let Some(member_session) = self.member_sessions.get_mut(&connection) else { return };
        (member_session.heard_at, member_session.lag) = (Some(now), head.since(through));
        self.unanswered
            .extend((now >= member_session.reported_at + ANSWER_AFTER).then_some(connection));
        let former =
            self.twins.note_report(now, member_session.member, connection, member_session.lag);
        self.unanswered.extend(former.into_iter().flat_map(|it| [it, connection]));
        self.failure_detector.hear(now, member_session.member, member_session.lag);
        if !self.failure_detector.is_present(member_session.member) {
            self.overloads.prolong(now, head, member_session.member);
        }
        // A follower's reader may have read what this leader does not yet know to be committed.
        let through = through.min(self.tip.position.offset);
        let reading = self.unread.has_read(now, head.max(through), member_session.member, through);
        self.controllers.note_reading(now, member_session.member, reading);
        self.queue.release(Some(member_session.member));
    }

    pub fn wants_entry(&mut self, now: Duration, backlog: Backlog) -> bool {
        self.backlog = backlog;
        let has_work = self.open.is_some()
            || (backlog < Backlog::Full && self.queue.has(Lane::Completion))
            || (backlog == Backlog::Clear && self.queue.has(Lane::NewWork));
        let was_full = self.in_flight.back().is_some_and(|it| it.weight >= MAX_ENTRY_WEIGHT);
        let has_work = has_work && (was_full || self.batching.is_entry_due(now));
        let is_after =
            |spacing| was_full || self.in_flight.back().is_none_or(|it| now >= it.at + spacing);
        match self.in_flight.len() {
            0 => has_work || now >= self.idle_entry_at,
            1..EAGER_ENTRIES => (has_work && is_after(EAGER_SPACING)) || now >= self.idle_entry_at,
            _ => has_work && is_after(ENTRY_SPACING) && self.has_room_in_flight(),
        }
    }

    /// This is a small part of the time between two entries.
    pub fn intake_period(&self) -> Duration {
        let is_far = self.controllers.fastest_commit() >= ENTRY_SPACING;
        let spacing = if is_far { ENTRY_SPACING } else { EAGER_SPACING };
        (spacing.max(self.batching.entry_gap()) / 4).clamp(INTAKE_PERIOD.0, INTAKE_PERIOD.1)
    }

    /// No entry is opened without room, or its timestamps would grow old while it waited for some.
    fn has_room_in_flight(&self) -> bool {
        self.in_flight.len() < MAX_ENTRIES_IN_FLIGHT
            && self.in_flight.iter().map(|entry| entry.weight).sum::<usize>() < MAX_WEIGHT_IN_FLIGHT
    }

    /// Whether it has lately had members turn work away.
    pub fn is_refusing(&self, now: Duration) -> bool {
        self.refused_at.is_some_and(|at| now < at + REFUSING_FOR)
    }

    /// For the entries that it opens from now on to say.
    pub fn note_decided(&mut self, index: u64) {
        self.tip.footer = Footer::new(index, self.tip.footer.closes_segment());
    }

    pub fn last_timestamp(&self) -> Timestamp {
        self.tip.position.offset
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
    pub fn running_low(&self) -> Vec<MemberId> {
        self.quotas.running_low(self.last_timestamp(), &self.policy)
    }

    /// The data of the entry at `index`, made of whatever is waiting.
    pub fn stamp(
        &mut self,
        now: Duration,
        time: Timestamp,
        index: u64,
        history: &History,
        shares: Option<Shares>,
        connections: &mut Connections,
    ) -> Vec<u8> {
        let mut entry = self.open_entry(now, time, history, connections);
        if time.since(entry.draft.next_timestamp()) < LONGEST_OPEN {
            self.fill(&mut entry, Lane::NewWork, now, history, shares);
        }
        self.send_previews(now, connections);
        self.close_entry(entry, now, time, index)
    }

    /// Stamps the votes that are waiting while no entry is due, and previews them. Their verdicts can then
    /// share the next entry with them, which saves a trade the wait for a further one.
    pub fn stamp_votes(
        &mut self,
        now: Duration,
        time: Timestamp,
        history: &History,
        shares: Option<Shares>,
        connections: &mut Connections,
    ) {
        let is_fresh = |it: &OpenEntry| time.since(it.draft.next_timestamp()) < LONGEST_OPEN;
        if self.previews.has_readers()
            && self.queue.has(Lane::Completion)
            && self.backlog < Backlog::Full
            && now >= self.previewed_at + self.intake_period() * 2 / 3
            && self.open.as_ref().is_none_or(is_fresh)
            && self.has_room_in_flight()
        {
            let mut entry = self.open_entry(now, time, history, connections);
            self.fill(&mut entry, Lane::Completion, now, history, shares);
            self.send_previews(now, connections);
            self.open = Some(entry);
        }
    }

    fn send_previews(&mut self, now: Duration, connections: &mut Connections) {
        self.previews.send(self.tip.position.epoch, connections);
        self.previewed_at = now;
    }

    /// Takes the entry that is open, or begins the next.
    fn open_entry(
        &mut self,
        now: Duration,
        time: Timestamp,
        history: &History,
        connections: &Connections,
    ) -> OpenEntry {
        if let Some(entry) = self.open.take() {
            return entry;
        }
        // Time alone may have made room.
        self.queue.release(None);
        self.unread.begin_entry(now, time);
        self.choose_previews(history, connections);
        if self.tip.resumed.at <= self.archived_through {
            self.tip.recorded_order_at = self.tip.resumed.at;
        }
        let mut draft = Draft::new(self.tip, time);
        draft
            .reserve(self.in_flight.back().map_or(0, |last| 2 * last.weight).min(MAX_ENTRY_WEIGHT));
        if self.backlog < Backlog::Full
            && let Some(mark) =
                self.overloads.mark(now, self.last_timestamp(), draft.next_timestamp())
        {
            draft.push(Origin { sender: MemberId::SEQUENCER, outbox: 0, number: 0 }, &mark);
        }
        // The first entry of an epoch holds no submission of a member or of governance.
        if self.tip.position.offset > history.offset()
            || self.tip.epoch_count == history.head.epoch_count
        {
            self.replay_next(&mut draft);
        }
        OpenEntry { draft, weight: 0, settles: Vec::new() }
    }

    /// Stamps what is waiting, which includes new work only if that is the `last` lane to be served.
    fn fill(
        &mut self,
        OpenEntry { draft, weight: taken_weight, settles }: &mut OpenEntry,
        last: Lane,
        now: Duration,
        history: &History,
        shares: Option<Shares>,
    ) {
        let takes_all = last == Lane::NewWork;
        let max_weight = if takes_all { MAX_ENTRY_WEIGHT } else { MAX_EARLY_WEIGHT };
        let unclosed_weight =
            history.open.weight() + self.in_flight.iter().map(|it| it.weight).sum::<usize>();
        while self.backlog < Backlog::Full
            && *taken_weight < max_weight
            && !draft.is_ended()
            && let Some(waiting) = self.queue.pop(takes_all && self.backlog == Backlog::Clear)
        {
            let (timestamp, sender) = (draft.next_timestamp(), waiting.origin.sender);
            let Submission { class, expires_at, .. } = waiting.submission;
            let (written, weight) =
                ((&self.written, unclosed_weight + *taken_weight), waiting.submission.weight());
            let is_over = |shares: &Shares| !shares.allow(written, sender, class, weight);
            let lacks_share = timestamp <= expires_at && shares.as_ref().is_some_and(is_over);
            let awaited = if lacks_share {
                self.held_for_the_store.insert(sender, now);
                Some(MemberId::SEQUENCER)
            } else {
                self.find_room(timestamp, sender, &waiting.submission).err()
            };
            if class == Class::NewWork {
                self.note_wait(now, &waiting, awaited.filter(|_| !lacks_share));
            }
            // Nothing of its sender's could go in its place, so even an urgent one waits for the share.
            if let Some(awaited) = awaited.filter(|it| lacks_share || may_wait_for(*it, &waiting)) {
                self.queue.hold(waiting, awaited);
                continue;
            }
            let Waiting { connection, origin, premise, submission, .. } = waiting;
            settles.push((connection, class.into(), weight));
            *taken_weight += weight;
            let tagged = submission.once.map(|tag| Tagged { timestamp, sender, tag });
            let is_second = |it| history.tags.forbids(it) || self.tags_in_flight.forbids(it);
            // An envelope for somebody who is no member would never be covered by a backup.
            let is_deliverable = class == Class::Registry
                || submission.parts.iter().all(|(recipient, _)| self.policy.knows(*recipient));
            let (room, is_present) =
                (self.retention.spare_bytes, |it| self.failure_detector.is_present(it));
            let lacks_room = history.spare.refuses(room, sender, &submission, is_present);
            if lacks_room && is_deliverable {
                let laggards = history.spare.laggards(&submission, is_present);
                self.passed_over_for.extend(laggards.map(|member| (member, now)));
            }
            let is_in_vain = timestamp > expires_at || tagged.is_some_and(is_second);
            if !is_in_vain
                && awaited.is_none()
                && is_deliverable
                && premise.is_none_or(|it| self.has_premise(it, history))
                && (sender != MemberId::GOVERNANCE
                    || self.policy.charter.admits_whole(&submission, timestamp))
                && !lacks_room
                && !self.resends.is_repeat(origin, class)
            {
                self.resends.insert(Reached { timestamp, origin, class });
                tagged.into_iter().for_each(|tagged| self.tags_in_flight.insert(tagged));
                self.quotas.count(&charge(timestamp, sender, &submission), &self.policy);
                self.written.add(sender, weight);
                if class == Class::Registry {
                    self.policy.amend(&submission);
                    self.unread.set_policy(&self.policy);
                }
                draft.push(origin, &submission);
                self.previews.push(timestamp, sender, &submission);
            } else if class == Class::NewWork && tagged.is_some() && !is_in_vain {
                self.member_sessions.entry(connection).and_modify(|it| it.passed_over += 1);
            }
        }
    }

    fn close_entry(
        &mut self,
        entry: OpenEntry,
        now: Duration,
        time: Timestamp,
        index: u64,
    ) -> Vec<u8> {
        let OpenEntry { draft, weight, settles } = entry;
        self.in_flight.push_back(Proposal { index, at: now, weight, settles });
        self.idle_entry_at = now + IDLE_ENTRY_EVERY;
        self.open_segment_weight += draft.weight;
        let span = time.since(*self.open_segment_began_at.get_or_insert(time));
        // A change to the registry is archived at once, so that no loss of disks can undo it.
        let closes_segment = draft.is_ended()
            || self.open_segment_weight >= self.retention.segment_bytes
            || span >= Duration::from_millis(self.retention.segment_ms);
        if closes_segment {
            (self.open_segment_weight, self.open_segment_began_at) = (0, None);
            self.resends.forget_idle(time);
        }
        let data;
        (self.tip, data) = draft.finish(closes_segment);
        self.batching.note_entry(now, data.len());
        self.unread.take_held_for_next_entry().for_each(|it| self.queue.release(Some(it)));
        data
    }

    /// The first of a member's new work has just been looked at. `awaited` is as [`Self::find_room`] gave it.
    fn note_wait(&mut self, now: Duration, waiting: &Waiting, awaited: Option<MemberId>) {
        let sender = waiting.origin.sender;
        if awaited == Some(MemberId::SEQUENCER) {
            self.held_for_quota.insert(sender, Duration::MAX);
        } else if let Some(until) = self.held_for_quota.get_mut(&sender) {
            *until = now.min(*until);
        }
        if let Some(member_session) = self.member_sessions.get_mut(&waiting.connection) {
            // Nearly all of a member's work needs itself and the mediator, so none could pass.
            let others = MemberId::FIRST_PARTICIPANT..MemberId::SEQUENCER;
            let since = member_session.awaited.map_or(now, |(_, since)| since);
            let reader = awaited.filter(|it| others.contains(it) && *it != sender);
            member_session.awaited = reader.map(|reader| (reader, since));
        }
    }

    fn choose_previews(&mut self, history: &History, connections: &Connections) {
        let is_open = self.tip.registry_count == history.head.registry_count;
        let keeps_up = |connection: &ConnectionId| {
            self.member_sessions
                .get(connection)
                .is_some_and(|member_session| member_session.lag < PREVIEW_WITHIN)
                && connections.has_room(*connection)
        };
        let readers = connections.of(MemberId::MEDIATOR).filter(|it| is_open && keeps_up(it));
        self.previews.begin_entry(self.tip.position.offset, readers.collect());
    }

    /// Fails with the reader that the submission must wait for, or with the sequencer if it must wait
    /// for its sender's quota. One that has expired needs no room, since it will be passed over.
    fn find_room(
        &mut self,
        timestamp: Timestamp,
        sender: MemberId,
        submission: &Submission,
    ) -> Result<(), MemberId> {
        if timestamp > submission.expires_at {
            return Ok(());
        }
        if !self.quotas.allows(&charge(timestamp, sender, submission), &self.policy) {
            return Err(MemberId::SEQUENCER);
        }
        self.unread.admit_to_entry(timestamp, sender, submission)
    }

    /// Only while still leading in this term: else other entries may have taken these indices.
    pub fn settle(&mut self, now: Duration, history: &History, connections: &mut Connections) {
        self.tags_in_flight.forget_through(history.offset());
        let done = self.in_flight.partition_point(|entry| entry.index <= history.applied_index);
        self.in_flight.range(..done).for_each(|it| self.controllers.note_commit(now - it.at));
        let mut due = Vec::new();
        for (connection, lane, weight) in self.in_flight.drain(..done).flat_map(|it| it.settles) {
            let Some(member_session) = self.member_sessions.get_mut(&connection) else { continue };
            member_session.settled[lane as usize] += 1;
            member_session.unsettled_weight[lane as usize] -= weight;
            // Nobody waits for a report until its window is nearly used, so most ride on heartbeats.
            let was_due = member_session.is_report_due();
            member_session.unreported_weight += weight;
            member_session.unreported_new_work += usize::from(lane == Lane::NewWork);
            if !was_due && member_session.is_report_due() {
                due.push(connection);
            }
        }
        due.into_iter().for_each(|it| self.report(now, it, history.offset(), connections));
    }

    pub fn heartbeat(&mut self, now: Duration, time: Timestamp, connections: &mut Connections) {
        self.failure_detector.call(now);
        // A reader that has just been given a pace is news. The rest rides on heartbeats.
        let mut has_news = false;
        if now >= self.paced_at + PACE_EVERY {
            self.levels = self.controllers.steer(now);
            self.batching.set_delay(self.controllers.common_delay());
            self.queueing = self.controllers.queueing().collect();
            let (old, new) = (std::mem::take(&mut self.paces), self.unread.paces(now));
            let is_known =
                |pace: &RateLimit| old.binary_search_by_key(&pace.reader, |it| it.reader);
            has_news = new.iter().any(|pace| is_known(pace).is_err());
            (self.paces, self.paced_at) = (new, now);
            let shed = self.levels.iter().map(|level| level.member);
            let whole = (self.backlog != Backlog::Clear).then_some(MemberId::SEQUENCER);
            for member in self.paces.iter().map(|pace| pace.reader).chain(shed).chain(whole) {
                self.overloads.note(now, time..time, member);
            }
            self.overloads.review(now);
        }
        for (connection, member_session) in &self.member_sessions {
            if member_session.heard_at.is_some_and(|heard_at| now >= heard_at + HANG_UP_AFTER) {
                connections.close(*connection);
            }
        }
        let is_calm =
            self.paces.is_empty() && self.levels.is_empty() && self.backlog == Backlog::Clear;
        let due = self.member_sessions.iter().filter(|(_, member_session)| {
            let is_quiet = member_session.unreported_new_work == 0
                && member_session.unsettled_weight[Lane::NewWork as usize] == 0;
            let every = if is_quiet && is_calm && !member_session.is_paused {
                QUIET_HEARTBEAT
            } else {
                HEARTBEAT
            };
            has_news
                || now >= member_session.reported_at + every
                || member_session.edition < self.failure_detector.edition()
        });
        for connection in due.map(|(connection, _)| *connection).collect::<Vec<_>>() {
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
        while let Some(connection) = self.unanswered.pop_first() {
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
        self.unanswered.remove(&connection);
        let member_session =
            self.member_sessions.get_mut(&connection).filter(|_| connections.has_room(connection));
        let Some(member_session) = member_session else { return };
        (
            member_session.reported_at,
            member_session.unreported_weight,
            member_session.unreported_new_work,
        ) = (now, 0, 0);
        self.overloads.add_reader(now, member_session.member);
        let held_for_quota =
            self.held_for_quota.get(&member_session.member).copied().unwrap_or_default();
        let waiting_since =
            self.queue.oldest_starts(member_session.member).map(|it| it.since.max(held_for_quota));
        let limited = BTreeMap::from_iter(self.unread.limits(now, member_session.member));
        let lags =
            |reader| limited.contains_key(&reader) || !self.failure_detector.is_present(reader);
        let blocked_by =
            member_session.awaited.filter(|(it, since)| lags(*it) || now >= *since + BLOCKED_AFTER);
        // The member is about to end that wait, so its work for other readers need not be turned away.
        let grace = if blocked_by.is_some() { PATIENCE } else { Duration::ZERO };
        let stamped_at = self.idle_entry_at.saturating_sub(IDLE_ENTRY_EVERY);
        let has_quota = |member| self.held_for_quota.get(&member) != Some(&Duration::MAX);
        let is_short = waiting_since.is_some() && self.queue.count_starts(has_quota) < SHORT_LINE;
        let until = if is_short { stamped_at } else { now };
        let has_waited =
            |span| waiting_since.is_some_and(|since| until.saturating_sub(since) >= span + grace);
        let mut paces = self.paces.clone();
        for (&reader, &per_s) in &limited {
            match paces.binary_search_by_key(&reader, |it| it.reader) {
                Ok(index) => paces[index].per_s = paces[index].per_s.min(per_s),
                Err(index) => paces.insert(index, RateLimit { reader, per_s, is_swamped: true }),
            }
        }
        member_session.may_recall |= blocked_by.is_some();
        member_session.laggards.extend(blocked_by.map(|(reader, _)| reader));
        let mut credits = Vec::new();
        member_session.laggards.retain(|reader| {
            let credit =
                self.unread.credit(self.tip.position.offset, member_session.member, *reader);
            let is_kept = lags(*reader) || credit.envelopes == 0 || credit.bytes == 0;
            credits.extend(is_kept.then_some(credit));
            is_kept
        });
        let usage =
            self.quotas.usage(self.tip.position.offset, member_session.member, &self.policy);
        if has_waited(SHED_AFTER) {
            self.overloads.note(now, time..time, member_session.member);
        }
        let busy = self.unread.busy_for(member_session.member).chain(self.queueing.iter().copied());
        let paused = Vec::from_iter(busy.filter(|it| self.failure_detector.is_present(*it)));
        member_session.is_paused = !paused.is_empty();
        let status = Status {
            role: self.twins.role(member_session.member, connection),
            paused,
            settled: member_session.settled,
            passed_over: member_session.passed_over,
            time,
            epoch: self.tip.position.epoch,
            shedding: self.backlog != Backlog::Clear || has_waited(SHED_AFTER),
            is_holding: has_waited(HOLDING_AFTER),
            levels: self.levels.clone(),
            paces,
            credits,
            is_blocked: blocked_by.is_some(),
            usage,
            lag: member_session.lag,
            typical_delay: self.delays.median(),
            archived_through: self.archived_through,
            pruned_through: self
                .pruned_through
                .get(&member_session.member)
                .copied()
                .unwrap_or_default(),
        };
        if status.shedding
            || !status.paces.is_empty()
            || !status.levels.is_empty()
            || member_session.is_paused
        {
            self.refused_at = Some(now);
        }
        connections.send(connection, Reply::Status(status));
        if std::mem::take(&mut member_session.wants_log_ends) {
            connections.send(connection, Reply::LogEnds(self.log_ends.all()));
        }
        if let Some(liveness) = self.failure_detector.liveness()
            && member_session.edition < self.failure_detector.edition()
        {
            member_session.edition = self.failure_detector.edition();
            connections.send(connection, Reply::Liveness(liveness.clone()));
        }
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
