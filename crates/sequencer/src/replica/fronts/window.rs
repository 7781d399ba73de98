//! How much a front may have on its way to the leader.
//!
//! Whatever is in the trunk can no longer be passed by another member's vote. So the window is only what
//! the leader has taken in during two round trips, and a little more. It grows severalfold in each while nothing queues.
//! The round trips are those of Raft's probes just now, so that a delay which they share does not pass for the trunk's own queue.

use std::collections::VecDeque;
use std::time::Duration;

const LEAST: u64 = 512 << 10;
/// Beside the two round trips. On busy machines the turns of both loops take this long, and no queue is to blame.
const SLACK: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Window {
    pub round_trip: Duration,
    pub sent: u64,
    /// How far the leader had come at each recent moment, oldest first.
    acknowledgements: VecDeque<(Duration, u64)>,
    /// The same before all of those, and after.
    taken: (u64, u64),
}

impl Window {
    pub fn acknowledge(&mut self, now: Duration, through: u64) {
        self.taken.1 = through.clamp(self.taken.1, self.sent);
        self.acknowledgements.push_back((now, self.taken.1));
        let span = 2 * self.round_trip + SLACK;
        let old = self.acknowledgements.partition_point(|(at, _)| *at + span < now);
        if let Some((_, through)) = self.acknowledgements.drain(..old).next_back() {
            self.taken.0 = through;
        }
    }

    /// For the next trunk, which has a backlog to carry, and so begins with a window as wide as this one.
    pub fn emptied(self) -> Self {
        Self { sent: self.taken.1, acknowledgements: VecDeque::new(), ..self }
    }

    pub fn has_room(&self) -> bool {
        self.sent - self.taken.1 < LEAST + (self.taken.1 - self.taken.0)
    }
}
