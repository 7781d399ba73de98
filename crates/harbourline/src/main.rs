//! The one binary: nodes, a local cluster, the client's commands and the benchmark.

// Until the first commands arrive, nothing calls the shared helpers.
#![allow(dead_code)]

mod commands;
mod failure;
mod output;

use std::process::ExitCode;

use clap::{Parser, Subcommand};

use crate::failure::Failure;
use crate::output::Output;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A settlement ledger in which each party sees only its own part of a trade.
#[derive(Parser)]
#[command(name = "harbourline", version)]
struct Arguments {
    /// Print JSON for scripts, rather than text for people
    #[arg(long, global = true, help_heading = "Output")]
    json: bool,

    #[command(subcommand)]
    command: Command,
}

/// Each variant holds the `Arguments` of one module in `commands`, and calls its `run`.
#[derive(Subcommand)]
enum Command {
    // Running a consortium.
    /// Make every node's keys and configuration from one file
    Init(commands::init::Arguments),
    /// Start a whole cluster on this machine, and leave it running
    Up(commands::up::Arguments),
    /// Stop a cluster's nodes on this machine, and keep their data
    Down(commands::down::Arguments),
    /// Show whether each node is ready, and if not, what it is waiting for
    Status(commands::status::Arguments),
    // Using the ledger.

    // Measuring it.
    /// Generate a workload, and write it as a trace to standard output
    Trace(commands::trace::Arguments),
}

impl Command {
    fn run(self, output: Output) -> Result<ExitCode, Failure> {
        match self {
            // Running a consortium.
            Self::Init(arguments) => commands::init::run(arguments, output),
            Self::Up(arguments) => commands::up::run(arguments, output),
            Self::Down(arguments) => commands::down::run(arguments, output),
            Self::Status(arguments) => commands::status::run(arguments, output),
            // Using the ledger.

            // Measuring it.
            Self::Trace(arguments) => commands::trace::run(arguments, output),
        }
    }
}

#[allow(unreachable_code)]
fn main() -> ExitCode {
    let Arguments { json, command } = Arguments::parse();
    let output = if json { Output::Json } else { Output::Text };
    command.run(output).unwrap_or_else(|failure| failure.report(output))
}
