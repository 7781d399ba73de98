//! The one source of chance in a run.

use std::time::Duration;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

pub struct Dice(pub ChaCha8Rng);

impl Dice {
    pub fn new(seed: u64) -> Self {
        Self(ChaCha8Rng::seed_from_u64(seed))
    }

    pub fn chance(&mut self, percent: u32) -> bool {
        self.0.random_ratio(percent, 100)
    }

    pub fn below(&mut self, bound: usize) -> usize {
        self.0.random_range(0..bound)
    }

    /// Both ends included.
    pub fn between(&mut self, least: usize, most: usize) -> usize {
        self.0.random_range(least..=most)
    }

    pub fn pick<T: Clone>(&mut self, options: &[T]) -> T {
        options[self.below(options.len())].clone()
    }

    pub fn up_to(&mut self, most: Duration) -> Duration {
        Duration::from_micros(self.0.random_range(0..=most.as_micros() as u64))
    }

    /// Each order of magnitude is about as likely as any other, because a race may be a matter of
    /// microseconds or of seconds. It uses no floating point, so that all machines draw alike.
    pub fn span(&mut self, least: Duration, most: Duration) -> Duration {
        let doublings = (most.as_micros() / least.as_micros()).ilog2();
        let floor = least * (1 << self.0.random_range(0..=doublings));
        floor + self.up_to(floor.min(most - floor))
    }
}

pub const fn micros(count: u64) -> Duration {
    Duration::from_micros(count)
}

pub const fn millis(count: u64) -> Duration {
    Duration::from_millis(count)
}
