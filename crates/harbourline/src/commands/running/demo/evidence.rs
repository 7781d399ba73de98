//! What each node really holds of one trade.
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
use ledger::{Leg, Offset, TradeKey, Update};
use memchr::memmem;
use sequencer::Sequenced;
use serde_json::{Value, json};
use stream::MemberId;

use super::story::CAST;
use crate::failure::Failure;

const PATIENCE: Duration = Duration::from_secs(60);

/// A shorter memo would be found by chance.
const SHORTEST_SOUGHT_MEMO_BYTES: usize = 8;
const CIPHERTEXT_SAMPLE_BYTES: usize = 8;

pub struct Evidence {
    /// The whole trade, put together from all the disks.
    pub legs: Vec<Leg>,
    pub parts: Vec<Part>,
}

/// What one part in the story holds.
pub struct Part {
    pub name: &'static str,
    pub party: Option<&'static str>,
    pub nodes: Vec<String>,
    pub holds: Holds,
    /// For each leg, whether its memo is anywhere on those nodes' disks, if it is long enough to tell.
    pub memos: Vec<Option<bool>>,
}

pub enum Holds {
    Legs {
        legs: Vec<Leg>,
        /// A disk that has not reached the trade's outcome proves nothing by lacking its legs.
        is_behind: bool,
    },
    /// Each leaf's hash, and the participants that must confirm it.
    BlindTree(Vec<(String, Vec<String>)>),
    Ciphertext {
        sender: String,
        /// Each with a few bytes from the middle of its envelope.
        recipients: Vec<(String, String)>,
        bytes: usize,
    },
}

impl Part {
    pub fn json(&self, leg_json: impl Fn(&Leg) -> Value) -> Value {
        let Self { party, nodes, holds, memos, .. } = self;
        let holds = match holds {
            Holds::Legs { legs, is_behind } => {
                json!({ "legs": Value::from_iter(legs.iter().map(leg_json)), "is_behind": is_behind })
            }
            Holds::BlindTree(leaves) => {
                let leaf =
                    |(hash, confirmers): &(_, _)| json!({ "hash": hash, "confirmers": confirmers });
                json!({ "leaves": Value::from_iter(leaves.iter().map(leaf)) })
            }
            Holds::Ciphertext { sender, recipients, bytes } => {
                let (recipients, samples): (Vec<_>, Vec<_>) = recipients.iter().cloned().unzip();
                json!({ "sender": sender, "recipients": recipients, "samples": samples, "bytes": bytes })
            }
        };
        json!({ "party": party, "nodes": nodes, "holds": holds, "memos_on_disk": memos })
    }
}

/// Asks no process, so it works as well on nodes that are paused or dead.
pub fn gather(cluster: &Cluster, key: &TradeKey) -> Result<Evidence, Failure> {
    let stores = CAST.iter().map(|(.., node)| updates_in_store(&cluster.data_dir(node), key));
    let stores = stores.collect::<Result<Vec<_>, _>>()?;
    let Some(decided) = stores.iter().find_map(|(updates, _)| updates.first()) else {
        let message = "No participant's disk holds an outcome of that trade yet. Give it a second.";
        return Err(Failure::new("INSPECTION_FAILED", message).retryable(true));
    };
    let request = request_in_log(cluster, decided.requested_at)?;

    let (mut holders, mut whole) = (Vec::new(), BTreeSet::new());
    for ((name, party, node), (updates, reach)) in CAST.into_iter().zip(&stores) {
        let legs = Vec::from_iter(updates.iter().flat_map(|update| &update.legs).cloned());
        whole.extend(legs.iter().cloned());
        let holds = Holds::Legs { legs, is_behind: *reach < decided.offset };
        holders.push((name, Some(party), vec![cluster.node(node)?], holds));
    }
    let mediators: Vec<_> = cluster.nodes_with(Role::Mediator).collect();
    let tree = open_as_mediator(cluster, mediators[0], &request)?;
    holders.push(("mediator", None, mediators, tree));

    let envelopes = request.submission.parts.iter().map(|(to, envelope)| {
        let sample = envelope[envelope.len() / 2..]
            .chunks(CIPHERTEXT_SAMPLE_BYTES)
            .next()
            .unwrap_or_default();
        (name_of(cluster, *to), hex::encode(sample))
    });
    let ciphertext = Holds::Ciphertext {
        sender: name_of(cluster, request.sender),
        recipients: envelopes.collect(),
        bytes: request.submission.payload_bytes(),
    };
    holders.push(("sequencer", None, cluster.nodes_with(Role::Sequencer).collect(), ciphertext));

    let legs = Vec::from_iter(whole);
    let parts = holders.into_iter().map(|(name, party, nodes, holds)| {
        let memos = find_memos(cluster, &nodes, &legs)?;
        let nodes = nodes.iter().map(|node| node.name.clone()).collect();
        Ok(Part { name, party, nodes, holds, memos })
    });
    let parts = parts.collect::<Result<_, Failure>>()?;
    Ok(Evidence { legs, parts })
}

/// Or a node could seem to hold nothing only because it is behind.
pub async fn wait_until_all_have_read(cluster: &Cluster, offset: Offset) -> Result<(), Failure> {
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

/// With how far the store reaches.
fn updates_in_store(data_dir: &Path, key: &TradeKey) -> Result<(Vec<Update>, Offset), Failure> {
    let store = participant::inspect(data_dir).map_err(unreadable)?;
    let history = store.updates().map_err(unreadable)?.into_iter().map(|(_, update)| update);
    let of_trade = history.filter(|it| it.submitter == key.submitter && it.trade_id == key.id);
    Ok((of_trade.collect(), store.offset().map_err(unreadable)?))
}

/// A majority has synced it, but any one replica may not have yet.
fn request_in_log(cluster: &Cluster, requested_at: Offset) -> Result<Sequenced, Failure> {
    for node in cluster.nodes_with(Role::Sequencer) {
        let log = sequencer::inspect(cluster.data_dir(&node.name)).map_err(unreadable)?;
        if let Some(request) = log.into_iter().find(|entry| entry.timestamp == requested_at) {
            return Ok(request);
        }
    }
    let message = "No sequencer's disk holds that request. It may have moved to the archive, so \
                   choose a newer trade.";
    Err(Failure::new("INSPECTION_FAILED", message))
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
        (leaf.hash().to_string(), confirmers.collect())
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
fn find_memos(
    cluster: &Cluster,
    nodes: &[&Node],
    legs: &[Leg],
) -> Result<Vec<Option<bool>>, Failure> {
    let memos = Vec::from_iter(legs.iter().map(|leg| leg.memo.as_str().as_bytes()));
    let is_sought = |memo: &&[u8]| memo.len() >= SHORTEST_SOUGHT_MEMO_BYTES;
    let mut found = Vec::from_iter(memos.iter().map(|memo| is_sought(memo).then_some(false)));
    let mut search = |bytes: &[u8]| {
        for (memo, found) in memos.iter().zip(&mut found) {
            *found = found.map(|before| before || memmem::find(bytes, memo).is_some());
        }
    };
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
