//! `harbourline label-store`: accepts an object store in place of one that is lost.

use std::path::PathBuf;
use std::process::ExitCode;

use cluster::NodeFile;
use serde_json::json;

use crate::failure::Failure;
use crate::output::Output;
use crate::process::block_on;

#[derive(clap::Args)]
pub struct Arguments {
    /// The node.toml of a sequencer that reaches the store, or of the object server that keeps it
    file: PathBuf,
}

pub fn run(arguments: Arguments, output: Output) -> Result<ExitCode, Failure> {
    block_on(async { Ok(NodeFile::label_store(&arguments.file).await?) })?;
    let text = "Labelled the store. Running nodes will refill it, and refuse the one before it.";
    output.print(text, json!({ "labelled": true }))?;
    Ok(ExitCode::SUCCESS)
}
