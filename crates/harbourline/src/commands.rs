//! The subcommands, in a folder for each heading of `--help`. Each has a module of its own, with its
//! `Arguments` and `fn run(Arguments, Output) -> Result<ExitCode, Failure>`.

mod governing;
#[cfg(feature = "lab")]
mod measuring;
mod reading;
mod running;
mod trading;

use std::process::ExitCode;

use clap::Subcommand;
use clap::builder::{StyledStr, Styles};

use crate::failure::Failure;
use crate::output::Output;

#[derive(Subcommand)]
pub enum Command {
    #[command(flatten)]
    Running(running::Command),
    #[command(flatten)]
    Governing(governing::Command),
    #[command(flatten)]
    Trading(trading::Command),
    #[command(flatten)]
    Reading(reading::Command),
    #[command(flatten)]
    #[cfg(feature = "lab")]
    Measuring(measuring::Command),
}

impl Command {
    pub fn run(self, output: Output) -> Result<ExitCode, Failure> {
        match self {
            Self::Running(command) => command.run(output),
            Self::Governing(command) => command.run(output),
            Self::Trading(command) => command.run(output),
            Self::Reading(command) => command.run(output),
            #[cfg(feature = "lab")]
            Self::Measuring(command) => command.run(output),
        }
    }
}

/// The program's `--help`, with the commands under headings, which clap has only for options.
pub fn help_template() -> StyledStr {
    let header = *Styles::default().get_header();
    let groups = [
        ("Running nodes", listing::<running::Command>()),
        ("Changing the consortium", listing::<governing::Command>()),
        ("Trading", listing::<trading::Command>()),
        ("Reading and proving", listing::<reading::Command>()),
        #[cfg(feature = "lab")]
        ("Measuring and checking", listing::<measuring::Command>()),
    ];
    let groups =
        groups.map(|(heading, listing)| format!("{header}{heading}:{header:#}\n{listing}\n"));
    let (top, groups) = ("{about}\n\n{usage-heading} {usage}", groups.concat());
    format!("{top}\n\n{groups}{header}Options:{header:#}\n{{options}}").into()
}

fn listing<Group: Subcommand>() -> String {
    let literal = *Styles::default().get_literal();
    let line = |command: &clap::Command| {
        let (name, about) = (command.get_name(), command.get_about().cloned().unwrap_or_default());
        format!("  {literal}{name:15}{literal:#} {about}\n")
    };
    Group::augment_subcommands(clap::Command::default()).get_subcommands().map(line).collect()
}
