//! A fail-slow detector: it notices that this replica limps, by comparing it with its peers.
//!
//! **Invariant.** No replica is judged against a fixed limit, nor by its own measurements alone. It
//! limps only if it is much slower than what two *other* replicas achieve without it. So when all
//! are slow, as under overload or between distant sites, nobody limps. The verdict moves the lead and
//! the readers, and nothing else, so a wrong one costs time and never an outcome.
//!
//! Replicas probe each other all the time, on the connection that carries entries, so that a probe
//! waits wherever an entry would. Each probe echoes the last one received, as RTCP's reports do, and
//! carries its sender's measurements of the last round. So every replica knows every link.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::fitness::Fitness;
use super::silence::Regularity;
use crate::{Seat, TICK};

pub const PROBE_EVERY: Duration = Duration::from_millis(20);
/// Each measurement is the worst of one round.
const ROUND: Duration = Duration::from_millis(100);
/// A replica limps once the first so many of its last so many rounds were slow. That outlasts bursts of 0.9 s in which
/// a host takes its processors. A single stall is not enough, however long, as it makes one round.
const SLOW_ROUNDS: (u32, u32) = (11, 13);
/// So do two stalls of the first length that are at most the second apart, while the others run smoothly. Each is as bad
/// for trades as a failover.
const LONG_STALLS: (Duration, Duration) = (Duration::from_millis(200), Duration::from_secs(3));
const RECENT_ROUNDS: usize = 16;
/// A round is slow if it was worse than twice the others', and by this much more. The margin widens
/// once the log is busy, because queues form at the leader long before it is overloaded.
const MARGIN: Duration = Duration::from_millis(10);
/// Followers are held against others that have the same load, so theirs widens only so far.
const FOLLOWERS_WIDEST_MARGIN: Duration = Duration::from_millis(30);
/// Overloads come in waves. One that has lasted longer than a limp takes to find goes on excusing the
/// leader for as long again as it had lasted beyond that, up to the second of these.
const OVERLOAD_LINGERS: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(11));
/// Without the lead and its readers, a replica may look well only because it has little to do.
const RECOVERY: Duration = Duration::from_secs(10);
/// A peer that has not been heard for this long is no basis for comparison.
const STALE_AFTER: Duration = Duration::from_millis(500);
/// A link's usual round trip is the shortest seen. It rises by 10 ms an hour, so that a route which
/// has grown longer for good comes to be taken as normal.
const USUAL_RISES_BY_ONE_IN: u32 = 360_000;
/// If a leader that was handed the lead is slow too, the load is to blame, and moving again would
/// not help. So it is not judged until three quarters of its last 32 rounds were good, or for this long.
const PROBATION: Duration = Duration::from_secs(300);
/// A new leader first sends each follower what it lacks, on a connection that has been idle. So its links are not judged until it has
/// been committing for this long.
const LINKS_SETTLE_IN: Duration = Duration::from_secs(1);
/// No load explains a sync that takes this long at the leader alone, so probation does not excuse it.
const HUNG_SYNC: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cause {
    Processor,
    Disk,
    Link,
}

/// What is slow, and how it compared in the latest slow round.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Limp {
    pub cause: Cause,
    own: Duration,
    others: Duration,
}

impl std::fmt::Display for Limp {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        let what = match self.cause {
            Cause::Processor => "its processor is slow: it stalls for",
            Cause::Disk => "its disk is slow: a sync takes",
            Cause::Link => "its link is slow: a round trip is late by",
        };
        let (own, others) = (self.own.as_millis(), self.others.as_millis());
        write!(formatter, "{what} {own} ms, against {others} ms at other replicas")
    }
}

/// How hard the log is working.
#[derive(Clone, Copy)]
pub struct Load {
    /// One unless the log is busy, and up to ten.
    pub margin_factor: f64,
    /// This replica leads a log that carries about all that it can, and turns further work away.
    pub is_saturated: bool,
}

/// One replica's worst figures of one round.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Report {
    stall: Duration,
    sync: Duration,
    /// By replica, how much longer than usual a round trip took.
    late: Vec<Duration>,
    limps: bool,
    is_overloaded: bool,
}

/// A moment on the clock of one run of one replica.
type Moment = (u64, Duration);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Probe {
    sent_at: Moment,
    /// When the receiver sent the last probe that arrived, and how long ago it arrived.
    echo: Option<(Moment, Duration)>,
    report: Report,
    fitness: Fitness,
}

#[derive(Clone, Default)]
struct Peer {
    /// Its latest probe, and when that arrived.
    heard: Option<(Probe, Duration)>,
    usual_round_trip: Option<Duration>,
    /// How late the promptest round trip of this round was, if there has been any.
    least_late: Option<Duration>,
    regularity: Regularity,
}

pub struct FailSlowDetector {
    seat: Seat,
    run: u64,
    peers: Vec<Peer>,
    ticked_at: Option<Duration>,
    probe_at: Duration,
    round_ends_at: Duration,
    this_round: Report,
    last_round: Report,
    /// One bit for each of the latest rounds, set if it was slow. The lowest is the latest.
    slow_rounds: u32,
    long_stall_at: Option<Duration>,
    /// With the time at which it lapses.
    limp: Option<(Limp, Duration)>,
    probation_until: Duration,
    links_settle_at: Duration,
    /// How late a leader's link was in each of the last three rounds, oldest first, if it was slow.
    slow_link: [Option<Duration>; 3],
    /// By [`Cause`], what the others achieved in each recent round.
    others_lately: [[Duration; RECENT_ROUNDS]; 3],
    load: Load,
    /// The time that it has spent saturated, less the time that it has not.
    overloaded_for: Duration,
}

impl FailSlowDetector {
    /// `run` must differ at every start.
    pub fn new(seat: Seat, run: u64) -> Self {
        let count = usize::from(seat.replica_count);
        let blank = Report { late: vec![Duration::ZERO; count], ..Report::default() };
        Self {
            seat,
            run,
            peers: vec![Peer::default(); count],
            ticked_at: None,
            probe_at: Duration::ZERO,
            round_ends_at: Duration::ZERO,
            this_round: blank.clone(),
            last_round: blank,
            slow_rounds: 0,
            long_stall_at: None,
            limp: None,
            probation_until: Duration::ZERO,
            links_settle_at: Duration::ZERO,
            slow_link: [None; 3],
            others_lately: Default::default(),
            load: Load { margin_factor: 1.0, is_saturated: false },
            overloaded_for: Duration::ZERO,
        }
    }

    pub fn limp(&self) -> Option<Limp> {
        self.limp.map(|(limp, _)| limp)
    }

    /// The peer that should take over this replica's work: the quickest of those that do not limp.
    pub fn fittest_peer(&self, now: Duration, is_eligible: impl Fn(u8) -> bool) -> Option<u8> {
        let fit = self.reports(now).filter(|(peer, report)| !report.limps && is_eligible(*peer));
        let slowness = |(peer, report): &(u8, &Report)| {
            let others = self.seat.others().filter(|other| other != peer);
            let late = others.map(|other| self.lateness(now, *peer, other)).min();
            report.stall + report.sync + late.unwrap_or_default().min(STALE_AFTER)
        };
        fit.min_by_key(slowness).map(|(peer, _)| peer)
    }

    /// Of the peers that have been heard lately.
    pub fn fitness(&self, now: Duration) -> impl Iterator<Item = (u8, Fitness)> {
        self.recent_probes(now).map(|(peer, probe)| (peer, probe.fitness))
    }

    /// The usual one, or zero if it is not known.
    pub fn round_trip(&self, peer: u8) -> Duration {
        self.peers[usize::from(peer)].usual_round_trip.unwrap_or_default()
    }

    /// The longest of the last round.
    pub fn latest_round_trip(&self, peer: u8) -> Duration {
        self.round_trip(peer) + self.last_round.late[usize::from(peer)]
    }

    /// Whether a sync hangs here, while those of some peer are quick.
    pub fn has_hung_alone(&self, now: Duration) -> bool {
        self.last_round.sync >= HUNG_SYNC
            && self.reports(now).any(|(_, report)| report.sync < HUNG_SYNC / 3)
    }

    /// When this run sent the latest probe that the peer says it has received.
    pub fn last_echoed(&self, peer: u8) -> Option<Duration> {
        let (probe, _) = self.peers[usize::from(peer)].heard.as_ref()?;
        let ((run, sent_at), _) = probe.echo?;
        (run == self.run).then_some(sent_at)
    }

    pub fn begin_probation(&mut self, now: Duration) {
        (self.slow_rounds, self.probation_until) = (u32::MAX, now + PROBATION);
    }

    /// This replica leads, and has yet to commit in its term.
    pub fn excuse_links(&mut self, now: Duration) {
        self.links_settle_at = now + LINKS_SETTLE_IN;
    }

    pub fn hear(&mut self, now: Duration, from: u8, probe: Probe) {
        let peer = &mut self.peers[usize::from(from)];
        // A probe that has been overtaken or repeated has waited in no queue. If the later ones have
        // ceased, the peer's clock may have gone back with its machine.
        let is_overtaken = peer.heard.as_ref().is_some_and(|(last, at)| {
            last.sent_at.0 == probe.sent_at.0
                && probe.sent_at.1 <= last.sent_at.1
                && now < *at + ROUND
        });
        if is_overtaken {
            return;
        }
        if let Some(((run, sent_at), held)) = probe.echo
            && run == self.run
        {
            let round_trip = now.saturating_sub(sent_at).saturating_sub(held);
            let usual = peer.usual_round_trip.map_or(round_trip, |it| it.min(round_trip));
            peer.usual_round_trip = Some(usual);
            let late = &mut self.this_round.late[usize::from(from)];
            *late = (round_trip - usual).max(*late);
            peer.least_late = Some(peer.least_late.unwrap_or(*late).min(round_trip - usual));
        }
        if let Some((_, at)) = peer.heard.replace((probe, now)) {
            peer.regularity.note_gap(now - at);
        }
    }

    /// How long this leader may be silent, if Raft's own timeout need not be waited for.
    pub fn patience_with(&self, leader: u8) -> Option<Duration> {
        let peer = &self.peers[usize::from(leader)];
        let (probe, _) = peer.heard.as_ref()?;
        peer.regularity.patience(peer.usual_round_trip?).filter(|_| !probe.report.is_overloaded)
    }

    /// Until it is heard again, it is neither compared with nor chosen.
    pub fn forget(&mut self, peer: u8) {
        self.peers.get_mut(usize::from(peer)).into_iter().for_each(|peer| peer.heard = None);
    }

    /// A leader does the most work, so at the limit of the ledger's capacity any leader would be
    /// slower than its followers. It is not judged while that is so.
    pub fn set_load(&mut self, load: Load) {
        self.load = load;
    }

    /// A write took this long, or has so far.
    pub fn note_sync(&mut self, took: Duration) {
        self.this_round.sync = self.this_round.sync.max(took);
    }

    /// Call it at least every [`TICK`]. Returns the probes to send.
    pub fn tick(
        &mut self,
        now: Duration,
        leader: Option<u8>,
        fitness: Fitness,
    ) -> Vec<(u8, Probe)> {
        let gap = self.ticked_at.replace(now).map_or(Duration::ZERO, |at| now - at);
        self.this_round.stall = self.this_round.stall.max(gap.saturating_sub(TICK));
        if now >= self.round_ends_at {
            self.round_ends_at = now + ROUND;
            self.end_round(now);
            self.judge(now, leader);
        }
        if now < self.probe_at {
            return Vec::new();
        }
        // A little early, so that it falls on a tick and wakes nobody by itself.
        self.probe_at = now + PROBE_EVERY - TICK / 2;
        let probe = |to: u8| {
            let heard = self.peers[usize::from(to)].heard.as_ref();
            let echo = heard.map(|(probe, at)| (probe.sent_at, now - *at));
            (to, Probe { sent_at: (self.run, now), echo, report: self.last_round.clone(), fitness })
        };
        self.seat.others().map(probe).collect()
    }

    fn end_round(&mut self, now: Duration) {
        let blank = Report { late: vec![Duration::ZERO; self.peers.len()], ..Report::default() };
        self.last_round = std::mem::replace(&mut self.this_round, blank);
        for (peer, late) in self.peers.iter_mut().zip(&mut self.last_round.late) {
            // A probe that is overdue is at least this late.
            let silence = peer.heard.as_ref().map_or(STALE_AFTER, |(_, at)| now - *at);
            *late = silence.saturating_sub(2 * PROBE_EVERY).max(*late);
            peer.usual_round_trip.iter_mut().for_each(|it| *it += ROUND / USUAL_RISES_BY_ONE_IN);
        }
    }

    fn judge(&mut self, now: Duration, leader: Option<u8>) {
        self.overloaded_for = match self.load.is_saturated {
            true => (self.overloaded_for + ROUND).min(OVERLOAD_LINGERS.1),
            false => self.overloaded_for.saturating_sub(ROUND),
        };
        let leads = leader == Some(self.seat.replica);
        let is_overloaded =
            leads && (self.load.is_saturated || self.overloaded_for > OVERLOAD_LINGERS.0);
        let slowness = self.slowness(now, leader).filter(|_| !is_overloaded);
        let is_filling = self.is_link_filling(slowness.filter(|_| leads));
        self.slow_rounds = self.slow_rounds << 1 | u32::from(slowness.is_some());
        let follows = leader.is_some_and(|leader| leader != self.seat.replica);
        let has_proved_itself = self.slow_rounds.count_ones() <= u32::BITS / 4;
        if now < self.probation_until && (follows || has_proved_itself) {
            (self.slow_rounds, self.probation_until) = (0, now);
        }
        let has_stalled_again =
            slowness.is_some_and(|it| {
                it.cause == Cause::Processor && it.own >= LONG_STALLS.0.max(10 * it.others)
            }) && self.long_stall_at.replace(now).is_some_and(|at| now <= at + LONG_STALLS.1);
        // What the peers say of a link is a round old, so it makes any burst seem one longer.
        let echo = u32::from(slowness.is_some_and(|it| it.cause == Cause::Link));
        let slow_lately = (self.slow_rounds << (u32::BITS - SLOW_ROUNDS.1 - echo)).count_ones();
        let is_lasting = slow_lately >= SLOW_ROUNDS.0 + echo || is_filling || has_stalled_again;
        let is_excused = |limp: &Limp| {
            now < self.probation_until && (limp.cause != Cause::Disk || limp.own < HUNG_SYNC)
        };
        if let Some(limp) = slowness.filter(|limp| is_lasting && !is_excused(limp)) {
            self.limp = Some((limp, now + RECOVERY));
        }
        self.limp.take_if(|(_, until)| now >= *until);
        (self.last_round.limps, self.last_round.is_overloaded) =
            (self.limp.is_some(), is_overloaded);
    }

    /// A link that has filled is not given [`SLOW_ROUNDS`], since its queue grows with every one. It is
    /// enough that the queue has grown in each of three, by the margin in all, and is well past that.
    ///
    /// A link that stalls is later and later too. But nothing passes it then, and afterwards its queue is gone at once.
    /// So, as in CoDel, it counts only if even the promptest probes of each round have met the queue.
    fn is_link_filling(&mut self, slowness: Option<Limp>) -> bool {
        let least = self.peers.iter_mut().map(|peer| peer.least_late.take());
        let least = Vec::from_iter(least.flatten());
        let has_stood = |queue: Duration| {
            let prompt = least.iter().filter(|it| **it < queue / 2).count();
            self.seat.is_majority(1 + least.len()) && !self.seat.is_majority(1 + prompt)
        };
        if !self.slow_link[2].is_some_and(has_stood) {
            self.slow_link = [None; 3];
        }
        self.slow_link.rotate_left(1);
        self.slow_link[2] = slowness.filter(|it| it.cause == Cause::Link).map(|it| it.own);
        let [Some(first), Some(second), Some(last)] = self.slow_link else { return false };
        let margin = self.margin(true);
        first < second && second < last && last >= (first + margin).max(3 * margin)
    }

    /// To move the lead or the members costs a few round trips to a majority, so it is not done for less than one.
    fn margin(&self, leads: bool) -> Duration {
        let mut round_trips = Vec::from_iter(self.seat.others().map(|it| self.round_trip(it)));
        round_trips.sort_unstable();
        let margin =
            MARGIN.mul_f64(self.load.margin_factor) + round_trips[self.peers.len() / 2 - 1];
        if leads { margin } else { margin.min(FOLLOWERS_WIDEST_MARGIN) }
    }

    /// In what this replica was slow in the last round. A stalled processor also makes syncs and round
    /// trips late, so it is looked at first.
    fn slowness(&mut self, now: Duration, leader: Option<u8>) -> Option<Limp> {
        // The better of the others may be idle, so this is what most of them, and at least two, can do.
        // Of an even count it takes one more, since a majority without this replica does.
        let of_most_others = |figure: fn(&Report) -> Duration| {
            let mut figures = Vec::from_iter(self.reports(now).map(|(_, it)| figure(it)));
            figures.sort_unstable();
            let place = (figures.len() + usize::from(self.seat.is_count_even())) / 2;
            Some((figure(&self.last_round), *figures.get(place.max(1))?))
        };
        let comparisons = [
            (Cause::Processor, of_most_others(|report| report.stall)),
            // A stall that all have may fall within the syncs of one replica alone.
            (Cause::Disk, of_most_others(|report| report.sync.max(report.stall))),
            (Cause::Link, leader.and_then(|leader| self.compare_links(now, leader))),
        ];
        // Where all stall at random, any one replica is now and then the worst several times running.
        // So it is also held against the upper quartile of the others' recent rounds.
        for ((_, figures), lately) in comparisons.iter().zip(&mut self.others_lately) {
            lately.rotate_right(1);
            lately[0] = figures.map_or(Duration::ZERO, |(_, others)| others.min(STALE_AFTER));
        }
        let margin = self.margin(leader == Some(self.seat.replica));
        comparisons.into_iter().zip(self.others_lately).find_map(
            |((cause, figures), mut lately)| {
                let (own, others) = figures?;
                lately.sort_unstable();
                let others = others.max(lately[RECENT_ROUNDS * 3 / 4]);
                (own >= 2 * others + margin).then_some(Limp { cause, own, others })
            },
        )
    }

    /// A leader's links to a majority are held against the median link between two followers. A
    /// follower's link to the leader is held against the median of the other followers'.
    fn compare_links(&self, now: Duration, leader: u8) -> Option<(Duration, Duration)> {
        let (me, heard) = (self.seat.replica, || self.reports(now).map(|(peer, _)| peer));
        if leader != me {
            let followers = heard().filter(|peer| *peer != leader);
            let others = median(followers.map(|peer| self.lateness(now, peer, leader)))?;
            // A leader that limps may be worse to one follower than to another.
            return (self.reports(now))
                .any(|(peer, report)| peer == leader && !report.limps)
                .then(|| (self.lateness(now, me, leader), others));
        }
        let mut own = Vec::from_iter(heard().map(|peer| self.lateness(now, me, peer)));
        own.sort_unstable();
        let pairs = heard().flat_map(|a| heard().filter(move |b| a < *b).map(move |b| (a, b)));
        let others = median(pairs.map(|(a, b)| self.lateness(now, a, b)))?;
        (now >= self.links_settle_at).then_some((*own.get(self.peers.len() / 2 - 1)?, others))
    }

    /// The worse of what its two ends say of a link. A replica that starts while it limps knows no
    /// better, but the other end does.
    pub fn lateness(&self, now: Duration, a: u8, b: u8) -> Duration {
        let reports = self.reports(now).chain([(self.seat.replica, &self.last_round)]);
        let said = reports.filter_map(|(end, report)| {
            let other_end = [(a, b), (b, a)].into_iter().find(|(it, _)| *it == end)?.1;
            report.late.get(usize::from(other_end)).copied()
        });
        said.max().unwrap_or(Duration::MAX)
    }

    /// Of the peers that have been heard lately.
    fn reports(&self, now: Duration) -> impl Iterator<Item = (u8, &Report)> {
        self.recent_probes(now).map(|(peer, probe)| (peer, &probe.report))
    }

    fn recent_probes(&self, now: Duration) -> impl Iterator<Item = (u8, &Probe)> {
        (0..).zip(&self.peers).filter_map(move |(replica, peer)| {
            let (probe, at) = peer.heard.as_ref()?;
            (now < *at + STALE_AFTER).then_some((replica, probe))
        })
    }
}

/// The lower, if there are two.
fn median(figures: impl Iterator<Item = Duration>) -> Option<Duration> {
    let mut figures = Vec::from_iter(figures);
    figures.sort_unstable();
    figures.get(figures.len().checked_sub(1)? / 2).copied()
}
