//! `harbourline update-bundle`: a machine's half of `govern add-sequencers`.

use std::path::PathBuf;
use std::process::ExitCode;

use cluster::Bundle;
use serde_json::json;

use crate::failure::Failure;
use crate::output::Output;

#[derive(clap::Args)]
pub struct Arguments {
    /// This machine's bundle
    bundle: PathBuf,
    /// The folder in updates/ that `govern add-sequencers` made
    #[arg(long, value_name = "DIR")]
    from: PathBuf,
}

pub fn run(arguments: Arguments, output: Output) -> Result<ExitCode, Failure> {
    let count = Bundle::load(&arguments.bundle)?.update(&arguments.from)?;
    let text = format!("This machine's nodes list {count} sequencers from their next start.");
    output.print(text, json!({ "sequencers": count }))?;
    Ok(ExitCode::SUCCESS)
}
