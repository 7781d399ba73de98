//! The delay by which turns are paced: how long the ledger takes over a release, and then over an attempt.
//!
//! It leaves out the time between the two. In that time the other sides await their own turns, which says
//! nothing about the load.

use std::time::Duration;

use ledger::Offset;

/// A measurement counts for this long.
const RECENT: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct Delay {
    /// Each of these two is the latest, with the offset at which it ended.
    of_release: (Duration, Offset),
    of_attempt: (Duration, Offset),
    fastest_attempt: Option<Duration>,
}

impl Delay {
    pub fn on_release(&mut self, began_at: Offset, now: Offset) {
        self.of_release = (now.since(began_at), now);
    }

    pub fn on_outcome(&mut self, requested_at: Offset, now: Offset) {
        let took = now.since(requested_at);
        self.of_attempt = (took, now);
        self.fastest_attempt = Some(self.fastest_attempt.map_or(took, |it| it.min(took)));
    }

    /// Between distant sites no delay may be within the limit, so three times the fastest attempt passes too.
    pub fn is_within(&self, limit: Duration, now: Offset) -> bool {
        let latest = [self.of_release, self.of_attempt].into_iter();
        let recent = latest.filter(|(_, at)| now.since(*at) <= RECENT).map(|(took, _)| took);
        recent.sum::<Duration>() <= limit.max(3 * self.fastest_attempt.unwrap_or_default())
    }
}
