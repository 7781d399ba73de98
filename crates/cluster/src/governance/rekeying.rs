//! Replacing the key of a sequencer replica's certificate. Its pin is in each node's own files, and not
//! in the log, so this works while the log is halted, and takes effect at a node once that has the file.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use shell::secret::Secret;
use shell::{Authority, DataDir, Identity, TlsKey, TlsPublicKey};

use super::Credentials;
use crate::files::{self, Readers};
use crate::layout::GOVERNANCE_FOLDER;
use crate::{Cluster, ClusterError, NodeFile, Role, RoleConfig};

const PINS: &str = "authority.pem";

/// What a replica's operator sends to governance. It is no secret, but must not be changed on its way.
#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SequencerKey {
    ledger: String,
    replica: u8,
    key: TlsPublicKey,
}

impl SequencerKey {
    /// Adds a key to the replica's file, where it does nothing until it has a certificate. `None` for
    /// another kind of node.
    pub fn make(node_file: &Path) -> Result<Option<Self>, ClusterError> {
        let RoleConfig::Sequencer(config) = NodeFile::load(node_file)?.role else {
            return Ok(None);
        };
        let (path, key) = (node_file.with_file_name("").join(config.tls.key), TlsKey::generate()?);
        let _lock = files::lock_folders_of([&path])?;
        let older = Secret::read(&path)?;
        let longer = Secret { text: format!("{}\n{}", older.text.trim_end(), key.pem()), ..older };
        files::replace(&path, &longer.to_file(), Readers::Owner)?;
        Ok(Some(Self { ledger: config.ledger, replica: config.replica, key: key.public() }))
    }

    pub fn load(path: &Path) -> Result<Self, ClusterError> {
        files::read_toml(path)
    }

    pub fn fingerprint(&self) -> String {
        format!("{:.32}", self.key.pin())
    }

    pub fn to_toml(&self) -> Result<String, ClusterError> {
        files::to_toml(self)
    }
}

/// Without a `key` it makes one, which it can only in a cluster on one machine. It rewrites every copy of the
/// pins that is at hand, and returns the paths of the replica's certificate and of the pins.
pub fn rekey_sequencer(
    cluster: &Cluster,
    folder: &Path,
    name: &str,
    key: Option<SequencerKey>,
) -> Result<[PathBuf; 2], ClusterError> {
    Credentials::load(cluster, folder)?;
    let node = cluster.node(name)?;
    if node.role != Role::Sequencer {
        return Err(ClusterError::config(format!(
            "{name} is no sequencer. Name one, such as sequencer-0."
        )));
    }
    let records = match folder.join("authority.key").exists() {
        true => folder.to_owned(),
        false => cluster.dir().join(GOVERNANCE_FOLDER),
    };
    let mut authority = Authority::load(&records.join(PINS), &records.join("authority.key"))?;
    let _alone = DataDir::lock(&records)?;
    let key = match key {
        None if cluster.machines.is_empty() => SequencerKey::make(&cluster.node_file(name))?,
        key => key,
    };
    let Some(key) =
        key.filter(|it| it.ledger == cluster.id && usize::from(it.replica) == node.replica)
    else {
        return Err(ClusterError::config(format!(
            "{name} makes its own key, with `harbourline new-keys`. Give what that prints for it."
        )));
    };
    let certificate = authority.certify(Identity::Sequencer(key.replica), &key.key)?;
    authority.pin_sequencer(&certificate);

    let keys = cluster.node_dir_anywhere(node).join("keys");
    files::create_private_folder(&keys)?;
    files::replace(&keys.join("node.pem"), &certificate, Readers::Anyone)?;
    let governors = fs::read_dir(cluster.dir().join("governors")).into_iter().flatten().flatten();
    let copies = (cluster.nodes.iter().map(|it| cluster.node_dir_anywhere(it).join("keys")))
        .chain(governors.map(|it| it.path().join(GOVERNANCE_FOLDER)))
        .chain([records.clone(), folder.to_owned(), cluster.dir().join(GOVERNANCE_FOLDER)]);
    for file in BTreeSet::from_iter(copies.map(|it| it.join(PINS)).filter(|it| it.exists())) {
        files::replace(&file, &authority.certificate(), Readers::Anyone)?;
    }
    Ok([keys.join("node.pem"), records.join(PINS)])
}
