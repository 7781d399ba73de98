//! A check of the quorum by entries, beside Raft's own by heartbeats.
//!
//! Heartbeats are small and have a connection of their own, so they can pass where entries do not.
//! A leader whose entries reach no majority cannot hand the lead over either, since no successor can
//! get its whole log. So it steps down, and leaves the election to the others. So does one whose own
//! disk hangs, if it has not managed to hand the lead over.
//!
//! It goes by what its followers have received and not by what they have synced, so slow disks that
//! all have do not move the lead. Nor does it step down if the others are known to be unable to elect
//! a leader without it.

use std::time::Duration;

const LEAST_PATIENCE: Duration = Duration::from_secs(3);
const MOST_PATIENCE: Duration = Duration::from_secs(96);
/// Its patience doubles each time that it steps down, in case every link is merely slow. It is back
/// at the least after this long.
const FORGOTTEN_AFTER: Duration = Duration::from_secs(600);
/// Long enough for the others to hold an election.
const STANDS_BACK_FOR: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Stranded {
    /// The index of an entry that has reached no majority, and since when.
    waiting: Option<(u64, Duration)>,
    /// When it last stepped down, and the patience that it had then.
    stepped_down: Option<(Duration, Duration)>,
}

impl Stranded {
    /// `undelivered` is the first index that it cannot apply, if this replica leads, no majority has
    /// received that entry or its own disk hangs, and the others may be fit to go on alone.
    pub fn tick(&mut self, now: Duration, undelivered: Option<u64>) {
        self.stepped_down.take_if(|(at, _)| now >= *at + FORGOTTEN_AFTER);
        let earlier = self.waiting.filter(|(index, _)| Some(*index) == undelivered);
        self.waiting = earlier.or(undelivered.map(|index| (index, now)));
        let patience =
            self.stepped_down.map_or(LEAST_PATIENCE, |(_, it)| MOST_PATIENCE.min(2 * it));
        if self.waiting.take_if(|(_, since)| now >= *since + patience).is_some() {
            self.stepped_down = Some((now, patience));
        }
    }

    /// Whether it has within [`FORGOTTEN_AFTER`].
    pub fn has_stepped_down(&self) -> bool {
        self.stepped_down.is_some()
    }

    /// Whether it must neither lead nor campaign.
    pub fn stands_back(&self, now: Duration) -> bool {
        self.stepped_down.is_some_and(|(at, _)| now < at + STANDS_BACK_FOR)
    }
}
