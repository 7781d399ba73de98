//! The one file that describes a consortium: its nodes, their addresses, parties and instruments.

mod checks;
mod endpoint;
mod fleet;
mod loopback;
mod machine;

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZero;
use std::path::Path;

use commit::Roster;
use ledger::{InstrumentKind, Party, Problem};
use sequencer::Retention;
use serde::{Deserialize, Serialize};
use shell::ObjectStoreConfig;
use stream::{MemberId, Quota};

pub(crate) use self::checks::check_quota;
pub use self::endpoint::{Address, Endpoint};
pub use self::fleet::Fleet;
pub(crate) use self::loopback::Loopback;
pub use self::machine::Machine;
use crate::{ClusterError, Node, Role, files};

const DEFAULT_DECISION_TIMEOUT_MS: u32 = Roster::DEFAULT_DECISION_TIMEOUT.as_millis() as u32;

/// `examples/consortium.toml` shows the format.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Consortium {
    /// Nothing of value depends on this ledger, so it may have an odd count of sequencers.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub for_tests: bool,
    /// How long a trade waits for a silent confirmer before it aborts.
    #[serde(default = "default_decision_timeout_ms")]
    pub decision_timeout_ms: u32,
    /// The participant that makes batches of the trades that may be netted. Without one, none are.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub netting_agent: Option<String>,
    /// For the archived log and backups. Without one, it is the cluster's `objects` folder.
    pub objects: Option<ObjectStoreConfig>,
    /// How often each participant that has anything new backs it up.
    #[serde(default = "default_backup_interval_ms")]
    pub backup_interval_ms: NonZero<u32>,
    /// For how long each participant keeps updates, and holdings as of past offsets.
    #[serde(default = "participant_node::Config::default_history_seconds")]
    pub history_seconds: NonZero<u32>,
    /// How often each participant has its peers compare the contracts that they share.
    #[serde(default = "participant_node::Config::default_reconcile_interval_ms")]
    pub reconcile_interval_ms: NonZero<u32>,
    /// No longer has any effect. It is read so that a file which names it still loads.
    #[serde(default, skip_serializing)]
    pub relay: bool,
    #[serde(default)]
    pub retention: Retention,
    /// How much each participant may put into the log.
    #[serde(default)]
    pub quota: Quota,
    /// By name, for the participants that have another.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub quotas: BTreeMap<String, Quota>,
    /// With any, `init` makes a bundle for each, and every node must name one.
    #[serde(rename = "machine", default, skip_serializing_if = "Vec::is_empty")]
    pub machines: Vec<Machine>,
    /// In place of `objects`. The first has the archive, and they take turns at the participants.
    #[serde(rename = "object_server", default, skip_serializing_if = "Vec::is_empty")]
    pub object_servers: Vec<ServerPlan>,
    /// Four or six. An older ledger, or one for tests, may have three or five.
    #[serde(rename = "sequencer")]
    pub sequencers: Vec<ServerPlan>,
    /// Two, or three for three sites.
    #[serde(rename = "mediator")]
    pub mediators: Vec<MediatorPlan>,
    #[serde(rename = "participant")]
    pub participants: Vec<ParticipantPlan>,
    #[serde(rename = "instrument", default)]
    pub instruments: Vec<InstrumentPlan>,
}

fn default_backup_interval_ms() -> NonZero<u32> {
    participant_node::BackupConfig::DEFAULT_INTERVAL_MS
}

fn default_decision_timeout_ms() -> u32 {
    DEFAULT_DECISION_TIMEOUT_MS
}

/// A sequencer replica, or an object server.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ServerPlan {
    /// Needed if the consortium lists machines.
    pub machine: Option<String>,
    /// Where other nodes dial it.
    pub address: Endpoint,
    pub health: Endpoint,
}

/// A mediator only dials out, so its health check is all that it serves.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MediatorPlan {
    /// Needed if the consortium lists machines.
    pub machine: Option<String>,
    pub health: Endpoint,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ParticipantPlan {
    pub name: String,
    pub parties: Vec<String>,
    /// One, or two for a participant that many depend on.
    pub replicas: Vec<ReplicaPlan>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReplicaPlan {
    /// Needed if the consortium lists machines.
    pub machine: Option<String>,
    pub api: Endpoint,
    pub health: Endpoint,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct InstrumentPlan {
    pub name: String,
    pub kind: InstrumentKind,
    /// A party.
    pub issuer: String,
    pub decimals: Option<ledger::Decimals>,
    pub isin: Option<ledger::Isin>,
}

/// A participant that has no addresses yet.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LocalParticipant {
    pub name: String,
    pub parties: Vec<String>,
    pub replicas: usize,
}

impl LocalParticipant {
    /// With one replica.
    pub fn new(name: &str, parties: &[&str]) -> Self {
        let parties = parties.iter().map(|party| (*party).to_owned()).collect();
        Self { name: name.to_owned(), parties, replicas: 1 }
    }
}

impl ParticipantPlan {
    pub(crate) fn parsed_parties(&self) -> Result<Vec<Party>, Problem> {
        self.parties.iter().map(|party| party.parse()).collect()
    }
}

impl ReplicaPlan {
    pub(crate) fn local(loopback: &mut Loopback) -> Result<Self, ClusterError> {
        Ok(Self { machine: None, api: loopback.take()?, health: loopback.take()? })
    }
}

impl InstrumentPlan {
    pub fn new(name: &str, kind: InstrumentKind, issuer: &str) -> Self {
        Self { name: name.to_owned(), kind, issuer: issuer.to_owned(), decimals: None, isin: None }
    }
}

impl Consortium {
    /// The fewest that survive a machine which is put back to a snapshot of its memory.
    pub const DEFAULT_SEQUENCERS: usize = 4;

    pub fn load(path: &Path) -> Result<Self, ClusterError> {
        let consortium: Self = files::read_toml(path)?;
        consortium.checked().map_err(|error| ClusterError {
            message: format!("{}: {}", path.display(), error.message),
            ..error
        })
    }

    /// One at each of three sites, so that the leader always has one beside it.
    const MAX_MEDIATORS: usize = 3;

    /// A consortium on this machine, at loopback addresses that no other cluster has.
    /// With an odd count of sequencers, it is one for tests.
    pub fn local(
        sequencers: usize,
        participants: impl IntoIterator<Item = LocalParticipant>,
        instruments: impl IntoIterator<Item = InstrumentPlan>,
    ) -> Result<Self, ClusterError> {
        let mut loopback = Loopback::draw();
        let (for_tests, instruments) = (sequencers % 2 == 1, Vec::from_iter(instruments));
        let mut consortium = Self { for_tests, instruments, ..Self::empty() };
        for _ in 0..sequencers {
            let (address, health) = (loopback.take()?, loopback.take()?);
            consortium.sequencers.push(ServerPlan { machine: None, address, health });
        }
        for _ in 0..2 {
            consortium.mediators.push(MediatorPlan { machine: None, health: loopback.take()? });
        }
        for LocalParticipant { name, parties, replicas } in participants {
            let replicas = (0..replicas)
                .map(|_| ReplicaPlan::local(&mut loopback))
                .collect::<Result<_, ClusterError>>()?;
            consortium.participants.push(ParticipantPlan { name, parties, replicas });
        }
        consortium.checked()
    }

    /// Gives a local consortium a mediator for each of so many sites, as far as it may have them.
    pub fn add_local_mediators(&mut self, sites: usize) -> Result<(), ClusterError> {
        for _ in self.mediators.len()..sites.min(Self::MAX_MEDIATORS) {
            self.mediators.push(MediatorPlan { machine: None, health: Loopback::draw().take()? });
        }
        Ok(())
    }

    pub(crate) fn empty() -> Self {
        Self {
            for_tests: false,
            decision_timeout_ms: DEFAULT_DECISION_TIMEOUT_MS,
            netting_agent: None,
            objects: None,
            backup_interval_ms: default_backup_interval_ms(),
            history_seconds: participant_node::Config::default_history_seconds(),
            reconcile_interval_ms: participant_node::Config::default_reconcile_interval_ms(),
            relay: false,
            retention: Retention::default(),
            quota: Quota::default(),
            quotas: BTreeMap::new(),
            machines: Vec::new(),
            object_servers: Vec::new(),
            sequencers: Vec::new(),
            mediators: Vec::new(),
            participants: Vec::new(),
            instruments: Vec::new(),
        }
    }

    /// Sequencers, then mediators, then participants, then object servers.
    pub(crate) fn nodes(&self) -> Vec<Node> {
        let server = |role: Role| {
            move |(replica, plan): (usize, &ServerPlan)| Node {
                name: format!("{role}-{replica}"),
                role,
                machine: plan.machine.clone(),
                participant: None,
                replica,
                address: Some(plan.address.advertised.to_string()),
                health: plan.health.advertised.to_string(),
            }
        };
        let sequencers = self.sequencers.iter().enumerate().map(server(Role::Sequencer));
        let object_servers = self.object_servers.iter().enumerate().map(server(Role::Objects));
        let mediators = self.mediators.iter().enumerate().map(|(replica, plan)| Node {
            name: format!("mediator-{replica}"),
            role: Role::Mediator,
            machine: plan.machine.clone(),
            participant: None,
            replica,
            address: None,
            health: plan.health.advertised.to_string(),
        });
        let participants = self.participants.iter().flat_map(|participant| {
            participant.replicas.iter().enumerate().map(|(replica, plan)| Node {
                name: match replica {
                    0 => participant.name.clone(),
                    _ => format!("{}-{replica}", participant.name),
                },
                role: Role::Participant,
                machine: plan.machine.clone(),
                participant: Some(participant.name.clone()),
                replica,
                address: Some(plan.api.advertised.to_string()),
                health: plan.health.advertised.to_string(),
            })
        });
        sequencers.chain(mediators).chain(participants).chain(object_servers).collect()
    }

    /// As governance's records have it. Only the log lists the instruments, of which there may be millions.
    pub(crate) fn without_instruments(self) -> Self {
        Self { instruments: Vec::new(), ..self }
    }

    /// Each party is given with its host, which keeps those that it has already.
    pub(crate) fn add_parties<'a>(
        &mut self,
        new: impl IntoIterator<Item = (&'a Party, &'a String)>,
    ) {
        let mut by_host = BTreeMap::<_, BTreeSet<_>>::new();
        for (party, host) in new {
            by_host.entry(host).or_default().insert(party.to_string());
        }
        for plan in &mut self.participants {
            let mut new = by_host.remove(&plan.name).unwrap_or_default();
            plan.parties.iter().for_each(|hosted| _ = new.remove(hosted));
            plan.parties.extend(new);
        }
    }

    pub(crate) fn quota_of(&self, participant: &str) -> Result<Quota, ClusterError> {
        let quota = self.quotas.get(participant).copied().unwrap_or(self.quota);
        check_quota(participant, quota).map(|()| quota)
    }

    pub(crate) fn sequencer_addresses(&self) -> Vec<String> {
        self.sequencers.iter().map(|plan| plan.address.advertised.to_string()).collect()
    }

    /// Which has a participant's backups, or without a `member`, the archive.
    pub(crate) fn object_server_of(&self, member: Option<MemberId>) -> Option<usize> {
        let turn = member.map_or(0, |id| 1 + usize::from(id.0 - MemberId::FIRST_PARTICIPANT.0));
        turn.checked_rem(self.object_servers.len())
    }
}
