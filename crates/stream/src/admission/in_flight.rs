//! A delay-based send window over a member's new work, from when it is sent until it has been settled.
//!
//! By Little's law, work waits for about [`AIM`] if no more is in flight than has come back within the
//! last [`AIM`] and a round trip. So the window grows severalfold in each round trip while nothing queues,
//! and it closes by itself when the log or the member's own node stalls.

use std::collections::VecDeque;
use std::time::Duration;

use crate::wire::{REPORT_SETTLED_EVERY, SHORT_LINE};

const AIM: Duration = Duration::from_millis(80);
const LEAST_WINDOW: usize = 2 * REPORT_SETTLED_EVERY;
/// A longer round trip is taken for a queue, even if there has never been a shorter.
const LONGEST_ROUND_TRIP: Duration = Duration::from_millis(250);
const STUCK_AFTER: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct InFlight {
    /// When each submission was sent that has yet to be settled, oldest first.
    unsettled: VecDeque<Duration>,
    /// How many were settled at each recent moment, oldest first, and their sum.
    settled: VecDeque<(Duration, usize)>,
    settled_lately: usize,
    round_trip: Option<Duration>,
    found_leader_at: Duration,
}

impl InFlight {
    pub fn note_sent(&mut self, now: Duration) {
        self.unsettled.push_back(now);
    }

    /// A wait for a leader to be found is no queue.
    pub fn note_new_leader(&mut self, now: Duration) {
        (self.found_leader_at, self.round_trip) = (now, None);
    }

    /// All but `left` of them have been settled, or wait for a reader that lags.
    pub fn note_settled(&mut self, now: Duration, left: usize) {
        let count = self.unsettled.len().saturating_sub(left);
        if let Some(sent_at) = self.unsettled.drain(..count).next_back() {
            let shortest = self.round_trip.unwrap_or(LONGEST_ROUND_TRIP);
            self.round_trip = Some(shortest.min(now.saturating_sub(sent_at)));
        }
        self.settled.push_back((now, count));
        let horizon = now.saturating_sub(self.period());
        let old = self.settled.partition_point(|(at, _)| *at < horizon);
        self.settled_lately += count;
        self.settled_lately -= self.settled.drain(..old).map(|(_, count)| count).sum::<usize>();
    }

    /// About how long a full window takes to come back.
    fn period(&self) -> Duration {
        AIM + self.round_trip.unwrap_or_default()
    }

    pub fn per_s(&self) -> f64 {
        self.window() as f64 / self.period().as_secs_f64()
    }

    fn window(&self) -> usize {
        LEAST_WINDOW + self.settled_lately
    }

    pub fn room(&self) -> usize {
        self.window().saturating_sub(self.unsettled.len())
    }

    /// Whether any has been out for long. A small member may never have more than one.
    pub fn is_stuck(&self, now: Duration) -> bool {
        self.unsettled.front().is_some_and(|sent_at| now >= *sent_at + STUCK_AFTER)
    }

    /// How long new work is queueing for the leader, if there is enough of it to be a queue.
    pub fn wait(&self, now: Duration) -> Duration {
        let oldest = self.unsettled.front().filter(|_| self.unsettled.len() >= 2 * SHORT_LINE);
        let due_at = oldest.map_or(now, |sent_at| *sent_at + self.round_trip.unwrap_or_default());
        now.saturating_sub(due_at.max(self.found_leader_at))
    }
}
