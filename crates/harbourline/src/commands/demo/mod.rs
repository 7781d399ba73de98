//! `harbourline demo`: settles one trade on a small consortium, and shows who holds what of it.

mod evidence;
mod report;
mod story;

use std::process::ExitCode;

use cluster::{Cluster, Supervisor};
use tokio::signal::unix::{SignalKind, signal};

use super::{ClusterDir, block_on, this_binary};
use crate::failure::Failure;
use crate::output::Output;

#[derive(clap::Args)]
#[command(
    after_help = "Each demo starts afresh. It deletes an earlier demo's cluster in DIR, and nothing else."
)]
pub struct Arguments {
    #[command(flatten)]
    cluster: ClusterDir,
}

pub fn run(arguments: Arguments, output: Output) -> Result<ExitCode, Failure> {
    block_on(async {
        // From here on Ctrl-C is an orderly stop, even while the nodes are starting.
        let mut interrupt = signal(SignalKind::interrupt()).map_err(Failure::no_runtime)?;
        let mut terminate = signal(SignalKind::terminate()).map_err(Failure::no_runtime)?;
        let (binary, dir) = (this_binary()?, &arguments.cluster.dir);
        let cluster = cluster::init_disposable(&story::consortium()?, dir)?;
        let nodes = Supervisor::new(&binary, cluster.clone());

        let show_and_stay = async {
            nodes.start_all().await?;
            let settled = story::settle(&cluster).await?;
            let evidence = evidence::gather(&cluster, &settled).await?;
            let text = report::text(&cluster, &settled, &evidence, &binary, dir);
            output.print(text, report::json(&settled, &evidence))?;
            std::future::pending().await
        };
        let ended: Result<(), Failure> = tokio::select! {
            failed = show_and_stay => failed,
            _ = interrupt.recv() => Ok(()),
            _ = terminate.recv() => Ok(()),
        };

        nodes.stop_all().await;
        // The user may have killed a node, and brought it back with `up`.
        if Cluster::load(dir).is_ok_and(|current| current == cluster) {
            cluster::down(&cluster).await?;
        }
        ended?;
        if output == Output::Text {
            eprintln!("\nStopped. The nodes' data stays in {} until the next demo.", dir.display());
        }
        Ok(ExitCode::SUCCESS)
    })
}
