//! When calls that come after their settle-by times are a sign of overload.
//!
//! In the tail of an overload of the whole ledger, a member may get thousands of them. They cost so
//! little to refuse that it shows no other sign of the queue in front of it.
//!
//! **Invariant.** Late calls begin no overload, and prolong none for more than [`LONGEST_TAIL`] beyond the
//! member's last other sign of it. So the marks that they cause cannot keep themselves alive.

use std::time::Duration;

use crate::Timestamp;

/// They count for this long after the leader has marked the whole ledger as overloaded.
const AFTER_A_MARK: Duration = Duration::from_secs(4);
/// Nobody who was turned away is told to come back later than this.
const LONGEST_TAIL: Duration = Duration::from_secs(16);
/// Fewer than so many in this span are no queue, but clients that are late.
const QUEUE: (u32, Duration) = (10, Duration::from_millis(250));

#[derive(Default)]
pub(crate) struct LateCalls {
    marked_until: Timestamp,
    tail_until: Timestamp,
    /// How many there have been, and since when.
    recent: (u32, Duration),
}

impl LateCalls {
    /// The log has a mark of a lasting overload of the whole ledger at this time.
    pub fn note_mark(&mut self, time: Timestamp) {
        if self.marked_until <= time {
            self.note_other_sign(time);
        }
        self.marked_until = time.plus(AFTER_A_MARK);
    }

    pub fn note_other_sign(&mut self, time: Timestamp) {
        self.tail_until = self.tail_until.max(time.plus(LONGEST_TAIL));
    }

    pub fn may_count(&self, log_time: Timestamp) -> bool {
        log_time < self.marked_until.min(self.tail_until)
    }

    /// Counts one, and returns whether there are enough for a queue.
    pub fn add(&mut self, now: Duration) -> bool {
        let (count, since) = self.recent;
        self.recent = if now < since + QUEUE.1 { (count + 1, since) } else { (1, now) };
        self.recent.0 >= QUEUE.0
    }
}
