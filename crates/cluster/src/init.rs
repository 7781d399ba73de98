//! Founding a consortium: every key, every configuration file and the first entries of the log.

use std::fs;
use std::path::Path;

use crate::files::{self, Readers};
use crate::layout::CLUSTER_FILE;
use crate::{Cluster, ClusterError, Consortium, Participant};

/// All that `init` makes beside the cluster file. Other things may share the folder.
const FOLDERS: [&str; 4] = ["nodes", "clients", "governance", "objects"];

/// Makes the cluster in `dir`, or changes nothing. It never replaces a cluster, or part of one.
pub fn init(consortium: &Consortium, dir: &Path) -> Result<Cluster, ClusterError> {
    consortium.check()?;
    let dir = std::path::absolute(dir).map_err(ClusterError::io("find", dir))?;
    let cluster_file = dir.join(CLUSTER_FILE);
    let folders = FOLDERS.map(|name| dir.join(name));
    if let Some(existing) = folders.iter().chain([&cluster_file]).find(|path| path.exists()) {
        let message = format!(
            "{} exists, and may hold a ledger's only keys. Choose another folder.",
            existing.display()
        );
        return Err(ClusterError::new("ALREADY_INITIALISED", message));
    }
    files::create_folder(&dir)?;
    // Of two that race, only one makes the first folder, and only that one may clean up.
    fs::create_dir(&folders[0]).map_err(ClusterError::io("create", &folders[0]))?;

    let cluster = describe(consortium, &dir);
    let made = populate(&cluster)
        .and_then(|()| files::sync_trees(&folders))
        // The cluster file comes last, so that a folder which has one is complete.
        .and_then(|()| files::create(&cluster_file, &files::to_toml(&cluster)?, Readers::Anyone))
        .and_then(|()| files::sync(&cluster_file))
        .and_then(|()| files::sync(&dir));
    if made.is_err() {
        // The first error is the one to report.
        let _ = fs::remove_file(&cluster_file);
        folders.iter().for_each(|folder| drop(fs::remove_dir_all(folder)));
    }
    made.map(|()| cluster)
}

fn describe(consortium: &Consortium, dir: &Path) -> Cluster {
    let participants = consortium.participants.iter();
    Cluster {
        dir: dir.to_owned(),
        decision_timeout_ms: consortium.decision_timeout_ms,
        nodes: consortium.nodes(),
        participants: participants
            .map(|plan| Participant { name: plan.name.clone(), parties: plan.parties.clone() })
            .collect(),
        instruments: consortium.instruments.clone(),
    }
}

fn populate(cluster: &Cluster) -> Result<(), ClusterError> {
    files::create_folder(&cluster.objects_dir())?;
    files::create_private_folder(&cluster.dir.join("clients"))?;
    files::create_private_folder(&cluster.dir.join("governance"))?;
    for node in &cluster.nodes {
        files::create_folder(&cluster.node_dir(&node.name))?;
        files::create_private_folder(&cluster.node_dir(&node.name).join("keys"))?;
    }
    Ok(())
}
