//! How long the leader lets submissions gather before it makes an entry of them.
//!
//! Every entry wakes its readers, and a wake-up costs a reader more than the trade that it brings.
//! So the busier the log, the further apart its entries, and the less each trade costs just when
//! there is least to spare. A quiet log makes nothing wait.

use std::time::Duration;

/// The flow at which entries are a millisecond apart: about 6,000 trades a second. Below it there is no
/// gap, and above it the gap grows with the square of the flow.
const WEIGHT_PER_S_AT_ONE_MS: f64 = 25e6;
const LONGEST_GAP: Duration = Duration::from_millis(12);
const SMOOTH_OVER: Duration = Duration::from_millis(200);

#[derive(Default)]
pub struct Cadence {
    weight_per_s: f64,
    last_entry_at: Duration,
}

impl Cadence {
    pub fn note_entry(&mut self, now: Duration, weight: usize) {
        let elapsed = now.saturating_sub(std::mem::replace(&mut self.last_entry_at, now));
        let smoothed = self.weight_per_s * SMOOTH_OVER.as_secs_f64() + weight as f64;
        self.weight_per_s = smoothed / (SMOOTH_OVER + elapsed).as_secs_f64();
    }

    pub fn gap(&self) -> Duration {
        let load = self.weight_per_s / WEIGHT_PER_S_AT_ONE_MS;
        let gap_ms = if load < 1.0 { 0.0 } else { load * load };
        Duration::from_secs_f64(gap_ms / 1e3).min(LONGEST_GAP)
    }

    pub fn is_due(&self, now: Duration) -> bool {
        now >= self.last_entry_at + self.gap()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_gap_follows_the_flow_up_to_a_bound_and_back_to_nothing() {
        let (mut cadence, mut now) = (Cadence::default(), Duration::ZERO);
        let gaps = [10_000, 55_000, 1_000_000, 100].map(|weight_per_ms| {
            for _ in 0..3_000 {
                now += Duration::from_millis(1);
                cadence.note_entry(now, weight_per_ms);
            }
            cadence.gap().as_millis()
        });
        assert_eq!(gaps, [0, 4, 12, 0]);
    }
}
