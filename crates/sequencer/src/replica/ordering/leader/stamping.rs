//! The making of entries: when one is due, and which of the submissions that have their turn it takes.
//!
//! **Invariant.** In any log, timestamps strictly increase, no submission is later than its expiry,
//! none lacks its premise, and no tag is there twice in one window. It holds because a leader stamps
//! nothing until it has applied its whole log, so that the committed history and its own proposals are all that can
//! precede a new entry.

use std::collections::VecDeque;
use std::time::Duration;

use stream::wire::Lane;
use stream::{
    Amendment, Class, DedupKey, MemberId, Policy, Position, Premise, Submission, Timestamp,
};

use super::admission::{Admission, Place, Turn};
use super::sessions::{Sessions, Settlement};
use crate::Retention;
use crate::entry::{Draft, Footer, Origin, Reached, Stamp, Tagged};
use crate::replica::delivery::connections::{ConnectionId, Connections};
use crate::replica::flow_control::shares::Shares;
use crate::replica::history::History;
use crate::replica::ordering::batching::Batching;
use crate::replica::ordering::dedup::DedupKeys;
use crate::replica::ordering::fair::Waiting;
use crate::replica::ordering::previews::Previews;
use crate::replica::ordering::resends::Resends;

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
/// A mediator that is further behind than this has no use for previews.
const PREVIEW_WITHIN: Duration = Duration::from_millis(400);
/// Nor has one that has not reported for so long.
const REPORTS_WITHIN: Duration = Duration::from_millis(250);

/// The entry in the making.
struct OpenEntry {
    draft: Draft,
    weight: usize,
    settles: Vec<Settlement>,
}

pub struct Proposal {
    index: u64,
    pub at: Duration,
    weight: usize,
    pub settles: Vec<Settlement>,
}

/// What else the making of an entry needs.
pub struct Parts<'a> {
    pub admission: &'a mut Admission,
    pub sessions: &'a mut Sessions,
    pub history: &'a History,
    pub shares: Option<Shares<'a>>,
    pub archived_through: Timestamp,
    pub connections: &'a mut Connections,
}

pub struct Stamping {
    pub(super) batching: Batching,
    open: Option<OpenEntry>,
    pub(super) previews: Previews,
    previewed_at: Duration,
    in_flight: VecDeque<Proposal>,
    tags_in_flight: DedupKeys,
    /// Those of the submissions that have come since it last stamped any.
    pub(super) new_tags: Vec<(MemberId, DedupKey)>,
    /// These three include what is in flight.
    resends: Resends,
    policy: Policy,
    tip: Stamp,
    retention: Retention,
    open_segment_weight: usize,
    open_segment_began_at: Option<Timestamp>,
    idle_entry_at: Duration,
    /// Changes to the registry that a resumed log had lost, and has yet to order again.
    replay: VecDeque<Submission>,
    /// The offset of the last of them that it has ordered.
    replayed_at: Timestamp,
}

impl Stamping {
    pub(super) fn new(tip: Stamp, history: &History, retention: Retention) -> Self {
        Self {
            batching: Batching::default(),
            open: None,
            previews: Previews::default(),
            previewed_at: Duration::ZERO,
            in_flight: VecDeque::new(),
            tags_in_flight: DedupKeys::default(),
            new_tags: Vec::new(),
            resends: history.resends.clone(),
            policy: history.policy.clone(),
            tip,
            retention,
            open_segment_weight: history.open.weight(),
            open_segment_began_at: history.open.began_at(),
            idle_entry_at: Duration::ZERO,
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

    /// For the entries that it opens from now on to say.
    pub fn note_decided(&mut self, index: u64) {
        self.tip.footer = Footer::new(index, self.tip.footer.closes_segment());
    }

    pub fn last_timestamp(&self) -> Timestamp {
        self.tip.position.offset
    }

    pub(super) fn epoch(&self) -> [u8; 8] {
        self.tip.position.epoch
    }

    pub(super) fn policy(&self) -> &Policy {
        &self.policy
    }

    /// When its last entry was made.
    pub(super) fn stamped_at(&self) -> Duration {
        self.idle_entry_at.saturating_sub(IDLE_ENTRY_EVERY)
    }

    /// Signatures are dear to check, so a forgery costs its sender the connection. A change that
    /// has been overtaken or has expired is no forgery, and is passed over in its turn.
    pub(super) fn is_forged(&self, change: &Submission) -> bool {
        let charter = &self.policy.charter;
        Amendment::decode(&change.common).is_none_or(|it| charter.is_followed_by(&it))
            && !charter.admits_whole(change, Timestamp::ZERO)
    }

    pub(super) fn wants_entry(&self, now: Duration, is_work_waiting: bool) -> bool {
        let has_work = self.open.is_some() || is_work_waiting;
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
    pub(super) fn intake_period(&self, admission: &Admission) -> Duration {
        let is_far = admission.controllers.fastest_commit() >= ENTRY_SPACING;
        let spacing = if is_far { ENTRY_SPACING } else { EAGER_SPACING };
        (spacing.max(self.batching.entry_gap()) / 4).clamp(INTAKE_PERIOD.0, INTAKE_PERIOD.1)
    }

    /// No entry is opened without room, or its timestamps would grow old while it waited for some.
    fn has_room_in_flight(&self) -> bool {
        self.in_flight.len() < MAX_ENTRIES_IN_FLIGHT
            && self.weight_in_flight() < MAX_WEIGHT_IN_FLIGHT
    }

    fn weight_in_flight(&self) -> usize {
        self.in_flight.iter().map(|entry| entry.weight).sum()
    }

    /// The data of the entry at `index`, made of whatever is waiting.
    pub(super) fn stamp(
        &mut self,
        now: Duration,
        time: Timestamp,
        index: u64,
        parts: &mut Parts,
    ) -> Vec<u8> {
        let mut entry = self.open_entry(now, time, parts);
        if time.since(entry.draft.next_timestamp()) < LONGEST_OPEN {
            self.fill(&mut entry, Lane::NewWork, now, parts);
        }
        self.send_previews(now, parts.connections);
        let data = self.close_entry(entry, now, time, index);
        parts.admission.end_entry();
        data
    }

    /// Stamps the votes that are waiting while no entry is due, and previews them. Their verdicts can then
    /// share the next entry with them, which saves a trade the wait for a further one.
    pub(super) fn stamp_votes(&mut self, now: Duration, time: Timestamp, parts: &mut Parts) {
        let is_fresh = |it: &OpenEntry| time.since(it.draft.next_timestamp()) < LONGEST_OPEN;
        if self.previews.has_readers()
            && parts.admission.has_completions()
            && now >= self.previewed_at + self.intake_period(parts.admission) * 2 / 3
            && self.open.as_ref().is_none_or(is_fresh)
            && self.has_room_in_flight()
        {
            let mut entry = self.open_entry(now, time, parts);
            self.fill(&mut entry, Lane::Completion, now, parts);
            self.send_previews(now, parts.connections);
            self.open = Some(entry);
        }
    }

    fn send_previews(&mut self, now: Duration, connections: &mut Connections) {
        self.previews.send(self.tip.position.epoch, connections);
        self.previewed_at = now;
    }

    fn choose_previews(
        &mut self,
        now: Duration,
        Parts { history, sessions, connections, .. }: &mut Parts,
    ) {
        let is_open = self.tip.registry_count == history.head.registry_count;
        let keeps_up = |connection: &ConnectionId| {
            sessions
                .last_report(*connection)
                .is_some_and(|(at, lag)| now < at + REPORTS_WITHIN && lag < PREVIEW_WITHIN)
                && connections.has_room(*connection)
        };
        let readers = connections.of(MemberId::MEDIATOR).filter(|it| is_open && keeps_up(it));
        if self.previews.begin_entry(self.tip.position.offset, readers.collect()) {
            sessions.answer_soon(connections.of(MemberId::MEDIATOR));
        }
    }

    /// Takes the entry that is open, or begins the next.
    fn open_entry(&mut self, now: Duration, time: Timestamp, parts: &mut Parts) -> OpenEntry {
        if let Some(entry) = self.open.take() {
            return entry;
        }
        parts.admission.begin_entry(now, time);
        self.choose_previews(now, parts);
        if self.tip.resumed.at <= parts.archived_through {
            self.tip.recorded_order_at = self.tip.resumed.at;
        }
        let mut draft = Draft::new(self.tip, time);
        draft
            .reserve(self.in_flight.back().map_or(0, |last| 2 * last.weight).min(MAX_ENTRY_WEIGHT));
        if let Some(mark) = parts.admission.mark(now, self.last_timestamp(), draft.next_timestamp())
        {
            draft.push(Origin { sender: MemberId::SEQUENCER, outbox: 0, number: 0 }, &mark);
        }
        // The first entry of an epoch holds no submission of a member or of governance.
        if self.tip.position.offset > parts.history.offset()
            || self.tip.epoch_count == parts.history.head.epoch_count
        {
            self.replay_next(&mut draft);
        }
        OpenEntry { draft, weight: 0, settles: Vec::new() }
    }

    /// Stamps what is waiting, which includes new work only if that is the `last` lane to be served.
    fn fill(&mut self, entry: &mut OpenEntry, last: Lane, now: Duration, parts: &mut Parts) {
        let (history, takes_new_work) = (parts.history, last == Lane::NewWork);
        let max_weight = if takes_new_work { MAX_ENTRY_WEIGHT } else { MAX_EARLY_WEIGHT };
        history.tags.prefetch(self.new_tags.drain(..));
        let earlier_weight = history.open.weight() + self.weight_in_flight();
        while entry.weight < max_weight && !entry.draft.is_ended() {
            let timestamp = entry.draft.next_timestamp();
            let place = Place {
                timestamp,
                takes_new_work,
                unclosed_weight: earlier_weight + entry.weight,
                policy: &self.policy,
                history,
                shares: parts.shares.as_ref(),
            };
            let Some(Turn { waiting, has_room }) = parts.admission.next(now, &place) else { break };
            let (lane, weight) = (waiting.submission.class.into(), waiting.submission.weight());
            entry.settles.push(Settlement { connection: waiting.connection, lane, weight });
            entry.weight += weight;
            if self.is_in_vain(timestamp, &waiting, history) {
                continue;
            }
            if has_room && self.is_valid(timestamp, &waiting, history) {
                self.take(&mut entry.draft, &waiting, parts.admission);
            } else if lane == Lane::NewWork && waiting.submission.once.is_some() {
                parts.sessions.note_passed_over(waiting.connection);
            }
        }
    }

    /// Whether it has expired, or has lost to another with its tag.
    fn is_in_vain(&self, timestamp: Timestamp, waiting: &Waiting, history: &History) -> bool {
        let Waiting { origin, submission, .. } = waiting;
        let tagged = submission.once.map(|tag| Tagged { timestamp, sender: origin.sender, tag });
        timestamp > submission.expires_at
            || tagged.is_some_and(|it| history.tags.forbids(it) || self.tags_in_flight.forbids(it))
    }

    fn is_valid(&self, timestamp: Timestamp, waiting: &Waiting, history: &History) -> bool {
        let Waiting { origin, premise, submission, .. } = waiting;
        premise.is_none_or(|it| self.has_premise(it, history))
            && (origin.sender != MemberId::GOVERNANCE
                || self.policy.charter.admits_whole(submission, timestamp))
            && !self.resends.is_repeat(*origin, submission.class)
    }

    fn take(&mut self, draft: &mut Draft, waiting: &Waiting, admission: &mut Admission) {
        let (timestamp, origin, submission) =
            (draft.next_timestamp(), waiting.origin, &waiting.submission);
        let (sender, class) = (origin.sender, submission.class);
        self.resends.insert(Reached { timestamp, origin, class });
        self.tags_in_flight.extend(submission.once.map(|tag| Tagged { timestamp, sender, tag }));
        admission.count(timestamp, sender, submission, &self.policy);
        if class == Class::Registry {
            self.policy.amend(submission);
            admission.set_policy(&self.policy);
        }
        draft.push(origin, submission);
        self.previews.push(timestamp, sender, submission);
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
        data
    }

    pub(super) fn take_committed(&mut self, history: &History) -> impl Iterator<Item = Proposal> {
        self.tags_in_flight.forget_through(history.offset());
        let done = self.in_flight.partition_point(|entry| entry.index <= history.applied_index);
        self.in_flight.drain(..done)
    }
}
