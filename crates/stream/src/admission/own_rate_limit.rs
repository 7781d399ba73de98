//! How fast to take new work while the leader is holding this member's back.
//!
//! A member that sends most of a reader's work is stopped by its own allowance long before the reader
//! is far behind. The line then forms in its outbox, where the leader cannot see it.

use std::time::Duration;

use crate::Timestamp;
use crate::wire::Status;

/// How long the leader would need to take all that is waiting.
const PACE_FROM: Duration = Duration::from_millis(250);
const AIM: Duration = Duration::from_millis(100);
/// Fewer than this are no overload, however slowly they go.
const PACE_FROM_WAITING: usize = 128;
/// So many are taken to be on their way. Otherwise a log that is slow to sync would seem to have a line
/// however little it was sent, and the pace would fall for ever.
const UNDER_WAY: usize = 32;
const CORRECT_WITHIN: Duration = Duration::from_millis(500);
/// A reader makes room a batch at a time.
const SMOOTH_OVER: Duration = Duration::from_millis(300);
const RELEASE_AFTER: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct OwnRateLimit {
    judged_at: Timestamp,
    taken_per_s: f64,
    paced_until: Timestamp,
}

impl OwnRateLimit {
    /// The leader has `taken` this many since its last status, which leaves some `waiting`.
    pub fn judge(&mut self, status: &Status, taken: u64, waiting: usize) -> Option<u32> {
        let elapsed = status.time.since(std::mem::replace(&mut self.judged_at, status.time));
        self.taken_per_s = (self.taken_per_s * SMOOTH_OVER.as_secs_f64() + taken as f64)
            / (SMOOTH_OVER + elapsed).as_secs_f64();
        let wait_s = waiting.saturating_sub(UNDER_WAY) as f64 / self.taken_per_s.max(1.0);
        let is_overloaded = waiting >= PACE_FROM_WAITING && wait_s >= PACE_FROM.as_secs_f64();
        if status.is_holding && (is_overloaded || status.time < self.paced_until) {
            self.paced_until = status.time.plus(RELEASE_AFTER);
        }
        let correction = (AIM.as_secs_f64() - wait_s) / CORRECT_WITHIN.as_secs_f64();
        let factor = if status.is_holding { (1.0 + correction).max(0.25) } else { 2.0 };
        (status.time < self.paced_until).then(|| (self.taken_per_s * factor).ceil() as u32)
    }
}
