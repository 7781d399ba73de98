//! Moving a sequencer replica. Members hear of it from the registry, and its peers from itself.

use std::path::{Path, PathBuf};
use std::time::Instant;

use seal::Change;
use shell::Identity;
use shell::tls::Tls;

use super::rekeying::HANDSHAKE_PATIENCE;
use super::{Approve, Credentials, Governance, Made, Motion, PATIENCE, Paperwork, records_of};
use crate::files::{Existing, Readers};
use crate::governed::Governed;
use crate::layout::{CLUSTER_FILE, CONSORTIUM_FILE, NODE_FILE};
use crate::processes::POLL_INTERVAL;
use crate::{
    Address, Cluster, ClusterError, Consortium, Endpoint, Machine, Node, NodeFile, Role,
    ServerPlan, bundle, files,
};

/// Where a replica is to go.
#[derive(Clone)]
pub struct Destination {
    pub address: Endpoint,
    pub health: Option<Endpoint>,
    pub machine: Option<String>,
}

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
    to: Destination,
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
    let now: Consortium = files::read_toml(&records)?;
    let next = with_plan(&now, node, moved(&now, node, to)?)?;
    let path = cluster.node_dir_anywhere(node).join(NODE_FILE);
    let mut file = NodeFile::load(&path)?;
    let place = place_of(node, &next);
    place.apply_to(&mut file)?;
    file.save(&path)?;

    copy_to_its_bundle(node, &cluster.as_in(&next))?;
    let cluster = note_place(cluster, name, &next, &records)?;
    leave_bundle(node, &cluster)?;
    let node = cluster.node(name)?;
    let offset = bundle::next_update(&cluster)?;
    if let Some(update) = bundle::write_update_with(&cluster, node, &place, &[], offset)? {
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
    Destination { address, health, machine }: Destination,
) -> Result<ServerPlan, ClusterError> {
    let old = now.sequencers[node.replica].clone();
    let health = health.or_else(|| old.health.moved_with(&old.address, &address)).ok_or_else(|| {
        ClusterError::config(format!(
            "{} has its health port at {}, which its new machine may not have. Give --health-port.",
            node.name, old.health.advertised
        ))
    })?;
    let host = address.advertised.host();
    let machine = match (machine, old.machine) {
        (Some(_), None) => {
            return Err(ClusterError::config(
                "this cluster lists no machines. Leave --machine out.",
            ));
        }
        (None, Some(own)) if host != old.address.advertised.host() => {
            Some(machine_at(now, node, own, host)?)
        }
        (named, own) => named.or(own),
    };
    Ok(ServerPlan { machine, address, health })
}

/// A replica takes its `own` machine along to another host only if no other node is on either.
fn machine_at(
    now: &Consortium,
    node: &Node,
    own: String,
    host: &str,
) -> Result<String, ClusterError> {
    let others = Vec::from_iter(now.nodes().into_iter().filter(|it| it.name != node.name));
    let is_free = |name: &String| others.iter().all(|it| it.machine.as_ref() != Some(name));
    let is_there = |it: &&Node| {
        let address = it.address.as_ref().unwrap_or(&it.health);
        address.parse::<Address>().is_ok_and(|it| it.host() == host)
    };
    // A machine's own address stays as it was when its sequencer takes it along, so its nodes' count first.
    let listed = now.machines.iter().filter(|it| it.address.eq_ignore_ascii_case(host));
    let found = (others.iter().find(is_there).and_then(|it| it.machine.as_ref()))
        .or(Some(&own).filter(|it| is_free(it)))
        .or(listed.map(|it| &it.name).find(|it| **it == own || is_free(it)))
        .or(Some(&node.name).filter(|it| is_free(it)));
    found.cloned().ok_or_else(|| {
        ClusterError::config(format!("no machine is known at {host}. Name it with --machine."))
    })
}

/// A machine that `now` lacks is taken to be in the site that the replica leaves.
fn with_plan(now: &Consortium, node: &Node, plan: ServerPlan) -> Result<Consortium, ClusterError> {
    let named =
        |name: &Option<String>| now.machines.iter().find(|it| Some(&it.name) == name.as_ref());
    let mut next = now.clone();
    if let (Some(name), None) = (&plan.machine, named(&plan.machine))
        && let Some(Machine { site, .. }) = named(&now.sequencers[node.replica].machine)
    {
        let (name, address) = (name.clone(), plan.address.advertised.host().to_owned());
        next.machines.push(Machine { name, address, site: site.clone(), listen: None });
    }
    next.sequencers[node.replica] = plan;
    next.checked()
}

/// Before the move is recorded, so that a command which is cut short finds the files in either place.
fn copy_to_its_bundle(before: &Node, next: &Cluster) -> Result<(), ClusterError> {
    let (from, to) =
        (next.node_dir_anywhere(before), next.node_dir_anywhere(next.node(&before.name)?));
    if from != to {
        files::create_folder(&to.with_file_name(""))?;
        files::copy_tree(&from, &to, Existing::Replace)?;
        files::sync_trees(&[to])?;
    }
    Ok(())
}

/// After it is recorded. If the replica has changed its machine, this returns the old one.
///
/// The repeat of a command that was cut short finds the new machine in the cluster's file. So it asks the bundles too.
fn leave_bundle(before: &Node, cluster: &Cluster) -> Result<Option<String>, ClusterError> {
    let machines = before.machine.as_ref().zip(cluster.node(&before.name)?.machine.as_ref());
    let Some((old, new)) = machines else { return Ok(None) };
    bundle::refresh(cluster, new)?;
    let mut left = bundle::machines_running(cluster, &before.name)?;
    left.push(old.clone());
    left.retain(|it| it != new);
    left.dedup();
    left.iter().try_for_each(|it| bundle::refresh(cluster, it))?;
    Ok(left.pop())
}

fn what_is_left_to_do(node: &Node, old: &str, cluster: &Cluster) -> String {
    let (name, new) = (&node.name, node.machine.as_deref().unwrap_or_default());
    format!(
        "{name} has left the machine {old}. Move nodes/{name} from the bundle there to that on {new}, \
         and copy {} over the first. If it has only a new address, give the command again with --machine {old}.",
        cluster.bundle_dir(old).join(CLUSTER_FILE).display()
    )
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

impl Governance {
    /// The replica goes on at its old address until it is started again. Nodes try both meanwhile.
    pub fn move_sequencer(&self, name: &str, to: Destination) -> Result<Motion, ClusterError> {
        let node = sequencer(&self.cluster, name)?;
        let plan = moved(&self.consortium()?, node, to)?;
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
        let (own_file, address) =
            (self.node_file(&node.name)?, plan.address.advertised.to_string());
        let recorded = self.consortium()?;
        let next = with_plan(&recorded, &node, plan)?;
        self.check_is_latest(&next)?;
        let tls = Tls::load(&self.credentials.tls)?;
        let has_arrived = recorded.sequencers[node.replica] == next.sequencers[node.replica]
            && answers_at(&tls, Identity::Sequencer(replica), &address).await;
        let to_start = match self.check_can_be_spared(&node).await {
            Ok(()) => vec![node.name.clone()],
            // It was moved during a halt, so only the announcement is left, and it can keep running.
            Err(_) if has_arrived => Vec::new(),
            Err(error) => return Err(error),
        };
        let (made, place) = (self.make(change, approve).await?, place_of(&node, &next));

        // A node that starts has to find one replica by its file, before it can read of the others.
        let files = self
            .cluster
            .nodes
            .iter()
            .map(|node| self.cluster.node_dir_anywhere(node).join(NODE_FILE));
        for path in files.filter(|path| path.exists()) {
            let mut file = NodeFile::load(&path)?;
            // First, since a list that has the replica's new address passes for up to date.
            if path == own_file {
                place.apply_to(&mut file)?;
            }
            if let Some(listed) = file.role.sequencers().and_then(|it| it.get_mut(node.replica)) {
                listed.clone_from(&address);
            }
            file.save(&path)?;
        }
        copy_to_its_bundle(&node, &self.cluster.as_in(&next))?;
        self.record(&next)?;
        let (before, node) = (&node, self.cluster.node(&node.name)?);
        let update = bundle::write_update_with(&self.cluster, node, &place, &[], made.offset)?;
        let updates = update.map(|it| (node.name.clone(), it)).into_iter().collect();
        // Last, since no repeat can name the old machine after this.
        let moved_from = leave_bundle(before, &self.cluster)?;
        let to_do = moved_from.iter().map(|old| what_is_left_to_do(node, old, &self.cluster));
        let warnings = made.warning.clone().into_iter().chain(to_do);
        let warning = warnings.reduce(|first, second| format!("{first} Also, {second}"));
        Ok(Made { to_start, updates, moved_from, warning, ..made })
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
