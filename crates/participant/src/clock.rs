//! The ledger's time by dead reckoning: the last time that the log was known to have reached, plus
//! what has passed since on the node's own monotonic clock.
//!
//! How far a node has read is no clock. It stands still while the node is paused or cut off, and what
//! a node reads first when it wakes is old news. An expiry that was reckoned from it would have passed
//! before it was given.
//!
//! Each time that the log has reached is a lower bound on the present, so the one that gives the
//! latest present is the best, however old it is. It is given up only once the leader has been heard
//! steadily for a while, which corrects for a ledger whose time runs slower than the node's clock.
//!
//! The choice of an expiry rests on [`LedgerClock`], and the log alone says what has expired. The moment of a
//! change rests on [`UnbrokenClock`].

use std::time::Duration;

use ledger::Offset;

/// A bound is kept until the leader's time has moved on steadily for between one and two of these.
const PERIOD: Duration = Duration::from_secs(2);
/// A longer wait for the leader's time to move is a pause or an outage, and does not count as steady.
const LONGEST_STEADY_GAP: Duration = Duration::from_millis(500);

/// All of its durations are the node's uptime.
#[derive(Default)]
pub struct LedgerClock {
    /// The ledger's time at an uptime of zero, by the best bound of the last period and of this one.
    origins: [Offset; 2],
    /// The leader's latest time, and when that was first seen.
    heard: (Offset, Duration),
    steady_for: Duration,
}

impl LedgerClock {
    /// The node has read as far as `position`, and a leader has named `log_time` as committed.
    pub fn observe(&mut self, position: Offset, log_time: Offset, uptime: Duration) {
        if log_time > self.heard.0 {
            let gap = uptime.saturating_sub(self.heard.1);
            self.heard = (log_time, uptime);
            if gap <= LONGEST_STEADY_GAP {
                self.steady_for += gap;
            }
        }
        if self.steady_for >= PERIOD {
            (self.origins, self.steady_for) = ([self.origins[1], Offset::ZERO], Duration::ZERO);
        }
        self.origins[1] = self.origins[1].max(position.max(log_time).minus(uptime));
    }

    pub fn now(&self, uptime: Duration) -> Offset {
        self.origins[0].max(self.origins[1]).plus(uptime)
    }
}

/// The same, but it forgets what it knew before a silence, since the log's time may have stood still in that.
#[derive(Default)]
pub struct UnbrokenClock(LedgerClock);

impl UnbrokenClock {
    pub fn observe(&mut self, reached: Offset, uptime: Duration) {
        let (heard, heard_at) = self.0.heard;
        if reached > heard && uptime.saturating_sub(heard_at) > LONGEST_STEADY_GAP {
            self.0 = LedgerClock::default();
        }
        self.0.observe(reached, reached, uptime);
    }

    /// It is a lower bound on the log's time if the log has just been seen to move.
    pub fn now(&self, uptime: Duration) -> Offset {
        self.0.now(uptime)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STARTED: Offset = Offset(1_800_000_000_000_000);

    fn ms(count: u64) -> Duration {
        Duration::from_millis(count)
    }

    /// A node that has kept up for ten seconds.
    fn in_step() -> LedgerClock {
        let mut clock = LedgerClock::default();
        for at in (0..=10_000).step_by(100).map(ms) {
            clock.observe(STARTED.plus(at), STARTED.plus(at), at);
        }
        clock
    }

    #[test]
    fn time_runs_on_while_the_node_is_cut_off() {
        let (mut clock, last) = (in_step(), STARTED.plus(ms(10_000)));
        (10_000..60_000).step_by(50).for_each(|at| clock.observe(last, last, ms(at)));
        assert_eq!(clock.now(ms(60_000)), STARTED.plus(ms(60_000)));
    }

    #[test]
    fn the_old_news_that_a_node_reads_after_a_pause_does_not_put_its_clock_back() {
        let mut clock = in_step();
        for step in 0..400 {
            let (old, uptime) = (STARTED.plus(ms(10_000 + 100 * step)), ms(50_000 + step));
            assert_eq!(clock.now(uptime), STARTED.plus(uptime));
            clock.observe(old, old, uptime);
        }
    }

    #[test]
    fn it_follows_a_ledger_whose_time_has_fallen_behind_or_leapt_ahead() {
        let mut clock = in_step();
        for at in (70_000..=75_000).step_by(100) {
            let behind = STARTED.plus(ms(at - 60_000));
            clock.observe(behind, behind, ms(at));
        }
        assert_eq!(clock.now(ms(75_000)), STARTED.plus(ms(15_000)));
        clock.observe(STARTED, STARTED.plus(ms(900_000)), ms(75_100));
        assert_eq!(clock.now(ms(75_100)), STARTED.plus(ms(900_000)));
    }

    #[test]
    fn an_unbroken_clock_counts_no_outage_that_the_log_has_not() {
        let mut clock = UnbrokenClock::default();
        (0..=1000).step_by(100).for_each(|at| clock.observe(STARTED.plus(ms(at)), ms(at)));
        // A slow commit does not put it back.
        clock.observe(STARTED.plus(ms(1100)), ms(1300));
        assert_eq!(clock.now(ms(1300)), STARTED.plus(ms(1300)));
        clock.observe(STARTED.plus(ms(1200)), ms(9000));
        assert_eq!(clock.now(ms(9050)), STARTED.plus(ms(1250)));
    }
}
