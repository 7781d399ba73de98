//! `harbourline consortium`: describes a cluster that a trace can be replayed against.

use std::path::PathBuf;
use std::process::ExitCode;

use workload::driver;
use workload::trace::Trace;

use super::replay::SEQUENCERS;
use crate::failure::Failure;
use crate::output::Output;

#[derive(clap::Args)]
pub struct Arguments {
    /// The trace whose participants, parties and instruments the consortium is to have
    trace: PathBuf,
}

/// The addresses are free ones on this machine. For other machines, edit them before `init`.
pub fn run(arguments: Arguments, output: Output) -> Result<ExitCode, Failure> {
    let consortium = driver::consortium(&Trace::load(&arguments.trace)?.world, SEQUENCERS)?;
    let text = toml::to_string(&consortium).expect("a consortium is plain data");
    output.print(text, serde_json::to_value(&consortium).expect("a consortium is plain data"))?;
    Ok(ExitCode::SUCCESS)
}
