//! How long submissions gather before an entry is made of them.
//!
//! Each entry wakes its readers, which costs them more than the trade that they are woken for. So the busier the log, the
//! longer the gaps, and the less each trade costs just when there is least to spare. A quiet log
//! makes nothing wait.

use std::time::Duration;

/// About 7,000 trades a second. Above it, queues are expected to grow with the square of the flow.
const BUSY_BYTES_PER_S: f64 = 16e6;
const MAX_STRETCH: f64 = 10.0;
/// The gap between the entries of a heavy log. In a lighter one it shrinks with the square of the flow.
const BEAT: Duration = Duration::from_millis(5);
/// The flow of an overloaded ledger swings widely.
const NEAR_THE_HIGHEST: f64 = 0.5;
/// About 11,000 trades a second. The log is heavy from then until it is no longer busy.
const HEAVY_BYTES_PER_S: f64 = 24e6;
/// A shorter delay is one slow sync, and no sign that processors are short.
const SHORT_DELAY: Duration = Duration::from_millis(10);
const LONGEST_GAP_FOR_QUEUES: Duration = Duration::from_millis(12);
const SMOOTH_OVER: Duration = Duration::from_millis(200);
const LASTING_OVER: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Batching {
    bytes_per_s: f64,
    highest_bytes_per_s: f64,
    lasting_bytes_per_s: f64,
    last_entry_at: Duration,
    is_heavy: bool,
    /// The gap that the members' queues call for.
    gap_for_queues: Duration,
}

impl Batching {
    pub fn note_entry(&mut self, now: Duration, bytes: usize) {
        let elapsed = now.saturating_sub(self.last_entry_at);
        self.bytes_per_s = smooth(self.bytes_per_s, SMOOTH_OVER, bytes, elapsed);
        self.lasting_bytes_per_s = smooth(self.lasting_bytes_per_s, LASTING_OVER, bytes, elapsed);
        self.highest_bytes_per_s = self.highest_bytes_per_s.max(self.bytes_per_s);
        self.last_entry_at = now;
        let limit = if self.is_heavy { BUSY_BYTES_PER_S } else { HEAVY_BYTES_PER_S };
        self.is_heavy = self.bytes_per_s.max(self.lasting_bytes_per_s) >= limit;
    }

    pub fn is_heavy(&self) -> bool {
        self.is_heavy
    }

    /// Whether the log carries nearly as much as it ever has. One that a slow machine holds back does not.
    pub fn is_near_its_highest(&self, now: Duration) -> bool {
        let elapsed = now.saturating_sub(self.last_entry_at);
        smooth(self.bytes_per_s, SMOOTH_OVER, 0, elapsed)
            >= NEAR_THE_HIGHEST * self.highest_bytes_per_s
    }

    /// How much longer queues may be expected to be than in a log that is just busy. A dip in a heavy
    /// flow does not lower it at once.
    pub fn queueing_factor(&self) -> f64 {
        let load = self.bytes_per_s.max(self.lasting_bytes_per_s) / BUSY_BYTES_PER_S;
        (load * load).clamp(1.0, MAX_STRETCH)
    }

    /// Where the typical member has a queue, processors are short whatever the flow. A gap that is
    /// small beside that `delay` then saves a trade more time than it costs.
    pub fn set_delay(&mut self, delay: Duration) {
        let wanted = (delay.saturating_sub(SHORT_DELAY) / 2).min(LONGEST_GAP_FOR_QUEUES);
        self.gap_for_queues = wanted.max(self.gap_for_queues * 15 / 16);
    }

    pub fn entry_gap(&self) -> Duration {
        let load = (self.bytes_per_s / HEAVY_BYTES_PER_S).min(1.0);
        BEAT.mul_f64(load * load).max(self.gap_for_queues)
    }

    pub fn is_entry_due(&self, now: Duration) -> bool {
        now >= self.last_entry_at + self.entry_gap()
    }
}

/// A moving average of the flow, after `bytes` more in `elapsed`.
fn smooth(bytes_per_s: f64, over: Duration, bytes: usize, elapsed: Duration) -> f64 {
    (bytes_per_s * over.as_secs_f64() + bytes as f64) / (over + elapsed).as_secs_f64()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn entries_keep_a_beat_only_as_the_log_gets_busy() {
        let gaps_ms = [1_000, 12_500, 25_000, 100_000].map(|bytes_per_ms| {
            let mut batching = Batching::default();
            (0..3_000).for_each(|ms| batching.note_entry(Duration::from_millis(ms), bytes_per_ms));
            batching.entry_gap().as_millis()
        });
        assert_eq!(gaps_ms, [0, 1, 5, 5]);
    }

    #[test]
    fn the_queues_that_are_expected_follow_the_flow_up_to_a_bound_and_outlast_a_dip() {
        let (mut batching, mut now) = (Batching::default(), Duration::ZERO);
        let factors = [10_000, 23_000, 44_000, 1_000_000, 100].map(|bytes_per_ms| {
            for _ in 0..3_000 {
                now += Duration::from_millis(1);
                batching.note_entry(now, bytes_per_ms);
            }
            batching.queueing_factor() as u32
        });
        assert_eq!(factors, [1, 2, 7, 10, 10]);
    }
}
