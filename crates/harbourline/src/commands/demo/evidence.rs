//! What each node really holds of the demo's trade.
//!
//! An API could hide what its node knows, so nothing here asks one. It reads the nodes' disks, and
//! uses the mediator's key as a curious mediator would.

use std::collections::BTreeSet;
use std::fmt::Display;
use std::path::Path;
use std::time::{Duration, Instant};
use std::{fs, io};

use cluster::{Cluster, Node, NodeFile, Role, RoleConfig};
use commit::BlindTree;
use ledger::{Leg, Offset};
use sequencer::Sequenced;
use stream::MemberId;

use super::story::{CAST, Settled};
use crate::failure::Failure;

const PATIENCE: Duration = Duration::from_secs(60);

/// What one part in the story holds.
pub struct Evidence {
    pub part: &'static str,
    pub party: Option<&'static str>,
    pub nodes: Vec<String>,
    pub holds: Holds,
    /// For each leg, whether its memo is anywhere on those nodes' disks.
    pub memos: Vec<bool>,
}

pub enum Holds {
    Legs(Vec<Leg>),
    /// Each leaf's hash, and the participants that must confirm it.
    BlindTree(Vec<(String, Vec<String>)>),
    Ciphertext {
        sender: String,
        recipients: Vec<String>,
        bytes: usize,
    },
}

pub async fn gather(cluster: &Cluster, settled: &Settled) -> Result<Vec<Evidence>, Failure> {
    wait_until_all_have_read(cluster, settled.update.offset).await?;
    let request = request_in_log(cluster, settled.update.requested_at)?;
    let describe = |part, party, nodes: Vec<&Node>, holds| -> Result<_, Failure> {
        let memos = settled.trade.legs.iter().map(|leg| leg.memo.as_str().as_bytes());
        let memos = memos.map(|memo| any_holds(cluster, &nodes, memo)).collect::<Result<_, _>>()?;
        let nodes = nodes.iter().map(|node| node.name.clone()).collect();
        Ok(Evidence { part, party, nodes, holds, memos })
    };

    let mut evidence = Vec::new();
    for (part, party, node) in CAST {
        let legs = legs_in_store(&cluster.data_dir(node), settled)?;
        evidence.push(describe(part, Some(party), vec![cluster.node(node)?], Holds::Legs(legs))?);
    }
    let mediators: Vec<_> = cluster.nodes_with(Role::Mediator).collect();
    let tree = open_as_mediator(cluster, mediators[0], &request)?;
    evidence.push(describe("mediator", None, mediators, tree)?);

    let ciphertext = Holds::Ciphertext {
        sender: name_of(cluster, request.sender),
        recipients: request.submission.parts.iter().map(|(to, _)| name_of(cluster, *to)).collect(),
        bytes: request.submission.payload_bytes(),
    };
    let sequencers = cluster.nodes_with(Role::Sequencer).collect();
    evidence.push(describe("sequencer", None, sequencers, ciphertext)?);
    Ok(evidence)
}

/// Or a node could seem to hold nothing only because it is behind.
async fn wait_until_all_have_read(cluster: &Cluster, offset: Offset) -> Result<(), Failure> {
    let reach = |it: &cluster::NodeStatus| {
        let health = it.health.as_ref()?;
        Some(if it.node.role == Role::Participant { health.flushed } else { health.offset })
    };
    let deadline = Instant::now() + PATIENCE;
    loop {
        let mut statuses = cluster::status(cluster).await?.into_iter();
        match statuses.find(|it| reach(it).is_none_or(|reached| reached < offset.0)) {
            None => return Ok(()),
            Some(behind) if Instant::now() >= deadline => {
                return Err(unreadable(format!("{} has not caught up", behind.node.name)));
            }
            Some(_) => tokio::time::sleep(Duration::from_millis(10)).await,
        }
    }
}

fn legs_in_store(data_dir: &Path, settled: &Settled) -> Result<Vec<Leg>, Failure> {
    let history = participant::inspect(data_dir).and_then(|store| store.updates());
    let history = history.map_err(unreadable)?.into_iter().map(|(_, update)| update);
    let of_trade = history.filter(|update| update.requested_at == settled.update.requested_at);
    Ok(Vec::from_iter(of_trade.flat_map(|update| update.legs).collect::<BTreeSet<_>>()))
}

/// A majority has synced it, but any one replica may not have yet.
fn request_in_log(cluster: &Cluster, requested_at: Offset) -> Result<Sequenced, Failure> {
    for node in cluster.nodes_with(Role::Sequencer) {
        let log = sequencer::inspect(cluster.data_dir(&node.name)).map_err(unreadable)?;
        if let Some(request) = log.into_iter().find(|entry| entry.timestamp == requested_at) {
            return Ok(request);
        }
    }
    Err(unreadable("no sequencer's log holds the request"))
}

/// A mediator keeps no disk. All that it ever had of the trade is its envelope, and the votes.
fn open_as_mediator(cluster: &Cluster, node: &Node, request: &Sequenced) -> Result<Holds, Failure> {
    let RoleConfig::Mediator(config) = NodeFile::load(&cluster.node_file(&node.name))?.role else {
        return Err(unreadable(format!("{} is not a mediator", node.name)));
    };
    let seed_file = cluster.node_dir(&node.name).join(config.seed);
    let keys = commit::read_keys(&seed_file).map_err(unreadable)?;
    let Sequenced { timestamp, sender, submission } = request;
    let delivery = submission.delivery_to(MemberId::MEDIATOR, *sender, *timestamp);
    let delivery = delivery.ok_or_else(|| unreadable("the mediator got no envelope"))?;
    let tree = BlindTree::open(&delivery.part, keys.first()).map_err(unreadable)?;
    let leaves = tree.leaves.iter().map(|leaf| {
        let confirmers = leaf.confirmers.iter().map(|member| name_of(cluster, *member));
        (hex::encode(leaf.content.0), confirmers.collect())
    });
    Ok(Holds::BlindTree(leaves.collect()))
}

/// `init` numbers the participants in the order of its file, after the mediator.
fn name_of(cluster: &Cluster, member: MemberId) -> String {
    let index = member.0.checked_sub(MemberId::FIRST_PARTICIPANT.0).map(usize::from);
    let participant = index.and_then(|index| cluster.participants.get(index));
    participant.map_or("mediator".to_owned(), |participant| participant.name.clone())
}

/// Searches every file of these nodes, and each store row by row, as its files may be compressed.
fn any_holds(cluster: &Cluster, nodes: &[&Node], memo: &[u8]) -> Result<bool, Failure> {
    let mut found = false;
    let mut search = |bytes: &[u8]| found |= bytes.windows(memo.len()).any(|window| window == memo);
    for node in nodes {
        for_each_file(&cluster.node_dir(&node.name), &mut search).map_err(unreadable)?;
        if node.role == Role::Participant {
            let store = participant::inspect(&cluster.data_dir(&node.name)).map_err(unreadable)?;
            store
                .for_each_row(|(key, value)| search(&[key, value].concat()))
                .map_err(unreadable)?;
        }
    }
    Ok(found)
}

fn for_each_file(path: &Path, visit: &mut impl FnMut(&[u8])) -> io::Result<()> {
    if path.is_dir() {
        return fs::read_dir(path)?.try_for_each(|entry| for_each_file(&entry?.path(), visit));
    }
    match fs::read(path) {
        // Its node is running, and has deleted it since the listing.
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        content => content.map(|content| visit(&content)),
    }
}

fn unreadable(cause: impl Display) -> Failure {
    let message = format!("Cannot look into the nodes: {cause}. Read their node.log files.");
    Failure::new("INSPECTION_FAILED", message).retryable(true)
}
