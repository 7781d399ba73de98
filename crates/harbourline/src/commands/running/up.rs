//! `harbourline up`: starts a whole cluster on this machine, and leaves it running.

use std::process::ExitCode;
use std::time::Duration;

use serde_json::json;

use crate::cluster_dir::ClusterDir;
use crate::failure::Failure;
use crate::output::Output;
use crate::process::{block_on, this_binary};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    cluster: ClusterDir,

    /// How long to wait for every node to be ready
    #[arg(long, default_value_t = cluster::START_PATIENCE.as_secs() as u32)]
    wait_seconds: u32,
}

pub fn run(arguments: Arguments, output: Output) -> Result<ExitCode, Failure> {
    let cluster = arguments.cluster.load()?;
    let patience = Duration::from_secs(arguments.wait_seconds.into());
    let started = block_on(async { Ok(cluster::up(&this_binary()?, &cluster, patience).await?) })?;
    let (dir, ready) = (arguments.cluster.dir.display(), cluster.nodes.len());
    let text = format!(
        "Started {started} nodes, and all {ready} are ready.\n\
         To stop them: harbourline down --dir {dir}"
    );
    output.print(text, json!({ "started": started, "ready": ready }))?;
    Ok(ExitCode::SUCCESS)
}
