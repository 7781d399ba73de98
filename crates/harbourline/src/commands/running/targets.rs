//! `harbourline targets`: a cluster's nodes, in the form in which Prometheus discovers them.

use std::process::ExitCode;

use serde_json::{Value, json};

use crate::cluster_dir::ClusterDir;
use crate::failure::Failure;
use crate::output::Output;

#[derive(clap::Args)]
#[command(after_help = "\
Example:
  harbourline targets > monitoring/targets.json
  prometheus --config.file monitoring/prometheus.yml")]
pub struct Arguments {
    #[command(flatten)]
    cluster: ClusterDir,
}

pub fn run(arguments: Arguments, output: Output) -> Result<ExitCode, Failure> {
    let targets = Value::from_iter(arguments.cluster.load()?.nodes.into_iter().map(|node| {
        let machine = node.machine.unwrap_or_default();
        let labels = json!({ "instance": node.name, "role": node.role, "machine": machine });
        json!({ "targets": [node.health], "labels": labels })
    }));
    output.print(format!("{targets:#}"), targets)?;
    Ok(ExitCode::SUCCESS)
}
