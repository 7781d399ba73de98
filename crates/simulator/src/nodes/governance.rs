//! Governance, which may publish the registry again in mid-storm, with another decision timeout.

use std::time::Duration;

use seal::Registry;
use stream::{MemberId, Start, Timestamp};

use super::link::Link;
use super::{Loss, Process};
use crate::environment::{Checked, Environment, narrate};
use crate::scenario::DECISION_TIMEOUTS;
use crate::schedule::{ProcessId, Step};
use crate::tally::Group;

pub struct GovernanceNode {
    process: ProcessId,
    amendments_due: Vec<Duration>,
    link: Option<Link>,
}

impl GovernanceNode {
    pub fn new(env: &mut Environment, process: ProcessId) -> Self {
        let due = (0..env.scenario.amendments).map(|_| env.dice.up_to(env.scenario.calm_at));
        Self { process, amendments_due: due.collect(), link: None }
    }
}

fn amend(env: &mut Environment, link: &mut Link) {
    let mut registry: Registry = env.consortium.registry.clone();
    registry.roster.decision_timeout = env.dice.pick(&DECISION_TIMEOUTS);
    narrate!(env, "the decision timeout is to be {:?}", registry.roster.decision_timeout);
    env.tally.count(Group::Calls, "changes to the registry");
    let submissions = registry.publish(&env.consortium.governance, &mut env.dice.0);
    for submission in submissions.expect("the keys are sound") {
        let _ = link.send(env, submission);
    }
}

impl Process for GovernanceNode {
    fn name(&self) -> String {
        "governance".into()
    }

    fn start(&mut self, env: &mut Environment) -> Checked<bool> {
        let open =
            || Link::open(env, self.process, MemberId::GOVERNANCE, Start::Recent(Duration::ZERO));
        self.link = (!self.amendments_due.is_empty()).then(open);
        Ok(true)
    }

    fn step(&mut self, env: &mut Environment, step: Step) -> Checked {
        let Some(link) = &mut self.link else { return Ok(()) };
        match step {
            Step::Tick => {
                link.tick(env);
                let now = env.now();
                for _ in self.amendments_due.extract_if(.., |due| *due <= now) {
                    amend(env, link);
                }
            }
            Step::Packet(connection, packet) => link.receive(env, connection, packet),
            _ => drop(link.next_event(env)),
        }
        Ok(())
    }

    fn crash(&mut self, _: &mut Environment, _: Loss) {
        self.link = None;
    }

    /// Nobody waits for it.
    fn health(&self, _: &Environment) -> Result<Timestamp, String> {
        Ok(Timestamp::MAX)
    }
}
