//! A leader that members cannot reach gives way. Its peers hear it well, so only they can tell: they send a member on
//! to it, and that member keeps coming back. Such a member is a *seeker*. This holds too for a leader that has yet to
//! begin, because it waits for the members to vouch for its log or its time.
//!
//! **Invariant.** The lead moves only to a replica that is sought by the mediator, or by more members than the leader
//! has, or else to the next after that one which is fit to lead. So members that are down do not pass it round, and nor does one participant that cannot or will not reach it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use stream::MemberId;

use crate::Now;
use crate::consensus::Consultation;
use crate::replica::ordering::leader::Leader;
use crate::replica::{Replica, SILENT_AFTER};

/// Longer than members take to find a new leader.
const SEEKS_AFTER: Duration = Duration::from_secs(3);
/// A member tries each replica within this time, even at its most patient.
const FORGOTTEN_AFTER: Duration = Duration::from_secs(10);
const REPORT_EVERY: Duration = Duration::from_millis(250);
const REPORT_LASTS: Duration = Duration::from_secs(1);
/// A member that connects afresh is without a session for a moment too.
const MISSED_AFTER: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Seekers {
    term: u64,
    /// When each member was first and last sent on in that term, and how often.
    sent_on: BTreeMap<MemberId, Visits>,
    report_at: Duration,
    /// For a leader: each follower's seekers, and when it said so.
    reports: BTreeMap<u8, (Vec<MemberId>, Duration)>,
    /// For a leader that waits for the members: those that have come to it in that term.
    arrived: BTreeSet<MemberId>,
    /// Since when some follower has been better placed.
    outdone_since: Option<Duration>,
}

struct Visits {
    first: Duration,
    last: Duration,
    count: u32,
}

impl Visits {
    /// Whether they have gone on for long, and still do at their usual pace.
    fn go_on(&self, now: Duration) -> bool {
        let span = self.last - self.first;
        span >= SEEKS_AFTER
            && self.count > 2
            && now <= self.last + 2 * span / (self.count - 1) + REPORT_EVERY
    }
}

impl Seekers {
    pub fn note_sent_on(&mut self, now: Duration, member: MemberId) {
        let visits =
            self.sent_on.entry(member).or_insert(Visits { first: now, last: now, count: 0 });
        (visits.last, visits.count) = (now, visits.count.saturating_add(1));
    }

    pub fn hear(&mut self, now: Duration, follower: u8, members: Vec<MemberId>) {
        self.reports.insert(follower, (members, now));
    }

    fn tick(&mut self, now: Duration, term: u64) {
        if term != self.term {
            *self = Self { term, ..Self::default() };
        }
        self.sent_on.retain(|_, visits| now < visits.last + FORGOTTEN_AFTER);
        self.reports.retain(|_, (_, at)| now < *at + REPORT_LASTS);
    }

    /// The follower that should take over from a leader which has these members.
    fn better_placed(&self, served: &BTreeSet<MemberId>) -> Option<u8> {
        let claims = self.reports.iter().map(|(follower, (members, _))| {
            let unserved = Vec::from_iter(members.iter().filter(|it| !served.contains(it)));
            (unserved.contains(&&MemberId::MEDIATOR), unserved.len(), *follower)
        });
        let (has_mediator, count, follower) = claims.max()?;
        (has_mediator || count > served.range(MemberId::FIRST_PARTICIPANT..).count())
            .then_some(follower)
    }
}

impl Replica {
    pub(crate) fn heed_seekers(&mut self, now: Now) {
        let time = now.monotonic;
        if time < self.seekers.report_at && self.seekers.term == self.consensus.term() {
            return;
        }
        // One that welcomes nobody just now has members going round too.
        let is_welcoming = |it: &&Leader| {
            self.has_committed(time, SILENT_AFTER)
                && !self.awaits_first_note()
                && !it.stamping.is_replaying(&self.history)
        };
        let served =
            self.leader.as_ref().filter(is_welcoming).map(|it| it.sessions.members().collect());
        let awaits_members = self.audit.lacks_witness() || self.disputed_time(now).is_some();
        let seekers = &mut self.seekers;
        seekers.tick(time, self.consensus.term());
        seekers.report_at = time + REPORT_EVERY;

        let arrived = awaits_members.then(|| {
            let waiting = self.pending_sessions.connections();
            seekers.arrived.extend(waiting.filter_map(|it| self.connections.member(it)));
            seekers.arrived.clone()
        });
        let heir = served.or(arrived).and_then(|served| seekers.better_placed(&served));
        seekers.outdone_since = heir.map(|_| seekers.outdone_since.unwrap_or(time));
        let is_due = seekers.outdone_since.is_some_and(|since| time >= since + MISSED_AFTER);
        self.consensus.better_placed = heir.filter(|_| is_due);

        let seeking = seekers.sent_on.iter().filter(|(_, visits)| visits.go_on(time));
        let members = Vec::from_iter(seeking.map(|(member, _)| *member));
        if let Some(leader) = self.consensus.fresh_leader()
            && !members.is_empty()
        {
            self.consensus.consult(now, leader, Consultation::Seekers(members));
        }
    }
}
