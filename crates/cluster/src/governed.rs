//! `governed/*.toml`, beside a `node.toml`: the settings that an update brings.
//!
//! An update is copied over a bundle. So it leaves out `node.toml`, in which the operator has settings of its own.

use std::fs;
use std::io::ErrorKind;
use std::path::Path;

use serde::{Deserialize, Serialize};

use crate::files::{self, Readers};
use crate::{ClusterError, NodeFile, RoleConfig};

const FOLDER: &str = "governed";
const PLACE: &str = "place.toml";

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields, rename_all = "lowercase")]
pub(crate) enum Governed {
    /// Where a sequencer has been moved.
    Place { health: String, listen: String, moved_to: String, replicas: Vec<String> },
    /// Took back an earlier place, when an update under format 4 or 5 brought a whole `node.toml`.
    #[serde(rename = "as_in_node_file")]
    NoPlace {},
    /// The replicas of a member that an object server lets in.
    Admission { member: String, tenant: Vec<objects::Tenant> },
}

impl Governed {
    pub(crate) fn has_place(node_dir: &Path) -> bool {
        node_dir.join(FOLDER).join(PLACE).exists()
    }

    pub(crate) fn save_in(&self, node_dir: &Path) -> Result<(), ClusterError> {
        let name = match self {
            Self::Place { .. } | Self::NoPlace {} => PLACE.to_owned(),
            Self::Admission { member, .. } => format!("tenant-{member}.toml"),
        };
        files::create_folder(&node_dir.join(FOLDER))?;
        files::replace(&node_dir.join(FOLDER).join(name), &files::to_toml(self)?, Readers::Anyone)
    }

    /// In a data folder, `node_file` is a link to the bundle, which has them.
    pub(crate) fn beside(node_file: &Path) -> Result<Vec<Self>, ClusterError> {
        let node_file = fs::canonicalize(node_file).map_err(ClusterError::io("find", node_file))?;
        let folder = node_file.with_file_name(FOLDER);
        let listed =
            fs::read_dir(&folder).and_then(|it| it.map(|entry| Ok(entry?.path())).collect());
        let mut paths: Vec<_> = match listed {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
            listed => listed.map_err(ClusterError::io("list", &folder))?,
        };
        let is_hidden = |path: &Path| {
            path.file_name().is_some_and(|it| it.as_encoded_bytes().starts_with(b"."))
        };
        paths.retain(|path| path.extension().is_some_and(|it| it == "toml") && !is_hidden(path));
        paths.sort();
        paths.iter().map(|path| files::read_toml(path)).collect()
    }

    pub(crate) fn apply_to(&self, file: &mut NodeFile) -> Result<(), ClusterError> {
        match (self, &mut file.role) {
            (Self::Place { health, listen, moved_to, replicas }, RoleConfig::Sequencer(config)) => {
                file.health.clone_from(health);
                config.listen.clone_from(listen);
                config.moved_to = Some(moved_to.clone());
                // A list that has this very move is no older than it, and may have later ones too.
                if config.replicas.get(usize::from(config.replica)) != Some(moved_to) {
                    // Replicas may have been added since the move.
                    let added = config.replicas.iter().skip(replicas.len());
                    config.replicas = replicas.iter().chain(added).cloned().collect();
                }
            }
            (Self::NoPlace {}, RoleConfig::Sequencer(_)) => {}
            (Self::Admission { tenant: tenants, .. }, RoleConfig::Objects(config)) => {
                for tenant in tenants {
                    if config.tenants.iter().all(|it| it.credentials != tenant.credentials) {
                        config.tenants.push(tenant.clone());
                    }
                }
            }
            _ => {
                return Err(ClusterError::config(format!(
                    "{FOLDER}/ of {} has a file for another kind of node. Remove it.",
                    file.name
                )));
            }
        }
        Ok(())
    }
}
