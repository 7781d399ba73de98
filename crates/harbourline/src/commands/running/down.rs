//! `harbourline down`: stops a cluster's nodes on this machine, and keeps their data.

use std::process::ExitCode;

use serde_json::json;

use crate::cluster_dir::ClusterDir;
use crate::failure::Failure;
use crate::output::Output;
use crate::process::block_on;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    cluster: ClusterDir,
}

pub fn run(arguments: Arguments, output: Output) -> Result<ExitCode, Failure> {
    let cluster = arguments.cluster.load()?;
    let stopped = block_on(async { Ok(cluster::down(&cluster).await?) })?;
    let text = match stopped {
        0 => "No node was running.".to_owned(),
        _ => format!("Stopped {stopped} nodes. Their data is kept."),
    };
    output.print(text, json!({ "stopped": stopped }))?;
    Ok(ExitCode::SUCCESS)
}
