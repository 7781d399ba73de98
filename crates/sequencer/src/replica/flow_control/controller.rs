//! The controller that turns one delay into an admission level.
//!
//! A queue that grows by a fifth of a second in a second shows that a fifth too much got in. So the controller keeps an
//! average of the share of first tries that its bottleneck has *served*, and admits that share, less what brings the
//! queue back to its aim. The sides of a trade disagree while a level moves, so it moves less the longer it has stood.
//!
//! A delay alone cannot tell an overload from a stall, nor say how much room there is once the queue has gone.
//! So the controller also keeps the bottleneck's best recent speed, as BBR does, and has one rule for both:
//! **a bottleneck that runs well below that speed is not overloaded.** A queue that forms then is a stall's, and
//! gets time to drain before a level begins. A level that stands then falls, by as much as there is room.
//!
//! The backlog of a stall passes every member that its trades need, and those never slow down. So each controller is
//! also told for how long trades have stood still elsewhere. An overload causes stalls too, and those excuse nothing.

use std::time::Duration;

use stream::LASTING_OVERLOAD;

/// A trade passes a node two or three times, so a ledger that keeps its p99 under 250 ms never gets here.
const SHED_FROM: Duration = Duration::from_millis(210);
/// Well above the jitter of a busy ledger across sites, and short enough to be final within a second.
const AIM: Duration = Duration::from_millis(140);
/// Members choose their figures, and a longer delay calls for nothing more.
pub const LONGEST_DELAY: Duration = Duration::from_secs(1);
const SERVED_OVER: Duration = Duration::from_millis(900);
/// How soon a delay should be back at its aim.
const CORRECT_WITHIN: Duration = Duration::from_millis(400);
/// A level has first to be found, and then to be held still. So from this age all of its averages lengthen with it.
const FOUND_WITHIN: Duration = Duration::from_secs(2);
const LARGEST_STRETCH: f64 = 1.7;
/// With no queue at all, the logarithm of the share rises this many times a second by that of the bottleneck's room.
const TOWARDS_BEST: f64 = 3.0;
/// The bottleneck may be faster than it has shown. So the logarithm then also rises by itself, and this fast after a second.
const PROBE: f64 = 2.5;
/// At this logarithm, one first try in twenty is admitted.
const LEAST: f64 = -3.0;
/// The best speed is a peak, so only this share of it can be kept up.
const SUSTAINABLE: f64 = 0.8;
/// A bottleneck has stalled while it runs at less than this share of its best speed.
const STALLED_BELOW: f64 = 0.3;
const SPEED_OVER: Duration = Duration::from_millis(400);
const BEST_FADES_OVER: Duration = Duration::from_millis(4000);
/// At five sixths of capacity, the queue of a stall takes this many times its length to drain.
const TIMES_TO_DRAIN: u32 = 5;
/// A queue that has stood for this long is an overload, whatever began it.
const LONGEST_EXCUSE: Duration = Duration::from_secs(10);
/// A bottleneck that is only slow may stay so.
const LONGEST_EXCUSE_IF_SLOW: Duration = Duration::from_secs(5);
/// A controller is new after an election, or after its member's silence. Either leaves a queue.
const FIRST_EXCUSE: Duration = Duration::from_millis(2000);
/// For this long after a lasting overload, a stall is taken to be part of it.
pub const RELAPSE_WITHIN: Duration = Duration::from_secs(3);
/// The leader steers only while the log moves, so a longer gap is a stall of the log.
pub const LONGEST_STEP: Duration = Duration::from_millis(200);

#[derive(Default)]
pub struct Controller {
    pub delay: Duration,
    /// How many first tries in 256 are refused.
    pub shed: u8,
    /// Since when there has been a level.
    began_at: Option<Duration>,
    /// The delay, with less of its jitter the older the level is.
    steady_s: f64,
    /// The logarithms of the shares of first tries that have lately been served, and that are admitted.
    served: f64,
    admitted: f64,
    per_s: f64,
    pub best_per_s: f64,
    steered_at: Option<Duration>,
    /// When the delay was last below its aim, and when it last was not.
    idle_at: Duration,
    busy_at: Duration,
    excused_until: Duration,
    overloaded_until: Duration,
}

impl Controller {
    /// For a member that is heard again, or for the first time by this leader.
    pub fn joining(ledger: &Self) -> Self {
        let Self { excused_until, overloaded_until, served, .. } = *ledger;
        Self { excused_until, overloaded_until, served, ..Self::default() }
    }

    /// A level that begins soon begins high. Only once it has seen a queue gone can a new leader tell a wait from a distance.
    pub fn inherit_overload(&mut self, now: Duration) {
        (self.overloaded_until, self.served) = (now + RELAPSE_WITHIN, LEAST);
        self.end_excuse();
    }

    /// All trades have stood still for `stall`, or a share of them for that much longer. A queue that was there before is not its doing.
    pub fn excuse(&mut self, now: Duration, stall: Duration) {
        if self.delay < SHED_FROM {
            let idle_at = self.steered_at.map_or(now, |_| self.idle_at);
            let drained_at = self.excused_until.max(now) + TIMES_TO_DRAIN * stall;
            self.excuse_until(now, drained_at.min(idle_at + LONGEST_EXCUSE));
        }
    }

    fn excuse_until(&mut self, now: Duration, until: Duration) {
        if self.began_at.is_none() && now >= self.overloaded_until {
            self.excused_until = self.excused_until.max(until);
        }
    }

    pub fn steady_delay(&self) -> Duration {
        Duration::from_secs_f64(self.steady_s.max(0.0))
    }

    pub fn end_excuse(&mut self) {
        self.excused_until = Duration::ZERO;
    }

    /// Whether its queue is a stall's, or else has a level that can still rise.
    pub fn has_in_hand(&self, now: Duration) -> bool {
        self.is_excused(now) || self.began_at.is_some() && self.admitted > LEAST
    }

    /// Whether a queue would now be taken for one that a stall has left.
    fn is_excused(&self, now: Duration) -> bool {
        now < self.excused_until
    }

    /// `per_s` is how fast the bottleneck has just been going. Returns the level, if there is one.
    pub fn steer(&mut self, now: Duration, delay: Duration, per_s: f64) -> Option<u8> {
        let Some(steered_at) = self.steered_at.replace(now) else {
            self.idle_at = now;
            self.excuse_until(now, now + FIRST_EXCUSE);
            return None;
        };
        let elapsed = (now - steered_at).min(LONGEST_STEP);
        let age = now - self.began_at.unwrap_or(now);
        let stretch = age.div_duration_f64(FOUND_WITHIN).clamp(1.0, LARGEST_STRETCH);
        self.delay = (self.delay + delay.min(LONGEST_DELAY)) / 2;
        let grown_s =
            (delay.min(LONGEST_DELAY).as_secs_f64() - self.steady_s) / (2.0 * stretch * stretch);
        self.steady_s += grown_s;
        self.served += ((self.admitted - self.served) * elapsed.as_secs_f64() - grown_s)
            / (stretch * SERVED_OVER.as_secs_f64());
        self.per_s += (per_s - self.per_s) * elapsed.div_duration_f64(SPEED_OVER + elapsed);
        self.best_per_s *= 1.0 - elapsed.div_duration_f64(BEST_FADES_OVER);
        self.best_per_s = self.best_per_s.max(self.per_s);
        match self.delay < AIM {
            true => self.idle_at = now,
            false => self.busy_at = now,
        }
        if delay >= SHED_FROM && per_s < STALLED_BELOW * self.best_per_s {
            let drained_at = now + TIMES_TO_DRAIN * delay;
            self.excuse_until(now, drained_at.min(self.idle_at + LONGEST_EXCUSE_IF_SLOW));
        }
        if self.began_at.is_none() && (self.delay < SHED_FROM || self.is_excused(now)) {
            return None;
        }

        // What a bottleneck serves while it has no queue is less than it could.
        let idleness = (1.0 - self.delay.div_duration_f64(AIM)).max(0.0).powi(3);
        let room = (SUSTAINABLE * self.best_per_s / self.per_s.max(per_s).max(1.0)).max(1.0).ln();
        let idle_s = (now - self.busy_at).as_secs_f64().min(1.0);
        let rise = idleness * (TOWARDS_BEST * room + PROBE * idle_s.powi(3));
        self.served = (self.served + rise * elapsed.as_secs_f64()).clamp(LEAST, 0.0);
        let correction =
            (self.steady_s - AIM.as_secs_f64()) / (stretch * CORRECT_WITHIN.as_secs_f64());
        self.admitted = (self.served - correction).clamp(LEAST, 0.0);
        self.shed = (256.0 * (1.0 - self.admitted.exp())) as u8;
        self.began_at = self.began_at.or(Some(now)).filter(|_| self.admitted < 0.0);
        if self.began_at.is_some_and(|at| now >= at + LASTING_OVERLOAD) {
            self.overloaded_until = now + RELAPSE_WITHIN;
        }
        self.began_at.map(|_| self.shed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STEP_MS: u64 = 50;

    /// The level once each delay has lasted for so many milliseconds, at a steady speed.
    fn level_after(delays: &[(Duration, u64)]) -> Option<u8> {
        let (mut controller, mut now, mut level) = (Controller::default(), Duration::ZERO, None);
        for &(delay, for_ms) in [(Duration::ZERO, 3000)].iter().chain(delays) {
            for _ in 0..for_ms / STEP_MS {
                now += Duration::from_millis(STEP_MS);
                level = controller.steer(now, delay, 1000.0);
            }
        }
        level
    }

    #[test]
    fn half_a_second_of_the_longest_delay_leaves_a_third_of_first_tries_admitted() {
        let level = level_after(&[(LONGEST_DELAY, 500), (AIM, 500)]);
        assert!(matches!(level, Some(1..=170)), "{level:?}");
    }

    /// Bug 13150.
    #[test]
    fn a_hiccups_level_ends_within_a_second_although_jitter_keeps_some_delay() {
        let (jitter, hiccup) = (Duration::from_millis(80), Duration::from_millis(300));
        assert!(level_after(&[(jitter, 3000), (hiccup, 300)]).is_some());
        assert_eq!(level_after(&[(jitter, 3000), (hiccup, 300), (jitter, 1000)]), None);
    }

    /// Bug 990. Where processors are short, the log stands still again and again.
    #[test]
    fn stalls_that_come_while_a_queue_stands_do_not_prolong_its_excuse() {
        let (mut controller, step) = (Controller::default(), Duration::from_millis(STEP_MS));
        let first_level = (0..400).map(|it| it * step).find(|&now| {
            let is_overloaded = now >= Duration::from_secs(3);
            if is_overloaded && now.subsec_millis() % 500 == 0 {
                controller.excuse(now, Duration::from_millis(250));
            }
            controller.steer(now, u32::from(is_overloaded) * LONGEST_DELAY, 1000.0).is_some()
        });
        assert!(
            matches!(first_level.map(|it| it.as_millis()), Some(4000..4500)),
            "{first_level:?}"
        );
    }

    #[test]
    fn the_highest_level_ends_within_two_seconds_once_its_queue_has_gone() {
        assert!(level_after(&[(LONGEST_DELAY, 5000)]) > Some(240));
        assert_eq!(level_after(&[(LONGEST_DELAY, 5000), (Duration::ZERO, 2000)]), None);
    }
}
