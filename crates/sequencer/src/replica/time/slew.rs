//! Whether this machine's clock is being slewed, which changes the pace of its monotonic clock too.
//!
//! The peers' wall clocks then all seem to drift the other way. A step, or a link that becomes slow, moves them only
//! once. So a drift counts if it has lasted for several windows in a row, at half of the replicas that are heard.

use std::collections::VecDeque;
use std::time::Duration;

use stream::Timestamp;

/// Every peer sends several messages in each.
const WINDOW: Duration = Duration::from_millis(500);
const WINDOWS_IN_A_ROW: usize = 3;
const MILLION: i128 = 1_000_000;
/// Ordinary steering makes up for less. Linux slews by a tenth at most, and two clocks may be slewed apart.
const SLEWS_PPM: std::ops::RangeInclusive<i128> = 5_000..=250_000;

/// The message of a window that was on its way for the shortest time.
#[derive(Clone, Copy)]
struct Sample {
    at: Duration,
    /// The peer's wall clock, less our monotonic clock.
    lead_us: i128,
}

fn window_of(time: Duration) -> u128 {
    time.as_millis() / WINDOW.as_millis()
}

pub struct Slew {
    /// By peer, the latest windows in a row. The last is still open.
    samples: Vec<VecDeque<Sample>>,
    /// How much faster the others' clocks run than ours. It is negative if they are slower.
    drift_ppm: i128,
}

impl Slew {
    pub fn new(replica_count: usize) -> Self {
        Self { samples: vec![VecDeque::new(); replica_count], drift_ppm: 0 }
    }

    pub fn hear(&mut self, now: Duration, peer: u8, wall_clock: Timestamp) {
        let Some(samples) = self.samples.get_mut(usize::from(peer)) else { return };
        let new = Sample { at: now, lead_us: i128::from(wall_clock.0) - now.as_micros() as i128 };
        match samples.back_mut() {
            Some(open) if window_of(open.at) == window_of(now) => {
                *open = std::cmp::max_by_key(*open, new, |it| it.lead_us);
                return;
            }
            Some(last) if window_of(last.at) + 1 < window_of(now) => samples.clear(),
            _ => {}
        }
        samples.push_back(new);
        if samples.len() > WINDOWS_IN_A_ROW + 2 {
            samples.pop_front();
        }
        self.drift_ppm = self.common_drift_ppm(now);
    }

    /// By how much the monotonic clock has counted too much in `elapsed`.
    pub fn gained_in(&self, elapsed: Duration) -> Duration {
        share(elapsed, -self.drift_ppm)
    }

    /// By how much it has counted too little.
    pub fn lost_in(&self, elapsed: Duration) -> Duration {
        share(elapsed, self.drift_ppm)
    }

    /// The median, with zero for this replica. Of two in the middle, it is the one that is further from zero.
    fn common_drift_ppm(&self, now: Duration) -> i128 {
        let is_recent = |last: &Sample| window_of(last.at) + 1 >= window_of(now);
        let heard = self.samples.iter().filter(|it| it.back().is_some_and(is_recent));
        let mut drifts = Vec::from_iter(heard.map(steady_drift_ppm).chain([0]));
        drifts.sort_unstable();
        let (lower, upper) = (drifts[(drifts.len() - 1) / 2], drifts[drifts.len() / 2]);
        std::cmp::max_by_key(lower, upper, |it| it.abs())
    }
}

/// Zero unless each closed window has drifted from the one before as by a slew, and all in one direction.
fn steady_drift_ppm(samples: &VecDeque<Sample>) -> i128 {
    if samples.len() < WINDOWS_IN_A_ROW + 2 {
        return 0;
    }
    let between = |from: usize, to: usize| {
        let span_us = (samples[to].at - samples[from].at).as_micros().max(1) as i128;
        (samples[to].lead_us - samples[from].lead_us) * MILLION / span_us
    };
    let overall = between(0, WINDOWS_IN_A_ROW);
    let agrees = |from| SLEWS_PPM.contains(&(between(from, from + 1) * overall.signum()));
    if (0..WINDOWS_IN_A_ROW).all(agrees) { overall } else { 0 }
}

fn share(span: Duration, ppm: i128) -> Duration {
    Duration::from_micros((span.as_micros() as i128 * ppm.max(0) / MILLION) as u64)
}
