//! Where a member turns new work away, before it has cost anybody else anything.
//!
//! **Invariant.** What is said of one reader turns away only work for that reader. Each has a
//! [`RecipientLimiter`] of its own, and a submission that any limiter stops is charged to none. All of this is
//! advice from the leader, so a mistake costs a retry or a timeout, and never a wrong outcome.

pub(crate) mod credits;
mod deferral;
mod in_flight;
pub(crate) mod late_calls;
pub(crate) mod liveness;
pub(crate) mod own_rate_limit;
mod shedding;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use self::deferral::{Deferral, Ticket};
use self::shedding::Shedder;
use crate::wire::{RateLimit, Status};
use crate::{DedupKey, Liveness, MemberId, Submission, Timestamp};

/// How far ahead of its pace a limiter lets work run. Work that was turned away before is late already,
/// so it gets only the room that the rest leaves. Otherwise, under a lasting overload, nearly all
/// that got in would be retries, and nothing would be on time.
const LEAD_OF_REPEATS: Duration = Duration::from_millis(50);
const LEAD_OF_NEW_WORK: Duration = Duration::from_millis(200);
const LEAD_OF_PREPARED_WORK: Duration = Duration::from_millis(400);
/// For a reader that is swamped, an instruction with less time left than this would be taken only to miss it.
const TIME_TO_SETTLE: Duration = Duration::from_millis(1500);
/// The longest time to retry is this fraction of how long the trouble has lasted. What has piled up
/// then comes back about three times as fast as it first came, whenever the trouble ends.
const RETRY_WITHIN_SHARE: f64 = 0.4;
const SHORTEST_RETRY: Duration = Duration::from_millis(100);
const LONGEST_AFTER_SILENCE: Duration = Duration::from_secs(3);
/// Under a lasting overload the time grows with the cube of its age, up to this. Retries are work
/// too, and ten for each trade would leave little for anything else.
const LONGEST_AFTER_OVERLOAD: Duration = Duration::from_secs(16);
/// A silence that has ended makes an overload seem this old at most. Its backlog does not last.
const LONGEST_CARRIED_OVER: Duration = Duration::from_secs(2);
/// While the time to retry is no longer than this, the node waits it out and its client is not told.
const BRIEF: Duration = Duration::from_millis(600);
/// But no call is held past this age, unless its client has said that it is patient.
const LONGEST_HOLD: Duration = Duration::from_millis(1500);
/// An instruction with at least this much time left can wait, and so is delayed and not refused.
pub const TIME_TO_SPARE: Duration = Duration::from_secs(10);
/// A patient call for it is held until this age at most.
const LONGEST_DEFERRAL: Duration = Duration::from_secs(20);
/// Governance may raise a quota at any time, so nobody is sent away for longer.
const LONGEST_OVER_QUOTA: Duration = Duration::from_secs(10);
/// A limiter that has stopped nothing for this long has seen the end of an overload.
const CALM_AFTER: Duration = Duration::from_secs(1);
/// Twice this many refusals are remembered at most. One that is forgotten passes for new work.
const REFUSALS_PER_GENERATION: usize = 1 << 16;

/// What a submission is to the trade that it serves.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Work {
    /// A request, for which nothing has been sequenced yet.
    New,
    /// One side of a trade. It needs no vote, so it can wait in the log, and to stop it would waste
    /// the other sides. It is stopped only where stopping requests has not been enough.
    Preparing,
    /// A request whose sides are all in the log.
    Prepared,
    /// An instruction or a coordination that waits. To take it is to promise its attempts, so it is
    /// stopped like new work. It may wait for a silent member.
    Waiting {
        /// The same at every node that the trade passes. Limiters stop the lowest ranks first, so they
        /// stop the same trades, and not each a different side of every trade.
        rank: u8,
        settle_by: Timestamp,
    },
    /// An attempt that has been promised, and has been held back for so long. The oldest go first.
    Promised(Duration),
    /// What a promised attempt needs beforehand. No pace stops it, and it takes its room from new work.
    Unpaced,
}

impl Work {
    /// How far ahead of its pace a limiter lets it run. With a `tag`, a request is ranked by that.
    fn lead(self, tag: Option<DedupKey>, is_repeat: bool) -> Duration {
        let ranked = |lead: Duration, rank: u8| lead * (128 + u32::from(rank)) / 256;
        match self {
            Self::Promised(held) => LEAD_OF_PREPARED_WORK + LEAD_OF_PREPARED_WORK.min(held / 4),
            Self::Waiting { rank, .. } if is_repeat => ranked(LEAD_OF_REPEATS, rank),
            _ if is_repeat => LEAD_OF_REPEATS,
            Self::Waiting { rank, .. } => ranked(LEAD_OF_NEW_WORK, rank),
            Self::New => ranked(LEAD_OF_NEW_WORK, tag.map_or(128, |tag| tag.0[15])),
            Self::Preparing | Self::Unpaced => LEAD_OF_NEW_WORK,
            Self::Prepared => LEAD_OF_PREPARED_WORK,
        }
    }

    /// Whether its recipients must vote on it.
    fn is_request(self) -> bool {
        matches!(self, Self::New | Self::Prepared | Self::Promised(_))
    }
}

/// Work that has yet to be made into a submission.
pub struct AdmissionRequest {
    pub recipients: Vec<MemberId>,
    /// The same each time that this work is offered.
    pub mark: DedupKey,
    /// The same for every call of one trade, at every node.
    pub trade: DedupKey,
    pub work: Work,
    ticket: Option<Ticket>,
}

impl AdmissionRequest {
    pub fn new(recipients: Vec<MemberId>, trade: DedupKey, mark: DedupKey, work: Work) -> Self {
        Self { recipients, mark, trade, work, ticket: None }
    }
}

/// Why admission control is shut, and the longest that the caller should be told to wait.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AdmissionError {
    Silent(Duration),
    Overloaded(Duration),
    /// The member's own quota has no room for this long.
    OverQuota(Duration),
    /// The work can wait, and should ask again after this long.
    Deferred(Duration),
}

/// Which work a limiter stops. A pace stops only the busiest sender's side of a trade, which wastes the other sides, and
/// lets the newest in first. So what has a settle-by time is left to queue in order, and to the levels, wherever that will do.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Stops {
    /// They time out if they queue.
    #[default]
    Requests,
    /// Or the sides of others' trades could use up all of a member's own share of the log.
    RequestsAndTheirSides,
    /// Its reader is [swamped](RateLimit::is_swamped).
    All,
}

/// A leaky bucket, and the line of those whom it has stopped.
#[derive(Default)]
struct RecipientLimiter {
    /// `None` while it stands open.
    per_s: Option<f64>,
    stops: Stops,
    /// How many it has let through, and how many it has stopped, that its pace has yet to cover.
    ahead: f64,
    line: f64,
    leaked_at: Duration,
    /// The first and the last refusal of this overload.
    overload: Option<(Duration, Duration)>,
    /// It has stopped ranked work in this overload. So it ranks requests too, or the higher ranks
    /// could shut them all out.
    is_ranking: bool,
    /// Work has been stopped or kept back here since the limiter last stood open.
    has_held_up: bool,
}

impl RecipientLimiter {
    fn leak(&mut self, now: Duration) {
        let elapsed = now.saturating_sub(std::mem::replace(&mut self.leaked_at, now));
        let leaked = self.per_s.map_or(f64::INFINITY, |per_s| per_s * elapsed.as_secs_f64());
        (self.ahead, self.line) = ((self.ahead - leaked).max(0.0), (self.line - leaked).max(0.0));
        self.overload.take_if(|(_, last)| now >= *last + CALM_AFTER);
        self.is_ranking &= self.overload.is_some();
    }

    fn set(&mut self, now: Duration, per_s: Option<u32>) {
        self.leak(now);
        self.per_s = per_s.map(|per_s| per_s.max(1).into());
    }

    fn may_stop(&self, work: Work) -> bool {
        match work {
            Work::Unpaced => false,
            Work::Preparing => self.stops != Stops::Requests,
            Work::Waiting { .. } | Work::Promised(_) => self.stops == Stops::All,
            Work::New | Work::Prepared => true,
        }
    }

    fn has_room(&self, lead: Duration) -> bool {
        self.per_s.is_none_or(|per_s| self.ahead < 1.0 + per_s * lead.as_secs_f64())
    }

    /// Returns about when those in line, this one included, could all have got through.
    fn stop(&mut self, now: Duration) -> Duration {
        let began = self.overload.map_or(now, |(began, _)| began);
        (self.overload, self.has_held_up) = (Some((began, now)), true);
        let per_s = self.per_s.unwrap_or(1.0);
        self.line = (self.line + 1.0).min(per_s * LONGEST_AFTER_OVERLOAD.as_secs_f64());
        longest_retry(now.saturating_sub(began), Duration::from_secs_f64(self.line / per_s))
    }
}

/// For an overload that has `lasted` so long, and whose backlog would take so long `to_clear`.
fn longest_retry(lasted: Duration, to_clear: Duration) -> Duration {
    let lasted_s = lasted.as_secs_f64();
    let longest_s = (lasted_s * RETRY_WITHIN_SHARE).max(lasted_s.powi(3) / 40.0);
    Duration::from_secs_f64(longest_s.min(to_clear.as_secs_f64())).max(SHORTEST_RETRY)
}

#[derive(Default)]
pub struct AdmissionControl {
    /// As leaders have given it, on this connection or an earlier one.
    liveness: Option<Liveness>,
    /// When each member that is still silent was first found to be.
    missed_since: BTreeMap<MemberId, Duration>,
    pub(crate) shedder: Shedder,
    pub(crate) deferral: Deferral,
    limiters: BTreeMap<MemberId, RecipientLimiter>,
    /// For when the leader is not taking this member's work as fast as it comes, whoever it is for.
    own_limiter: RecipientLimiter,
    /// The newer generation, and the older.
    refused: [BTreeSet<DedupKey>; 2],
    /// As the leader last gave it.
    pub log_time: Timestamp,
    /// Calls are queueing in front of the member's API.
    pub is_saturated: bool,
}

impl AdmissionControl {
    /// Paces hold only under the leader that set them. Who is silent is kept, since losing a
    /// connection is no sign that anybody is back.
    pub fn forget_paces(&mut self, now: Duration) {
        self.set_paces(now, &[]);
        self.own_limiter.set(now, None);
    }

    pub fn liveness(&self) -> Option<Liveness> {
        self.liveness.clone()
    }

    /// The members that have a pace or a level.
    pub fn overloaded(&self) -> Vec<MemberId> {
        self.paced().into_iter().chain(self.shedder.members()).collect()
    }

    pub fn paced(&self) -> Vec<MemberId> {
        self.limiters
            .iter()
            .filter(|(_, limiter)| limiter.per_s.is_some())
            .map(|(it, _)| *it)
            .collect()
    }

    /// A stall can show first as an overload and then as a silence, or the other way round. It is one
    /// trouble with one backlog, so its age carries over. Otherwise all of that would be told to try
    /// again at once, and would come in together.
    pub fn set_liveness(&mut self, now: Duration, liveness: Liveness) {
        for (member, since) in self.missed_since.extract_if(.., |it, _| liveness.has(*it)) {
            let began = since.max(now.saturating_sub(LONGEST_CARRIED_OVER));
            self.limiters.entry(member).or_default().overload = Some((began, now));
        }
        let earlier = self.liveness.take();
        self.liveness = liveness.after(earlier.clone());
        if let (Some(earlier), Some(present)) = (earlier, &self.liveness) {
            for member in earlier.missing_from(present) {
                let overload = self.limiters.get(&member).and_then(|limiter| limiter.overload);
                self.missed_since.insert(member, overload.map_or(now, |(began, _)| began));
            }
        }
    }

    pub fn set_levels(&mut self, now: Duration, status: &Status) {
        self.shedder.set_levels(now, status);
        self.deferral.set_paused(now, &status.paused);
    }

    /// How many first tries in 256 are refused, of the trades that need no overloaded member but this one.
    pub fn shed(&self, member: MemberId) -> u8 {
        self.shedder.level(|it| it == member).map_or(0, |level| level.shed)
    }

    pub fn set_paces(&mut self, now: Duration, paces: &[RateLimit]) {
        self.limiters.values_mut().for_each(|limiter| limiter.set(now, None));
        for pace in paces {
            let limiter = self.limiters.entry(pace.reader).or_default();
            limiter.stops = if pace.is_swamped { Stops::All } else { Stops::Requests };
            (limiter.per_s, limiter.leaked_at) = (Some(pace.per_s.max(1).into()), now);
        }
        self.limiters
            .values_mut()
            .for_each(|limiter| limiter.has_held_up &= limiter.per_s.is_some());
        self.limiters.retain(|_, limiter| limiter.per_s.is_some() || limiter.overload.is_some());
    }

    /// Work that was taken has had to wait for this reader.
    pub fn note_held_up(&mut self, reader: MemberId) {
        self.limiters
            .entry(reader)
            .and_modify(|limiter| limiter.has_held_up |= limiter.per_s.is_some());
    }

    /// Whether a reader's pace has stood in the way of any work.
    pub fn has_held_up(&self) -> bool {
        self.limiters.values().any(|limiter| limiter.has_held_up)
    }

    pub fn set_own_pace(&mut self, now: Duration, per_s: Option<u32>) {
        self.own_limiter.set(now, per_s);
        self.own_limiter.stops = Stops::RequestsAndTheirSides;
    }

    /// With `is_full`, the outbox would not take it anyway.
    pub fn admit(
        &mut self,
        now: Duration,
        submission: &Submission,
        work: Work,
        is_full: bool,
    ) -> Result<(), AdmissionError> {
        let recipients = submission.parts.iter().map(|(member, _)| *member);
        let answer = self.hears(now, recipients.filter(|_| work.is_request())).and_then(|()| {
            let is_recipient = |member| submission.parts.iter().any(|(it, _)| *it == member);
            let limiters = self.find_room(now, is_recipient, submission.once, work, is_full)?;
            // What a limiter may not stop takes room from new work, but not from its own trade's request.
            let is_charged =
                |it: &&mut RecipientLimiter| it.may_stop(work) || it.has_room(LEAD_OF_NEW_WORK);
            limiters.into_iter().filter(is_charged).for_each(|limiter| limiter.ahead += 1.0);
            Ok(())
        });
        match (submission.once, answer) {
            (None, _) => {}
            (Some(tag), Ok(())) => self.refused.iter_mut().for_each(|tags| _ = tags.remove(&tag)),
            (Some(tag), Err(_)) => self.remember_refusal(tag),
        }
        answer
    }

    /// Whether a [glance](Self::glance) could stop anything.
    pub fn is_pacing(&self) -> bool {
        self.is_saturated
            || self
                .limiters
                .values()
                .chain([&self.own_limiter])
                .any(|limiter| limiter.per_s.is_some())
    }

    pub fn is_own_overloaded(&self) -> bool {
        self.is_saturated || self.own_limiter.per_s.is_some()
    }

    /// Refuses or defers a call before it has been paid for. What passes must still be [admitted](Self::admit).
    pub fn glance(
        &mut self,
        now: Duration,
        call: &mut AdmissionRequest,
    ) -> Result<(), AdmissionError> {
        if self.can_wait(call.work) {
            let passed = self.deferral.ask(now, &call.recipients, &mut call.ticket);
            passed.map_err(AdmissionError::Deferred)?;
        } else if !matches!(call.work, Work::Waiting { settle_by, .. } if settle_by <= self.log_time)
        {
            self.shedder.check(now, call, || self.deferral.has_room(&call.recipients))?;
        }
        let is_recipient = |member| call.recipients.contains(&member);
        let room = self.find_room(now, is_recipient, Some(call.mark), call.work, false);
        room.map(drop).inspect_err(|_| self.remember_refusal(call.mark))
    }

    fn can_wait(&self, work: Work) -> bool {
        matches!(work, Work::Waiting { settle_by, .. } if settle_by.since(self.log_time) >= TIME_TO_SPARE)
    }

    fn remember_refusal(&mut self, tag: DedupKey) {
        if self.refused[0].len() == REFUSALS_PER_GENERATION {
            self.refused[1] = std::mem::take(&mut self.refused[0]);
        }
        self.refused[0].insert(tag);
    }

    /// Fails if one of `members` is silent.
    pub fn hears(
        &mut self,
        now: Duration,
        members: impl Iterator<Item = MemberId>,
    ) -> Result<(), AdmissionError> {
        let Some(liveness) = &self.liveness else { return Ok(()) };
        let silent = members.filter(|member| !liveness.has(*member));
        let since = silent.map(|member| *self.missed_since.entry(member).or_insert(now)).min();
        since.map_or(Ok(()), |since| {
            let longest = now.saturating_sub(since).mul_f64(RETRY_WITHIN_SHARE);
            Err(AdmissionError::Silent(longest.clamp(SHORTEST_RETRY, LONGEST_AFTER_SILENCE)))
        })
    }

    /// Returns the limiters that the work must pass, if none of them stops it.
    fn find_room(
        &mut self,
        now: Duration,
        is_recipient: impl Fn(MemberId) -> bool,
        tag: Option<DedupKey>,
        work: Work,
        is_full: bool,
    ) -> Result<Vec<&mut RecipientLimiter>, AdmissionError> {
        let is_repeat = tag.is_some_and(|tag| self.refused.iter().any(|it| it.contains(&tag)));
        let is_late = matches!(work, Work::Waiting { settle_by, .. }
            if (self.log_time..self.log_time.plus(TIME_TO_SETTLE)).contains(&settle_by));
        let stopped =
            if self.can_wait(work) { AdmissionError::Deferred } else { AdmissionError::Overloaded };
        if is_full {
            return Err(stopped(self.own_limiter.stop(now)));
        }
        let limiters = self.limiters.iter_mut().filter(|(reader, _)| is_recipient(**reader));
        let mut limiters: Vec<_> = limiters.map(|(_, limiter)| limiter).collect();
        limiters.extend(self.own_limiter.per_s.is_some().then_some(&mut self.own_limiter));
        limiters.iter_mut().for_each(|limiter| limiter.leak(now));
        let shut = limiters.iter_mut().filter(|limiter| {
            let lead = work.lead(tag.filter(|_| limiter.is_ranking), is_repeat);
            limiter.may_stop(work)
                && (!limiter.has_room(lead) || is_late && limiter.per_s.is_some())
        });
        let waits = shut.map(|limiter| {
            limiter.is_ranking |= matches!(work, Work::Waiting { .. });
            limiter.stop(now)
        });
        match waits.max() {
            Some(longest) => Err(stopped(longest)),
            None => Ok(limiters),
        }
    }
}

impl AdmissionError {
    /// Whether the trouble is so young or so slight that admission control will probably open soon.
    pub fn is_brief(self) -> bool {
        matches!(self, Self::Silent(longest) | Self::Overloaded(longest) if longest <= BRIEF)
    }

    /// How long the node should hold a call of this `age` before it asks admission control again, or `None`
    /// if the client should be told. Asking again costs the node much less than a client's retry does.
    pub fn hold_for(self, age: Duration, rng: &mut impl rand::RngExt) -> Option<Duration> {
        self.hold_within(LONGEST_HOLD, age, rng)
    }

    /// As [`Self::hold_for`], for a call whose client would rather wait than be refused.
    pub fn hold_patient_for(self, age: Duration, rng: &mut impl rand::RngExt) -> Option<Duration> {
        self.hold_within(LONGEST_DEFERRAL, age, rng)
    }

    fn hold_within(
        self,
        longest_deferral: Duration,
        age: Duration,
        rng: &mut impl rand::RngExt,
    ) -> Option<Duration> {
        if let Self::Deferred(wait) = self {
            return (age < longest_deferral).then(|| wait.min(longest_deferral - age));
        }
        let wait = self.is_brief().then(|| self.retry_after(rng));
        wait.filter(|wait| age + *wait <= LONGEST_HOLD)
    }

    /// A time to retry, spread out so that those who were stopped together do not come back together.
    pub fn retry_after(self, rng: &mut impl rand::RngExt) -> Duration {
        match self {
            Self::Silent(longest) => rng.random_range(longest / 2..longest),
            Self::Overloaded(longest) => rng.random_range(longest / 4..longest),
            Self::Deferred(wait) => wait,
            Self::OverQuota(wait) => {
                let spread = 2 * SHORTEST_RETRY;
                wait.min(LONGEST_OVER_QUOTA - spread) + rng.random_range(Duration::ZERO..spread)
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Class;

    fn submission() -> Submission {
        Submission {
            class: Class::NewWork,
            expires_at: Timestamp::MAX,
            once: None,
            common: Default::default(),
            parts: vec![(MemberId(2), Default::default())],
        }
    }

    #[test]
    fn the_time_to_retry_grows_while_an_overload_lasts_but_never_past_sixteen_seconds() {
        let mut admission = AdmissionControl::default();
        admission.set_own_pace(Duration::ZERO, Some(10));
        let refusals = (0..60_000).filter_map(|now_ms| {
            admission.admit(Duration::from_millis(now_ms), &submission(), Work::New, false).err()
        });
        let delays = Vec::from_iter(refusals.map(|shut| shut.retry_after(&mut rand::rng())));
        let longest = |delays: &[Duration]| delays.iter().max().unwrap().as_millis();
        assert!((600..1000).contains(&longest(&delays[..2_000])));
        assert!((15_000..16_000).contains(&longest(&delays)));
    }

    #[test]
    fn nobody_who_is_over_a_quota_is_sent_away_for_more_than_ten_seconds() {
        for wait in [9_900, 10_000, 3_600_000].map(Duration::from_millis) {
            let delays =
                (0..1_000).map(|_| AdmissionError::OverQuota(wait).retry_after(&mut rand::rng()));
            assert!(delays.into_iter().all(|it| (9_800..=10_000).contains(&it.as_millis())));
        }
    }

    #[test]
    fn a_call_is_held_only_while_both_it_and_the_silence_are_young() {
        let (mut admission, ms) = (AdmissionControl::default(), Duration::from_millis);
        admission.set_liveness(ms(0), Liveness::from_iter([MemberId(2), MemberId(3)]));
        admission.set_liveness(ms(1000), Liveness::from_iter([MemberId(3)]));
        let mut is_held = |now_ms, age_ms| {
            let shut = admission.admit(ms(now_ms), &submission(), Work::New, false).unwrap_err();
            shut.hold_for(ms(age_ms), &mut rand::rng()).is_some()
        };
        assert_eq!([is_held(2000, 0), is_held(2000, 1500), is_held(3000, 0)], [true, false, false]);
    }

    #[test]
    fn neither_requests_nor_instructions_that_wait_shut_the_others_out() {
        let (mut admission, mut admitted) = (AdmissionControl::default(), [0, 0]);
        let pace = RateLimit { reader: MemberId(2), per_s: 100, is_swamped: true };
        admission.set_paces(Duration::ZERO, &[pace]);
        for now_ms in 0..10_000u64 {
            let hash = now_ms.wrapping_mul(0x9e37_79b9_7f4a_7c15);
            let waiting = Work::Waiting { rank: (hash >> 56) as u8, settle_by: Timestamp::MAX };
            let once =
                Some(DedupKey(u128::from(hash).to_le_bytes().map(|it| it ^ (hash >> 56) as u8)));
            let (kind, now) = (now_ms as usize % 2, Duration::from_millis(now_ms));
            let answer = admission.admit(
                now,
                &Submission { once, ..submission() },
                [Work::New, waiting][kind],
                false,
            );
            admitted[kind] += u32::from(answer.is_ok());
        }
        assert!(admitted.iter().all(|count| (250..800).contains(count)), "{admitted:?}");
    }

    #[test]
    fn a_pace_stops_no_trade_that_has_a_settle_by_time_unless_its_reader_is_swamped() {
        let (reader, now) = (MemberId(2), Duration::ZERO);
        let admits_all = |is_swamped: bool| {
            let mut admission = AdmissionControl { is_saturated: true, ..Default::default() };
            admission.set_paces(now, &[RateLimit { reader, per_s: 10, is_swamped }]);
            admission.set_own_pace(now, Some(10));
            let [late, early] = [Timestamp::ZERO.plus(TIME_TO_SETTLE / 2), Timestamp::MAX]
                .map(|settle_by| Work::Waiting { rank: 0, settle_by });
            let all = [late, early, Work::Promised(now)].repeat(50);
            all.into_iter().all(|it| admission.admit(now, &submission(), it, false).is_ok())
        };
        assert_eq!([false, true].map(admits_all), [true, false]);
    }

    #[test]
    fn sides_of_others_trades_do_not_use_up_a_members_own_pace() {
        let (mut admission, mut admitted) = (AdmissionControl::default(), [0, 0]);
        admission.set_own_pace(Duration::ZERO, Some(100));
        for now_ms in (0..10_000).step_by(3) {
            let kind = now_ms as usize % 2;
            let (now, work) = (Duration::from_millis(now_ms), [Work::New, Work::Preparing][kind]);
            admitted[kind] += u32::from(admission.admit(now, &submission(), work, false).is_ok());
        }
        assert!(admitted.iter().all(|count| (250..800).contains(count)), "{admitted:?}");
    }
}
