//! Hedged reads, as in "The Tail at Scale": a reader whose stream is late subscribes at a second
//! replica too, takes each envelope from whichever brings it first, and then keeps the quicker.
//!
//! **Invariant.** What is handed on has no gap and no repeat. Each subscription checks its own chain,
//! and the second begins where the merged stream stands, so the two overlap and never leave a gap.

use std::time::Duration;

use crate::{Batch, Position, Route, Start, Subscription};

/// A batch is late if it took this much longer than the quickest ever did.
const LATE_BY: Duration = Duration::from_millis(20);
/// An idle reader cannot tell late from quiet until a heartbeat is overdue.
const OVERDUE_AFTER: Duration = Duration::from_millis(120);
const RACE_FOR: Duration = Duration::from_millis(500);

struct Race {
    second: Subscription,
    replica: u8,
    ends_at: Duration,
    /// How often the first and the second subscription brought news.
    wins: [u32; 2],
}

#[derive(Default)]
pub struct Hedge {
    position: Position,
    /// Between this reader's clock and the log's, in microseconds.
    least_difference: Option<i128>,
    heard_at: Option<Duration>,
    is_late: bool,
    race: Option<Race>,
}

impl Hedge {
    /// The subscription to drive beside the first, if there is one.
    pub fn second(&mut self) -> Option<&mut Subscription> {
        self.race.as_mut().map(|race| &mut race.second)
    }

    /// Returns what is new in a batch from either subscription.
    pub fn merge(&mut self, now: Duration, is_second: bool, mut batch: Batch) -> Option<Batch> {
        if batch.through.offset <= self.position.offset {
            return None;
        }
        batch.deliveries.retain(|it| it.timestamp > self.position.offset);
        (self.position, self.heard_at) = (batch.through, Some(now));
        self.race.iter_mut().for_each(|race| race.wins[usize::from(is_second)] += 1);
        if !batch.deliveries.is_empty() {
            let difference = now.as_micros() as i128 - i128::from(batch.through.offset.0);
            let least = self.least_difference.map_or(difference, |it| it.min(difference));
            self.least_difference = Some(least);
            self.is_late = difference - least > LATE_BY.as_micros() as i128;
        }
        Some(batch)
    }

    /// `first` reads from `replica`. Returns the second's replica, if that has just taken its place.
    pub fn tick(
        &mut self,
        now: Duration,
        first: &mut Subscription,
        (replica, replica_count): (u8, u8),
    ) -> Option<u8> {
        if let Some(race) = self.race.take_if(|race| now >= race.ends_at) {
            return (race.wins[1] > race.wins[0]).then(|| {
                *first = race.second;
                race.replica
            });
        }
        let is_overdue = self.heard_at.is_some_and(|at| now >= at + OVERDUE_AFTER);
        if self.race.is_none() && (self.is_late || is_overdue) {
            let replica = (replica + 1) % replica_count;
            let second =
                Subscription::new(Route::new(replica_count, replica), Start::After(self.position));
            self.race = Some(Race { second, replica, ends_at: now + RACE_FOR, wins: [0; 2] });
        }
        None
    }
}
