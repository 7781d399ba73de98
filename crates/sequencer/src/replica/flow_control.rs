//! How far a sender may run ahead of a reader.
//!
//! Fair turns share out the log, but an envelope can cost its reader a hundred times what it costs
//! the log. Without this, one member could bury every node under requests that only need rejecting.
//!
//! **Invariant.** Of one sender's envelopes from the last [`PATIENCE`], a reader has at most
//! [`MAX_UNREAD`] that it has not reported read. So a sender goes as fast as its readers do, and a
//! reader that is down, or lies, still gets that many from each sender in each such span.
//! Votes have an allowance of their own, so that neither kind can hold up the other. There an
//! envelope counts by its size, as it may hold many. Of either kind, a sender that has
//! [`MAX_UNREAD_BYTES`] there gets no more in, since one envelope can be as large as thousands.
//!
//! A reader that has shown itself to be fast earns a larger allowance of requests, which lasts it for
//! [`UNREAD_SPAN`]. Otherwise no one sender could give it more than [`MAX_UNREAD`] in a round trip. Its own
//! node may use all of that, and so may a member whose quota is above 8 MiB a second. That one also has an allowance in
//! proportion to its quota from the start, or each new leader would hold it back until its readers had earned one. Any other sender may
//! only be [`MAX_UNREAD`] ahead of all the rest together, besides what is on its way, so that a flood gains nothing by it.
//!
//! On a slow machine, a full allowance of requests is more work than a reader can do before it passes
//! for silent. So that allowance is a delay-based congestion window: it shrinks for a sender that
//! uses it while the reader lags, to no less than a share of what that has earned, and grows back once the reader has caught up.
//!
//! A sender has one queue for all of its readers. So one whose window at a lagging reader holds only a
//! few of its envelopes is given a [rate limit](SenderLimit) for that reader, which keeps it within the window.
//! What it had taken on before that waits at the sender, which is told how much [`Credit`] the window has.

pub(crate) mod controller;
pub(crate) mod delays;
pub(crate) mod failure_detector;
pub(crate) mod levels;
pub(crate) mod overloads;
pub(crate) mod pacing;
pub(crate) mod shares;
pub(crate) mod signs;

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use rustc_hash::FxHashMap;
use stream::wire::{Credit, RateLimit, SHORT_LINE};
use stream::{Class, MemberId, Policy, Quota, Submission, Timestamp};

use crate::replica::flow_control::levels::Reading;
use crate::replica::flow_control::pacing::{Gauge, PACE_FROM_UNREAD};

/// By [`Kind`]. That for votes is far more than an honest node has outstanding, and some
/// milliseconds of the mediator's time.
const MAX_UNREAD: [u16; 2] = [512, 4096];
/// Besides what is on its way. It is well over the delay at which admission aims.
const UNREAD_SPAN: Duration = Duration::from_millis(150);
/// Work that can wait is paused for a reader whose line lasts it this long, besides what is on its way.
const BUSY_SPAN: Duration = Duration::from_millis(60);
/// A longer way to a reader and back is taken for a queue, even if there has never been a shorter.
const LONGEST_WAY: Duration = Duration::from_millis(250);
/// For a reader of 200,000 envelopes a second.
const LARGEST_WINDOW: u16 = 32_768;
/// A large sender may have one unread request for so much of its quota. With a quota as the manual advises, that lasts it for 0.3 s.
const BYTES_PER_S_FOR_A_REQUEST: u64 = 32 << 10;
/// An ordinary sender reaches the count first.
const MAX_UNREAD_BYTES: u32 = 2 << 20;
/// About four votes, which cost the mediator as much as the envelope that holds them.
const VOTE_UNIT_BYTES: usize = 212;
/// That of a full envelope. The mediator does not open one that is longer.
const MAX_VOTE_UNITS: usize = 17;
/// A reader reports between batches, and an entry is never split. If a sender's whole allowance came
/// in one, a reader could be busy with it for so long that it passed for silent.
const ENTRIES_PER_WINDOW: u16 = 4;
pub const PATIENCE: Duration = Duration::from_secs(1);
/// A window is halved while its reader is this far behind, which is further than it gets when senders
/// keep to their paces. It grows while the reader is less than half as far behind.
const SLOW_LAG: Duration = Duration::from_millis(400);
const MIN_WINDOW: u16 = 16;
/// No window is less than one of so many shares of what its reader has earned. A fast reader that lags has had a hiccup,
/// and would be left without work once it had caught up.
const SHARES_OF_EARNED: u16 = 4;
/// A sender's limit aims to use this much of its window, which leaves room for a burst.
const SHARE_OF_WINDOW: f64 = 0.6;
/// An envelope that has been read stays in its window until the next report.
const UNTIL_REPORTED: Duration = Duration::from_millis(100);
const LIMIT_LASTS: Duration = Duration::from_secs(2);
/// An urgent submission may go this far beyond a window, which its sender's new work may keep full.
const URGENT_HEADROOM: u16 = 16;

#[derive(Clone, Copy)]
enum Kind {
    Request = 0,
    Vote = 1,
}

/// One reader's unread envelopes of one kind.
#[derive(Default)]
struct Line {
    /// Each with its sender and its bytes.
    oldest_first: VecDeque<(Timestamp, MemberId, u32)>,
    /// Never zero. Whatever is taken from it as a whole is sorted first.
    by_sender: FxHashMap<MemberId, Share>,
}

#[derive(Default)]
struct Share {
    count: u16,
    bytes: u32,
}

impl Share {
    /// The bytes that an allowance covers shrink and grow with its count.
    fn fills(&self, kind: Kind, allowance: u16) -> bool {
        self.count >= allowance || self.bytes >= bytes_of(kind, allowance)
    }

    /// How many requests like these the allowance takes.
    fn room(&self, allowance: u16) -> u32 {
        let each = (self.bytes / u32::from(self.count)).max(1);
        bytes_of(Kind::Request, allowance).div_ceil(each).min(allowance.into())
    }
}

fn bytes_of(kind: Kind, allowance: u16) -> u32 {
    MAX_UNREAD_BYTES / u32::from(MAX_UNREAD[kind as usize]) * u32::from(allowance)
}

/// One sender's pace for one reader, whose line is too short for its [`Gauge`] to see that it is full.
struct SenderLimit {
    per_s: u32,
    until: Duration,
}

impl Line {
    /// Returns how many went.
    fn forget_through(&mut self, time: Timestamp) -> usize {
        let before = self.oldest_first.len();
        while let Some(&(_, sender, bytes)) =
            self.oldest_first.front().filter(|(at, ..)| *at <= time)
        {
            self.oldest_first.pop_front();
            match self.by_sender.entry(sender) {
                Entry::Occupied(share) if share.get().count == 1 => _ = share.remove(),
                Entry::Occupied(mut share) => {
                    share.get_mut().count -= 1;
                    share.get_mut().bytes -= bytes;
                }
                Entry::Vacant(_) => unreachable!("each envelope in line is counted"),
            }
        }
        before - self.oldest_first.len()
    }
}

/// The members whose quotas are above 8 MiB a second, each with its least allowance of requests. Never iterated.
type LargeSenders = Arc<FxHashMap<MemberId, u16>>;

#[derive(Default)]
struct Reader {
    member: Option<MemberId>,
    large_senders: LargeSenders,
    lines: [Line; 2],
    through: Timestamp,
    gauge: Gauge,
    /// The least time from the stamping of an envelope to the report that it has been read.
    way: Option<Duration>,
    /// As of its last report, the other member that had the most requests in its line.
    heaviest: Option<MemberId>,
    /// As of then, how many requests last it for [`BUSY_SPAN`], and how many for [`UNREAD_SPAN`].
    enough: usize,
    earned_window: u16,
    /// So many requests are on their way when nothing queues at the reader.
    on_the_way: usize,
    /// When its line was last short. It is flooded if pausing has not shortened it in [`PATIENCE`].
    short_at: Duration,
    is_flooded: bool,
    /// For the senders whose allowance of requests is less than the full one. Its order is never used.
    windows: FxHashMap<MemberId, u16>,
}

impl Reader {
    fn full_window(&self, sender: MemberId) -> u16 {
        let least = self.large_senders.get(&sender).copied().unwrap_or(0);
        self.earned_window.max(least).clamp(MAX_UNREAD[Kind::Request as usize], LARGEST_WINDOW)
    }

    /// Its unread requests, without those of the heaviest sender unless that is `sender`.
    fn unread_for(&self, sender: Option<MemberId>) -> usize {
        let Line { oldest_first, by_sender } = &self.lines[Kind::Request as usize];
        let heaviest = self.heaviest.filter(|_| self.heaviest != sender);
        oldest_first.len()
            - heaviest.and_then(|it| by_sender.get(&it)).map_or(0, |it| it.count.into())
    }

    fn is_busy_for(&self, sender: Option<MemberId>) -> bool {
        self.unread_for(if self.is_flooded { sender } else { self.heaviest })
            >= SHORT_LINE + self.enough
    }

    fn allowance(&self, kind: Kind, sender: MemberId) -> u16 {
        let Kind::Request = kind else { return MAX_UNREAD[kind as usize] };
        let mut usual = self.full_window(sender);
        if Some(sender) != self.member && !self.large_senders.contains_key(&sender) {
            let Line { oldest_first, by_sender } = &self.lines[kind as usize];
            let own = by_sender.get(&sender).map_or(0, |share| share.count);
            let ahead = oldest_first.len() - usize::from(own)
                + usize::from(MAX_UNREAD[kind as usize])
                + self.on_the_way;
            usual = ahead.min(usual.into()) as u16;
        }
        let least = usual.min(self.earned_window / SHARES_OF_EARNED);
        self.windows.get(&sender).map_or(usual, |window| least.max(*window))
    }

    /// The reader has just reported, and its furthest replica is `lag` behind the head.
    fn resize_windows(&mut self, lag: Duration) {
        if lag >= SLOW_LAG {
            for (sender, share) in &self.lines[Kind::Request as usize].by_sender {
                let half = self.allowance(Kind::Request, *sender) / 2;
                // What a member sends itself can delay only the trades that need it.
                if share.fills(Kind::Request, half) && Some(*sender) != self.member {
                    self.windows.insert(*sender, half.max(MIN_WINDOW));
                }
            }
        } else if lag < SLOW_LAG / 2 {
            self.windows.retain(|_, window| {
                *window += *window / 4;
                *window < MAX_UNREAD[Kind::Request as usize]
            });
        }
    }
}

#[derive(Default)]
pub struct FlowControl {
    /// By member. Boxed, since a sender may name any member at all.
    readers: Vec<Option<Box<Reader>>>,
    swept_at: Timestamp,
    large_senders: LargeSenders,
    /// When the last entry was begun, by the replica's clock and by the log's.
    stamped: (Duration, Timestamp),
    /// The readers whose lines have been long since they last reported.
    busy: BTreeSet<MemberId>,
    /// By sender and reader.
    limits: BTreeMap<(MemberId, MemberId), SenderLimit>,
    /// By sender, how many and their weighted bytes. Never iterated.
    requests_in_entry: FxHashMap<MemberId, Share>,
    /// The senders that have had their share of that entry, and have more.
    held_for_next_entry: BTreeSet<MemberId>,
}

/// Verdicts answer requests, which are counted, and must never wait. Whatever goes to the mediator
/// alone passes for a vote, and costs it no public-key operation. So does a member's report of overload
/// to itself, which travels among its votes and must not hold them up.
fn kind(sender: MemberId, submission: &Submission) -> Option<Kind> {
    let is_report = submission.class == Class::Completion
        && matches!(submission.parts[..], [(to, _)] if to == sender);
    let kind =
        if is_report || submission.is_for_mediator_alone() { Kind::Vote } else { Kind::Request };
    (sender >= MemberId::FIRST_PARTICIPANT).then_some(kind)
}

/// How many envelopes it counts as. For votes, never more than if each had been sent by itself.
fn units(kind: Kind, submission: &Submission) -> u16 {
    match kind {
        Kind::Request => 1,
        Kind::Vote => (1 + submission.payload_bytes() / VOTE_UNIT_BYTES).min(MAX_VOTE_UNITS) as u16,
    }
}

impl FlowControl {
    fn reader(&mut self, member: MemberId) -> &mut Reader {
        let index = usize::from(member.0);
        if index >= self.readers.len() {
            self.readers.resize_with(index + 1, || None);
        }
        self.readers[index].get_or_insert_with(|| {
            let large_senders = self.large_senders.clone();
            Box::new(Reader { member: Some(member), large_senders, ..Reader::default() })
        })
    }

    /// About what timestamp would be given out `now`.
    pub fn time_at(&self, now: Duration) -> Timestamp {
        self.stamped.1.plus(now.saturating_sub(self.stamped.0))
    }

    pub fn set_policy(&mut self, policy: &Policy) {
        let usual = Quota::UNNAMED.bytes_per_s;
        let large = policy.terms.iter().filter(|(_, terms)| terms.quota.bytes_per_s > usual);
        let window = |quota: Quota| quota.bytes_per_s.get() / BYTES_PER_S_FOR_A_REQUEST;
        let windows = large.map(|(id, it)| (*id, window(it.quota).try_into().unwrap_or(u16::MAX)));
        self.large_senders = Arc::new(windows.collect());
        for reader in self.readers.iter_mut().flatten() {
            reader.large_senders = self.large_senders.clone();
        }
    }

    /// Of a member's replicas, the one that is furthest counts. `through` is at most `head`.
    pub fn has_read(
        &mut self,
        now: Duration,
        head: Timestamp,
        member: MemberId,
        through: Timestamp,
    ) -> Reading {
        let time = self.time_at(now);
        let reader = self.reader(member);
        let behind = head.since(through.max(reader.through));
        reader.resize_windows(behind);
        let Reader { lines: [requests, votes], through: furthest, gauge, .. } = reader;
        let has_moved = through > *furthest;
        gauge.has_moved |= has_moved;
        *furthest = through.max(*furthest);
        votes.forget_through(through);
        let read = requests.oldest_first.partition_point(|(at, ..)| *at <= through);
        let newest = requests.oldest_first.range(..read).next_back();
        let took = newest.map_or(LONGEST_WAY, |(at, ..)| time.since(*at));
        gauge.read += requests.forget_through(through);
        let lag = requests.oldest_first.front().map_or(Duration::ZERO, |(at, ..)| head.since(*at));
        gauge.judge(now, (requests.oldest_first.len(), lag), || {
            requests.by_sender.values().map(|share| usize::from(share.count)).collect()
        });
        let others = requests.by_sender.iter().filter(|(sender, _)| **sender != member);
        reader.heaviest = others.map(|(sender, it)| (it.count, *sender)).max().map(|it| it.1);
        let way = *reader.way.insert(took.min(reader.way.unwrap_or(LONGEST_WAY)));
        reader.on_the_way = gauge.read_within(way) as usize;
        reader.enough = gauge.read_within(way + BUSY_SPAN) as usize;
        reader.earned_window = gauge.read_within(way + UNREAD_SPAN) as u16;
        let unread = requests.oldest_first.len();
        let to_read = PATIENCE.mul_f64(unread as f64 / gauge.read_within(PATIENCE).max(1.0));
        let per_s = gauge.latest_per_s;
        let counted = if gauge.is_excused(now) { 0 } else { reader.unread_for(None) };
        if !reader.is_busy_for(reader.heaviest) {
            reader.short_at = now;
        }
        reader.is_flooded = now >= reader.short_at + PATIENCE;
        if reader.short_at == now {
            self.busy.remove(&member);
        }
        self.set_limits(now, member, behind);
        let to_read = to_read.saturating_sub(way);
        Reading { per_s, lag: behind, to_read, unread, counted, has_moved }
    }

    /// See [`Status::paused`](stream::wire::Status::paused). No one sender can keep them paused for another.
    pub fn busy_for(&self, sender: MemberId) -> impl Iterator<Item = MemberId> {
        self.busy.iter().copied().filter(move |member| {
            self.readers[usize::from(member.0)]
                .as_ref()
                .is_some_and(|it| it.is_busy_for(Some(sender)))
        })
    }

    fn set_limits(&mut self, now: Duration, member: MemberId, lag: Duration) {
        let lags = lag >= SLOW_LAG / 2;
        self.limits.retain(|(_, reader), it| now < it.until && (lags || *reader != member));
        let Some(reader) = self.readers[usize::from(member.0)].as_ref().filter(|_| lags) else {
            return;
        };
        for (sender, share) in &reader.lines[Kind::Request as usize].by_sender {
            let allowance = reader.allowance(Kind::Request, *sender);
            let (room, had_limit) =
                (share.room(allowance), self.limits.remove(&(*sender, member)).is_some());
            if room as usize <= PACE_FROM_UNREAD
                && (had_limit || share.fills(Kind::Request, allowance / 2))
            {
                let round_s = PATIENCE.min(lag + UNTIL_REPORTED).as_secs_f64();
                let per_s = ((SHARE_OF_WINDOW * f64::from(room) / round_s) as u32).max(1);
                let limit = SenderLimit { per_s, until: now + LIMIT_LASTS };
                self.limits.insert((*sender, member), limit);
            }
        }
    }

    /// The readers for which `sender` has a limit of its own, each with that.
    pub fn limits(&self, now: Duration, sender: MemberId) -> impl Iterator<Item = (MemberId, u32)> {
        let limits = self.limits.range((sender, MemberId(0))..=(sender, MemberId(u16::MAX)));
        limits.filter(move |(_, it)| now < it.until).map(|((_, reader), it)| (*reader, it.per_s))
    }

    pub fn credit(&mut self, time: Timestamp, sender: MemberId, member: MemberId) -> Credit {
        let reader = self.reader(member);
        let allowance = reader.allowance(Kind::Request, sender);
        let line = &mut reader.lines[Kind::Request as usize];
        line.forget_through(time.minus(PATIENCE));
        let (count, bytes) = line.by_sender.get(&sender).map_or((0, 0), |it| (it.count, it.bytes));
        Credit {
            reader: member,
            envelopes: allowance.saturating_sub(count),
            bytes: bytes_of(Kind::Request, allowance).saturating_sub(bytes),
        }
    }

    pub fn paces(&self, now: Duration) -> Vec<RateLimit> {
        let paces = (0..=u16::MAX).zip(&self.readers).filter_map(|(member, reader)| {
            let (per_s, is_swamped) = reader.as_ref()?.gauge.pace(now)?;
            Some(RateLimit { reader: MemberId(member), per_s, is_swamped })
        });
        paces.collect()
    }

    pub fn begin_entry(&mut self, now: Duration, time: Timestamp) {
        self.stamped = (now, time);
        self.requests_in_entry.clear();
    }

    /// As [`Self::admit`], and only if its sender has not had its fill of the entry being made. If it
    /// has, this names the sender itself.
    pub fn admit_to_entry(
        &mut self,
        time: Timestamp,
        sender: MemberId,
        submission: &Submission,
    ) -> Result<(), MemberId> {
        if let Some(Kind::Request) = kind(sender, submission) {
            let own_window = self.reader(sender).full_window(sender);
            let taken = self.requests_in_entry.entry(sender).or_default();
            if taken.fills(Kind::Request, own_window / ENTRIES_PER_WINDOW) {
                self.held_for_next_entry.insert(sender);
                return Err(sender);
            }
            taken.count += 1;
            taken.bytes += (submission.cost_per_byte() * submission.payload_bytes()) as u32;
        }
        self.admit(time, sender, submission)
    }

    pub fn take_held_for_next_entry(&mut self) -> impl Iterator<Item = MemberId> {
        std::mem::take(&mut self.held_for_next_entry).into_iter()
    }

    /// Counts the submission, or names a recipient that has no room for it.
    fn admit(
        &mut self,
        time: Timestamp,
        sender: MemberId,
        submission: &Submission,
    ) -> Result<(), MemberId> {
        let Some(kind) = kind(sender, submission) else { return Ok(()) };
        let horizon = time.minus(PATIENCE);
        if self.swept_at < horizon {
            self.swept_at = time;
            for line in self.readers.iter_mut().flatten().flat_map(|reader| &mut reader.lines) {
                line.forget_through(horizon);
                line.oldest_first.shrink_to(2 * line.oldest_first.len() + 8);
            }
        }
        let units = units(kind, submission);
        let headroom = if submission.class == Class::Urgent { URGENT_HEADROOM } else { 0 };
        for (recipient, _) in &submission.parts {
            let reader = self.reader(*recipient);
            let allowance = reader.allowance(kind, sender) + headroom;
            let line = &mut reader.lines[kind as usize];
            line.forget_through(horizon);
            if line.by_sender.get(&sender).is_some_and(|it| it.fills(kind, allowance)) {
                return Err(*recipient);
            }
        }
        for (recipient, part) in &submission.parts {
            let bytes = submission.window_bytes(part).min(MAX_UNREAD_BYTES as usize) as u32;
            let unit_bytes = bytes.div_ceil(units.into());
            let Reader { lines, gauge, enough, .. } = self.reader(*recipient);
            let Line { oldest_first, by_sender } = &mut lines[kind as usize];
            oldest_first.extend((0..units).map(|_| (time, sender, unit_bytes)));
            let share = by_sender.entry(sender).or_default();
            share.count += units;
            share.bytes += unit_bytes * u32::from(units);
            if let Kind::Request = kind {
                gauge.sent += 1;
                if oldest_first.len() >= SHORT_LINE + *enough {
                    self.busy.insert(*recipient);
                }
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MAX_UNREAD: usize = 512;
    const MAX_UNREAD_VOTES: usize = 4096;
    const SENDER: MemberId = MemberId(2);
    const START: Timestamp = Timestamp(5_000_000);

    /// How many of two thousand get in, a microsecond apart.
    fn admitted(unread: &mut FlowControl, from: Timestamp, sender: MemberId, to: &[u16]) -> usize {
        let submission = Submission {
            class: Class::Completion,
            expires_at: Timestamp::MAX,
            once: None,
            common: Default::default(),
            parts: to.iter().map(|member| (MemberId(*member), Default::default())).collect(),
        };
        (0..2_000)
            .filter(|n| unread.admit(Timestamp(from.0 + n), sender, &submission).is_ok())
            .count()
    }

    #[test]
    fn a_sender_goes_as_fast_as_its_slowest_recipient_and_holds_up_no_other() {
        let (mut unread, later) = (FlowControl::default(), Timestamp(START.0 + 2_000));
        assert_eq!(admitted(&mut unread, START, SENDER, &[1, 3]), MAX_UNREAD);
        unread.has_read(Duration::ZERO, later, MemberId(1), later);
        assert_eq!(admitted(&mut unread, later, SENDER, &[1, 3]), 0);
        assert_eq!(admitted(&mut unread, later, MemberId(4), &[1, 3]), MAX_UNREAD);
        unread.has_read(Duration::ZERO, later, MemberId(3), Timestamp(START.0 + 63));
        assert_eq!(admitted(&mut unread, later, SENDER, &[1, 3]), 64);
    }

    #[test]
    fn large_envelopes_and_their_copies_use_up_the_allowance_sooner() {
        let (large, empty) = (bytes::Bytes::from(vec![0; 64 << 10]), bytes::Bytes::new());
        for (common, part, recipients, fit) in
            [(&empty, &large, 1..2, 32), (&empty, &large, 3..7, 32), (&large, &empty, 3..7, 8)]
        {
            let submission = Submission {
                class: Class::NewWork,
                expires_at: Timestamp::MAX,
                once: None,
                common: common.clone(),
                parts: recipients.clone().map(|it| (MemberId(it), part.clone())).collect(),
            };
            let mut unread = FlowControl::default();
            for time in [START, Timestamp(START.0 + 1)] {
                let admitted =
                    (0..2_000).filter(|_| unread.admit(time, SENDER, &submission).is_ok());
                assert_eq!(admitted.count(), fit);
                for reader in recipients.clone() {
                    unread.has_read(Duration::ZERO, time, MemberId(reader), time);
                }
            }
        }
    }

    #[test]
    fn a_sender_of_large_envelopes_gets_fewer_in_once_its_reader_lags() {
        let large = Submission {
            class: Class::NewWork,
            expires_at: Timestamp::MAX,
            once: None,
            common: Default::default(),
            parts: vec![(MemberId(3), vec![0; 64 << 10].into())],
        };
        let mut unread = FlowControl::default();
        let admitted = [START, START.plus(PATIENCE * 2)].map(|time| {
            let count = (0..100).filter(|_| unread.admit(time, SENDER, &large).is_ok()).count();
            (0..5).for_each(|_| {
                unread.has_read(Duration::ZERO, time, MemberId(3), time.minus(SLOW_LAG));
            });
            count
        });
        assert_eq!(admitted, [32, 1]);
    }

    #[test]
    fn a_fast_reader_that_catches_up_after_a_hiccup_leaves_its_senders_their_windows() {
        let (mut unread, reader, mut time) = (FlowControl::default(), MemberId(3), START);
        let step = Duration::from_millis(25);
        for now in (1..=40).map(|it| it * step) {
            time = time.plus(step);
            assert_eq!(admitted(&mut unread, time, SENDER, &[3]), MAX_UNREAD);
            let head = time.plus(if now > 30 * step { SLOW_LAG + step } else { step });
            unread.has_read(now, head, reader, time.plus(step / 2));
            assert_eq!(unread.limits(now, SENDER).count(), 0);
        }
    }

    #[test]
    fn a_reader_that_lags_keeps_its_window_for_what_it_sends_itself() {
        let mut unread = FlowControl::default();
        for time in [START, START.plus(PATIENCE * 2)] {
            assert_eq!(admitted(&mut unread, time, SENDER, &[SENDER.0, 3]), MAX_UNREAD);
            unread.has_read(Duration::ZERO, time, SENDER, time.minus(SLOW_LAG));
        }
    }

    #[test]
    fn a_silent_reader_slows_a_sender_but_does_not_stop_it() {
        let mut unread = FlowControl::default();
        assert_eq!(admitted(&mut unread, START, SENDER, &[3]), MAX_UNREAD);
        assert_eq!(admitted(&mut unread, START.plus(PATIENCE / 2), SENDER, &[3]), 0);
        assert_eq!(admitted(&mut unread, START.plus(PATIENCE * 2), SENDER, &[3]), MAX_UNREAD);
    }

    #[test]
    fn honest_votes_and_verdicts_never_wait() {
        let mut unread = FlowControl::default();
        assert_eq!(admitted(&mut unread, START, SENDER, &[1, 3]), MAX_UNREAD);
        assert_eq!(admitted(&mut unread, START, SENDER, &[1]), 2_000);
        for _ in 0..=MAX_UNREAD_VOTES / 2_000 {
            assert_eq!(admitted(&mut unread, START, MemberId::MEDIATOR, &[2, 3]), 2_000);
        }
    }

    #[test]
    fn full_envelopes_of_votes_use_up_the_allowance_sooner() {
        let (mut unread, later) = (FlowControl::default(), Timestamp(START.0 + 1));
        let full = Submission {
            class: Class::Completion,
            expires_at: Timestamp::MAX,
            once: None,
            common: Default::default(),
            parts: vec![(MemberId::MEDIATOR, vec![0; 3_408].into())],
        };
        for time in [START, later] {
            let admitted = (0..2_000).filter(|_| unread.admit(time, SENDER, &full).is_ok());
            assert_eq!(admitted.count(), MAX_UNREAD_VOTES.div_ceil(MAX_VOTE_UNITS));
            unread.has_read(Duration::ZERO, time, MemberId::MEDIATOR, time);
        }
    }

    #[test]
    fn a_flood_of_votes_goes_at_the_mediators_pace_and_holds_up_no_request() {
        let mut unread = FlowControl::default();
        let votes: usize = (0..5).map(|_| admitted(&mut unread, START, SENDER, &[1])).sum();
        assert_eq!(votes, MAX_UNREAD_VOTES);
        assert_eq!(admitted(&mut unread, START, SENDER, &[1, 3]), MAX_UNREAD);
        assert_eq!(admitted(&mut unread, START, MemberId(3), &[1]), 2_000);
        let later = Timestamp(START.0 + 2_000);
        unread.has_read(Duration::ZERO, later, MemberId::MEDIATOR, later);
        assert_eq!(admitted(&mut unread, later, SENDER, &[1]), 2_000);
    }
}
