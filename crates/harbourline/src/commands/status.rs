//! `harbourline status`: every node's health. It exits with 1 unless all are ready.

use std::process::ExitCode;

use cluster::NodeStatus;
use serde_json::json;

use super::{ClusterDir, block_on};
use crate::failure::Failure;
use crate::output::{Output, table};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    cluster: ClusterDir,
}

pub fn run(arguments: Arguments, output: Output) -> Result<ExitCode, Failure> {
    let cluster = arguments.cluster.load()?;
    let statuses = block_on(async { Ok(cluster::status(&cluster).await?) })?;

    let mut rows = table(["node", "state", "offset", "address", "pid", "cpu s", "MiB"]);
    let mut objects = Vec::new();
    for status @ NodeStatus { node, pid, health } in &statuses {
        let usage = health.as_ref().and_then(|health| health.usage);
        rows.add_row([
            match &node.machine {
                Some(machine) => format!("{} on {machine}", node.name),
                None => node.name.clone(),
            },
            state(status),
            health.as_ref().map(|health| health.offset.to_string()).unwrap_or_default(),
            node.address.clone().unwrap_or_default(),
            pid.or(usage.map(|it| it.pid)).map(|pid| pid.to_string()).unwrap_or_default(),
            usage.map(|it| (it.cpu_ms / 1000).to_string()).unwrap_or_default(),
            usage.map(|it| it.rss_kib.div_ceil(1024).to_string()).unwrap_or_default(),
        ]);
        objects.push(json!({
            "name": node.name, "role": node.role, "machine": node.machine,
            "address": node.address, "pid": pid, "health": health,
        }));
    }
    let ready = statuses.iter().flat_map(|status| &status.health).filter(|health| health.ready);
    let (ready, all) = (ready.count(), statuses.len());
    let warnings = statuses.iter().filter_map(|NodeStatus { node, health, .. }| {
        Some(format!("\nWarning from {}: {}", node.name, health.as_ref()?.warning.as_ref()?))
    });
    let warnings: String = warnings.collect();
    let text = format!("{rows}\n{ready} of {all} nodes are ready.{warnings}");
    output.print(text, json!({ "ready": ready == all, "nodes": objects }))?;
    Ok(if ready == all { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn state(NodeStatus { node, pid, health }: &NodeStatus) -> String {
    match (health, pid) {
        (Some(health), _) if health.ready && health.leader => "ready, leader".to_owned(),
        (Some(health), _) if health.ready => "ready".to_owned(),
        (Some(health), _) => health
            .waiting_for
            .as_ref()
            .map_or("waiting".to_owned(), |it| format!("waiting for {it}")),
        (None, Some(_)) => "running, but silent".to_owned(),
        (None, None) if node.machine.is_some() => "no answer".to_owned(),
        (None, None) => "down".to_owned(),
    }
}
