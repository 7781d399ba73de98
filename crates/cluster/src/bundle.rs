//! One machine's share of a consortium, and the folder in which that machine keeps its data.
//!
//! ```text
//! BUNDLE/cluster.toml                 as the cluster's without others' parties, and which machine this is
//! BUNDLE/nodes/NAME/{node.toml,keys}  for each node of this machine, and no other
//! DATA/                               a cluster's folder, whose files and keys link to the bundle
//! ```
//!
//! A bundle is only ever read, and holds no log. So it never gets old: with an empty data folder it
//! is a node that has lost its disk, never one that has a ledger of its own. The first entries of the
//! log are in a folder apart, which only [`Bundle::found`] reads.

use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::time::Duration;

use futures::StreamExt;
use ledger::Offset;
use shell::Health;

use crate::files::{self, Existing, Readers};
use crate::governed::Governed;
use crate::layout::{CLUSTER_FILE, OWNER_FILE};
use crate::{Cluster, ClusterError, Node, NodeFile, Role, RoleConfig};

pub(crate) const UPDATES: &str = "updates";
const PROBES_AT_ONCE: usize = 256;
const ARCHIVE_PATIENCE: Duration = Duration::from_secs(10);

/// Deals the nodes of a cluster that has just been made out to its machines.
pub(crate) fn split(cluster: &Cluster) -> Result<(), ClusterError> {
    files::create_folder(&cluster.founding_dir())?;
    for Node { name, .. } in cluster.nodes_with(Role::Sequencer) {
        rename(&cluster.data_dir(name), &cluster.founding_dir().join(name))?;
    }
    for machine in &cluster.machines {
        refresh(cluster, &machine.name)?;
    }
    deal_out(cluster, &Vec::from_iter(&cluster.nodes))?;
    let objects = cluster.objects_dir();
    fs::remove_dir(&objects).map_err(ClusterError::io("delete", &objects))?;
    let founding = cluster.founding_dir().join(OWNER_FILE);
    files::create(&founding, &cluster.id, Readers::Anyone)
}

/// Moves the folders of nodes that have never run into their machines' bundles.
pub(crate) fn deal_out(cluster: &Cluster, nodes: &[&Node]) -> Result<(), ClusterError> {
    for node in nodes {
        let data_dir = cluster.data_dir(&node.name);
        if data_dir.exists() {
            fs::remove_dir_all(&data_dir).map_err(ClusterError::io("delete", &data_dir))?;
        }
        let folder = cluster.node_dir_anywhere(node);
        files::create_folder(&folder.with_file_name(""))?;
        rename(&cluster.node_dir(&node.name), &folder)?;
    }
    let emptied = cluster.dir.join("nodes");
    fs::remove_dir(&emptied).map_err(ClusterError::io("delete", &emptied))
}

/// Makes a machine's bundle if there is none, and gives it the cluster's file as it is now.
pub(crate) fn refresh(cluster: &Cluster, machine: &str) -> Result<(), ClusterError> {
    let dir = cluster.bundle_dir(machine);
    files::create_folder(&dir.join("nodes"))?;
    write_cluster_file(cluster, machine, dir)
}

/// The machines whose bundles, as they stand, run that node.
pub(crate) fn machines_running(cluster: &Cluster, node: &str) -> Result<Vec<String>, ClusterError> {
    let machines = cluster.bundle_dir("");
    let folders = if machines.exists() { list(&machines)? } else { Vec::new() };
    let bundles = folders.iter().filter_map(|it| Cluster::load(it).ok());
    let running =
        bundles.filter(|it| it.node(node).is_ok_and(|node| node.machine == it.this_machine));
    Ok(running.filter_map(|it| it.this_machine).collect())
}

/// Makes a fresh folder to lay over the bundle that has `node`. It has the cluster's file, and those of
/// the node's files that are named, as the change at `offset` has left them.
///
/// The bundle that `init` made would not do. It has the secrets of every node on that machine, and
/// has them as they were before any was replaced.
pub(crate) fn write_update(
    cluster: &Cluster,
    node: &Node,
    changed: &[PathBuf],
    offset: Offset,
) -> Result<Option<PathBuf>, ClusterError> {
    let Some(machine) = &node.machine else { return Ok(None) };
    let dir = cluster.dir.join(UPDATES).join(offset.to_string()).join(&node.name);
    let (from, to) = (cluster.node_dir_anywhere(node), dir.join("nodes").join(&node.name));
    files::remove_tree(&dir)?;
    files::create_folder(&to)?;
    for file in changed {
        files::create_private_folder(&to.join(file).with_file_name(""))?;
        files::copy_tree(&from.join(file), &to.join(file), Existing::Replace)?;
    }
    write_cluster_file(cluster, machine, dir.clone())?;
    files::sync_trees(std::slice::from_ref(&dir)).map(|()| Some(dir))
}

/// For an update that is made while the log is halted: after all that there are, and before any that the log will give.
pub(crate) fn next_update(cluster: &Cluster) -> Result<Offset, ClusterError> {
    let updates = cluster.dir.join(UPDATES);
    let folders = if updates.exists() { list(&updates)? } else { Vec::new() };
    let offsets = folders.iter().filter_map(|it| it.file_name()?.to_str()?.parse::<u64>().ok());
    Ok(Offset(offsets.max().map_or(0, |it| it.saturating_add(1))))
}

/// As [`write_update`], for a change to the `settings` of a node that has run. It leaves the operator's own file alone.
pub(crate) fn write_update_with(
    cluster: &Cluster,
    node: &Node,
    settings: &Governed,
    changed: &[PathBuf],
    offset: Offset,
) -> Result<Option<PathBuf>, ClusterError> {
    let Some(dir) = write_update(cluster, node, changed, offset)? else { return Ok(None) };
    settings.save_in(&dir.join("nodes").join(&node.name))?;
    files::sync_trees(std::slice::from_ref(&dir)).map(|()| Some(dir))
}

fn write_cluster_file(cluster: &Cluster, machine: &str, dir: PathBuf) -> Result<(), ClusterError> {
    let bundle = Cluster { dir, this_machine: Some(machine.to_owned()), ..cluster.clone() };
    bundle.save_in(&bundle.dir)
}

fn rename(from: &Path, to: &Path) -> Result<(), ClusterError> {
    fs::rename(from, to).map_err(ClusterError::io("move", from))
}

pub struct Bundle(pub(crate) Cluster);

impl Bundle {
    pub fn load(path: &Path) -> Result<Self, ClusterError> {
        let cluster = Cluster::load(path)?;
        if cluster.this_machine.is_none() {
            return Err(ClusterError::config(format!(
                "{} is no machine's bundle. Name one of the folders that `init` made in machines/.",
                path.display()
            )));
        }
        Ok(Self(cluster))
    }

    /// Makes `data` the folder of this machine's nodes, if it is not yet, and returns it as a cluster.
    /// With `logs`, each node's log is kept there.
    pub fn unpack(&self, data: &Path, logs: Option<&Path>) -> Result<Cluster, ClusterError> {
        let (bundle, dir) = (&self.0, files::absolute(data)?);
        if dir == bundle.dir {
            return Err(ClusterError::config("the bundle holds no data. Name another folder."));
        }
        let home = Cluster { dir, ..bundle.clone() };
        files::create_folder(&home.dir)?;
        self.claim(&home.dir)?;
        link(&bundle.dir.join(CLUSTER_FILE), &home.dir.join(CLUSTER_FILE))?;
        for Node { name, .. } in bundle.nodes_here() {
            files::create_folder(&home.node_dir(name))?;
            if !home.data_dir(name).exists() {
                files::create_private_folder(&home.data_dir(name))?;
            }
            link(&bundle.node_file(name), &home.node_file(name))?;
            link(&bundle.node_dir(name).join("keys"), &home.node_dir(name).join("keys"))?;
            if let Some(logs) = logs {
                files::create_folder(logs)?;
                link(&files::absolute(logs)?.join(format!("{name}.log")), &home.log_file(name))?;
            }
            // A node syncs what it puts in its directory, but not the way there.
            home.node_dir(name).ancestors().take(4).try_for_each(files::sync)?;
        }
        Ok(home)
    }

    /// Keeps one consortium's nodes from starting on another's data.
    fn claim(&self, data: &Path) -> Result<(), ClusterError> {
        let file = data.join(OWNER_FILE);
        if !file.exists() {
            files::replace(&file, &self.0.id, Readers::Anyone)?;
        }
        self.check_owner(data)
    }

    fn check_owner(&self, folder: &Path) -> Result<(), ClusterError> {
        let file = folder.join(OWNER_FILE);
        if input::read_text(&file).map_err(ClusterError::io("read", &file))? != self.0.id {
            return Err(ClusterError::config(format!(
                "{} belongs to another `init` than this bundle. Name another folder.",
                folder.display()
            )));
        }
        Ok(())
    }

    /// Before the ledger's first start: gives this machine's sequencers the first entries of the
    /// log, and its object servers an empty bucket. Returns the nodes that needed it.
    /// It enters a sequencer's folder, as the node does.
    pub async fn found(&self, founding: &Path, data: &Path) -> Result<Vec<String>, ClusterError> {
        self.check_owner(founding)?;
        let (home, founding) = (self.unpack(data, None)?, files::absolute(founding)?);
        let already = |why: String| {
            let message = format!("{why}. A ledger is founded once: just `run` this machine.");
            Err(ClusterError::new("ALREADY_FOUNDED", message))
        };
        let needs_founding = |node: &&Node| matches!(node.role, Role::Sequencer | Role::Objects);
        let nodes: Vec<_> = home.nodes_here().filter(needs_founding).collect();
        for node in &nodes {
            if !list(&home.data_dir(&node.name))?.is_empty() {
                return already(format!("{} has data", node.name));
            }
        }
        if !nodes.is_empty()
            && let Some(sign) = sign_of_a_past(&home).await?
        {
            return already(sign);
        }
        for Node { name, role, .. } in &nodes {
            // Whole or not at all, so that it can be tried again.
            let (data_dir, draft) = (home.data_dir(name), home.node_dir(name).join("founding"));
            let _ = fs::remove_dir_all(&draft);
            files::create_private_folder(&draft)?;
            if *role == Role::Objects {
                files::create_folder(&draft.join(objects::BUCKET))?;
            } else {
                for file in list(&founding.join(name))? {
                    let copy = draft.join(file.file_name().expect("a listed file has a name"));
                    fs::copy(&file, copy).map_err(ClusterError::io("copy", &file))?;
                }
            }
            files::sync_trees(std::slice::from_ref(&draft))?;
            fs::rename(&draft, &data_dir).map_err(ClusterError::io("replace", &data_dir))?;
            files::sync(&home.node_dir(name))?;
        }
        Ok(nodes.iter().map(|node| node.name.clone()).collect())
    }
}

/// What shows that the ledger has run. Before its first start no node answers, and nor need the object store.
async fn sign_of_a_past(home: &Cluster) -> Result<Option<String>, ClusterError> {
    let mut answers =
        futures::stream::iter(home.nodes.iter().filter(|it| it.role != Role::Objects))
            .map(async |node| (node, shell::health::probe(&node.health).await))
            .buffer_unordered(PROBES_AT_ONCE);
    while let Some((Node { name, role, .. }, health)) = answers.next().await {
        let has_log = |it: Health| it.ready || (*role != Role::Sequencer && it.offset > 0);
        if health.is_ok_and(has_log) {
            return Ok(Some(format!("{name} has read the log")));
        }
    }
    for Node { name, .. } in home.nodes_here().filter(|it| it.role == Role::Sequencer) {
        let RoleConfig::Sequencer(config) = NodeFile::load(&home.node_file(name))?.role else {
            continue;
        };
        let folder = home.node_dir(name);
        std::env::set_current_dir(&folder).map_err(ClusterError::io("enter", &folder))?;
        let has_notes = async {
            let store = config.archive.open_in_background().await.ok()?;
            sequencer::archive::has_notes(&*store).await.ok()
        };
        if tokio::time::timeout(ARCHIVE_PATIENCE, has_notes).await == Ok(Some(true)) {
            return Ok(Some("the object store has a log".to_owned()));
        }
    }
    Ok(None)
}

fn list(folder: &Path) -> Result<Vec<PathBuf>, ClusterError> {
    let entries = fs::read_dir(folder).and_then(|it| it.map(|entry| Ok(entry?.path())).collect());
    entries.map_err(ClusterError::io("list", folder))
}

/// Writes nothing if the link is right, so that a machine whose disk is full still starts. It
/// replaces only links: a real file may be somebody's only copy.
fn link(target: &Path, link: &Path) -> Result<(), ClusterError> {
    let failed = ClusterError::io("link", link);
    match fs::read_link(link) {
        Ok(present) if present == target => return Ok(()),
        Ok(_) => fs::remove_file(link).map_err(failed)?,
        Err(error) if error.kind() == ErrorKind::NotFound => {}
        Err(_) => {
            let message = format!("{} is in the way of a link. Move it away.", link.display());
            return Err(ClusterError::config(message));
        }
    }
    std::os::unix::fs::symlink(target, link).map_err(failed)
}
