//! Changes that reach a node, or go on there, after their client has stopped listening.

use std::time::Duration;

use participant::Command;

use super::{Event, is_running};
use crate::dice::millis;
use crate::environment::{Checked, Environment};
use crate::nodes::Nodes;
use crate::nodes::calls::Call;
use crate::schedule::ProcessId;
use crate::tally::Group;

const LOOK_EVERY: Duration = millis(20);

pub trait LateCopy {
    /// Returns whether it is over. Nobody hears its answer.
    fn advance(&mut self, env: &mut Environment, nodes: &mut Nodes) -> Checked<bool>;
}

struct Unheard<C> {
    process: ProcessId,
    /// Until it arrives.
    command: Option<C>,
    ticket: Option<stream::Ticket>,
    call: Option<Call<C>>,
}

/// Now and then, a copy of the command arrives at one of the `twins` up to some seconds later.
pub fn duplicate(env: &mut Environment, twins: &[ProcessId], command: impl Command + 'static) {
    if env.scenario.has_late_copies && env.dice.chance(40) {
        let (process, delay) = (env.dice.pick(twins), env.dice.span(millis(10), millis(3_000)));
        env.tally.count(Group::Calls, "late copies of changes");
        let ticket = env.witness.log.roster.ticket();
        begin(env, Unheard { process, command: Some(command), ticket, call: None }, delay);
    }
}

/// The node goes on with a call that its client has given up.
pub fn leave(env: &mut Environment, call: Call<impl Command + 'static>) {
    if env.scenario.has_late_copies {
        env.tally.count(Group::Calls, "changes that went on without their clients");
        begin(
            env,
            Unheard { process: call.process, command: None, ticket: None, call: Some(call) },
            LOOK_EVERY,
        );
    }
}

/// Whether the answer to a change that has succeeded fails to reach its client.
pub fn loses_the_answer(env: &mut Environment) -> bool {
    let is_lost = env.scenario.has_late_copies && env.dice.chance(20);
    if is_lost {
        env.tally.count(Group::Calls, "lost answers to changes");
    }
    is_lost
}

fn begin(env: &mut Environment, copy: impl LateCopy + 'static, delay: Duration) {
    env.witness.late_copies += 1;
    Event::LateCopy(Box::new(copy)).after(env, delay);
}

pub fn step(env: &mut Environment, nodes: &mut Nodes, mut copy: Box<dyn LateCopy>) -> Checked {
    match copy.advance(env, nodes)? {
        true => env.witness.late_copies -= 1,
        false => Event::LateCopy(copy).after(env, LOOK_EVERY),
    }
    Ok(())
}

impl<C: Command> LateCopy for Unheard<C> {
    fn advance(&mut self, env: &mut Environment, nodes: &mut Nodes) -> Checked<bool> {
        if !is_running(env, self.process) {
            return Ok(false);
        }
        if let Some(command) = self.command.take() {
            self.call = Some(Call::new(env, self.process, command).under(self.ticket));
        }
        match self.call.as_mut().filter(|it| it.is_alive(env)).zip(nodes.participant(self.process))
        {
            Some((call, node)) => Ok(!matches!(call.poll(env, node)?, Ok(None))),
            None => Ok(true),
        }
    }
}
