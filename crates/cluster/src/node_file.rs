//! `node.toml`: all that one process needs to know.

use std::num::NonZero;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use stream::MemberId;

use crate::files::{self, Readers};
use crate::governed::Governed;
use crate::{Cluster, ClusterError, ObjectStoreConfig};

const PREAMBLE: &str =
    "# Run it with `harbourline node THIS_FILE`. Paths are relative to this file.\n";

/// Nothing here can change a vote or a verdict: whatever does is in the log.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeFile {
    pub name: String,
    /// Where `GET /healthz` and `GET /metrics` listen.
    pub health: String,
    /// How `up`, `down` and `status` find the process. A service manager has no need of it.
    pub pid_file: Option<PathBuf>,
    /// For network I/O. A participant has one more for its core and its link, while it is busy.
    /// A sequencer ignores it, and takes threads as its load calls for them.
    pub threads: NonZero<usize>,
    pub role: RoleConfig,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
#[allow(clippy::large_enum_variant, reason = "a process has only one")]
pub enum RoleConfig {
    Sequencer(sequencer::Config),
    Mediator(mediator::Config),
    Participant(participant_node::Config),
    Objects(objects::Config),
}

impl RoleConfig {
    pub(crate) fn data_dir(&self) -> Option<PathBuf> {
        match self {
            Self::Sequencer(config) => Some(config.data_dir.clone()),
            Self::Mediator(_) => None,
            Self::Participant(config) => Some(config.data_dir.clone()),
            Self::Objects(config) => Some(config.data_dir.clone()),
        }
    }

    /// Who the node is, and its seed file, if it is a member.
    pub(crate) fn member(&self) -> Option<(MemberId, PathBuf)> {
        match self {
            Self::Mediator(config) => Some((MemberId::MEDIATOR, config.seed.clone())),
            Self::Participant(config) => Some((config.member, config.seed.clone())),
            Self::Sequencer(_) | Self::Objects(_) => None,
        }
    }

    /// Where the node dials each sequencer replica, if it does.
    pub(crate) fn sequencers(&mut self) -> Option<&mut Vec<String>> {
        match self {
            Self::Sequencer(config) => Some(&mut config.replicas),
            Self::Mediator(config) => Some(&mut config.sequencers),
            Self::Participant(config) => Some(&mut config.sequencers),
            Self::Objects(_) => None,
        }
    }
}

impl NodeFile {
    /// With the settings that updates have put beside it.
    pub fn load(path: &Path) -> Result<Self, ClusterError> {
        let mut file = files::read_toml(path)?;
        Governed::beside(path)?.iter().try_for_each(|it| it.apply_to(&mut file))?;
        Ok(file)
    }

    pub fn save(&self, path: &Path) -> Result<(), ClusterError> {
        files::replace(path, &self.to_toml()?, Readers::Anyone)
    }

    /// Declares the object store that the node in `path` uses, as it stands, to be its ledger's.
    pub async fn label_store(path: &Path) -> Result<(), ClusterError> {
        let folder = files::absolute(path)?.with_file_name("");
        let (ledger, mut store) = match Self::load(path)?.role {
            RoleConfig::Sequencer(config) => (config.ledger, config.archive.whole()),
            RoleConfig::Participant(config) => (config.backup.ledger, config.backup.store.whole()),
            RoleConfig::Objects(config) => {
                let path = config.data_dir.join(objects::BUCKET);
                (config.ledger, ObjectStoreConfig::Directory { path })
            }
            RoleConfig::Mediator(_) => {
                let message = "a mediator has no object store. Give a sequencer's file.";
                return Err(ClusterError::new("BAD_CONFIG", message));
            }
        };
        if let ObjectStoreConfig::Directory { path }
        | ObjectStoreConfig::S3 { credentials: Some(path), .. } = &mut store
        {
            *path = folder.join(&path);
        }
        let mut made = Vec::new();
        if let ObjectStoreConfig::Directory { path } = &store {
            let parts = [shell::objects::BACKUPS, shell::objects::ARCHIVE].map(|it| path.join(it));
            made.extend([path].into_iter().chain(&parts).filter(|it| !it.exists()).cloned());
            made.extend(parts.map(|it| it.join(shell::objects::LABEL)));
        }
        store.label_afresh(&ledger).await?;
        made.iter().for_each(|it| files::give_to_folders_owner(it));
        Ok(())
    }

    pub(crate) fn to_toml(&self) -> Result<String, ClusterError> {
        Ok(format!("{PREAMBLE}{}", files::to_toml(self)?))
    }
}

impl Cluster {
    /// Changes a node's configuration. It takes effect when the node next starts.
    pub fn configure(
        &self,
        node: &str,
        change: impl FnOnce(&mut NodeFile),
    ) -> Result<(), ClusterError> {
        let path = self.node_file(&self.node(node)?.name);
        let mut file = NodeFile::load(&path)?;
        change(&mut file);
        file.save(&path)
    }

    /// Changes where one node dials each sequencer replica, such as to pass through a relay.
    pub fn route(&self, node: &str, sequencers: Vec<String>) -> Result<(), ClusterError> {
        self.configure(node, |file| {
            file.role.sequencers().into_iter().for_each(|listed| listed.clone_from(&sequencers));
        })
    }
}
