//! Rotating a member's keys. The member makes them, and governance sees only their public half.

use std::collections::BTreeSet;
use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::time::{Duration, Instant};

use base::Fingerprint;
use commit::Announcement;
use envelope::{Keychain, PublicKeys, Purpose, SecretKeys, Seed, Signature};
use seal::Change;
use serde::{Deserialize, Serialize};
use shell::secret::Secret;
use stream::{MAX_PASSES, MemberId};

use super::{Approve, Governance, Made, Motion, NOT_NEW, PATIENCE, READING_PATIENCE};
use crate::files::{self, Readers};
use crate::processes::POLL_INTERVAL;
use crate::token::{renew_profiles, write_api_authority};
use crate::{ClusterError, Node, NodeFile, Role, RoleConfig};

const PROOF: Purpose = "harbourline new keys";
/// A disk that hangs must not hold up a rotation.
const DISK_PATIENCE: Duration = Duration::from_secs(10);

/// What a member sends to governance. It is no secret, but must not be changed on its way.
#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NewKeys {
    member: MemberId,
    /// By the member's first keys and by the new ones, in hexadecimal. They prove possession: the new
    /// seed was in one file with the seed that this ledger admitted.
    signatures: [String; 2],
    announcement: Announcement,
    files: SeedFiles,
    /// For a participant's own operator: the server name that its clients must check, and the file
    /// of the authority that they must trust.
    #[serde(skip)]
    pub api: Option<(String, PathBuf)>,
}

/// What was in the seed files to which the new seed was added, all together.
#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct SeedFiles {
    count: usize,
    new_seed: Fingerprint,
    /// As a node's `/seeds` gives them.
    seeds: BTreeSet<Fingerprint>,
    /// The signing key of each earlier seed.
    held: BTreeSet<Fingerprint>,
}

impl NewKeys {
    pub fn load(path: &Path) -> Result<Self, ClusterError> {
        files::read_toml(path)
    }

    pub fn fingerprint(&self) -> String {
        let Announcement { keys, pass } = &self.announcement;
        super::fingerprint(keys, &[Fingerprint(pass.0)])
    }

    fn statement(&self) -> Fingerprint {
        Fingerprint::of(PROOF, &(self.member, &self.announcement, &self.files))
    }

    fn is_proven(&self, first: &PublicKeys) -> bool {
        let holds = |(keys, text): (&PublicKeys, &String)| {
            let signature = hex::decode(text).ok().and_then(|it| Signature::from_bytes(&it));
            signature
                .is_some_and(|it| keys.verifier().verify(PROOF, &self.statement().0, &it).is_ok())
        };
        [first, &self.announcement.keys].into_iter().zip(&self.signatures).all(holds)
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
    let paths =
        seed_files.iter().map(|(_, it)| fs::canonicalize(it).map_err(ClusterError::io("find", it)));
    let (paths, mut chains) = (paths.collect::<Result<BTreeSet<_>, _>>()?, Vec::new());
    for path in &paths {
        chains.push(link::read_keys(path)?);
    }
    let first = chains[0].first();
    if chains.iter().any(|it| it.first().public() != first.public()) {
        return Err(ClusterError::config(
            "those seed files begin differently. Name the replicas of one member.",
        ));
    }
    // A node shows the pass of every seed but its first, since it cannot tell which is announced.
    if chains.iter().any(|it| it.iter().len() > MAX_PASSES) {
        return Err(ClusterError::config(
            "the seed file is full. Remove seeds that were never announced.",
        ));
    }
    let (seed, mut seeds) = (Seed::random(&mut rand::rng()), BTreeSet::new());
    let mut new_seed = Fingerprint::default();
    for path in &paths {
        let older = Secret::read(path)?;
        let longer =
            Secret { text: format!("{}\n{}\n", older.text.trim_end(), seed.to_hex()), ..older };
        files::replace(path, &longer.to_file(), Readers::Owner)?;
        let lines = longer.line_fingerprints();
        new_seed = *lines.last().expect("one has just been added");
        seeds.extend(lines);
    }
    let keys = SecretKeys::derive(&seed);
    for node_file in node_files {
        // A running node soon vouches for itself, and for any other its operator can.
        if let Err(error) = vouch_for_last_backup(node_file, &seed) {
            tracing::warn!(%error, "cannot vouch for the node's last backup");
        }
    }
    let held = chains.iter().flat_map(Keychain::iter).map(|it| Fingerprint(it.public().signing));
    let files = SeedFiles { count: paths.len(), new_seed, seeds, held: held.collect() };
    let folder = seed_files[0].1.with_file_name("");
    let api = (member != MemberId::MEDIATOR).then(|| write_api_authority(&folder, &keys));
    let mut made = NewKeys {
        member,
        api: api.transpose()?,
        announcement: Announcement::from(&keys),
        files,
        signatures: Default::default(),
    };
    made.signatures =
        [&**first, &keys].map(|it| hex::encode(it.sign(PROOF, &made.statement().0).to_bytes()));
    Ok(made)
}

/// Notes beside a participant's seed file, which outlasts its disk, that the new `seed` trusts the last
/// backup that the disk names.
fn vouch_for_last_backup(node_file: &Path, seed: &Seed) -> Result<(), ClusterError> {
    let RoleConfig::Participant(config) = NodeFile::load(node_file)?.role else { return Ok(()) };
    let (folder, keys) = (node_file.with_file_name(""), SecretKeys::derive(seed));
    let (data_dir, (found, finding)) = (folder.join(config.data_dir), mpsc::channel());
    std::thread::spawn(move || {
        found.send(participant_node::voucher_for_last_backup(&data_dir, &keys))
    });
    let Ok(Some(voucher)) = finding.recv_timeout(DISK_PATIENCE) else { return Ok(()) };
    let path = folder.join(config.seed).with_file_name(participant_node::VOUCHERS_FILE);
    let earlier = input::read_text(&path).unwrap_or_default();
    files::replace(&path, &format!("{earlier}{voucher}\n"), Readers::Anyone)
}

fn seed_file(node_file: &Path) -> Result<(MemberId, PathBuf), ClusterError> {
    let NodeFile { name, role, .. } = NodeFile::load(node_file)?;
    let (member, seed) = role.member().ok_or_else(|| {
        ClusterError::config(format!(
            "{name} is no member. Name a participant's file, or a mediator's."
        ))
    })?;
    Ok((member, node_file.with_file_name("").join(seed)))
}

impl Governance {
    /// Without `keys` it makes them, which it can only in a cluster on one machine. The retired keys
    /// count for another `overlap`. Earlier keys that the member's seed files lack are given up.
    ///
    /// With `trusts_file` it does not ask the member's nodes, so that no thief there can hold it up.
    pub async fn rotate_keys(
        &self,
        name: &str,
        keys: Option<NewKeys>,
        overlap: Duration,
        trusts_file: bool,
    ) -> Result<Motion, ClusterError> {
        if !Change::OVERLAPS.contains(&overlap) {
            return Err(ClusterError::config(
                "the overlap is out of range. Give from a minute to 30 days.",
            ));
        }
        let member = self.governor.roster().named(name).ok_or_else(|| {
            let message =
                format!("there is no member `{name}`. Name a participant, or `mediator`.");
            ClusterError::new("UNKNOWN_NODE", message)
        })?;
        let replicas = Vec::from_iter(self.cluster.nodes.iter().filter(|node| match member {
            MemberId::MEDIATOR => node.role == Role::Mediator,
            _ => node.participant.as_deref() == Some(name),
        }));
        let is_checked = keys.is_some() && !trusts_file;
        let keys = match keys {
            Some(keys) => keys,
            None if self.cluster.machines.is_empty() => new_keys(&Vec::from_iter(
                replicas.iter().map(|it| self.cluster.node_file(&it.name)),
            ))?,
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
        let roster = self.governor.roster();
        if !roster.keys_ever(member).next().is_some_and(|first| keys.is_proven(first)) {
            return Err(ClusterError::config(format!(
                "those keys were not made from the seed file that {name} has in this ledger. Check the file."
            )));
        }
        let is_lost = |it: &&PublicKeys| {
            !keys.files.held.contains(&Fingerprint(it.signing))
                && **it != keys.announcement.keys
                && !roster.is_lost(it)
        };
        let is_in_force = roster.keys(member) == Some(&keys.announcement.keys);
        let lost = Vec::from_iter(roster.keys_ever(member).filter(is_lost).copied());
        if is_checked && !is_in_force {
            // A mediator keeps nothing, so its twins can come to no harm by having different keys.
            let replica_count = roster.certificates.get(&member).map_or(replicas.len(), Vec::len);
            let has_seen_all = member == MemberId::MEDIATOR || keys.files.count >= replica_count;
            check_nodes(name, &replicas, &keys.files, !lost.is_empty(), has_seen_all).await?;
        }
        Ok(Change::RotateKeys { name: name.to_owned(), to: keys.announcement, overlap, lost }
            .into())
    }

    pub(super) async fn enact_rotation(
        &mut self,
        change: &Change,
        name: &str,
        approve: Approve<'_>,
    ) -> Result<Made, ClusterError> {
        let is_repeated = self.governor.draft(change)?.is_none();
        let made = self.make(change, approve).await?;
        let member = self.governor.roster().named(name).expect("its keys were rotated");
        let announced = self.governor.roster().keys(member).expect("it is a member");
        let made = Made { profiles: renew_profiles(&self.cluster, name, announced)?, ..made };
        let is_safe = member == MemberId::MEDIATOR || self.await_backup(name, member).await;
        let warning = (!is_safe).then(|| {
            format!(
                "{name} was not seen to store a backup under its new keys. Until it has, it may \
                 need its operator to recover from a lost disk. Look at `harbourline status`."
            )
        });
        Ok(Made {
            warning: is_repeated
                .then(|| NOT_NEW.to_owned())
                .into_iter()
                .chain(warning)
                .chain(made.warning)
                .reduce(|one, other| format!("{one} Also, {other}")),
            ..made
        })
    }

    /// Whether a replica of the participant comes to have a backup under its announced keys.
    /// The backup's offset cannot tell, since one that was begun under the old keys may reach past the rotation.
    async fn await_backup(&self, name: &str, member: MemberId) -> bool {
        let key_epoch = self.governor.roster().key_epoch(member);
        let nodes = self.cluster.nodes.iter();
        let replicas = Vec::from_iter(nodes.filter(|it| it.participant.as_deref() == Some(name)));
        let (began, mut last_running) = (Instant::now(), Instant::now());
        while began.elapsed() < PATIENCE && last_running.elapsed() < READING_PATIENCE {
            let probes = replicas.iter().map(|node| shell::health::probe(&node.health));
            for probe in futures::future::join_all(probes).await {
                match probe {
                    Ok(health) if health.backup_key_epoch >= key_epoch => return true,
                    Err(error) if error.kind() == ErrorKind::ConnectionRefused => {}
                    // A node that is busy, or is not ready for the moment, may still get there.
                    _ => last_running = Instant::now(),
                }
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        false
    }
}

/// Refuses keys that were made from other seed files than those of the member's running nodes. Nodes
/// that do not answer hold nothing up, since a later rotation can give up keys that they turn out to lack.
async fn check_nodes(
    name: &str,
    replicas: &[&Node],
    files: &SeedFiles,
    gives_up_keys: bool,
    has_seen_all: bool,
) -> Result<(), ClusterError> {
    let asking = replicas.iter().map(|node| shell::health::seeds(&node.health));
    let answers = futures::future::join_all(asking).await;
    let shut_out = replicas.iter().zip(&answers).find(|it| it.1.as_ref().is_ok_and(Vec::is_empty));
    let shut_out = shut_out.map(|(node, _)| &node.name);
    let answers = Vec::from_iter(answers.into_iter().flatten());
    let has_others = answers.iter().flatten().any(|seed| !files.seeds.contains(seed));
    let why = if let Some(node) = shut_out {
        format!(
            "{node} cannot read its seed file, and would stop at the rotation. If that is a wrapped copy, \
             have {name} run `wrap-keys` on its folder"
        )
    } else if !answers.is_empty() && !answers.iter().any(|it| it.contains(&files.new_seed)) {
        format!(
            "no running node of {name} has the new seed. Have it copy the seed file to its nodes"
        )
    } else if gives_up_keys && (has_others || !has_seen_all) {
        format!(
            "those keys were made from a seed file that lacks announced keys, which a replica of {name} may \
             have. Have it run `new-keys` on the files of all its replicas"
        )
    } else {
        return Ok(());
    };
    Err(ClusterError::config(format!("{why}. If you are sure of the file, give --trust-file.")))
}
