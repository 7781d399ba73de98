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
    let (started, statuses) = block_on(async {
        let started = cluster::up(&this_binary()?, &cluster, patience).await?;
        Ok((started, cluster::status(&cluster).await?))
    })?;
    let retired = statuses.iter().find(|it| it.health.as_ref().is_some_and(|it| it.is_retired()));
    let ready = statuses.len() - usize::from(retired.is_some());
    let state = match retired {
        Some(it) => format!("{ready} are ready, as {} is retired", it.node.name),
        None => format!("all {ready} are ready"),
    };
    let dir = arguments.cluster.dir.display();
    let text = format!(
        "Started {started} nodes, and {state}.\nTo stop them: harbourline down --dir {dir}"
    );
    output.print(text, json!({ "started": started, "ready": ready }))?;
    Ok(ExitCode::SUCCESS)
}
