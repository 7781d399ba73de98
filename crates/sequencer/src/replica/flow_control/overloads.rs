//! Which members the leader knows to be overloaded, and when it [marks](OverloadMark) that in the log.
//!
//! A node can then say of a trade whose time has run out whether a member that the trade needed was
//! overloaded. A member that is merely down, paused or over its quota is not.
//!
//! A sudden overload often deposes the leader, and the next one's first entry then ends the time of many
//! trades before any member has found it. So that entry has a mark already, for every participant. It is
//! made of the log's last mark, and of the [signs](super::signs) that the replicas have had since.
//! That holds however long the log has stood still, since the trades that ended meanwhile have yet to be told why.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use stream::{LASTING_OVERLOAD, MarkedOverload, MemberId, OverloadMark, Submission, Timestamp};

use super::signs::{Saturations, Signs};
use crate::replica::history::History;

/// An overload has ended once there has been no sign of it for this long.
pub(super) const LASTS_FOR: Duration = Duration::from_millis(750);
/// A starved member's signs are far apart. So one that comes this soon after the last is of the same overload.
const RESUMES_WITHIN: Duration = Duration::from_secs(2);
/// A longer gap between two reviews means that the leader was held up, and saw no signs for that reason.
const HELD_UP: Duration = Duration::from_millis(200);
/// The ledger as a whole is overloaded once a quarter of its members are, within these bounds. No mark
/// names more members than the second, besides as many bygone overloads.
const WIDESPREAD: (usize, usize) = (3, 32);
/// Between two marks: if the second has news, and if it has none.
const MARKS_APART: (Duration, Duration) = (Duration::from_millis(100), Duration::from_secs(1));
/// A member that has been away for longer gets no marks, which would keep the log from being pruned.
const AWAY_AFTER: Duration = Duration::from_secs(30);
/// While the log stands still, nothing shows that an overload has ended. It is taken to last this long.
/// An older one is *bygone*: it is marked once, and later signs do not continue it.
const OLDEST_INHERITED: Duration = Duration::from_secs(10);
/// A new leader may mark what it has taken over for up to this long, with no sign of its own.
pub const INHERITED_FOR: Duration = Duration::from_secs(1);

struct Overload {
    since: Timestamp,
    /// It is moved on over a change of leader, and while the leader is held up.
    last_sign_at: Duration,
    /// The log's time at the last sign, which nothing else moves.
    seen_at: Timestamp,
    /// If a mark has named it, whether it had lasted by then.
    marked_as_lasting: Option<bool>,
}

#[derive(Default)]
pub struct Overloads {
    /// The sequencer stands for the whole ledger.
    members: BTreeMap<MemberId, Overload>,
    /// Those that have [only just](RESUMES_WITHIN) ended.
    ended: BTreeMap<MemberId, Overload>,
    /// When each participant was last connected.
    readers: BTreeMap<MemberId, Duration>,
    /// The next mark begins with these.
    bygone: Vec<MarkedOverload>,
    reviewed_at: Duration,
    marked_at: Option<Duration>,
    has_taken_over: bool,
}

impl Overloads {
    /// `signs` is from the first to the last, in the log's time.
    pub fn note(&mut self, now: Duration, signs: Range<Timestamp>, member: MemberId) {
        let Range { start: since, end: seen_at } = signs;
        let first = Overload { since, last_sign_at: now, seen_at, marked_as_lasting: None };
        let overload = self
            .members
            .entry(member)
            .or_insert_with(|| self.ended.remove(&member).unwrap_or(first));
        overload.since = overload.since.min(since);
        overload.last_sign_at = overload.last_sign_at.max(now);
        overload.seen_at = overload.seen_at.max(seen_at);
    }

    /// Call it before each entry is stamped with `time`. It acts only before the leader's first.
    pub fn take_over(
        &mut self,
        now: Duration,
        time: Timestamp,
        history: &History,
        saturations: &Saturations,
    ) {
        if std::mem::replace(&mut self.has_taken_over, true) {
            return;
        }
        self.reviewed_at = now;
        history.policy.terms.keys().for_each(|member| self.add_reader(now, *member));
        let head = history.offset();
        // Whether the overload of which there was a sign at that time was still going on as the log stopped.
        let is_open = |at: Timestamp| head < at.plus(LASTS_FOR);
        let is_bygone = |at: Timestamp| time >= at.plus(OLDEST_INHERITED);
        // Not by the mark's own time, or leaders that follow each other quickly would hand it on.
        let is_recent = is_open(history.overload_seen_at.plus(MARKS_APART.1));
        let mark = history.last_mark.as_ref().filter(|_| is_recent);
        let marked = mark.iter().flat_map(|(at, it)| it.members.iter().map(|it| (*it, *at)));
        let said = saturations.all(now, head).filter(|it| is_open(time.minus(it.last_ago)));
        let span = |it: Signs, sooner_by| {
            time.minus(it.first_ago).minus(sooner_by).max(head)..time.minus(it.last_ago)
        };
        // A replica that has failed since may have been told first.
        let signs = |it| span(it, LASTING_OVERLOAD);
        let mut bygone = Self { readers: self.readers.clone(), ..Self::default() };
        for (it, _) in marked.clone().filter(|(it, _)| is_bygone(it.seen_at)) {
            bygone.note(now, it.since..it.seen_at, it.member);
        }
        for it in said.clone().filter(|it| is_bygone(time.minus(it.last_ago))) {
            bygone.note(now, signs(it), it.member);
            self.add_reader(now, it.member);
        }
        bygone.note_whole_ledger();
        self.bygone = bygone.named().collect();
        let marked = marked.filter(|(it, _)| !is_bygone(it.seen_at));
        let said = said.filter(|it| !is_bygone(time.minus(it.last_ago)));
        let members = marked.clone().map(|it| it.0.member).chain(said.clone().map(|it| it.member));
        // Then no sign has been missed, and a hiccup must not be made into more than it was.
        let is_orderly = time.since(head) < LASTING_OVERLOAD
            && BTreeSet::from_iter(members).len() < WIDESPREAD.0;
        for (MarkedOverload { member, since, seen_at }, at) in marked {
            let is_hiccup = is_orderly && at < since.plus(LASTING_OVERLOAD);
            let age = if is_hiccup { time.since(at) } else { Duration::ZERO };
            self.note(now.saturating_sub(age), since..seen_at, member);
        }
        for it in said {
            match is_orderly {
                true => {
                    self.note(now.saturating_sub(it.last_ago), span(it, Duration::ZERO), it.member)
                }
                false => self.note(now, signs(it), it.member),
            }
            self.add_reader(now, it.member);
        }
        if is_orderly {
            self.review(now);
        }
    }

    /// A member that is too far behind to be sent work has no pace, and has not recovered either.
    pub fn prolong(&mut self, now: Duration, time: Timestamp, member: MemberId) {
        if let Some(overload) = self.members.get_mut(&member) {
            (overload.last_sign_at, overload.seen_at) = (now, overload.seen_at.max(time));
        }
    }

    pub fn add_reader(&mut self, now: Duration, member: MemberId) {
        let is_participant = (MemberId::FIRST_PARTICIPANT..MemberId::SEQUENCER).contains(&member);
        if is_participant && self.readers.insert(member, now).is_none() {
            // All of it is news to a member that has only now found this leader.
            self.members.values_mut().for_each(|it| it.marked_as_lasting = None);
        }
    }

    pub fn review(&mut self, now: Duration) {
        let blind_for =
            (now - std::mem::replace(&mut self.reviewed_at, now)).saturating_sub(HELD_UP);
        self.readers.retain(|_, seen_at| now < *seen_at + AWAY_AFTER);
        self.ended.extend(self.members.extract_if(.., |_, it| {
            it.last_sign_at = now.min(it.last_sign_at + blind_for);
            now >= it.last_sign_at + LASTS_FOR
        }));
        self.ended.retain(|_, it| now < it.last_sign_at + RESUMES_WITHIN);
        self.note_whole_ledger();
    }

    fn note_whole_ledger(&mut self) {
        let others = self.members.iter().filter(|(member, _)| **member != MemberId::SEQUENCER);
        let (mut began, mut signs): (Vec<_>, Vec<_>) =
            others.map(|(_, it)| (it.since, (it.last_sign_at, it.seen_at))).unzip();
        began.sort_unstable();
        signs.sort_unstable();
        let enough = (self.readers.len() / 4).clamp(WIDESPREAD.0, WIDESPREAD.1);
        // It goes by the members' own signs, or it would outlast their overloads, and so make much of a hiccup.
        if let Some((since, (sign_at, seen_at))) =
            began.get(enough - 1).zip(signs.iter().nth_back(enough - 1))
        {
            self.note(*sign_at, *since..*seen_at, MemberId::SEQUENCER);
        }
    }

    /// For the entry whose first timestamp is `time`, and which follows the one at `after`, if one is due.
    pub fn mark(&mut self, now: Duration, after: Timestamp, time: Timestamp) -> Option<Submission> {
        let has_waited = |span| self.marked_at.is_none_or(|at| now >= at + span);
        let may_repeat = has_waited(MARKS_APART.1);
        let is_calm = self.members.is_empty() && self.bygone.is_empty();
        if is_calm || self.readers.is_empty() || !has_waited(MARKS_APART.0) {
            return None;
        }
        // No review is held while the log stands still.
        if time.since(after) >= HELD_UP {
            self.note_whole_ledger();
        }
        let is_lasting = |it: &Overload| it.since.plus(LASTING_OVERLOAD) <= time;
        let is_news = |it: &Overload| it.marked_as_lasting != Some(is_lasting(it));
        let named = Vec::from_iter(self.members.iter_mut().rev().take(WIDESPREAD.1));
        let is_due = named.iter().any(|(_, it)| is_news(it) || may_repeat && is_lasting(it));
        if !is_due && self.bygone.is_empty() {
            return None;
        }
        self.marked_at = Some(now);
        named.into_iter().for_each(|(_, it)| it.marked_as_lasting = Some(is_lasting(it)));
        let members = std::mem::take(&mut self.bygone).into_iter().chain(self.named());
        let mark = OverloadMark { after, members: members.collect() };
        Some(mark.submission(self.readers.keys().copied()))
    }

    fn named(&self) -> impl Iterator<Item = MarkedOverload> {
        self.members.iter().rev().take(WIDESPREAD.1).map(|(member, it)| MarkedOverload {
            member: *member,
            since: it.since,
            seen_at: it.seen_at,
        })
    }
}
