//! Holds the log's time against the true time, which no process can know.
//!
//! Every expiry is in the log's time. If that is behind, what has expired still counts, and if it is
//! ahead or jumps, what is in flight expires early.

use std::time::Duration;

use stream::Timestamp;

use crate::dice::millis;
use crate::environment::{Checked, require};

/// A burst of submissions borrows a microsecond for each.
const MOST_AHEAD: Duration = millis(20);
/// A replica counts on from when an entry arrived, so an election loses the time that one was on its way.
const MOST_BEHIND: Duration = millis(1_000);
/// The log's time is steered by one part in this many at most.
const STEERING_DIVISOR: u32 = 100;

pub struct Clocks {
    /// By replica, the furthest that its wall clock has ever been ahead.
    ahead: Vec<Duration>,
    /// The furthest that any has ever been behind.
    behind: Duration,
}

impl Clocks {
    pub fn new(replica_count: usize) -> Self {
        Self { ahead: vec![Duration::ZERO; replica_count], behind: Duration::ZERO }
    }

    /// A replica's wall clock has been set, and shows `shown` at the true time `truth`.
    pub fn set(&mut self, replica: usize, shown: Timestamp, truth: Timestamp) {
        self.ahead[replica] = self.ahead[replica].max(shown.since(truth));
        self.behind = self.behind.max(truth.since(shown));
    }

    /// For a committed entry and the one before it: the time that each has, and when it was truly stamped.
    pub fn check(
        &self,
        (earlier, earlier_truth): (Timestamp, Timestamp),
        (time, truth): (Timestamp, Timestamp),
        is_resumed: bool,
    ) -> Checked {
        let (ahead, behind) = (time.since(truth), truth.since(time));
        require!(
            behind <= self.behind + MOST_BEHIND,
            "at {time} the log is {behind:?} behind the true time, and no clock more than {:?}",
            self.behind
        );
        let mut clocks = self.ahead.clone();
        clocks.sort_unstable();
        let furthest = clocks[clocks.len() - 1];
        require!(
            ahead <= furthest + MOST_AHEAD,
            "at {time} the log is {ahead:?} ahead of the true time, and no clock more than {furthest:?}"
        );
        // Of four or more replicas one may be retired, and is then not asked for the time.
        // A log that an operator resumes goes on from the median.
        let agreed = clocks[clocks.len() / if is_resumed { 2 } else { 4 }];
        let passed = truth.since(earlier_truth);
        // While a replica is away the members stand in for it, and agree if the jump brings the time nearer to theirs.
        let was_behind = truth.since(earlier.plus(passed));
        let is_nearer = ahead <= was_behind.min(clocks[clocks.len() / 2]) + MOST_AHEAD;
        require!(
            ahead <= agreed + MOST_AHEAD
                || is_nearer
                || time.since(earlier) <= passed + passed / STEERING_DIVISOR + MOST_BEHIND,
            "within {passed:?} the log's time jumps from {earlier} to {time}, which some clock has yet to reach"
        );
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(seconds: u64) -> Timestamp {
        Timestamp::ZERO.plus(Duration::from_secs(seconds))
    }

    #[test]
    fn the_time_may_be_no_worse_than_the_clocks_and_jumps_only_where_they_agree() {
        let mut clocks = Clocks::new(3);
        let holds = |clocks: &Clocks, time| {
            clocks.check((at(100), at(100)), (time, at(125)), false).is_ok()
        };
        assert!(holds(&clocks, at(125)));
        assert!(!holds(&clocks, at(100)), "an outage has been left out");
        assert!(!holds(&clocks, at(126)));

        clocks.set(0, at(60), at(0));
        clocks.set(1, at(60), at(0));
        assert!(!holds(&clocks, at(185)), "one clock is right");
        clocks.behind = Duration::from_secs(10);
        let from_behind = |time| clocks.check((at(90), at(100)), (time, at(125)), false).is_ok();
        assert!(from_behind(at(135)) && !from_behind(at(136)), "it may only come nearer");
        clocks.set(2, at(60), at(0));
        assert!(holds(&clocks, at(185)));
    }
}
