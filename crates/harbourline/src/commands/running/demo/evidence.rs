//! What each node really holds of one trade.
//!
//! An API could hide what its node knows, so nothing here asks one. It reads the nodes' disks, and
//! uses the mediator's key as a curious mediator would.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::path::Path;
use std::time::{Duration, Instant};
use std::{fs, io};

use cluster::{Cluster, Node, NodeFile, Role, RoleConfig};
use commit::{BlindBatch, BlindTree, Keyring, Roster};
use ledger::{Leg, Offset, TradeKey};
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
    /// The whole trade, put together from all the disks. Two legs may be equal, so each goes by its place.
    pub legs: BTreeMap<u8, Leg>,
    pub parts: Vec<Part>,
}

/// What one part in the story holds.
pub struct Part {
    pub name: &'static str,
    pub party: Option<&'static str>,
    pub nodes: Vec<String>,
    pub holds: Holds,
    /// What a search of those nodes' disks says of each leg's memo.
    pub memos: Vec<MemoSearch>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum MemoSearch {
    /// The memo is too short to tell.
    NotSought,
    /// Its text is nowhere on the disks.
    Absent,
    /// The disks hold it with its leg.
    Found,
    /// Its text is on the disks, but not in their record of this leg. A search cannot tell whether
    /// that is a leak, or another leg's memo or a name that reads the same.
    Inconclusive,
}

/// What one participant's store has of the trade.
struct Stored {
    /// When the trade was requested and when it was decided, if the store has its outcome.
    offsets: Option<(Offset, Offset)>,
    legs: BTreeMap<u8, Leg>,
    /// How far into the log the store reaches.
    reach: Offset,
    roster: Roster,
}

pub enum Holds {
    Legs {
        legs: BTreeMap<u8, Leg>,
        /// A disk that has not reached the trade's outcome proves nothing by lacking its legs.
        is_behind: bool,
    },
    /// Each leaf's place in its trade, its hash, and the participants that must confirm it. A batch has the leaves of all its trades.
    BlindTree(Vec<(usize, String, Vec<String>)>),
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
                let places = Vec::from_iter(legs.keys());
                let legs = Value::from_iter(legs.values().map(leg_json));
                json!({ "legs": legs, "places": places, "is_behind": is_behind })
            }
            Holds::BlindTree(leaves) => {
                let leaf = |(place, hash, confirmers): &(_, _, _)| json!({ "place": place, "hash": hash, "confirmers": confirmers });
                json!({ "leaves": Value::from_iter(leaves.iter().map(leaf)) })
            }
            Holds::Ciphertext { sender, recipients, bytes } => {
                let (recipients, samples): (Vec<_>, Vec<_>) = recipients.iter().cloned().unzip();
                json!({ "sender": sender, "recipients": recipients, "samples": samples, "bytes": bytes })
            }
        };
        let on_disk = memos.iter().map(|memo| match memo {
            MemoSearch::Found => Some(true),
            MemoSearch::Absent => Some(false),
            MemoSearch::NotSought | MemoSearch::Inconclusive => None,
        });
        json!({
            "party": party,
            "nodes": nodes,
            "holds": holds,
            "memos_on_disk": Vec::from_iter(on_disk),
            "inconclusive_memos": memos.iter().filter(|it| **it == MemoSearch::Inconclusive).count(),
        })
    }
}

/// Asks no process, so it works as well on nodes that are paused or dead.
pub fn gather(cluster: &Cluster, key: &TradeKey) -> Result<Evidence, Failure> {
    let stores = CAST.iter().map(|(.., node)| read_store(&cluster.data_dir(node), key));
    let stores = stores.collect::<Result<Vec<_>, _>>()?;
    let Some((requested_at, decided_at)) = stores.iter().find_map(|it| it.offsets) else {
        let message = "No participant's disk holds an outcome of that trade yet. Give it a second.";
        return Err(Failure::new("INSPECTION_FAILED", message).retryable(true));
    };
    let request = request_in_log(cluster, requested_at)?;
    let rosters = stores.iter().map(|it| &it.roster);
    let roster =
        rosters.max_by_key(|it| (it.edition, it.members.len())).cloned().unwrap_or_default();

    let (mut holders, mut legs) = (Vec::new(), BTreeMap::new());
    for ((name, party, node), stored) in CAST.into_iter().zip(stores) {
        legs.extend(stored.legs.clone());
        let holds = Holds::Legs { legs: stored.legs, is_behind: stored.reach < decided_at };
        holders.push((name, Some(party), vec![cluster.node(node)?], holds));
    }
    let mediators: Vec<_> = cluster.nodes_with(Role::Mediator).collect();
    let tree = open_as_mediator(cluster, mediators[0], roster, &request)?;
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

    let parts = holders.into_iter().map(|(name, party, nodes, holds)| {
        let memos = find_memos(cluster, &nodes, &legs, &holds)?;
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

fn read_store(data_dir: &Path, key: &TradeKey) -> Result<Stored, Failure> {
    let store = participant_node::inspect(data_dir).map_err(unreadable)?;
    let reach = store.offset().map_err(unreadable)?;
    let roster = store.roster().map_err(unreadable)?;
    let mut stored = Stored { offsets: None, legs: BTreeMap::new(), reach, roster };
    for (party, update) in store.updates().map_err(unreadable)? {
        if update.submitter == key.submitter && update.trade_id == key.id {
            stored.offsets = Some((update.requested_at, update.offset));
            stored.legs.extend(store.legs_by_place(&party, &update).map_err(unreadable)?);
        }
    }
    Ok(stored)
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
fn open_as_mediator(
    cluster: &Cluster,
    node: &Node,
    roster: Roster,
    request: &Sequenced,
) -> Result<Holds, Failure> {
    let RoleConfig::Mediator(config) = NodeFile::load(&cluster.node_file(&node.name))?.role else {
        return Err(unreadable(format!("{} is not a mediator", node.name)));
    };
    let seed_file = cluster.node_dir(&node.name).join(config.seed);
    let keys = link::read_keys(&seed_file).map_err(unreadable)?;
    let Sequenced { timestamp, sender, submission } = request;
    let delivery = submission.delivery_to(MemberId::MEDIATOR, *sender, *timestamp);
    let delivery = delivery.ok_or_else(|| unreadable("the mediator got no envelope"))?;
    let keyring = Keyring::new(MemberId::MEDIATOR, keys).with_roster(roster).map_err(unreadable)?;
    let of_batch = |_| BlindBatch::open(&delivery, &keyring).map(|batch| batch.trees);
    let trees = BlindTree::open(&delivery, &keyring).map(|tree| vec![tree]).or_else(of_batch);
    let leaves = trees
        .map_err(unreadable)?
        .into_iter()
        .flat_map(|tree| tree.leaves.into_iter().enumerate())
        .map(|(place, leaf)| {
            let confirmers = leaf.confirmers.iter().map(|member| name_of(cluster, *member));
            (place, leaf.hash().to_string(), confirmers.collect())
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
    legs: &BTreeMap<u8, Leg>,
    holds: &Holds,
) -> Result<Vec<MemoSearch>, Failure> {
    let memos = Vec::from_iter(legs.values().map(|leg| leg.memo.as_str().as_bytes()));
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
            let store =
                participant_node::inspect(&cluster.data_dir(&node.name)).map_err(unreadable)?;
            store
                .for_each_row(|(key, value)| search(&[key, value].concat()))
                .map_err(unreadable)?;
        }
    }
    let is_held = |place| matches!(holds, Holds::Legs { legs, .. } if legs.contains_key(place));
    let results = legs.keys().zip(found).map(|(place, found)| match found {
        None => MemoSearch::NotSought,
        Some(false) => MemoSearch::Absent,
        Some(true) if is_held(place) => MemoSearch::Found,
        Some(true) => MemoSearch::Inconclusive,
    });
    Ok(results.collect())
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
