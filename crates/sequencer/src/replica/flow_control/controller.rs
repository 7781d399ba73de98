//! The proportional-integral controller that turns one delay into an admission level, as in PIE.
//!
//! A delay alone cannot tell an overload from a stall, nor say how much room there is once the queue has gone.
//! So the controller also keeps the bottleneck's best recent speed, as BBR does, and has one rule for both:
//! **a bottleneck that runs well below that speed is not overloaded.** A queue that forms then is a stall's, and
//! gets time to drain before a level begins. A level that stands then falls, by as much as there is room.
//!
//! The backlog of a stall passes every member that its trades need, and those never slow down. So each controller is
//! also told for how long trades have stood still elsewhere.

use std::time::Duration;

/// A trade passes a node two or three times, so a ledger that keeps its p99 under 250 ms never gets here.
const SHED_FROM: Duration = Duration::from_millis(180);
/// Long enough that batches are large and nobody is idle, and short enough to be final within a second.
pub const AIM: Duration = Duration::from_millis(80);
/// Members choose their figures, and a longer delay calls for nothing more.
pub const LONGEST_DELAY: Duration = Duration::from_secs(1);
/// The gains act on the logarithm of the share that is admitted. This one is for each second of excess delay.
const PROPORTIONAL: f64 = 3.5;
/// This one is for each second that such an excess has lasted.
const INTEGRAL: f64 = 8.0;
/// Trades that are under way keep a queue up for a while, whatever is refused. So no larger excess adds to the integral.
const LARGEST_EXCESS_S: f64 = 0.2;
/// This one is for each second, on the logarithm of how many times as fast the bottleneck could go.
const TOWARDS_BEST: f64 = 3.0;
/// The bottleneck may be faster than it has shown. So while the delay stays well below its aim, the logarithm
/// also rises by itself, and this fast after a second. It starts gently, since the sides of a trade disagree while a level moves.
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
/// The leader steers only while the log moves, so a longer gap is a stall of the log.
pub const LONGEST_STEP: Duration = Duration::from_millis(200);

#[derive(Default)]
pub struct Controller {
    pub delay: Duration,
    /// How many first tries in 256 are refused.
    pub shed: u8,
    /// `None` while nothing is shed.
    integral: Option<f64>,
    per_s: f64,
    pub best_per_s: f64,
    steered_at: Option<Duration>,
    /// When there was last no queue, and when there last was one.
    idle_at: Duration,
    busy_at: Duration,
    excused_until: Duration,
}

impl Controller {
    /// For a member that is heard again, or for the first time by this leader.
    pub fn joining(ledger: &Self) -> Self {
        Self { excused_until: ledger.excused_until, ..Self::default() }
    }

    /// All trades have stood still for `stall`, or a share of them for that much longer.
    pub fn excuse(&mut self, now: Duration, stall: Duration) {
        if self.integral.is_none() {
            let idle_at = self.steered_at.map_or(now, |_| self.idle_at);
            let drained_at = self.excused_until.max(now) + TIMES_TO_DRAIN * stall;
            self.excused_until = drained_at.min(idle_at + LONGEST_EXCUSE);
        }
    }

    pub fn end_excuse(&mut self) {
        self.excused_until = Duration::ZERO;
    }

    /// Whether a queue would now be taken for one that a stall has left.
    pub fn is_excused(&self, now: Duration) -> bool {
        now < self.excused_until
    }

    /// `per_s` is how fast the bottleneck has just been going. Returns the level, if there is one.
    pub fn steer(&mut self, now: Duration, delay: Duration, per_s: f64) -> Option<u8> {
        let Some(steered_at) = self.steered_at.replace(now) else {
            (self.idle_at, self.excused_until) = (now, self.excused_until.max(now + FIRST_EXCUSE));
            return None;
        };
        let elapsed = (now - steered_at).min(LONGEST_STEP);
        let is_draining = delay < self.delay && delay > SHED_FROM;
        self.delay = (self.delay + delay.min(LONGEST_DELAY)) / 2;
        self.per_s += (per_s - self.per_s) * elapsed.div_duration_f64(SPEED_OVER + elapsed);
        self.best_per_s *= 1.0 - elapsed.div_duration_f64(BEST_FADES_OVER);
        self.best_per_s = self.best_per_s.max(self.per_s);
        match self.delay < AIM * 3 / 4 {
            true => self.idle_at = now,
            false => self.busy_at = now,
        }
        if self.integral.is_none() {
            if delay >= SHED_FROM && per_s < STALLED_BELOW * self.best_per_s {
                let (drained_at, latest) =
                    (now + TIMES_TO_DRAIN * delay, self.idle_at + LONGEST_EXCUSE_IF_SLOW);
                self.excused_until = self.excused_until.max(drained_at.min(latest));
            }
            if self.delay < SHED_FROM || self.is_excused(now) {
                return None;
            }
        }

        let excess_s = self.delay.as_secs_f64() - AIM.as_secs_f64();
        let room = (SUSTAINABLE * self.best_per_s / self.per_s.max(per_s).max(1.0)).max(1.0).ln();
        let idle_s = (now - self.busy_at).as_secs_f64().min(1.0);
        let slope = match self.delay < SHED_FROM {
            true => TOWARDS_BEST * room + PROBE * idle_s.powi(3) - INTEGRAL * excess_s,
            // The integral must not wind up while the queue of a sudden overload is worked off.
            false if is_draining => 0.0,
            false => -INTEGRAL * excess_s.min(LARGEST_EXCESS_S),
        };
        let integral = self.integral.unwrap_or(0.0) + slope * elapsed.as_secs_f64();
        self.integral = (integral < 0.0 || excess_s > 0.0).then_some(integral.clamp(LEAST, 0.0));
        let admitted =
            self.integral.map(|it| (it - PROPORTIONAL * excess_s).clamp(LEAST, 0.0).exp());
        self.shed = (256.0 * (1.0 - admitted.unwrap_or(1.0))) as u8;
        admitted.map(|_| self.shed)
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

    #[test]
    fn the_highest_level_ends_within_two_seconds_once_its_queue_has_gone() {
        assert!(level_after(&[(LONGEST_DELAY, 5000)]) > Some(240));
        assert_eq!(level_after(&[(LONGEST_DELAY, 5000), (Duration::ZERO, 2000)]), None);
    }
}
