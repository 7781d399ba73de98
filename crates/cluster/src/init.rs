//! Making a cluster's folder: every key, every configuration file and the first entries of the log.

mod founders;
mod provision;
pub(crate) mod secrets;

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

pub use self::founders::{Founders, FoundersKeys, holders};
pub(crate) use self::provision::Provisioner;
use crate::files::{self, Readers};
use crate::layout::CLUSTER_FILE;
use crate::processes::pid_file;
use crate::{Cluster, ClusterError, Consortium, bundle};

/// All that `init`, governance and the nodes make beside the cluster file. Other things may share the folder.
const FOLDERS: [&str; 9] = [
    "nodes",
    "clients",
    "governance",
    "governors",
    "objects",
    "machines",
    "founding",
    "updates",
    "told-boards",
];

/// Makes the cluster in `dir`, or changes nothing. It never replaces a cluster, or part of one.
pub fn init(consortium: &Consortium, dir: &Path) -> Result<Cluster, ClusterError> {
    init_with(consortium, Founders::default(), dir)
}

/// As [`init`], with the keys that founders and governors have made for themselves.
pub fn init_with(
    consortium: &Consortium,
    founders: Founders,
    dir: &Path,
) -> Result<Cluster, ClusterError> {
    create(consortium, founders, dir, false)
}

/// As [`init`], for a cluster that the next call of this function may delete to start afresh.
pub fn init_disposable(consortium: &Consortium, dir: &Path) -> Result<Cluster, ClusterError> {
    if let Some(previous) = Cluster::load(dir).ok().filter(|cluster| cluster.disposable) {
        erase(&previous)?;
    }
    create(consortium, Founders::default(), dir, true)
}

fn erase(cluster: &Cluster) -> Result<(), ClusterError> {
    for node in &cluster.nodes {
        if pid_file::is_held(&cluster.pid_file(&node.name))? {
            let dir = cluster.dir.display();
            let message = format!(
                "the cluster in {dir} is still running. Stop it: harbourline down --dir {dir}"
            );
            return Err(ClusterError::new("DATA_DIR_IN_USE", message).retryable());
        }
    }
    for folder in FOLDERS.map(|name| cluster.dir.join(name)).iter().filter(|it| it.exists()) {
        fs::remove_dir_all(folder).map_err(ClusterError::io("delete", folder))?;
    }
    // It goes last, since it is what permits the rest.
    let file = cluster.dir.join(CLUSTER_FILE);
    fs::remove_file(&file).map_err(ClusterError::io("delete", &file))
}

/// Only a new ledger is held to this, since an existing one cannot rename an instrument.
fn check_no_lookalikes(consortium: &Consortium) -> Result<(), ClusterError> {
    let mut seen = BTreeMap::new();
    for name in consortium.instruments.iter().map(|it| &it.name) {
        if let Some(alike) = seen.insert(name.to_ascii_uppercase(), name) {
            let message =
                format!("the instruments `{alike}` and `{name}` differ only in case. Rename one.");
            return Err(ClusterError::config(message));
        }
    }
    Ok(())
}

/// Only a new ledger is held to this, since an existing one must open before it can grow.
fn check_sequencer_count(consortium: &Consortium) -> Result<(), ClusterError> {
    let count = consortium.sequencers.len();
    if count.is_multiple_of(2) || consortium.for_tests {
        return Ok(());
    }
    Err(ClusterError::config(format!(
        "{count} sequencers can lose a commit to one snapshot of a machine's memory. List {}, or if \
         nothing of value depends on this ledger, put `for_tests = true` at the top of the file.",
        count + 1
    )))
}

fn create(
    consortium: &Consortium,
    founders: Founders,
    dir: &Path,
    disposable: bool,
) -> Result<Cluster, ClusterError> {
    let consortium = &consortium.clone().checked()?;
    check_no_lookalikes(consortium)?;
    check_sequencer_count(consortium)?;
    let dir = files::absolute(dir)?;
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

    let cluster = Cluster::of(consortium, &dir, disposable);
    let made = provision::all_nodes(consortium, founders, &cluster)
        .and_then(|()| if cluster.machines.is_empty() { Ok(()) } else { bundle::split(&cluster) })
        .and_then(|()| {
            files::sync_trees(&Vec::from_iter(folders.iter().filter(|it| it.exists()).cloned()))
        })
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
