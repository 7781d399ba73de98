//! All that lies outside the processes.

use std::collections::BTreeMap;
use std::time::Duration;

use commit::Keyring;
use envelope::Keychain;
use ledger::{Code, Problem};
use seal::{Governor, Registry};
use stream::{Batch, MemberId};

use crate::consortium::Consortium;
use crate::dice::Dice;
use crate::network::Network;
use crate::objects::Objects;
use crate::scenario::Scenario;
use crate::schedule::{ProcessId, Schedule};
use crate::tally::Tally;
use crate::witness::{Ballots, TrueLog, Witness};

pub struct Environment<'a> {
    pub scenario: &'a Scenario,
    pub consortium: &'a Consortium,
    /// No fault touches them, as they are kept apart from the data disks.
    pub seed_files: BTreeMap<MemberId, Keychain>,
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

    /// As of the latest roster in the log.
    pub fn keyring(&self, member: MemberId) -> Keyring {
        let keyring = Keyring::new(member, self.seed_files[&member].clone());
        keyring.with_roster(self.witness.log.roster.clone()).expect("it is on the roster")
    }

    /// As the log has it now. Unlike the consortium's own, it numbers the names as the nodes do.
    pub fn registry(&self) -> Registry {
        let mut governor = Governor::new(self.consortium.governance.clone());
        let changes =
            self.witness.log.submissions.iter().filter(|it| it.sender == MemberId::GOVERNANCE);
        let stream =
            changes.filter_map(|it| it.submission.delivery_to(it.sender, it.sender, it.timestamp));
        let batch = Batch { deliveries: stream.collect(), through: self.witness.log.head() };
        governor.on_head(batch.through.offset);
        governor.on_batch(&batch).expect("it has the key");
        governor.registry()
    }

    /// Lets the witness read what is written under the latest keys.
    pub fn ballots(&mut self) -> (&mut Ballots, &TrueLog, &mut Tally) {
        if self.witness.ballots.mediator.roster() != &self.witness.log.roster {
            self.witness.ballots.mediator = self.keyring(MemberId::MEDIATOR);
        }
        (&mut self.witness.ballots, &self.witness.log, &mut self.tally)
    }

    /// Whether a call has named what governance may yet add.
    pub fn is_too_early(&self, problem: &Problem) -> bool {
        self.scenario.grows && matches!(problem.code, Code::UnknownParty | Code::UnknownInstrument)
    }

    /// A process drops its connections and all that it had under way, as if it had just started.
    pub fn begin_again(&mut self, process: ProcessId) {
        self.hang_up_for(self.schedule.life(process));
        self.schedule.renew(process);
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
