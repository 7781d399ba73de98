//! One-way queueing delay, measured as in LEDBAT: how long calls have waited on their way to being opened.
//!
//! That queue is in the client and in sockets, and the two clocks share no origin. So the least difference
//! between them that a stream has shown stands for no wait at all.
//!
//! A false stamp looks like a queue, for which the node turns everybody's work away. So only a token that may act for
//! every party is believed. Any other is held to its own quota, and its queue stays its own.

use std::time::Duration;

use api::token::{Claims, Parties};

/// Two clocks drift apart by less than one part in this many.
const DRIFT_ONE_PART_IN: i128 = 2_000;

#[derive(Default)]
pub struct CallAges {
    /// The least difference in microseconds, less the allowance for drift at the time when it was seen.
    base: Option<i128>,
}

impl CallAges {
    /// `None` if that token's stamps do not count.
    pub fn of(claims: &Claims) -> Option<Self> {
        (claims.act == Parties::All).then(Self::default)
    }

    /// Returns when a call that arrives `now` was made, on the node's own clock.
    pub fn made_at(&mut self, sent_us: u64, now: Duration) -> Duration {
        let now_us = now.as_micros() as i128;
        let difference = now_us - now_us / DRIFT_ONE_PART_IN - i128::from(sent_us);
        let base = *self.base.insert(self.base.map_or(difference, |it| it.min(difference)));
        now.saturating_sub(Duration::from_micros(
            (difference - base).try_into().unwrap_or(u64::MAX),
        ))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_token_that_has_neighbours_can_show_no_queue() {
        let own = Parties::from_iter(["bank-a".parse().unwrap()]);
        let is_timed =
            |act| CallAges::of(&Claims::new(Parties::All, act, Duration::from_secs(60))).is_some();
        assert_eq!([own, Parties::NONE, Parties::All].map(is_timed), [false, false, true]);
    }

    #[test]
    fn a_queue_shows_as_a_wait_and_a_slow_clock_does_not() {
        let mut ages = CallAges::default();
        let mut wait_ms = |sent_ms: u64, now_ms| {
            let now = Duration::from_millis(now_ms);
            (now - ages.made_at(sent_ms.saturating_mul(1000), now)).as_millis()
        };
        assert_eq!([wait_ms(1, 5_001), wait_ms(101, 5_401), wait_ms(501, 5_501)], [0, 299, 0]);
        assert_eq!(wait_ms(3_600_000, 3_605_700), 0);
        assert_eq!([wait_ms(u64::MAX, 3_606_000), wait_ms(1, 3_607_000)], [0, 3_607_000]);
    }
}
