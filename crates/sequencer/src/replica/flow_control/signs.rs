//! Signs of overload that a replica has, whether it leads or not.
//!
//! A starved member may get its word in with only one replica. So each replica tells the others what it has
//! heard, until the log has gone past that, and whoever leads next [marks](super::overloads) it. A replica
//! that waits for a processor while the log stands still has a sign of its own, which speaks for the whole ledger.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use stream::{LONGEST_AFTER_A_SIGN, MemberId, Timestamp};

use super::overloads::LASTS_FOR;
use crate::Now;
use crate::consensus::Consultation;
use crate::replica::{Replica, SILENT_AFTER};

/// A member that looks for a leader comes round to each replica within about this long.
const ROUND_OF_REPLICAS: Duration = Duration::from_secs(4);
/// Between two reports to the others: if the second has news, and if it has none.
const REPORTS_APART: (Duration, Duration) = (Duration::from_millis(50), Duration::from_millis(250));
const SAMPLE_EVERY: Duration = Duration::from_millis(250);
/// Without a commit. An idle log has one every 50 ms.
const STALLED_AFTER: Duration = Duration::from_millis(500);

/// One member's run of signs. It gives their ages, since no two replicas have the same monotonic clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signs {
    /// [`MemberId::SEQUENCER`] stands for the replica itself.
    pub member: MemberId,
    pub first_ago: Duration,
    pub last_ago: Duration,
}

impl Signs {
    fn aged(self, by: Duration) -> Self {
        let [first_ago, last_ago] = [self.first_ago, self.last_ago].map(|it| it.saturating_add(by));
        Self { first_ago, last_ago, ..self }
    }
}

/// What one replica tells the others.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignsReport {
    head: Timestamp,
    signs: Vec<Signs>,
}

impl SignsReport {
    /// One that was held up on its way makes its signs look young, but the log has then gone on.
    fn is_stale(&self, head: Timestamp) -> bool {
        head > self.head.plus(ROUND_OF_REPLICAS)
    }
}

#[derive(Default)]
pub struct Saturations {
    latest: BTreeMap<MemberId, Range<Duration>>,
    /// A starved member may fall silent for a while, and the log may not have moved since it last spoke.
    earlier: BTreeMap<MemberId, Range<Duration>>,
    /// The last from each other replica, and when it came. None is passed on, or its signs would never age.
    reports: BTreeMap<u8, (SignsReport, Duration)>,
    reported_at: Duration,
    has_news: bool,
    /// When its wait for a processor was last read, and the total by then.
    sampled: Option<(Duration, Duration)>,
}

impl Saturations {
    fn note(&mut self, member: MemberId, signs: Range<Duration>) {
        let latest = self.latest.entry(member).or_insert(signs.clone());
        if signs.start >= latest.end + ROUND_OF_REPLICAS {
            let Range { start, end } = std::mem::replace(latest, signs.clone());
            let before =
                self.earlier.get(&member).filter(|it| start < it.end + LONGEST_AFTER_A_SIGN);
            self.earlier.insert(member, before.map_or(start, |it| it.start)..end);
        }
        (latest.end, self.has_news) = (signs.end, true);
    }

    fn own(&self, now: Duration) -> impl Iterator<Item = Signs> + Clone {
        self.earlier.iter().chain(&self.latest).map(move |(member, it)| Signs {
            member: *member,
            first_ago: now - it.start,
            last_ago: now - it.end,
        })
    }

    /// Its own and the other replicas', for a log that ends at `head`.
    pub fn all(&self, now: Duration, head: Timestamp) -> impl Iterator<Item = Signs> + Clone {
        let reports = self.reports.values().filter(move |(it, _)| !it.is_stale(head));
        let told =
            reports.flat_map(move |(it, at)| it.signs.iter().map(move |it| it.aged(now - *at)));
        self.own(now).chain(told)
    }
}

impl Replica {
    pub(crate) fn note_saturation(&mut self, now: Now, member: MemberId) {
        self.saturations.note(member, now.monotonic..now.monotonic);
        self.tell_own_leader(now, member, Duration::ZERO);
    }

    /// Call it before each turn. `waited` gives how long the process has been ready to run without a
    /// processor, in all, if the system says. A process that was paused has not waited.
    pub fn sample_starvation(&mut self, now: Now, waited: impl FnOnce() -> Option<Duration>) {
        let (time, sampled) = (now.monotonic, &mut self.saturations.sampled);
        if sampled.is_some_and(|(at, _)| time < at + SAMPLE_EVERY) {
            return;
        }
        let total = waited().unwrap_or_default();
        if let Some((since, before)) = sampled.replace((time, total))
            && shell::is_starved(total.saturating_sub(before), time - since)
            && self.is_log_stalled(time)
        {
            self.saturations.note(MemberId::SEQUENCER, since..time);
            self.tell_own_leader(now, MemberId::SEQUENCER, Duration::ZERO);
        }
    }

    /// A replica that has only just started is busy with that, and knows of no stall.
    fn is_log_stalled(&self, now: Duration) -> bool {
        self.committed_at.is_some() && !self.has_committed(now, STALLED_AFTER)
    }

    fn tell_own_leader(&mut self, now: Now, member: MemberId, ago: Duration) {
        let Some(leader) = &mut self.leader else { return };
        let head = self.history.offset();
        let time = self.clock.counted(now).map_or(head, |it| it.max(head)).minus(ago);
        leader.admission.overloads.note(
            now.monotonic.saturating_sub(ago),
            head.min(time)..time,
            member,
        );
    }

    pub(crate) fn hear_signs(&mut self, now: Now, from: u8, report: SignsReport) {
        let is_stalled = self.is_log_stalled(now.monotonic);
        // A starved follower may only be behind, while the log goes on without it.
        let counts = |it: &&Signs| {
            it.last_ago < LASTS_FOR && (is_stalled || it.member != MemberId::SEQUENCER)
        };
        if !report.is_stale(self.history.offset()) {
            for signs in report.signs.iter().filter(counts) {
                self.tell_own_leader(now, signs.member, signs.last_ago);
            }
        }
        self.saturations.reports.insert(from, (report, now.monotonic));
    }

    pub(crate) fn share_signs(&mut self, now: Now) {
        // A leader whose log moves has marked them.
        if self.leader.is_some() && self.has_committed(now.monotonic, SILENT_AFTER) {
            return;
        }
        let (time, saturations) = (now.monotonic, &mut self.saturations);
        let apart = if saturations.has_news { REPORTS_APART.0 } else { REPORTS_APART.1 };
        if time < saturations.reported_at + apart {
            return;
        }
        let stood_for = self.committed_at.map_or(time, |at| time - at);
        let open = saturations.own(time).filter(|it| it.last_ago < stood_for + LASTS_FOR);
        let report = SignsReport { head: self.history.offset(), signs: open.collect() };
        (saturations.reported_at, saturations.has_news) = (time, false);
        for peer in self.consensus.seat().others().filter(|_| !report.signs.is_empty()) {
            self.consensus.consult(now, peer, Consultation::Signs(report.clone()));
        }
    }
}
