//! `harbourline found`: readies a machine's disk for the ledger's first start.

use std::path::PathBuf;
use std::process::ExitCode;

use cluster::Bundle;
use serde_json::json;

use crate::failure::Failure;
use crate::output::Output;
use crate::process::block_on;

#[derive(clap::Args)]
pub struct Arguments {
    /// This machine's bundle
    bundle: PathBuf,
    /// Where its nodes will keep their data
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
    /// The folder founding/ that `init` made. Delete it once the ledger runs
    #[arg(long, value_name = "DIR")]
    from: PathBuf,
}

pub fn run(arguments: Arguments, output: Output) -> Result<ExitCode, Failure> {
    let Arguments { bundle, data, from } = arguments;
    let founded = block_on(async { Ok(Bundle::load(&bundle)?.found(&from, &data).await?) })?;
    let text = match &founded[..] {
        [] => "No node on this machine needs founding.".to_owned(),
        nodes => format!("Founded {}. Never do this again for this ledger.", nodes.join(", ")),
    };
    output.print(text, json!({ "founded": founded }))?;
    Ok(ExitCode::SUCCESS)
}
