//! Replacing the key of a sequencer replica's certificate. Its pin is in each node's own files, and not
//! in the log, so this works while the log is halted, and takes effect at a node once that has the file.

use std::collections::BTreeSet;
use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shell::secret::Secret;
use shell::tls::{Tls, pinned_in};
use shell::{Authority, DataDir, Identity, TlsFiles, TlsKey, TlsPublicKey};

use super::{Credentials, NOT_NEW, sequencer_addresses};
use crate::bundle::UPDATES;
use crate::files::{self, Readers};
use crate::layout::GOVERNANCE_FOLDER;
use crate::{Cluster, ClusterError, NodeFile, Role, RoleConfig};

pub(super) const PINS: &str = "authority.pem";
/// This has a folder for each change from which machines take files, and their pins among them.
pub(super) const HANDSHAKE_PATIENCE: Duration = Duration::from_secs(5);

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
/// pins that is at hand, and returns the paths of the replica's certificate and of the pins, and any warning.
pub async fn rekey_sequencer(
    cluster: &Cluster,
    folder: &Path,
    name: &str,
    key: Option<SequencerKey>,
) -> Result<([PathBuf; 2], Option<&'static str>), ClusterError> {
    let credentials = Credentials::load(cluster, folder)?;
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
    let copies = copies_of_the_pins(cluster, folder, &records);
    let files = TlsFiles { authority: records.join(PINS), ..credentials.tls };
    for (other, address) in (0..).zip(sequencer_addresses(cluster)) {
        if usize::from(other) != node.replica {
            check_pin(&files, Identity::Sequencer(other), &address, &copies).await?;
        }
    }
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
    if authority.has_replaced(&key.key) {
        return Err(ClusterError::config(format!(
            "the file's key has been replaced before, and may be in other hands. Have {name} make \
             another, with `harbourline new-keys`."
        )));
    }
    let was_pinned =
        pinned_in(&files.authority, Identity::Sequencer(key.replica))? == Some(key.key.pin());
    let certificate = authority.certify(Identity::Sequencer(key.replica), &key.key)?;
    authority.pin_sequencer(&certificate);

    let keys = cluster.node_dir_anywhere(node).join("keys");
    files::create_private_folder(&keys)?;
    files::replace(&keys.join("node.pem"), &certificate, Readers::Anyone)?;
    for file in copies.into_iter().chain(pins_under(&cluster.dir().join(UPDATES))) {
        files::replace(&file, &authority.certificate(), Readers::Anyone)?;
    }
    Ok(([keys.join("node.pem"), records.join(PINS)], was_pinned.then_some(NOT_NEW)))
}

/// At any depth, since each kind of update has a layout of its own.
fn pins_under(folder: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(folder).into_iter().flatten().flatten();
    let found = entries.flat_map(|entry| match entry.file_type().is_ok_and(|it| it.is_dir()) {
        true => pins_under(&entry.path()),
        false => Vec::from_iter((entry.file_name() == PINS).then(|| entry.path())),
    });
    found.collect()
}

/// Every file of pins that is at hand.
pub(super) fn copies_of_the_pins(
    cluster: &Cluster,
    folder: &Path,
    records: &Path,
) -> BTreeSet<PathBuf> {
    let governors = fs::read_dir(cluster.dir().join("governors")).into_iter().flatten().flatten();
    let copies = (cluster.nodes.iter().map(|it| cluster.node_dir_anywhere(it).join("keys")))
        .chain(governors.map(|it| it.path().join(GOVERNANCE_FOLDER)))
        .chain([records.to_owned(), folder.to_owned(), cluster.dir().join(GOVERNANCE_FOLDER)]);
    BTreeSet::from_iter(copies.map(|it| it.join(PINS)).filter(|it| it.exists()))
}

/// Everybody is about to be given the records' pin for this other replica too. Records that have missed a
/// replacement would bring its stolen key back. So the replica must show no other key, and every copy must agree,
/// since the stolen key may well be the one that still answers.
pub(super) async fn check_pin(
    files: &TlsFiles,
    replica: Identity,
    address: &str,
    copies: &BTreeSet<PathBuf>,
) -> Result<(), ClusterError> {
    let (tls, own) = (Tls::load(files)?, pinned_in(&files.authority, replica)?);
    let other = match tokio::time::timeout(HANDSHAKE_PATIENCE, tls.connect(address, replica)).await
    {
        Ok(Err(error)) if error.kind() == ErrorKind::PermissionDenied => {
            Some(format!("the replica at {address} has"))
        }
        _ => (copies.iter().find(|copy| pinned_in(copy, replica).is_ok_and(|pin| pin != own)))
            .map(|copy| format!("{} pins", copy.display())),
    };
    let Some(other) = other else { return Ok(()) };
    Err(ClusterError::config(format!(
        "{} pins another key for {replica} than {other}. If these records have missed a replacement, copy the \
         latest {PINS} into them. If not, finish the last replacement first, and give every copy its {PINS}.",
        files.authority.display()
    )))
}
