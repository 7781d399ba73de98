//! `up`, `down` and `status`: a local cluster that runs on after the command has ended.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::path::Path;
use std::time::{Duration, Instant};

use futures::{StreamExt, TryStreamExt};
use nix::sys::signal::Signal;
use shell::{Health, health};

use super::child::Lifetime;
use super::pid_file::Holder;
use super::{POLL_INTERVAL, START_PATIENCE, STOP_PATIENCE, pid_file, send};
use crate::{Cluster, ClusterError, Node, Role, Supervisor};

/// Well within the usual limit of 1,024 open files.
const CONCURRENT_PROBES: usize = 128;

#[derive(Clone, Debug)]
pub struct NodeStatus {
    pub node: Node,
    /// `None` unless it runs on this machine.
    pub pid: Option<u32>,
    /// It does run here, but in another PID namespace, and so has no `pid`.
    pub is_hidden: bool,
    /// `None` if it does not answer.
    pub health: Option<Health>,
}

/// Starts the nodes that are not running, waits until all are ready or retired, and says how many it started.
///
/// If that fails, the others run on: they may be settling trades, or waiting for an operator's order. Only if a
/// port is taken does it end those that it started, since another copy of the cluster may be running there.
pub async fn up(
    binary: &Path,
    cluster: &Cluster,
    patience: Duration,
) -> Result<usize, ClusterError> {
    if !cluster.machines.is_empty() {
        let message = "this cluster has machines. Start each with `harbourline run BUNDLE`.";
        return Err(ClusterError::config(message));
    }
    let deadline = Instant::now() + patience;
    let already_up = running(cluster, cluster.nodes.iter())?;
    let is_down = |node: &&Node| already_up.iter().all(|(up, _)| up.name != node.name);
    let missing: Vec<_> = cluster.nodes.iter().filter(is_down).collect();
    let mut started = missing.len();

    let mut supervisor = Supervisor::with_lifetime(binary, cluster.clone(), Lifetime::Detached);
    supervisor.skips_retired = true;
    let all_ready = async {
        supervisor.start_in_order(missing, patience).await?;
        for (node, _) in &already_up {
            supervisor.wait_until(node, deadline).await?;
        }
        Ok::<_, ClusterError>(())
    };
    let outcome = tokio::select! {
        result = all_ready => result,
        result = start_those_that_end(&supervisor, &already_up, &mut started) => result.map(|it| match it {}),
    };
    match outcome {
        Err(error) if error.code == "PORT_IN_USE" => Err(error),
        outcome => {
            supervisor.release();
            outcome.map(|()| started).map_err(|error| ClusterError {
                message: format!(
                    "{} The other nodes run on until `harbourline down`.",
                    error.message
                ),
                ..error
            })
        }
    }
}

/// A node that has been killed holds its lock for a while, and so passes for one that runs.
async fn start_those_that_end(
    supervisor: &Supervisor,
    nodes: &[(&Node, u32)],
    started: &mut usize,
) -> Result<Infallible, ClusterError> {
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        for (Node { name, .. }, _) in nodes {
            let holder = pid_file::holder(&supervisor.cluster().pid_file(name))?;
            if holder.is_none() && supervisor.pid(name).is_none() {
                supervisor.check()?;
                supervisor.start_node(name)?;
                *started += 1;
            }
        }
    }
}

/// Stops one node if it runs, starts it, and waits until it is ready.
pub async fn restart(binary: &Path, cluster: &Cluster, node: &str) -> Result<(), ClusterError> {
    let node = cluster.node(node)?;
    stop(cluster, vec![node]).await?;
    let supervisor = Supervisor::with_lifetime(binary, cluster.clone(), Lifetime::Detached);
    supervisor.start_in_order(vec![node], START_PATIENCE).await?;
    supervisor.release();
    Ok(())
}

/// Stops every node that runs on this machine, whoever started it, and says how many there were.
pub async fn down(cluster: &Cluster) -> Result<usize, ClusterError> {
    let mut count = 0;
    for group in super::in_stopping_order(cluster) {
        count += stop(cluster, group).await?;
    }
    Ok(count)
}

async fn stop(cluster: &Cluster, nodes: Vec<&Node>) -> Result<usize, ClusterError> {
    let mut left = running(cluster, nodes.iter().copied())?;
    let count = left.len();
    for signal in [Signal::SIGTERM, Signal::SIGKILL] {
        for (_, pid) in &left {
            send(*pid, signal);
            send(*pid, Signal::SIGCONT);
        }
        let deadline = Instant::now() + STOP_PATIENCE;
        while !left.is_empty() && Instant::now() < deadline {
            tokio::time::sleep(POLL_INTERVAL).await;
            left = running(cluster, left.into_iter().map(|(node, _)| node))?;
        }
    }
    for Node { name, .. } in nodes {
        if Holder::of(&cluster.pid_file(name))? == Holder::Hidden {
            let message = format!(
                "{name} runs in another container or PID namespace. Run this where it was started."
            );
            return Err(ClusterError::new("NOT_STOPPED", message));
        }
    }
    let Some((node, pid)) = left.first() else { return Ok(count) };
    let message =
        format!("{} (pid {pid}) does not stop. Run this as the user who started it.", node.name);
    Err(ClusterError::new("NOT_STOPPED", message))
}

/// Asks every node, on this machine or not.
pub async fn status(cluster: &Cluster) -> Result<Vec<NodeStatus>, ClusterError> {
    let statuses = cluster.nodes.iter().map(|node| async {
        let holder = Holder::of(&cluster.pid_file(&node.name))?;
        let (pid, is_hidden) = (holder.pid(), holder == Holder::Hidden);
        let health = health::probe(&node.health).await.ok();
        Ok::<_, ClusterError>(NodeStatus { node: node.clone(), pid, is_hidden, health })
    });
    let statuses: Vec<_> = statuses.collect();
    let mut statuses: Vec<NodeStatus> =
        futures::stream::iter(statuses).buffered(CONCURRENT_PROBES).try_collect().await?;
    if cluster.this_machine.is_some() {
        follow_moves(&mut statuses).await;
    }
    Ok(statuses)
}

/// A move changes no other machine's bundle, so a replica is also looked for where its peers have it.
async fn follow_moves(statuses: &mut [NodeStatus]) {
    let healths = statuses.iter().flat_map(|it| &it.health);
    let lists = BTreeSet::from_iter(healths.map(|it| it.sequencers.clone()));
    for NodeStatus { node, health, .. } in statuses {
        if node.role != Role::Sequencer || health.as_ref().is_some_and(|it| it.ready) {
            continue;
        }
        let addresses = BTreeSet::from_iter(lists.iter().filter_map(|it| it.get(node.replica)));
        for address in addresses {
            if node.address.as_ref() != Some(address)
                && let Some(((host, _), (_, port))) =
                    address.rsplit_once(':').zip(node.health.rsplit_once(':'))
                && let place = format!("{host}:{port}")
                && let Ok(found) = health::probe(&place).await
                && found.replica == Some(node.replica)
            {
                (node.address, node.health, *health) = (Some(address.clone()), place, Some(found));
                break;
            }
        }
    }
}

/// `None` unless the node is running on this machine.
pub fn pid(cluster: &Cluster, node: &str) -> Result<Option<u32>, ClusterError> {
    pid_file::holder(&cluster.pid_file(node))
}

fn running<'a>(
    cluster: &Cluster,
    nodes: impl Iterator<Item = &'a Node>,
) -> Result<Vec<(&'a Node, u32)>, ClusterError> {
    let mut running = Vec::new();
    for node in nodes {
        running.extend(pid_file::holder(&cluster.pid_file(&node.name))?.map(|pid| (node, pid)));
    }
    Ok(running)
}
