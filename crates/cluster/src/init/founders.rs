//! A founder's half of `init`: it makes its nodes' secrets on its own machine, and sends their public half.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use envelope::Seed;
use serde::{Deserialize, Serialize};
use shell::TlsPublicKey;

use super::secrets::{self, PublicHalf};
use crate::{Candidate, Cluster, ClusterError, Consortium, Role, bundle, files};

/// The public half of some of the founding nodes' keys. It is no secret, but must not be changed on its way.
#[derive(Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FoundersKeys {
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub(crate) sequencers: BTreeMap<String, TlsPublicKey>,
    pub(crate) mediator: Option<PublicHalf>,
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub(crate) participants: BTreeMap<String, PublicHalf>,
}

/// What `init` is given beside the consortium's file. It makes whatever keys are not here.
#[derive(Debug, Default)]
pub struct Founders {
    pub keys: Vec<FoundersKeys>,
    pub governors: Vec<Candidate>,
    /// A majority, unless it is given.
    pub threshold: Option<usize>,
}

impl FoundersKeys {
    /// Makes the secrets of the participants, the sequencers and the `mediator` that are named, in a
    /// new folder laid out as `init`'s.
    pub fn make(
        consortium: &Consortium,
        names: &[String],
        dir: &Path,
        has_own_authority: bool,
    ) -> Result<Self, ClusterError> {
        let cluster = Cluster::of(consortium, dir, false);
        if let Some(name) = names.iter().find(|name| !holders(&cluster).contains(name)) {
            return Err(unknown(name));
        }
        fs::create_dir(dir).map_err(ClusterError::io("create", dir))?;
        let mut keys = Self::default();
        keys.make_missing(consortium, &cluster, has_own_authority, |name| {
            names.iter().any(|it| it == name)
        })?;
        if !cluster.machines.is_empty() {
            let nodes = cluster.nodes.iter().filter(|node| cluster.node_dir(&node.name).exists());
            bundle::deal_out(&cluster, &Vec::from_iter(nodes))?;
        }
        files::sync_trees(&[dir.to_owned()]).map(|()| keys)
    }

    pub fn load(path: &Path) -> Result<Self, ClusterError> {
        files::read_toml(path)
    }

    pub fn to_toml(&self) -> Result<String, ClusterError> {
        files::to_toml(self)
    }

    /// The participants, the sequencers and the `mediator` whose keys these are.
    pub fn names(&self) -> impl Iterator<Item = &str> {
        let names = self.sequencers.keys().chain(self.participants.keys()).map(String::as_str);
        names.chain(self.mediator.iter().map(|_| MEDIATOR))
    }

    /// All the founders' keys together, and new ones in the cluster's folder for whoever sent none.
    pub(super) fn complete(
        sent: Vec<Self>,
        consortium: &Consortium,
        cluster: &Cluster,
    ) -> Result<Self, ClusterError> {
        let (mut all, holders) = (Self::default(), holders(cluster));
        for keys in sent {
            for name in keys.names() {
                if !holders.iter().any(|it| it == name) {
                    return Err(unknown(name));
                }
                if all.names().any(|it| it == name) {
                    return Err(ClusterError::config(format!(
                        "two applications are for {name}. Give one."
                    )));
                }
            }
            all.sequencers.extend(keys.sequencers);
            all.participants.extend(keys.participants);
            all.mediator = all.mediator.or(keys.mediator);
        }
        all.make_missing(consortium, cluster, false, |_| true)?;

        let counts = consortium
            .participants
            .iter()
            .map(|it| (&*it.name, it.replicas.len(), all.participants.get(&it.name)));
        for (name, count, half) in
            counts.chain([(MEDIATOR, consortium.mediators.len(), all.mediator.as_ref())])
        {
            if half.is_none_or(|it| it.replicas.len() != count || !it.keys.are_usable()) {
                let message = format!(
                    "the application of {name} is not for {count} replicas. Have it apply again."
                );
                return Err(ClusterError::config(message));
            }
        }
        Ok(all)
    }

    fn make_missing(
        &mut self,
        consortium: &Consortium,
        cluster: &Cluster,
        has_own_authority: bool,
        is_wanted: impl Fn(&str) -> bool,
    ) -> Result<(), ClusterError> {
        for node in cluster.nodes_with(Role::Sequencer).filter(|it| is_wanted(&it.name)) {
            if !self.sequencers.contains_key(&node.name) {
                self.sequencers.insert(node.name.clone(), secrets::write_node_key(cluster, node)?);
            }
        }
        if is_wanted(MEDIATOR) && self.mediator.is_none() {
            self.mediator = Some(secrets::write_mediators(cluster)?);
        }
        for plan in consortium.participants.iter().filter(|it| is_wanted(&it.name)) {
            if !self.participants.contains_key(&plan.name) {
                let public = secrets::write(
                    cluster,
                    plan,
                    &Seed::random(&mut rand::rng()),
                    has_own_authority,
                )?;
                self.participants.insert(plan.name.clone(), public);
            }
        }
        Ok(())
    }
}

/// Its replicas are one member, with one seed.
const MEDIATOR: &str = "mediator";

/// Everybody who has keys.
pub fn holders(cluster: &Cluster) -> Vec<String> {
    let sequencers = cluster.nodes_with(Role::Sequencer).map(|it| it.name.clone());
    let participants = cluster.participants.iter().map(|it| it.name.clone());
    sequencers.chain([MEDIATOR.to_owned()]).chain(participants).collect()
}

fn unknown(name: &str) -> ClusterError {
    ClusterError::config(format!(
        "the consortium's file has no `{name}`. Name a participant, a sequencer such as sequencer-0, or `mediator`."
    ))
}
