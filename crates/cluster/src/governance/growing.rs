//! Adding sequencer replicas. Only files of settings change: a new replica starts on an empty disk, and
//! the restart rule fills it. Replicas that list different counts do not hear each other, so the larger set begins
//! only once every replica has restarted into it, in whatever order that happens.
//!
//! Each file is replaced whole, and the one that says how many replicas there are goes last. So a command that was
//! cut short is finished by running it again.

use std::path::{Path, PathBuf};

use serde::Deserialize;
use shell::secret::{HARDWARE_FILE, Secret};
use shell::tls::pinned_in;
use shell::{Authority, DataDir, Identity, ObjectStoreConfig, TlsFiles, TlsKey};

use super::rekeying::{PINS, check_pin, copies_of_the_pins};
use super::{Credentials, records_of};
use crate::files::{self, Existing, Readers};
use crate::governed::Governed;
use crate::init::secrets::NODE_KEY;
use crate::layout::{CLUSTER_FILE, CONSORTIUM_FILE, NODE_FILE};
use crate::{
    Bundle, Cluster, ClusterError, Consortium, Machine, Node, NodeFile, Role, RoleConfig,
    ServerPlan, bundle,
};

/// Where a node's folder has its certificate.
const CERTIFICATE: &str = "keys/node.pem";

/// The tables that a consortium's file would have had for the new replicas and their machines.
#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NewSequencers {
    #[serde(rename = "machine", default)]
    machines: Vec<Machine>,
    #[serde(rename = "sequencer")]
    sequencers: Vec<ServerPlan>,
}

/// What is left for the operators to do once the files list the new replicas.
pub struct Grown {
    pub replica_count: usize,
    /// The folder from which each machine [updates its bundle](Bundle::update), if there are machines.
    pub update: Option<PathBuf>,
    /// The files of shared secrets that new replicas still lack, because no plain copy was at hand.
    pub missing_secrets: Vec<PathBuf>,
}

impl NewSequencers {
    pub fn load(path: &Path) -> Result<Self, ClusterError> {
        files::read_toml(path)
    }

    /// The consortium with those of these replicas and machines that it does not have yet.
    fn added_to(self, recorded: &Consortium) -> Result<Consortium, ClusterError> {
        let mut next = recorded.clone();
        next.machines
            .extend(self.machines.into_iter().filter(|it| !recorded.machines.contains(it)));
        let new = Consortium { sequencers: self.sequencers, ..next.clone() };
        let plans = new.placed().map_err(ClusterError::config)?.sequencers;
        next.sequencers.extend(plans.into_iter().filter(|it| !recorded.sequencers.contains(it)));
        let count = next.sequencers.len();
        if !count.is_multiple_of(2) {
            return Err(ClusterError::config(format!(
                "the ledger would have {count} sequencers. List as many new ones as make 4 or 6."
            )));
        }
        next.checked()
    }
}

/// Makes the new replicas' folders, and rewrites every node's files that are at hand. It takes effect as nodes restart.
pub async fn add_sequencers(
    cluster: &Cluster,
    folder: &Path,
    new: NewSequencers,
) -> Result<Grown, ClusterError> {
    let (credentials, records) = (Credentials::load(cluster, folder)?, records_of(cluster, folder));
    let mut authority = Authority::load(&records.join(PINS), &records.join("authority.key"))?;
    let _alone = DataDir::lock(&records)?;
    let recorded: Consortium = files::read_toml(&records.join(CONSORTIUM_FILE))?;
    let next = new.added_to(&recorded)?;
    let (old_count, replica_count) = (recorded.sequencers.len(), next.sequencers.len());
    let planned = cluster.as_in(&next);
    let grown = with_sequencers(cluster, &planned)?;
    if grown.nodes[old_count..replica_count] != planned.nodes[old_count..replica_count] {
        return Err(ClusterError::config(format!(
            "{CLUSTER_FILE} has other new sequencers than these. Use the latest copy of the records, \
             or finish that change by running its command again."
        )));
    }
    let update = cluster.dir().join(bundle::UPDATES).join(format!("{replica_count}-sequencers"));
    let update = (!grown.machines.is_empty()).then_some(update);
    let mut missing_secrets = Vec::new();
    if old_count == replica_count {
        return Ok(Grown { replica_count, update, missing_secrets });
    }

    let tls = TlsFiles { authority: records.join(PINS), ..credentials.tls };
    let mut copies = copies_of_the_pins(cluster, folder, &records);
    for (replica, address) in (0..).zip(recorded.sequencer_addresses()) {
        check_pin(&tls, Identity::Sequencer(replica), &address, &copies).await?;
    }
    for (node, plan) in grown.nodes_with(Role::Sequencer).zip(&next.sequencers).skip(old_count) {
        missing_secrets.extend(write_settings(&grown, old_count, node, plan)?);
        let home = grown.node_dir_anywhere(node);
        authority.pin_sequencer(&certify(&authority, node, &home)?);
        copies.insert(home.join("keys").join(PINS));
    }
    for file in copies {
        files::replace(&file, &authority.certificate(), Readers::Anyone)?;
    }
    for file in grown.nodes.iter().map(|node| grown.node_dir_anywhere(node).join(NODE_FILE)) {
        if file.exists() {
            list_new_sequencers(&file, &grown, old_count)?;
        }
    }
    for Machine { name, .. } in
        grown.machines.iter().filter(|it| grown.bundle_dir(&it.name).exists())
    {
        bundle::refresh(&grown, name)?;
    }
    if let Some(update) = &update {
        files::create_folder(update)?;
        files::replace(&update.join(PINS), &authority.certificate(), Readers::Anyone)?;
        grown.with_parties_only_of([]).save_in(update)?;
        files::sync_trees(std::slice::from_ref(update))?;
    }
    grown.save_in(grown.dir())?;
    files::replace(&records.join(CONSORTIUM_FILE), &files::to_toml(&next)?, Readers::Anyone)?;
    Ok(Grown { replica_count, update, missing_secrets })
}

impl Bundle {
    /// Gives this machine's nodes the addresses and pins of the replicas that [`add_sequencers`] has added, and
    /// leaves their other settings alone. Returns how many replicas they then list.
    pub fn update(&self, from: &Path) -> Result<usize, ClusterError> {
        let (bundle, update) = (&self.0, Cluster::load(from)?);
        if let Some(moved) = with_move(bundle, &update) {
            return moved.save_in(moved.dir()).map(|()| moved.nodes_with(Role::Sequencer).count());
        }
        let (grown, new_pins) = (with_sequencers(bundle, &update)?, update.dir().join(PINS));
        let old_count = bundle.nodes_with(Role::Sequencer).count();
        let running = grown.nodes_here().chain(grown.former_neighbours());
        let nodes = Vec::from_iter(running.filter(|it| it.role != Role::Objects));
        let pins_of = |node: &Node| grown.node_dir(&node.name).join("keys").join(PINS);
        for node in &nodes {
            if !grown.node_file(&node.name).exists() {
                return Err(ClusterError::config(format!(
                    "{} is to run on this machine. First copy its folder to {}.",
                    node.name,
                    grown.node_dir(&node.name).display()
                )));
            }
            // An update only adds pins. Even a new replica's key may have been replaced since it was made.
            for replica in grown.nodes_with(Role::Sequencer) {
                let replica = Identity::Sequencer(replica.replica as u8);
                let pinned = pinned_in(&pins_of(node), replica)?;
                if pinned.is_some() && pinned != pinned_in(&new_pins, replica)? {
                    return Err(ClusterError::config(format!(
                        "{} pins another key for {replica} than the update does. Put the latest {PINS} in both.",
                        pins_of(node).display()
                    )));
                }
            }
        }
        for node in &nodes {
            files::copy_tree(&new_pins, &pins_of(node), Existing::Replace)?;
            list_new_sequencers(&grown.node_file(&node.name), &grown, old_count)?;
        }
        grown.save_in(grown.dir()).map(|()| grown.nodes_with(Role::Sequencer).count())
    }
}

/// `bundle` with the new addresses of a replica, if `update` is that of its move.
fn with_move(bundle: &Cluster, update: &Cluster) -> Option<Cluster> {
    let is_moved = |it: &&Node| Governed::has_place(&update.node_dir(&it.name));
    let Node { name, address, health, .. } = update.nodes_with(Role::Sequencer).find(is_moved)?;
    let mut moved = Some(bundle.clone()).filter(|it| it.id == update.id)?;
    let node = moved.nodes.iter_mut().find(|it| it.name == *name)?;
    (node.address, node.health) = (address.clone(), health.clone());
    Some(moved)
}

/// `cluster` with the further sequencers of `larger`, and their machines. All else in `larger` may be out of date.
fn with_sequencers(cluster: &Cluster, larger: &Cluster) -> Result<Cluster, ClusterError> {
    let old_count = cluster.nodes_with(Role::Sequencer).count();
    if larger.id != cluster.id || larger.nodes_with(Role::Sequencer).count() < old_count {
        return Err(ClusterError::config(format!(
            "that change is for another ledger than {}, or for fewer than its {old_count} sequencers. \
             Use this ledger's latest files.",
            cluster.dir().join(CLUSTER_FILE).display()
        )));
    }
    let mut grown = cluster.clone();
    for node in larger.nodes_with(Role::Sequencer).skip(old_count) {
        grown.nodes.insert(node.replica, node.clone());
        let is_its_own = |it: &&Machine| Some(&it.name) == node.machine.as_ref();
        if grown.machines.iter().find(is_its_own).is_none() {
            grown.machines.extend(larger.machines.iter().find(is_its_own).cloned());
        }
    }
    Ok(grown)
}

/// A node may have its own ways to the old replicas, such as through a relay, and keeps those.
fn list_new_sequencers(path: &Path, grown: &Cluster, old_count: usize) -> Result<(), ClusterError> {
    let mut file = NodeFile::load(path)?;
    let Some(listed) = file.role.sequencers() else { return Ok(()) };
    listed.truncate(old_count);
    listed.extend(super::sequencer_addresses(grown).split_off(listed.len()));
    file.save(path)
}

/// Gives a new replica the settings of an old one, and the secrets that replicas share. Returns those that it still lacks.
fn write_settings(
    grown: &Cluster,
    old_count: usize,
    node: &Node,
    plan: &ServerPlan,
) -> Result<Vec<PathBuf>, ClusterError> {
    let old = Vec::from_iter(grown.nodes[..old_count].iter().map(|it| grown.node_dir_anywhere(it)));
    let no_model = || {
        ClusterError::config(format!(
            "a new replica takes its settings from an old one's file. Put a copy at {}.",
            old[0].join(NODE_FILE).display()
        ))
    };
    let model = old.iter().find(|it| it.join(NODE_FILE).exists()).ok_or_else(no_model)?;
    let mut file = NodeFile::load(&model.join(NODE_FILE))?;
    let RoleConfig::Sequencer(config) = &mut file.role else { return Err(no_model()) };
    (file.name, file.health) = (node.name.clone(), plan.health.listen.to_string());
    (config.replica, config.listen) = (node.replica as u8, plan.address.listen.to_string());
    (config.replicas, config.moved_to) = (super::sequencer_addresses(grown), None);
    (config.data_dir, config.tls.key) = ("data".into(), NODE_KEY.into());
    config.tls.authority = Path::new("keys").join(PINS);
    config.tls.certificate = CERTIFICATE.into();

    let home = grown.node_dir_anywhere(node);
    files::create_folder(&home)?;
    files::create_private_folder(&home.join("keys"))?;
    let mut shared = vec![(&mut config.archive_key, "keys/archive.key")];
    let mut missing = Vec::new();
    if let ObjectStoreConfig::S3 { credentials: Some(path), .. } = &mut config.archive {
        // A file at an absolute path is the machine's own, which its operator renews there.
        if path.is_relative() {
            shared.push((path, "keys/objects.key"));
        } else if node.machine.is_some() || !path.exists() {
            missing.push(path.clone());
        }
    }
    for (path, own) in shared {
        let original = model.join(std::mem::replace(path, own.into()));
        if original.exists() && !original.with_file_name(HARDWARE_FILE).exists() {
            files::copy_tree(&original, &home.join(own), Existing::Replace)?;
        } else {
            missing.push(home.join(own));
        }
    }
    file.save(&home.join(NODE_FILE))?;
    files::sync_trees(&[home]).map(|()| missing)
}

/// Returns the new replica's certificate. A key from an earlier attempt is kept, since some nodes may pin it already.
fn certify(authority: &Authority, node: &Node, home: &Path) -> Result<String, ClusterError> {
    let path = home.join(NODE_KEY);
    if !path.exists() {
        files::replace(&path, &TlsKey::generate()?.pem(), Readers::Owner)?;
    }
    let key = TlsKey::from_pem(&Secret::read(&path)?.text)?;
    let certificate = authority.certify(Identity::Sequencer(node.replica as u8), &key.public())?;
    files::replace(&home.join(CERTIFICATE), &certificate, Readers::Anyone).map(|()| certificate)
}
