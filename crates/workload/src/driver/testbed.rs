//! The cluster that a trace is replayed against, seen as processes rather than through its API.

use std::collections::BTreeMap;
use std::num::NonZero;
use std::path::Path;
use std::time::{Duration, Instant};

use cluster::{
    Cluster, ClusterError, Consortium, InstrumentPlan, LocalParticipant, Node, Role, Supervisor,
};
use futures::future::join_all;
use parking_lot::Mutex;
use rustc_hash::FxHashSet;
use shell::{Health, health};

use super::ReplayError;
use super::sites::{self, Sites};
use super::usage::Usage;
use crate::audit::Auditor;
use crate::trace::{InstrumentKind, Trace, World};

const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// A node on another machine that dies takes up to this much of its time to the grave.
const METER_INTERVAL: Duration = Duration::from_secs(2);
/// A node may take as long as it needs to catch up, but not to stand still.
pub const STALL_PATIENCE: Duration = Duration::from_secs(60);

/// A place in [`Cluster::nodes`].
pub type NodeIndex = usize;

/// A cluster on this machine with the members, parties and instruments of a trace, and the quotas that it needs.
pub fn consortium(trace: &Trace, sequencers: usize) -> Result<Consortium, ReplayError> {
    let (world, quotas) = (&trace.world, super::quotas::needed_by(trace));
    let mut participants: Vec<_> = (world.participants().iter())
        .map(|participant| LocalParticipant {
            name: participant.name.clone(),
            parties: Vec::new(),
            replicas: participant.replicas.into(),
        })
        .collect();
    for party in world.parties() {
        participants[party.participant.index()].parties.push(party.name.clone());
    }
    let instruments = world.instruments().iter().map(|instrument| {
        let kind = match instrument.kind {
            InstrumentKind::Cash => cluster::InstrumentKind::Cash,
            InstrumentKind::Bond => cluster::InstrumentKind::Bond,
            InstrumentKind::Fund => cluster::InstrumentKind::Fund,
            InstrumentKind::Equity => cluster::InstrumentKind::Equity,
        };
        InstrumentPlan::new(&instrument.name, kind, &world[instrument.issuer].name)
    });
    let netting_agent = world.netting_agent.map(|it| world[it].name.clone());
    Ok(Consortium {
        netting_agent,
        quotas,
        ..Consortium::local(sequencers, participants, instruments)?
    })
}

pub struct Testbed {
    pub cluster: Cluster,
    /// Those that the driver has named. It is `None` if the cluster is somebody else's.
    pub quotas: Option<BTreeMap<String, cluster::Quota>>,
    /// Is shown whatever the nodes show the driver.
    pub auditor: Option<Auditor>,
    /// Each node's site. This is empty unless the driver has laid the cluster out in sites.
    sites: Vec<u8>,
    round_trip_between_sites: Duration,
    keeper: Keeper,
    usage: Mutex<Vec<Usage>>,
}

enum Keeper {
    /// The nodes end when this is dropped.
    Driver(Box<Supervisor>),
    SomebodyElse,
}

impl Testbed {
    /// Makes a cluster in `dir`, and does not start it yet.
    pub fn init(
        trace: &Trace,
        sequencers: usize,
        history_seconds: Option<NonZero<u32>>,
        sites: Option<Sites>,
        dir: &Path,
        binary: &Path,
    ) -> Result<Self, ReplayError> {
        let mut consortium = consortium(trace, sequencers)?;
        consortium.history_seconds = history_seconds.unwrap_or(consortium.history_seconds);
        consortium.add_local_mediators(sites.map_or(1, |it| it.count.get().into()))?;
        let cluster = cluster::init(&consortium, dir)?;
        let keeper = Keeper::Driver(Box::new(Supervisor::new(binary, cluster.clone())));
        let mut testbed = Self { quotas: Some(consortium.quotas), ..Self::new(cluster, keeper) };
        if let Some(sites) = sites {
            testbed.sites = sites.deal(&testbed.cluster);
            testbed.round_trip_between_sites = sites.round_trip;
            sites::prefer_near_sequencers(&testbed.cluster, &testbed.sites)?;
        }
        Ok(testbed)
    }

    /// Takes a cluster that is running already, and adds to `world` all else that it has.
    pub async fn borrow(world: &mut World, file: &Path) -> Result<Self, ReplayError> {
        let cluster = Cluster::load(file)?;
        let misfit = |lack: String| {
            let message = format!(
                "the cluster has no {lack}. Make one that fits with `harbourline consortium TRACE`."
            );
            Err(ReplayError::new("CLUSTER_DOES_NOT_FIT", message))
        };
        lack(&cluster, world).map_or(Ok(()), misfit)?;
        let statuses = cluster::status(&cluster).await?;
        if let Some(silent) = statuses.iter().find(|status| status.health.is_none()) {
            let message = format!(
                "{} does not answer at {}. Start the cluster with `harbourline up` or `run`.",
                silent.node.name, silent.node.health
            );
            return Err(ReplayError { retryable: true, ..ReplayError::new("NOT_READY", message) });
        }
        let registry = super::earlier::registry_of(&cluster).await?;
        unlisted(&registry, world).map_or(Ok(()), misfit)?;
        super::earlier::widen(world, &cluster, &registry);
        Ok(Self::new(cluster, Keeper::SomebodyElse))
    }

    fn new(cluster: Cluster, keeper: Keeper) -> Self {
        let usage = Mutex::new(vec![Usage::default(); cluster.nodes.len()]);
        let (sites, round_trip_between_sites) = Default::default();
        Self {
            cluster,
            quotas: None,
            auditor: None,
            sites,
            round_trip_between_sites,
            keeper,
            usage,
        }
    }

    /// `None` if the cluster is somebody else's.
    pub fn supervisor(&self) -> Option<&Supervisor> {
        match &self.keeper {
            Keeper::Driver(supervisor) => Some(supervisor),
            Keeper::SomebodyElse => None,
        }
    }

    /// Why one of the driver's nodes has ended without being told to, if one has.
    pub fn crash(&self) -> Option<ClusterError> {
        self.supervisor()?.check().err()
    }

    pub fn name(&self, node: NodeIndex) -> &str {
        &self.cluster.nodes[node].name
    }

    pub fn select(&self, wanted: impl Fn(&Node) -> bool) -> Vec<NodeIndex> {
        (0..self.cluster.nodes.len()).filter(|&node| wanted(&self.cluster.nodes[node])).collect()
    }

    pub fn with_role(&self, role: Role) -> Vec<NodeIndex> {
        self.select(|node| node.role == role)
    }

    pub fn site_of(&self, node: NodeIndex) -> Option<u8> {
        self.sites.get(node).copied()
    }

    pub fn at_site(&self, site: u8) -> Vec<NodeIndex> {
        (0..self.sites.len()).filter(|&node| self.sites[node] == site).collect()
    }

    /// Names the participants that have no replica outside these nodes.
    pub fn participants_within(&self, nodes: &[NodeIndex]) -> Vec<String> {
        let is_within = |replica: &Node| nodes.iter().any(|&node| self.name(node) == replica.name);
        let names = self.cluster.participants.iter().map(|participant| &participant.name);
        names.filter(|name| self.cluster.replicas_of(name).all(is_within)).cloned().collect()
    }

    /// How long bytes are to take from one node to the other, for the distance between their sites.
    pub fn latency(&self, from: NodeIndex, to: NodeIndex) -> Duration {
        let is_near = self.site_of(from) == self.site_of(to);
        if is_near { Duration::ZERO } else { self.round_trip_between_sites / 2 }
    }

    pub fn pid(&self, node: NodeIndex) -> Option<u32> {
        match &self.keeper {
            Keeper::Driver(supervisor) => supervisor.pid(self.name(node)),
            // It may have been restarted, and its old id may be another program's.
            Keeper::SomebodyElse => cluster::pid(&self.cluster, self.name(node)).ok()?,
        }
    }

    pub fn sample_usage(&self, node: NodeIndex) -> Usage {
        let usage = &mut self.usage.lock()[node];
        match self.supervisor().map(|_| self.pid(node)) {
            Some(Some(pid)) => usage.sample(pid),
            Some(None) => usage.rss_kib = 0,
            // It says for itself, since it may be on another machine, or have been restarted.
            None => {}
        }
        *usage
    }

    /// Asks somebody else's nodes what they have spent. One that is silent keeps its last word.
    pub async fn ask_for_usage(&self) {
        let Keeper::SomebodyElse = &self.keeper else { return };
        let ask = async |node: NodeIndex| {
            if let Some(usage) = self.health(node).await.and_then(|health| health.usage) {
                self.usage.lock()[node].note(usage);
            }
        };
        join_all((0..self.cluster.nodes.len()).map(ask)).await;
    }

    /// Keeps [asking](Self::ask_for_usage) until `work` is done.
    pub async fn metered<T>(&self, work: impl Future<Output = T>) -> T {
        let meter = async {
            loop {
                tokio::time::sleep(METER_INTERVAL).await;
                self.ask_for_usage().await;
            }
        };
        tokio::select! {
            done = work => done,
            never = meter => never,
        }
    }

    pub async fn health(&self, node: NodeIndex) -> Option<Health> {
        let health = health::probe(&self.cluster.nodes[node].health).await.ok()?;
        self.auditor.iter().for_each(|auditor| auditor.health(self.name(node), &health));
        Some(health)
    }

    /// Call this before a process ends, as its memory goes with it.
    pub async fn audit_memory(&self, nodes: &[NodeIndex]) {
        let Some(auditor) = &self.auditor else { return };
        let running = nodes.iter().filter_map(|&node| Some((self.name(node), self.pid(node)?)));
        join_all(running.map(|(name, pid)| auditor.memory(name, pid))).await;
    }

    /// The size of the log, from the replica that knows of most.
    pub async fn sequenced_bytes(&self) -> Option<u64> {
        let probes = self.with_role(Role::Sequencer).into_iter().map(|node| self.health(node));
        join_all(probes).await.into_iter().flatten().map(|health| health.sequenced_bytes).max()
    }

    /// Waits until the node is ready and has read past `offset`, or says why it never will.
    pub async fn catch_up(&self, node: NodeIndex, offset: u64) -> Result<(), String> {
        let (name, mut reached, mut moved_at) = (self.name(node), 0, Instant::now());
        loop {
            let health = self.health(node).await.unwrap_or(Health::waiting("its health check"));
            let reads_log = self.cluster.nodes[node].role != Role::Objects;
            if health.ready && (health.offset > offset || !reads_log) {
                return Ok(());
            }
            if health.offset.min(offset) > reached {
                (reached, moved_at) = (health.offset.min(offset), Instant::now());
            }
            if let Some(crash) = self.crash() {
                return Err(crash.message);
            }
            if moved_at.elapsed() > STALL_PATIENCE {
                let cause = health.waiting_for.as_deref().unwrap_or("the log");
                return Err(format!("{name} has stood still at {reached}, waiting for {cause}."));
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// As [`Self::catch_up`], for every node.
    pub async fn all_catch_up(&self, offset: u64) -> Result<(), String> {
        let nodes = (0..self.cluster.nodes.len()).map(|node| self.catch_up(node, offset));
        join_all(nodes).await.into_iter().collect()
    }
}

/// The first thing that a trace needs and a cluster does not have.
fn lack(cluster: &Cluster, world: &World) -> Option<String> {
    let participants = world.participants().iter().filter_map(|participant| {
        let (name, replicas) = (&participant.name, usize::from(participant.replicas));
        (cluster.replicas_of(name).count() < replicas)
            .then(|| format!("participant `{name}` with {replicas} replica(s)"))
    });
    let hosted: FxHashSet<_> = (cluster.participants.iter())
        .flat_map(|host| host.parties.iter().map(move |party| (party, &host.name)))
        .collect();
    let parties = world.parties().iter().filter_map(|party| {
        let (name, host) = (&party.name, &world[party.participant].name);
        (!hosted.contains(&(name, host))).then(|| format!("party `{name}` at `{host}`"))
    });
    participants.chain(parties).next()
}

/// The first instrument that a trace needs and a registry does not have.
fn unlisted(registry: &client::Registry, world: &World) -> Option<String> {
    world.instruments().iter().find_map(|instrument| {
        let (name, issuer) = (&instrument.name, &world[instrument.issuer].name);
        let listed = name.parse().and_then(|name| registry.directory.issuer(&name));
        (!listed.is_ok_and(|listed| listed.as_str() == issuer))
            .then(|| format!("instrument `{name}` issued by `{issuer}`"))
    })
}
