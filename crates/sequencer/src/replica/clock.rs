//! Sequencer time.
//!
//! **Invariant.** While the log is alive, time runs within one per cent of real speed, whatever the
//! wall clocks say. It holds because a leader counts on from the last timestamp that it saw, on its
//! monotonic clock. Wall clocks only steer, by their median. Time jumps in one case alone: after
//! every replica has been down, to a time that all their clocks agree has passed.

use std::time::Duration;

use stream::Timestamp;

use crate::{Now, Seat};

const STEERING_DIVISOR: u32 = 100;

/// A time, and when it was that time.
#[derive(Clone, Copy)]
struct Reading {
    time: Timestamp,
    at: Duration,
}

impl Reading {
    fn elapsed(self, now: Now) -> Duration {
        now.monotonic.saturating_sub(self.at)
    }

    fn projected(self, now: Now) -> Timestamp {
        self.time.plus(self.elapsed(now))
    }
}

pub struct Clock {
    /// `None` until this run has seen the log alive.
    log: Option<Reading>,
    peers: Vec<Option<Reading>>,
}

impl Clock {
    pub fn new(seat: Seat) -> Self {
        Self { log: None, peers: vec![None; seat.replica_count.into()] }
    }

    pub fn heard(&mut self, now: Now, peer: u8, wall_clock: Timestamp) {
        if let Some(reading) = self.peers.get_mut(usize::from(peer)) {
            *reading = Some(Reading { time: wall_clock, at: now.monotonic });
        }
    }

    /// A leader's entry arrived. One that was long on its way does not set the clock back.
    pub fn saw(&mut self, now: Now, time: Timestamp) {
        let slowest = |log: Reading| log.projected(now).minus(log.elapsed(now) / STEERING_DIVISOR);
        let time = time.max(self.log.map_or(time, slowest));
        self.log = Some(Reading { time, at: now.monotonic });
    }

    /// The time for a leader whose log ends at `last`.
    pub fn read(&mut self, now: Now, last: Timestamp) -> Timestamp {
        let walls = self.peers.iter().flatten().map(|peer| peer.projected(now));
        let mut walls: Vec<_> = walls.chain([now.wall]).collect();
        walls.sort_unstable();
        let time = self.log.map_or(walls[0], |log| {
            let (time, leeway) = (log.projected(now), log.elapsed(now) / STEERING_DIVISOR);
            walls[(walls.len() - 1) / 2].clamp(time.minus(leeway), time.plus(leeway))
        });
        let time = time.max(last);
        self.log = Some(Reading { time, at: now.monotonic });
        time
    }
}
