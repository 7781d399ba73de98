//! What `init` leaves in a cluster's folder, and where.
//!
//! ```text
//! cluster.toml                    the nodes and their addresses; no secrets
//! nodes/NAME/                     all that one node needs: node.toml, keys/, data/, node.log
//! clients/PARTY.toml              a client profile for one party
//! clients/participants/NAME.toml  one for all the parties of a participant
//! governance/                     the authority's key, and the one governor's unless `init` was given some
//! governors/NAME/                 for a governor who made its own keys: the rest of its folder
//! objects/                        backups and archived log, apart from every data disk
//! ```
//!
//! If the consortium lists machines, `nodes` and `objects` give way to:
//!
//! ```text
//! machines/NAME/                  a bundle: that machine's nodes, without any data
//! founding/                       the first entries of the log, for the first start alone
//! updates/OFFSET/NODE/            the files of one node that a change has made or changed
//! ```

use std::collections::BTreeSet;
use std::fmt;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

use crate::files::{self, Readers};
use crate::{ClusterError, Consortium, InstrumentPlan, Machine};

pub(crate) const CLUSTER_FILE: &str = "cluster.toml";
pub(crate) const GOVERNANCE_FOLDER: &str = "governance";
/// In the governance folder: the public half of the key that signed the first entries of the log.
pub(crate) const FOUNDER_FILE: &str = "founder.toml";
pub(crate) const NODE_FILE: &str = "node.toml";
/// In a data folder, or governance's: the id of the cluster whose it is.
pub(crate) const OWNER_FILE: &str = "cluster.id";
/// In the governance folder: the consortium as `init` made it, with every change since.
pub(crate) const CONSORTIUM_FILE: &str = "consortium.toml";

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    Sequencer,
    Mediator,
    Participant,
    /// Serves a folder as an object store.
    Objects,
}

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Self::Sequencer => "sequencer",
            Self::Mediator => "mediator",
            Self::Participant => "participant",
            Self::Objects => "objects",
        })
    }
}

/// One process.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Node {
    /// `sequencer-N`, `mediator-N`, `objects-N`, a participant's name, or that and `-1` for its
    /// second replica.
    pub name: String,
    pub role: Role,
    pub machine: Option<String>,
    /// The participant of which this is a replica.
    pub participant: Option<String>,
    /// Counted from 0 among the sequencers, the mediators or one participant's replicas.
    pub replica: usize,
    /// Where a server is dialled, or a participant's API. A mediator has none.
    pub address: Option<String>,
    pub health: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Participant {
    pub name: String,
    /// A bundle lists only those of its own machine's participants.
    pub parties: Vec<String>,
}

/// The content of `cluster.toml`, and the folder that it is in.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Cluster {
    #[serde(skip)]
    pub(crate) dir: PathBuf,
    /// Marks a demo's cluster, which the next demo deletes.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(crate) disposable: bool,
    /// As in [`Consortium`].
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub for_tests: bool,
    /// Drawn by `init`, so that one cluster's folders are told from another's.
    #[serde(default)]
    pub(crate) id: String,
    /// Set in a bundle: the machine whose nodes are in this folder.
    pub this_machine: Option<String>,
    pub decision_timeout_ms: u32,
    #[serde(rename = "machine", default, skip_serializing_if = "Vec::is_empty")]
    pub machines: Vec<Machine>,
    /// Sequencers, then mediators, then participants, then object servers.
    #[serde(rename = "node")]
    pub nodes: Vec<Node>,
    #[serde(rename = "participant")]
    pub participants: Vec<Participant>,
    /// Earlier releases listed them here. They are read so that such a file still loads.
    #[serde(rename = "instrument", default, skip_serializing)]
    pub(crate) instruments: Vec<InstrumentPlan>,
}

impl Cluster {
    /// Writes nothing.
    pub(crate) fn of(consortium: &Consortium, dir: &Path, disposable: bool) -> Self {
        let participants = consortium.participants.iter();
        Self {
            dir: dir.to_owned(),
            disposable,
            for_tests: consortium.for_tests,
            id: format!("{:016x}", rand::random::<u64>()),
            this_machine: None,
            machines: consortium.machines.clone(),
            decision_timeout_ms: consortium.decision_timeout_ms,
            nodes: consortium.nodes(),
            participants: participants
                .map(|plan| Participant { name: plan.name.clone(), parties: plan.parties.clone() })
                .collect(),
            instruments: Vec::new(),
        }
    }

    /// Takes `cluster.toml`, or the folder that holds it.
    pub fn load(path: &Path) -> Result<Self, ClusterError> {
        let file = if path.is_file() { path.to_owned() } else { path.join(CLUSTER_FILE) };
        if !file.exists() {
            let message = format!(
                "there is no cluster at {}. Name a folder that `harbourline init` has made.",
                path.display()
            );
            return Err(ClusterError::new("NO_CLUSTER", message));
        }
        let mut dir = files::absolute(&file)?;
        dir.pop();
        Ok(Self { dir, ..files::read_toml(&file)? })
    }

    /// Writes `cluster.toml` in `folder`.
    pub(crate) fn save_in(&self, folder: &Path) -> Result<(), ClusterError> {
        let text = match &self.this_machine {
            Some(machine) => files::to_toml(&self.as_seen_on(machine)),
            None => files::to_toml(self),
        };
        files::replace(&folder.join(CLUSTER_FILE), &text?, Readers::Anyone)
    }

    fn as_seen_on(&self, machine: &str) -> Self {
        let this_machine = Some(machine.to_owned());
        let seen =
            self.with_parties_only_of(self.nodes.iter().filter(|it| it.machine == this_machine));
        Self { this_machine, ..seen }
    }

    /// Only participants and governors may know the directory, and a node's operator needs no name but its own.
    pub(crate) fn with_parties_only_of<'a>(
        &self,
        nodes: impl IntoIterator<Item = &'a Node>,
    ) -> Self {
        let hosts = BTreeSet::from_iter(nodes.into_iter().flat_map(|node| &node.participant));
        let listed = self.participants.iter().map(|it| match hosts.contains(&it.name) {
            true => it.clone(),
            false => Participant { name: it.name.clone(), parties: Vec::new() },
        });
        Self { participants: listed.collect(), ..self.clone() }
    }

    /// The same cluster, with the nodes and parties of `consortium`.
    pub(crate) fn as_in(&self, consortium: &Consortium) -> Self {
        let whole =
            Self { id: self.id.clone(), ..Self::of(consortium, &self.dir, self.disposable) };
        match &self.this_machine {
            Some(machine) => whole.as_seen_on(machine),
            None => whole,
        }
    }

    pub fn dir(&self) -> &Path {
        &self.dir
    }

    pub fn node(&self, name: &str) -> Result<&Node, ClusterError> {
        self.nodes.iter().find(|node| node.name == name).ok_or_else(|| {
            let message = format!("there is no node `{name}`. {CLUSTER_FILE} lists them all.");
            ClusterError::new("UNKNOWN_NODE", message)
        })
    }

    pub fn nodes_with(&self, role: Role) -> impl Iterator<Item = &Node> {
        self.nodes.iter().filter(move |node| node.role == role)
    }

    /// The nodes that this folder is for: all of them, unless they were dealt out to machines.
    pub fn nodes_here(&self) -> impl Iterator<Item = &Node> {
        self.nodes.iter().filter(|node| node.machine == self.this_machine)
    }

    /// A sequencer that gets a new host is given a machine of its own. If only the address of a shared one
    /// has changed, the others' files are still here, and they must not stop.
    pub(crate) fn former_neighbours(&self) -> impl Iterator<Item = &Node> {
        let is_its_own = |it: &Node| Some(&it.name) == self.this_machine.as_ref();
        let was_split_off = self.nodes_with(Role::Sequencer).any(is_its_own);
        let others = self.nodes.iter().filter(|it| it.machine != self.this_machine);
        // A sequencer may have been moved away, and must not run twice.
        let others = others.filter(|it| it.role != Role::Sequencer);
        others.filter(move |it| was_split_off && self.node_file(&it.name).exists())
    }

    pub fn bundle_dir(&self, machine: &str) -> PathBuf {
        self.dir.join("machines").join(machine)
    }

    pub fn founding_dir(&self) -> PathBuf {
        self.dir.join("founding")
    }

    pub fn replicas_of<'a>(&'a self, participant: &'a str) -> impl Iterator<Item = &'a Node> {
        self.nodes.iter().filter(move |node| node.participant.as_deref() == Some(participant))
    }

    pub fn host_of(&self, party: &str) -> Option<&Participant> {
        self.participants.iter().find(|host| host.parties.iter().any(|hosted| hosted == party))
    }

    pub fn node_dir(&self, node: &str) -> PathBuf {
        self.dir.join("nodes").join(node)
    }

    pub fn node_file(&self, node: &str) -> PathBuf {
        self.node_dir(node).join(NODE_FILE)
    }

    /// In its machine's bundle, if it has one. Only where `init` ran are all bundles at hand.
    pub(crate) fn node_dir_anywhere(&self, node: &Node) -> PathBuf {
        let home = node.machine.as_ref().map_or(self.dir.clone(), |it| self.bundle_dir(it));
        home.join("nodes").join(&node.name)
    }

    /// The node's data disk. Its keys, configuration and log are outside it.
    pub fn data_dir(&self, node: &str) -> PathBuf {
        self.node_dir(node).join("data")
    }

    pub fn log_file(&self, node: &str) -> PathBuf {
        self.node_dir(node).join("node.log")
    }

    pub(crate) fn pid_file(&self, node: &str) -> PathBuf {
        self.node_dir(node).join("node.pid")
    }

    pub fn objects_dir(&self) -> PathBuf {
        self.dir.join("objects")
    }

    /// A client profile that reads and acts for this party alone.
    pub fn party_profile(&self, party: &str) -> PathBuf {
        self.dir.join("clients").join(format!("{party}.toml"))
    }

    /// A client profile for all the parties of a participant, with an endpoint for each replica.
    /// It has a folder of its own, because a party may have the same name as a participant.
    pub fn participant_profile(&self, participant: &str) -> PathBuf {
        self.dir.join("clients").join("participants").join(format!("{participant}.toml"))
    }
}
