//! The median of the members' delays, against which each of their nodes judges whether it limps.
//!
//! Each member counts once, by its quickest node. So one that lies moves the median by one place at most.

use std::collections::BTreeMap;
use std::time::Duration;

use stream::MemberId;

const ROUND: Duration = Duration::from_secs(1);
/// Among fewer, there is no telling who is typical.
const LEAST_MEMBERS: usize = 3;

#[derive(Default)]
pub struct Delays {
    this_round: BTreeMap<MemberId, Duration>,
    round_ends_at: Duration,
    median: Option<Duration>,
}

impl Delays {
    pub fn note(&mut self, now: Duration, member: MemberId, delay: Duration) {
        if now >= self.round_ends_at {
            let mut delays = Vec::from_iter(std::mem::take(&mut self.this_round).into_values());
            delays.sort_unstable();
            self.median = (delays.len() >= LEAST_MEMBERS).then(|| delays[delays.len() / 2]);
            self.round_ends_at = now + ROUND;
        }
        // Members go on to calculate with the median, so no figure may be large enough to overflow.
        let least = self.this_round.entry(member).or_insert(ROUND);
        *least = delay.min(*least);
    }

    pub fn median(&self) -> Option<Duration> {
        self.median
    }
}
