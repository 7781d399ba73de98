//! Sequencer time.
//!
//! **Invariant.** While the log is alive, time runs within one per cent of real speed, whatever any one
//! wall clock says. It holds because a leader counts on from the last timestamp that it saw, on its
//! monotonic clock, and a replica that starts is told the time by those that [vouch](crate::consensus::rollback::quorum).
//! Wall clocks only steer, by their median, and further by as much as the monotonic clock is [slewed](super::slew).
//! Time jumps in three cases alone: after
//! every replica has been down, to a time that all their clocks agree has passed; when they have all got
//! [ahead of it](crate::replica::time::lost_time); and when an operator resumes the log.
//! A long jump also needs [witnesses](crate::replica::time::clock_witnesses).

use std::time::Duration;

use stream::Timestamp;

use crate::consensus::rollback::quorum::ClockLeads;
use crate::replica::time::slew::Slew;
use crate::{Now, Seat};

const STEERING_DIVISOR: u32 = 100;
/// Counting on from every reading would lose a fraction of a microsecond each time, and would turn
/// the microseconds that a burst of submissions borrows into time that has passed.
const COUNT_ON_AFTER: Duration = Duration::from_millis(100);

/// Well under the quarter of an hour beyond which S3 refuses a request.
pub const FAR_APART: Duration = Duration::from_secs(300);
pub const LATELY: Duration = Duration::from_secs(1);
/// By how much the times that messages take may differ, without any of them being late.
const USUAL_DELAY: Duration = Duration::from_millis(100);
/// Late messages are not all equally late. Those that were held up together arrive together.
const SET_BACK_AFTER: Duration = Duration::from_millis(500);
const SET_BACK_MESSAGES: u32 = 5;
/// A machine's two clocks are steered together, so they part only when the wall clock is set.
pub const LEAST_OWN_STEP: Duration = Duration::from_millis(50);
/// Even the promptest message has been on its way for a while.
const LEAST_PEER_STEP: Duration = Duration::from_millis(300);
/// Faster than clocks drift apart.
const FORGETTING_DIVISOR: u32 = 1000;
/// A peer that keeps to a time which is further back has had its clock set.
const LONGEST_STEADY_DELAY: Duration = Duration::from_secs(5);

/// From when the real disks stop until a log that was put back in their place is added to.
const SHORTEST_ROLLBACK: Duration = Duration::from_secs(1);

/// A time, and when it was that time.
#[derive(Clone, Copy)]
struct Reading {
    time: Timestamp,
    at: Duration,
}

impl Reading {
    fn elapsed(self, now: Now) -> Duration {
        now.monotonic.saturating_sub(self.at)
    }

    fn projected(self, now: Now) -> Timestamp {
        self.time.plus(self.elapsed(now))
    }
}

pub struct Clock {
    /// `None` until this run has seen the log alive.
    log: Option<Reading>,
    /// Its own wall clock, when it last looked.
    own: Option<Reading>,
    peers: Vec<Option<Reading>>,
    /// By peer, the latest time that it has shown, counted on.
    promptest: Vec<Option<Reading>>,
    /// By peer, a much earlier time than its reading, and how many messages in a row have kept to that.
    set_back: Vec<Option<(Reading, u32)>>,
    slew: Slew,
    /// How the clocks stood when this replica last had every commit, which was at `complete_at`.
    pub usual_leads: ClockLeads,
    complete_at: Option<Duration>,
}

impl Clock {
    pub fn new(seat: Seat) -> Self {
        let count = seat.replica_count.into();
        let (peers, promptest) = (vec![None; count], vec![None; count]);
        let (log, own, usual_leads, complete_at) = Default::default();
        let (set_back, slew) = (vec![None; count], Slew::new(count));
        Self { log, own, peers, promptest, set_back, slew, usual_leads, complete_at }
    }

    /// Takes the peers' clocks for usual, if this replica has had every commit since the last call.
    pub fn note_leads(&mut self, now: Now, complete_at: Option<Duration>) {
        if complete_at > self.complete_at {
            self.complete_at = complete_at;
            for (lead, peer) in self.usual_leads.iter_mut().zip(&self.peers) {
                *lead = peer.map(|it| it.projected(now).since(now.wall));
            }
        }
    }

    /// Whether its own wall clock has stepped ahead since the last call, as it does once it is set in a
    /// machine whose monotonic clock has stood still.
    pub fn has_own_stepped(&mut self, now: Now) -> bool {
        let earlier = self.own.replace(Reading { time: now.wall, at: now.monotonic });
        earlier.is_some_and(|it| now.wall.since(it.projected(now)) >= LEAST_OWN_STEP)
    }

    /// Whether a peer's has, as it seems to in a machine whose clocks have both stood still. No message arrives
    /// early, so it goes by the promptest. That is forgotten only slowly, or a slow link would seem to step as it recovers.
    pub fn has_peers_stepped(&mut self, now: Now, peer: u8, wall_clock: Timestamp) -> bool {
        let Some(promptest) = self.promptest.get_mut(usize::from(peer)) else { return false };
        let believed = self.peers[usize::from(peer)].map(|it| it.projected(now));
        let expected = promptest.zip(believed).map_or(wall_clock, |(it, believed)| {
            let forgotten = it.elapsed(now).min(USUAL_DELAY) / FORGETTING_DIVISOR;
            it.projected(now).minus(forgotten).min(believed.plus(LONGEST_STEADY_DELAY))
        });
        *promptest = Some(Reading { time: expected.max(wall_clock), at: now.monotonic });
        wall_clock.since(expected) >= LEAST_PEER_STEP
    }

    /// A message that was long on its way looks like one from a clock that has been set back. So an
    /// earlier time is believed only once the peer has kept to it for a while.
    pub fn heard(&mut self, now: Now, peer: u8, wall_clock: Timestamp) {
        self.slew.hear(now.monotonic, peer, wall_clock);
        let Some(reading) = self.peers.get_mut(usize::from(peer)) else { return };
        let new = Reading { time: wall_clock, at: now.monotonic };
        let set_back = &mut self.set_back[usize::from(peer)];
        if reading.is_some_and(|it| it.projected(now).since(wall_clock) > USUAL_DELAY) {
            set_back.take_if(|(first, _)| {
                let expected = first.projected(now);
                expected.max(wall_clock).since(expected.min(wall_clock)) > USUAL_DELAY
            });
            let (first, count) = set_back.get_or_insert((new, 0));
            *count = count.saturating_add(1);
            if *count < SET_BACK_MESSAGES || first.elapsed(now) < SET_BACK_AFTER {
                return;
            }
        }
        (*reading, *set_back) = (Some(new), None);
    }

    /// For a replica that is retired. It answers no question, so its last message may be of any age.
    pub fn forget(&mut self, peer: u8) {
        self.peers.get_mut(usize::from(peer)).map(Option::take);
    }

    /// Whether a majority of the replicas, all heard lately, agree on a time far from our own.
    pub fn is_outvoted(&self, now: Now) -> bool {
        let lately = self.peers.iter().flatten().filter(|peer| peer.elapsed(now) < LATELY);
        let walls = lately.map(|peer| peer.projected(now));
        let agree = |a: Timestamp, b: Timestamp| a.max(b).since(a.min(b)) < FAR_APART;
        let others = walls.filter(|wall| !agree(*wall, now.wall));
        let backers = |wall| others.clone().filter(|other| agree(*other, wall)).count();
        others.clone().any(|wall| backers(wall) > self.peers.len() / 2)
    }

    /// A leader's entry arrived, or an answer that vouches. One that was long on its way does not set the clock back.
    pub fn saw(&mut self, now: Now, time: Timestamp) {
        let time = time.max(self.log.map_or(time, |log| self.steerable(now, log).0));
        self.log = Some(Reading { time, at: now.monotonic });
    }

    /// The earliest and the latest time to which the count from `log` may have been steered.
    fn steerable(&self, now: Now, log: Reading) -> (Timestamp, Timestamp) {
        let (time, elapsed) = (log.projected(now), log.elapsed(now));
        let leeway = elapsed / STEERING_DIVISOR;
        let earliest = time.minus(leeway + self.slew.gained_in(elapsed));
        (earliest, time.plus(leeway + self.slew.lost_in(elapsed)))
    }

    /// In ascending order.
    fn walls(&self, now: Now) -> Vec<Timestamp> {
        let walls = self.peers.iter().flatten().map(|peer| peer.projected(now));
        let mut walls: Vec<_> = walls.chain([now.wall]).collect();
        walls.sort_unstable();
        walls
    }

    /// The latest time that a lost history can have reached, unless most clocks are wrong.
    pub fn latest(&self, now: Now) -> Timestamp {
        let walls = self.walls(now);
        walls[walls.len() / 2].max(self.log.map_or(Timestamp::ZERO, |log| log.projected(now)))
    }

    /// Whether a log that ends at `last`, and goes on at `time`, may use offsets that a lost history has used.
    pub fn lags(&self, now: Now, last: Timestamp, time: Timestamp) -> bool {
        time <= last || self.latest(now).since(time) > SHORTEST_ROLLBACK
    }

    /// The time by the monotonic clock alone, if this run has seen the log alive.
    pub fn counted(&self, now: Now) -> Option<Timestamp> {
        self.log.map(|log| log.projected(now))
    }

    /// With this replica's own.
    pub fn walls_heard_lately(&self, now: Now) -> Vec<Timestamp> {
        let lately = self.peers.iter().flatten().filter(|peer| peer.elapsed(now) < LATELY);
        lately.map(|peer| peer.projected(now)).chain([now.wall]).collect()
    }

    /// The time to which a new leader would jump, unless this run has seen the log alive.
    pub fn cold_start(&self, now: Now) -> Option<Timestamp> {
        self.log.is_none().then(|| self.estimate(now))
    }

    /// The time from which this replica would go on as the leader.
    pub fn estimate(&self, now: Now) -> Timestamp {
        self.counted(now).unwrap_or_else(|| self.walls(now)[0])
    }

    /// The time for a leader whose log ends at `last`.
    pub fn read(&mut self, now: Now, last: Timestamp) -> Timestamp {
        let walls = self.walls(now);
        let time = self.log.map_or(walls[0], |log| {
            let (earliest, latest) = self.steerable(now, log);
            walls[(walls.len() - 1) / 2].clamp(earliest, latest)
        });
        let is_stale = self.log.is_none_or(|log| log.elapsed(now) >= COUNT_ON_AFTER);
        if last.since(time) >= COUNT_ON_AFTER {
            self.log = Some(Reading { time: last, at: now.monotonic });
        } else if is_stale {
            self.log = Some(Reading { time, at: now.monotonic });
        }
        time.max(last)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_late_message_does_not_start_the_log_in_the_past_but_a_clock_that_was_set_back_does() {
        let time = |ms| Timestamp::ZERO.plus(Duration::from_millis(ms));
        let at = |ms| Now { monotonic: Duration::from_millis(ms), wall: time(60_000 + ms) };
        let start_after = |messages: &[(u64, u64)]| {
            let mut clock = Clock::new(Seat { replica: 0, replica_count: 3 });
            messages.iter().for_each(|(ms, shown)| clock.heard(at(*ms), 1, time(*shown)));
            clock.read(at(2_000), time(1))
        };
        let late_by = |delay: fn(u64) -> u64| {
            let late = (10..20).map(|tenth| (100 * tenth, 60_000 + 100 * tenth - delay(tenth)));
            start_after(&Vec::from_iter([(0, 60_000)].into_iter().chain(late)))
        };
        assert_eq!(start_after(&[(0, 60_000), (1_900, 35_000)]), time(62_000));
        assert_eq!(late_by(|tenth| 1_000 + 700 * (tenth % 3)), time(62_000));
        assert_eq!(late_by(|_| 25_000), time(37_000));
    }

    #[test]
    fn a_busy_leader_neither_loses_fractions_of_a_microsecond_nor_gains_its_bursts() {
        for burst in [40, 0] {
            let mut clock = Clock::new(Seat { replica: 0, replica_count: 3 });
            let (mut last, mut wall) = (Timestamp::ZERO, Timestamp::ZERO);
            for step in 0..100_000 {
                let monotonic = Duration::from_nanos(step * 90_900);
                wall = Timestamp::ZERO.plus(monotonic);
                for _entry in 0..2 {
                    last = Timestamp(clock.read(Now { monotonic, wall }, last).0 + burst);
                }
            }
            assert!(last.0.abs_diff(wall.0) < 1000, "{last} at {wall}");
        }
    }
}
