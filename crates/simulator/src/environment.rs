//! All that lies outside the processes.

use std::time::Duration;

use crate::consortium::Consortium;
use crate::dice::Dice;
use crate::network::Network;
use crate::objects::Objects;
use crate::scenario::Scenario;
use crate::schedule::{ProcessId, Schedule};
use crate::tally::Tally;
use crate::witness::Witness;

pub struct Environment<'a> {
    pub scenario: &'a Scenario,
    pub consortium: &'a Consortium,
    pub dice: Dice,
    pub schedule: Schedule,
    pub network: Network,
    pub objects: Objects,
    pub witness: Witness,
    pub tally: Tally,
}

impl Environment<'_> {
    pub fn now(&self) -> Duration {
        self.schedule.now
    }

    pub fn is_calm(&self) -> bool {
        self.now() >= self.scenario.calm_at
    }

    /// A process drops its connections and all that it had under way, as if it had just started.
    pub fn begin_again(&mut self, process: ProcessId) {
        self.hang_up_for(self.schedule.life(process));
        self.schedule.start(process);
    }

    /// From `least` to three times that.
    pub fn jitter(&mut self, least: Duration) -> Duration {
        least + self.dice.up_to(2 * least)
    }
}

/// Ends the run with a failure, unless the condition holds.
macro_rules! require {
    ($condition:expr, $($message:tt)+) => {
        if !$condition {
            return Err($crate::environment::Breach(format!($($message)+)));
        }
    };
}
pub(crate) use require;

/// Adds to the story of a run, which is told only if somebody listens.
macro_rules! narrate {
    ($env:expr, $($message:tt)+) => {
        tracing::info!("{:>10.6} {}", $env.now().as_secs_f64(), format_args!($($message)+))
    };
}
pub(crate) use narrate;

/// A promise that did not hold.
#[derive(Debug)]
pub struct Breach(pub String);

pub type Checked<T = ()> = Result<T, Breach>;
