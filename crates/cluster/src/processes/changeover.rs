//! When a machine that runs the previous build changes over to this one.
//!
//! It does so only once this build's format is in force. Until then the upgrade may be called off, and the
//! previous build must find everything as it has left it. From then on the machine starts on this build without
//! asking, since the sequencers may be waiting for its nodes to vouch for their log.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use base::version::{Mismatch, Version};
use futures::future::select_all;

use crate::files::Readers;
use crate::{Cluster, ClusterError, Node, NodeFile, Role, RoleConfig, files};

const LOOK_EVERY: Duration = Duration::from_millis(200);

fn mark(cluster: &Cluster) -> PathBuf {
    cluster.dir().join(format!("changed-over-to-format-{}", Version::newest()))
}

pub(super) fn has_been_made(cluster: &Cluster) -> bool {
    mark(cluster).exists()
}

/// Before any node of this build starts. A full disk must not keep them from starting, so this cannot fail.
pub(super) fn record(cluster: &Cluster) {
    let text = "While this file is here, `run --previous` starts the new build at once.\n";
    if let Err(error) = files::replace(&mark(cluster), text, Readers::Anyone) {
        tracing::warn!(%error, "cannot record the changeover, so take --previous away");
    }
}

/// The full path of `binary`, if that says that it is a build of an earlier format.
pub fn earlier_build(binary: &Path) -> Result<PathBuf, ClusterError> {
    let path = files::absolute(binary)?;
    let said =
        Command::new(&path).arg("--version").output().map_err(ClusterError::io("run", &path))?;
    let said = String::from_utf8_lossy(&said.stdout);
    let number = said.trim_end().trim_end_matches(')').rsplit(' ').next().unwrap_or_default();
    let format = number.parse().map(Version).ok().filter(|_| said.starts_with("harbourline "));
    if format.is_some_and(|it| it < Version::newest()) {
        return Ok(path);
    }
    Err(ClusterError::config(format!(
        "{} is no build from before format version {}. Name the binary that has run here so far.",
        path.display(),
        Version::newest()
    )))
}

/// The upgrade waits for every other role, so those cannot wait for it.
pub(super) fn check_has_only_participants(cluster: &Cluster) -> Result<(), ClusterError> {
    let Some(other) = cluster.nodes_here().find(|it| it.role != Role::Participant) else {
        return Ok(());
    };
    Err(ClusterError::config(format!(
        "--previous is for machines that run only participants, and this one runs {}. \
         Start it on the new build when the ledger is stopped for the upgrade.",
        other.name
    )))
}

pub(super) async fn until_due(cluster: &Cluster) {
    let watches = Vec::from_iter(cluster.nodes_here().map(|it| Box::pin(watch(cluster, it))));
    if !watches.is_empty() {
        select_all(watches).await;
    }
}

/// It asks the sequencers only while the node has met another format. Otherwise they would name this
/// member in their alarms for all the days before the upgrade.
async fn watch(cluster: &Cluster, node: &Node) {
    loop {
        until_mismatch_is(true, node).await;
        tokio::select! {
            () = until_mismatch_is(false, node) => {}
            asked = ask_sequencers(cluster, node) => match asked {
                Ok(()) => return,
                Err(error) => {
                    tracing::warn!(node = node.name, %error, "cannot tell which format is in force");
                    tokio::time::sleep(10 * LOOK_EVERY).await;
                }
            },
        }
    }
}

async fn until_mismatch_is(is_raised: bool, node: &Node) {
    let is_so = |health: shell::Health| health.alarms.contains_key(Mismatch::CODE) == is_raised;
    while !shell::health::probe(&node.health).await.is_ok_and(is_so) {
        tokio::time::sleep(LOOK_EVERY).await;
    }
}

async fn ask_sequencers(cluster: &Cluster, node: &Node) -> Result<(), ClusterError> {
    let RoleConfig::Participant(mut config) = NodeFile::load(&cluster.node_file(&node.name))?.role
    else {
        return Err(ClusterError::config(format!("the file of {} is no participant's", node.name)));
    };
    let tls = &mut config.tls;
    for path in [&mut config.seed, &mut tls.authority, &mut tls.certificate, &mut tls.key] {
        *path = cluster.node_dir(&node.name).join(&*path);
    }
    Ok(participant_node::until_format_is_in_force(&config).await?)
}
