//! Rotating a member's keys. The member makes them, and governance sees only their public half.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use commit::Announcement;
use envelope::{SecretKeys, Seed};
use seal::Change;
use serde::{Deserialize, Serialize};
use shell::secret::Secret;
use stream::MemberId;

use super::{Approve, Governance, Made, Motion, PATIENCE, READING_PATIENCE};
use crate::files::{self, Readers};
use crate::processes::POLL_INTERVAL;
use crate::{ClusterError, NodeFile, Role, RoleConfig};

/// What a member sends to governance. It is no secret, but must not be changed on its way.
#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NewKeys {
    member: MemberId,
    announcement: Announcement,
}

impl NewKeys {
    pub fn load(path: &Path) -> Result<Self, ClusterError> {
        files::read_toml(path)
    }

    pub fn fingerprint(&self) -> String {
        let Announcement { keys, pass } = &self.announcement;
        super::fingerprint(keys, &[shell::Fingerprint(pass.0)])
    }

    pub fn to_toml(&self) -> Result<String, ClusterError> {
        files::to_toml(self)
    }
}

/// Adds one new seed to the seed files of a member's replicas. It does nothing until governance
/// announces it.
pub fn new_keys(node_files: &[PathBuf]) -> Result<NewKeys, ClusterError> {
    let seed_files: Vec<_> = node_files.iter().map(|it| seed_file(it)).collect::<Result<_, _>>()?;
    let member = seed_files.first().map(|(member, _)| *member);
    let member = member.filter(|member| seed_files.iter().all(|(other, _)| other == member));
    let member = member.ok_or_else(|| ClusterError::config("name the replicas of one member."))?;
    let _locks = files::lock_folders_of(seed_files.iter().map(|(_, path)| path))?;
    let seed = Seed::random(&mut rand::rng());
    for (_, path) in &seed_files {
        let older = Secret::read(path)?;
        let longer =
            Secret { text: format!("{}\n{}\n", older.text.trim_end(), seed.to_hex()), ..older };
        files::replace(path, &longer.to_file(), Readers::Owner)?;
    }
    Ok(NewKeys { member, announcement: Announcement::from(&SecretKeys::derive(&seed)) })
}

fn seed_file(node_file: &Path) -> Result<(MemberId, PathBuf), ClusterError> {
    let NodeFile { name, role, .. } = NodeFile::load(node_file)?;
    let (member, seed) = match role {
        RoleConfig::Mediator(config) => (MemberId::MEDIATOR, config.seed),
        RoleConfig::Participant(config) => (config.member, config.seed),
        _ => {
            let message =
                format!("{name} is no member. Name a participant's file, or a mediator's.");
            return Err(ClusterError::config(message));
        }
    };
    Ok((member, node_file.with_file_name("").join(seed)))
}

impl Governance {
    /// Without `keys` it makes them, which it can only in a cluster on one machine. The retired keys
    /// count for another `overlap`.
    pub fn rotate_keys(
        &self,
        name: &str,
        keys: Option<NewKeys>,
        overlap: Duration,
    ) -> Result<Motion, ClusterError> {
        if !Change::OVERLAPS.contains(&overlap) {
            return Err(ClusterError::config(
                "the overlap is out of range. Give from a minute to 30 days.",
            ));
        }
        let member = self.governor.registry().roster.named(name).ok_or_else(|| {
            let message =
                format!("there is no member `{name}`. Name a participant, or `mediator`.");
            ClusterError::new("UNKNOWN_NODE", message)
        })?;
        let keys = match keys {
            Some(keys) => keys,
            None if self.cluster.machines.is_empty() => {
                let replicas = self.cluster.nodes.iter().filter(|node| match member {
                    MemberId::MEDIATOR => node.role == Role::Mediator,
                    _ => node.participant.as_deref() == Some(name),
                });
                new_keys(&Vec::from_iter(replicas.map(|it| self.cluster.node_file(&it.name))))?
            }
            None => {
                let message = format!(
                    "{name} makes its own keys, with `harbourline new-keys`. Give what that prints."
                );
                return Err(ClusterError::config(message));
            }
        };
        if keys.member != member {
            let message = format!(
                "those keys were made for {}, and {name} is {member}. Check the file.",
                keys.member
            );
            return Err(ClusterError::config(message));
        }
        Ok(Change::RotateKeys { name: name.to_owned(), to: keys.announcement, overlap }.into())
    }

    pub(super) async fn enact_rotation(
        &mut self,
        change: &Change,
        name: &str,
        approve: Approve<'_>,
    ) -> Result<Made, ClusterError> {
        let made = self.make(change, approve).await?;
        let member = self.governor.registry().roster.named(name).expect("its keys were rotated");
        let is_safe = member == MemberId::MEDIATOR || self.await_backup(name, member).await;
        let warning = (!is_safe).then(|| {
            format!(
                "{name} was not seen to store a backup under its new keys. Until it has, it cannot \
                 recover from a lost disk without its operator. Look at `harbourline status`."
            )
        });
        Ok(Made { warning, ..made })
    }

    /// Whether a replica of the participant comes to have a backup under its announced keys.
    /// The backup's offset cannot tell, since one that was begun under the old keys may reach past the rotation.
    async fn await_backup(&self, name: &str, member: MemberId) -> bool {
        let key_epoch = self.governor.registry().roster.key_epoch(member);
        let nodes = self.cluster.nodes.iter();
        let replicas = Vec::from_iter(nodes.filter(|it| it.participant.as_deref() == Some(name)));
        let (began, mut last_ready) = (Instant::now(), Instant::now());
        while began.elapsed() < PATIENCE && last_ready.elapsed() < READING_PATIENCE {
            let probes = replicas.iter().map(|node| shell::health::probe(&node.health));
            for health in futures::future::join_all(probes).await.into_iter().flatten() {
                if health.backup_key_epoch >= key_epoch {
                    return true;
                }
                if health.ready {
                    last_ready = Instant::now();
                }
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        false
    }
}
