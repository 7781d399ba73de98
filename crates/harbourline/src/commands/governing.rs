//! Changing the consortium while trades flow: governance's half of a change, and a member's.

mod apply;
mod govern;
mod new_keys;

use std::process::ExitCode;

use crate::failure::Failure;
use crate::output::Output;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Admit a participant, add a party or an instrument, rotate keys, move a sequencer, or set the timeout
    Govern(govern::Arguments),
    /// Make a new participant's secrets on its own machine, for governance to admit it
    Apply(apply::Arguments),
    /// Make a member's next keys on its own machine, for governance to announce
    NewKeys(new_keys::Arguments),
}

impl Command {
    pub fn run(self, output: Output) -> Result<ExitCode, Failure> {
        match self {
            Self::Govern(arguments) => govern::run(arguments, output),
            Self::Apply(arguments) => apply::run(arguments, output),
            Self::NewKeys(arguments) => new_keys::run(arguments, output),
        }
    }
}
