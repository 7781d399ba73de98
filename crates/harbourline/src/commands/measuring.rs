//! Workloads: generating them, running them on real or simulated nodes, and judging the result.

mod audit;
mod bench;
mod consortium;
mod impact;
mod plot;
mod replay;
mod simulate;
mod trace;

use std::process::ExitCode;

use crate::failure::Failure;
use crate::output::Output;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Generate the workload `peak`, and replay it
    Bench(bench::Arguments),
    /// Generate a workload, and write it as a trace to standard output
    Trace(trace::Arguments),
    /// Replay a trace on real nodes, and check every guarantee
    Replay(replay::Arguments),
    /// Print a consortium file for `init` that has all that a trace needs
    Consortium(consortium::Arguments),
    /// Draw wait against load, from the reports of earlier runs
    Plot(plot::Arguments),
    /// Show what faults that somebody else injected did to a replay
    Impact(impact::Arguments),
    /// Search the nodes on this machine for a trace's memos, and fail if one has leaked
    Audit(audit::Arguments),
    /// Run the production cores under seeded faults, and check every guarantee
    Simulate(simulate::Arguments),
}

impl Command {
    pub fn run(self, output: Output) -> Result<ExitCode, Failure> {
        match self {
            Self::Bench(arguments) => bench::run(arguments, output),
            Self::Trace(arguments) => trace::run(arguments, output),
            Self::Replay(arguments) => replay::run(arguments, output),
            Self::Consortium(arguments) => consortium::run(arguments, output),
            Self::Plot(arguments) => plot::run(arguments, output),
            Self::Impact(arguments) => impact::run(arguments, output),
            Self::Audit(arguments) => audit::run(arguments, output),
            Self::Simulate(arguments) => simulate::run(arguments, output),
        }
    }
}
