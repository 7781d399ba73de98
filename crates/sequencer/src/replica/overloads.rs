//! Which members the leader knows to be overloaded, and when it [marks](OverloadMark) that in the log.
//!
//! A node can then say of a trade whose time has run out whether a member that the trade needed was
//! overloaded. A member that is merely down, paused or over its quota is not.

use std::collections::BTreeMap;
use std::time::Duration;

use stream::{LASTING_OVERLOAD, MemberId, OverloadMark, Submission, Timestamp};

/// An overload has ended once there has been no sign of it for this long.
const LASTS_FOR: Duration = Duration::from_millis(750);
/// A longer gap between two reviews means that the leader was held up, and saw no signs for that reason.
const HELD_UP: Duration = Duration::from_millis(200);
/// The ledger as a whole is overloaded once a quarter of its members are, within these bounds. No mark
/// names more members than the second.
const WIDESPREAD: (usize, usize) = (3, 32);
/// Between two marks: if the second has news, and if it has none.
const MARKS_APART: (Duration, Duration) = (Duration::from_millis(100), Duration::from_secs(1));
/// A member that has been away for longer gets no marks, which would keep the log from being pruned.
const AWAY_AFTER: Duration = Duration::from_secs(30);
/// How far back a member's word can date an overload.
const OLDEST_INHERITED: Duration = Duration::from_secs(10);

struct Overload {
    since: Timestamp,
    last_sign_at: Duration,
    is_marked: bool,
}

#[derive(Default)]
pub struct Overloads {
    /// The sequencer stands for the whole ledger.
    members: BTreeMap<MemberId, Overload>,
    /// When each participant was last connected.
    readers: BTreeMap<MemberId, Duration>,
    reviewed_at: Duration,
    marked_at: Duration,
}

impl Overloads {
    pub fn note(&mut self, now: Duration, since: Timestamp, member: MemberId) {
        let first = Overload { since, last_sign_at: now, is_marked: false };
        let overload = self.members.entry(member).or_insert(first);
        overload.since = overload.since.min(since);
        overload.last_sign_at = overload.last_sign_at.max(now);
    }

    /// A member says that the last leader saw the whole ledger overloaded. That counts only for the member
    /// itself, so it takes as many to carry an overload over as to make one.
    pub fn inherit(&mut self, now: Duration, head: Timestamp, since: Timestamp, member: MemberId) {
        self.note(now, since.clamp(head.minus(OLDEST_INHERITED), head), member);
    }

    pub fn widespread_since(&self) -> Option<Timestamp> {
        self.members.get(&MemberId::SEQUENCER).map(|it| it.since)
    }

    /// A member that is too far behind to be sent work has no pace, and has not recovered either.
    pub fn prolong(&mut self, now: Duration, member: MemberId) {
        self.members.entry(member).and_modify(|it| it.last_sign_at = now);
    }

    pub fn add_reader(&mut self, now: Duration, member: MemberId) {
        if member >= MemberId::FIRST_PARTICIPANT && self.readers.insert(member, now).is_none() {
            // All of it is news to a member that has only now found this leader.
            self.members.values_mut().for_each(|it| it.is_marked = false);
        }
    }

    pub fn review(&mut self, now: Duration) {
        let blind_for =
            (now - std::mem::replace(&mut self.reviewed_at, now)).saturating_sub(HELD_UP);
        self.readers.retain(|_, seen_at| now < *seen_at + AWAY_AFTER);
        self.members.retain(|_, it| {
            it.last_sign_at = now.min(it.last_sign_at + blind_for);
            now < it.last_sign_at + LASTS_FOR
        });
        let others = self.members.iter().filter(|(member, _)| **member != MemberId::SEQUENCER);
        let (mut began, mut signs): (Vec<_>, Vec<_>) =
            others.map(|(_, it)| (it.since, it.last_sign_at)).unzip();
        began.sort_unstable();
        signs.sort_unstable();
        let enough = (self.readers.len() / 4).clamp(WIDESPREAD.0, WIDESPREAD.1);
        // It goes by the members' own signs, or it would outlast their overloads, and so make much of a hiccup.
        if let Some((since, sign_at)) = began.get(enough - 1).zip(signs.iter().nth_back(enough - 1))
        {
            self.note(*sign_at, *since, MemberId::SEQUENCER);
        }
    }

    /// For the entry whose first timestamp is `time`, if one is due.
    pub fn mark(&mut self, now: Duration, time: Timestamp) -> Option<Submission> {
        let lasting =
            self.members.iter_mut().filter(|(_, it)| it.since.plus(LASTING_OVERLOAD) <= time);
        let lasting = Vec::from_iter(lasting.rev().take(WIDESPREAD.1));
        let has_news = lasting.iter().any(|(_, it)| !it.is_marked);
        let apart = if has_news { MARKS_APART.0 } else { MARKS_APART.1 };
        if lasting.is_empty() || self.readers.is_empty() || now < self.marked_at + apart {
            return None;
        }
        self.marked_at = now;
        let named = lasting.into_iter().map(|(member, overload)| {
            overload.is_marked = true;
            (*member, overload.since)
        });
        Some(OverloadMark(named.collect()).submission(self.readers.keys().copied()))
    }
}
