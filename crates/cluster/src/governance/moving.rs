//! Moving a sequencer replica. Members hear of it from the registry, and its peers from itself.

use std::path::{Path, PathBuf};
use std::time::Instant;

use base::version::{Protocol, Version};
use seal::Change;
use shell::tls::Tls;
use shell::{Health, Identity};

use super::rekeying::HANDSHAKE_PATIENCE;
use super::{Approve, Credentials, Governance, Made, Motion, PATIENCE, Paperwork, records_of};
use crate::files::Readers;
use crate::governed::Governed;
use crate::layout::{CLUSTER_FILE, CONSORTIUM_FILE, NODE_FILE};
use crate::processes::POLL_INTERVAL;
use crate::{
    Cluster, ClusterError, Consortium, Endpoint, Node, NodeFile, Role, ServerPlan, bundle, files,
};

/// What became of a replica that the halted log was waiting for.
pub enum Relocated {
    /// It runs at its new address, where this cluster has it.
    Started(Cluster),
    /// This folder must be laid over its bundle, on its new machine.
    ToCopy(PathBuf),
}

/// The first half of a move, for when the log is halted and the replica does not answer. `None` if
/// that is not so. The registry cannot change until the replica runs, so its own file goes first.
///
/// That vouches for no disk, and takes no approval. An address gives no authority, and the replica goes
/// through the restart rule as it would at the old one. If another has restarted too, the leader then
/// needs a witness for its log.
pub async fn relocate_missing_sequencer(
    binary: &Path,
    cluster: &Cluster,
    folder: &Path,
    name: &str,
    (address, health): (Endpoint, Option<Endpoint>),
) -> Result<Option<Relocated>, ClusterError> {
    let node = sequencer(cluster, name)?;
    let others = readiness(cluster, |it| it != name).await;
    if others.contains(&Some(true)) || shell::health::probe(&node.health).await.is_ok() {
        return Ok(None);
    }
    let tls = Tls::load(&Credentials::load(cluster, folder)?.tls)?;
    let is_halted = others.contains(&Some(false))
        || (node.machine.is_some() && are_all_gone(cluster, &tls).await);
    if !is_halted {
        return Ok(None);
    }
    let records = records_of(cluster, folder).join(CONSORTIUM_FILE);
    let mut next: Consortium = files::read_toml(&records)?;
    next.sequencers[node.replica] = moved(&next, node, address, health)?;
    let next = next.checked()?;
    let path = cluster.node_dir_anywhere(node).join(NODE_FILE);
    let mut file = NodeFile::load(&path)?;
    let place = place_of(node, &next);
    place.apply_to(&mut file)?;
    file.save(&path)?;

    let cluster = note_place(cluster, name, &next, &records)?;
    let settings = (&place, protocol_as_reported(&cluster).await);
    let offset = bundle::next_update(&cluster)?;
    if let Some(update) = bundle::write_update_with(&cluster, node, settings, Vec::new(), offset)? {
        return Ok(Some(Relocated::ToCopy(update)));
    }
    crate::restart(binary, &cluster, name).await?;
    let deadline = Instant::now() + PATIENCE;
    while readiness(&cluster, |_| true).await.contains(&Some(false)) && Instant::now() < deadline {
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    Ok(Some(Relocated::Started(cluster)))
}

/// The next move and `resume-log` must find the replica, and either may come before it is announced.
/// The records may be a spare copy that is out of date, so nothing else in the cluster's file follows them.
fn note_place(
    cluster: &Cluster,
    name: &str,
    next: &Consortium,
    records: &Path,
) -> Result<Cluster, ClusterError> {
    let (moved, mut cluster) = (cluster.as_in(next).node(name)?.clone(), cluster.clone());
    cluster.nodes.iter_mut().filter(|it| it.name == name).for_each(|it| it.clone_from(&moved));
    files::replace(&cluster.dir().join(CLUSTER_FILE), &files::to_toml(&cluster)?, Readers::Anyone)?;
    files::replace(records, &files::to_toml(next)?, Readers::Anyone)?;
    Ok(cluster)
}

/// Of the sequencers with these names: whether each is ready, if it answers.
async fn readiness(cluster: &Cluster, is_wanted: impl Fn(&str) -> bool) -> Vec<Option<bool>> {
    let mut found = Vec::new();
    for node in cluster.nodes_with(Role::Sequencer).filter(|it| is_wanted(&it.name)) {
        found.push(shell::health::probe(&node.health).await.ok().map(|health| health.ready));
    }
    found
}

/// Silent health ports do not show that, since a governor need not reach those.
async fn are_all_gone(cluster: &Cluster, tls: &Tls) -> bool {
    for (replica, address) in (0..).zip(super::sequencer_addresses(cluster)) {
        if answers_at(tls, Identity::Sequencer(replica), &address).await {
            return false;
        }
    }
    true
}

async fn answers_at(tls: &Tls, replica: Identity, address: &str) -> bool {
    let dialled = tokio::time::timeout(HANDSHAKE_PATIENCE, tls.connect(address, replica)).await;
    matches!(dialled, Ok(Ok(_)))
}

fn sequencer<'a>(cluster: &'a Cluster, name: &str) -> Result<&'a Node, ClusterError> {
    let message = || format!("{name} is no sequencer. Name one, such as sequencer-0.");
    let node = Some(cluster.node(name)?).filter(|node| node.role == Role::Sequencer);
    node.ok_or_else(|| ClusterError::config(message()))
}

/// Unless it is given a new place, a health port on the replica's host goes with the replica.
fn moved(
    now: &Consortium,
    node: &Node,
    address: Endpoint,
    health: Option<Endpoint>,
) -> Result<ServerPlan, ClusterError> {
    let old = now.sequencers[node.replica].clone();
    let health = health.or_else(|| old.health.moved_with(&old.address, &address)).ok_or_else(|| {
        ClusterError::config(format!(
            "{} has its health port at {}, which its new machine may not have. Give --health-port.",
            node.name, old.health.advertised
        ))
    })?;
    Ok(ServerPlan { address, health, ..old })
}

impl Cluster {
    /// A replica that was moved while the log was halted may lead before its address is announced. So whoever announces it
    /// looks for the replica there, if that is where its key answers.
    pub async fn find_moved_sequencer(
        mut self,
        folder: &Path,
        name: &str,
        address: &str,
    ) -> Result<Self, ClusterError> {
        let replica = Identity::Sequencer(sequencer(&self, name)?.replica as u8);
        let tls = Tls::load(&Credentials::load(&self, folder)?.tls)?;
        if answers_at(&tls, replica, address).await
            && let Some(node) = self.nodes.iter_mut().find(|it| it.name == name)
        {
            node.address = Some(address.to_owned());
        }
        Ok(self)
    }
}

/// Where `next` has the replica.
fn place_of(node: &Node, next: &Consortium) -> Governed {
    let ServerPlan { address, health, .. } = &next.sequencers[node.replica];
    Governed::Place {
        health: health.listen.to_string(),
        listen: address.listen.to_string(),
        moved_to: address.advertised.to_string(),
        replicas: next.sequencer_addresses(),
    }
}

/// For when the log cannot be read. A replica names the protocol only if it has caught up since it started.
async fn protocol_as_reported(cluster: &Cluster) -> Protocol {
    let mut newest = Protocol::OLDEST;
    for node in cluster.nodes_with(Role::Sequencer) {
        if let Ok(Health { protocol_version: Some(it), .. }) =
            shell::health::probe(&node.health).await
        {
            newest = newest.max(Protocol::of(Version(it)));
        }
    }
    newest
}

impl Governance {
    /// The replica goes on at its old address until it is started again. Nodes try both meanwhile.
    pub fn move_sequencer(
        &self,
        name: &str,
        address: Endpoint,
        health: Option<Endpoint>,
    ) -> Result<Motion, ClusterError> {
        let node = sequencer(&self.cluster, name)?;
        let plan = moved(&self.consortium()?, node, address, health)?;
        let (replica, address) = (node.replica as u8, plan.address.advertised.to_string());
        let change = Change::MoveSequencer { replica, address };
        Ok(Motion { change, paperwork: Some(Paperwork::Sequencer(plan)) })
    }

    pub(super) async fn enact_move(
        &mut self,
        change: &Change,
        replica: u8,
        plan: ServerPlan,
        approve: Approve<'_>,
    ) -> Result<Made, ClusterError> {
        let node = self.cluster.node(&format!("sequencer-{replica}"))?.clone();
        let (own_file, mut next) = (self.node_file(&node.name)?, self.consortium()?);
        next.sequencers[node.replica] = plan.clone();
        let (next, address) = (next.checked()?, plan.address.advertised.to_string());
        self.check_is_latest(&next)?;
        self.check_can_be_spared(&node).await?;
        let (made, place) = (self.make(change, approve).await?, place_of(&node, &next));

        // A node that starts has to find one replica by its file, before it can read of the others.
        let files = self
            .cluster
            .nodes
            .iter()
            .map(|node| self.cluster.node_dir_anywhere(node).join(NODE_FILE));
        for path in files.filter(|path| path.exists()) {
            let mut file = NodeFile::load(&path)?;
            if let Some(listed) = file.role.sequencers().and_then(|it| it.get_mut(node.replica)) {
                listed.clone_from(&address);
            }
            if path == own_file {
                place.apply_to(&mut file)?;
            }
            file.save(&path)?;
        }
        self.record(&next)?;
        node.machine.iter().try_for_each(|machine| bundle::refresh(&self.cluster, machine))?;
        let settings = (&place, self.governor.roster().protocol());
        let update =
            bundle::write_update_with(&self.cluster, &node, settings, Vec::new(), made.offset)?;
        let updates = update.map(|it| (node.name.clone(), it)).into_iter().collect();
        Ok(Made { to_start: vec![node.name], updates, ..made })
    }

    /// The move takes a ready replica away for a while, which may halt the log unless the others are ready.
    /// One that is down already can only come back.
    async fn check_can_be_spared(&self, node: &Node) -> Result<(), ClusterError> {
        let is_ready =
            async |it: &Node| shell::health::probe(&it.health).await.is_ok_and(|it| it.ready);
        if !is_ready(node).await {
            return Ok(());
        }
        for other in self.cluster.nodes_with(Role::Sequencer).filter(|it| it.name != node.name) {
            if !is_ready(other).await {
                let message = format!(
                    "{} is not ready. Move a running replica only while the others are.",
                    other.name
                );
                return Err(ClusterError::new("NOT_READY", message).retryable());
            }
        }
        Ok(())
    }
}
