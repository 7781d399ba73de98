//! A machine's nodes as one service: in the foreground, and started again whenever they end.

use std::path::Path;
use std::pin::pin;
use std::time::{Duration, Instant};

use shell::DataDir;

use super::changeover;
use crate::node::stop_signal;
use crate::{Cluster, ClusterError, FinalEnding, Supervisor};

const WATCH_INTERVAL: Duration = Duration::from_millis(50);
const FIRST_DELAY: Duration = Duration::from_millis(100);
/// A node that has run for this long is no longer taken to be failing at its start.
const LONGEST_DELAY: Duration = Duration::from_secs(10);

/// Runs this machine's nodes until SIGTERM or SIGINT. It waits for no other machine, as each node
/// waits by itself for what it needs. No node outlives this process, however it ends.
pub async fn run_machine(
    binary: &Path,
    cluster: Cluster,
    environment: &[(&str, &str)],
) -> Result<(), ClusterError> {
    let _alone = DataDir::lock(cluster.dir())?;
    run_until(stop_signal()?, binary, cluster, environment).await;
    Ok(())
}

/// The same, but with the `previous` build until the format of `binary`, which is this process's, is in force.
pub async fn run_machine_after(
    previous: &Path,
    binary: &Path,
    cluster: Cluster,
    environment: &[(&str, &str)],
) -> Result<(), ClusterError> {
    changeover::check_has_only_participants(&cluster)?;
    if changeover::has_been_made(&cluster) {
        return run_machine(binary, cluster, environment).await;
    }
    let _alone = DataDir::lock(cluster.dir())?;
    let mut told_to_stop = pin!(stop_signal()?);
    let end = async {
        tokio::select! {
            () = &mut told_to_stop => false,
            () = changeover::until_due(&cluster) => true,
        }
    };
    if run_until(end, previous, cluster.clone(), environment).await {
        tracing::info!("the new format is in force, so the nodes change over to this build");
        changeover::record(&cluster);
        run_until(told_to_stop, binary, cluster, environment).await;
    }
    Ok(())
}

async fn run_until<T>(
    end: impl Future<Output = T>,
    binary: &Path,
    cluster: Cluster,
    environment: &[(&str, &str)],
) -> T {
    let mut supervisor = Supervisor::new(binary, cluster);
    supervisor.set_environment(environment.iter().copied());
    let cluster = supervisor.cluster();
    let neighbours = cluster.former_neighbours().inspect(|it| {
        let advice = "give `govern move-sequencer` again, with --machine";
        tracing::warn!(node = it.name, advice, "it runs here, but the records have it elsewhere");
    });
    let nodes =
        cluster.nodes_here().chain(neighbours).map(|node| keep_running(&supervisor, &node.name));
    let ended = tokio::select! {
        ended = end => ended,
        // A machine that has no nodes has nothing to keep, and still waits to be stopped.
        never = async { futures::future::join_all(nodes).await; std::future::pending().await } => never,
    };
    tracing::info!("stopping");
    supervisor.stop_all().await;
    ended
}

async fn keep_running(supervisor: &Supervisor, node: &str) {
    let mut delay = FIRST_DELAY;
    loop {
        let started = Instant::now();
        let error = match supervisor.start_node(node) {
            Ok(()) => {
                tracing::info!(node, pid = supervisor.pid(node), "started");
                ending(supervisor, node).await
            }
            Err(error) => error,
        };
        if let Some(FinalEnding { reason, .. }) = FinalEnding::of(&error) {
            return tracing::error!(node, %error, "ended, and stays down {reason}");
        }
        if started.elapsed() > LONGEST_DELAY {
            delay = FIRST_DELAY;
        }
        tracing::error!(node, %error, ?delay, "ended, and will be started again");
        tokio::time::sleep(delay).await;
        delay = (delay * 2).min(LONGEST_DELAY);
    }
}

async fn ending(supervisor: &Supervisor, node: &str) -> ClusterError {
    loop {
        if let Some(error) = supervisor.failure(node) {
            return error;
        }
        tokio::time::sleep(WATCH_INTERVAL).await;
    }
}
