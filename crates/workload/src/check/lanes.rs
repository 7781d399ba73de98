//! Partitions commits and reads by party and by offset, and replays them through the books.
//!
//! The books of all parties would not fit in memory together. So the parties are dealt into lanes,
//! of which a few are replayed at a time, each from the first offset to the last.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

use super::books::{self, Books, Seen, key_of};
use super::contracts::covers;
use super::{ContractId, Findings, Outcome, Read, Runs, Update, findings::report, reads};
use crate::spill::{Bucket, Buckets, Scratch, limit};
use crate::trace::{Leg, LegKind, PartyId, Position, Trade, TradeIndex, World};

const LANES: u64 = limit(128, 4) as u64;
const LANES_AT_ONCE: usize = 6;
/// A bucket has the offsets that differ only in this many bits, which is two seconds' worth.
const SLICE_BITS: usize = limit(21, 8);
const MAX_SUSPECTS: usize = limit(100_000, 2);

#[derive(Serialize, Deserialize)]
pub(super) enum Entry {
    Commit(Commit),
    Read(Read),
}

/// As one party was shown it, with as much of the trade as that party's books need.
#[derive(Serialize, Deserialize)]
pub(super) struct Commit {
    party: PartyId,
    trade: TradeIndex,
    pub id: SmolStr,
    pub offset: u64,
    /// An abort that claims to create contracts is not booked, but says where they came from.
    outcome: Outcome,
    /// As the client sent them, but for their memos.
    pub legs: Vec<Leg>,
    pub only_issues: bool,
    pub net_funding: bool,
    pub netting: bool,
    pub consumed: Runs,
    pub created: Runs,
}

impl Commit {
    pub fn of(world: &World, party: PartyId, trade: &Trade, update: &Update) -> Option<Self> {
        let matters = |leg: &&Leg| {
            leg.stakeholders(world).contains(&party) || !books::is_authorised(world, leg)
        };
        let bare = |leg: &Leg| Leg { memo: Box::default(), lot: leg.lot.clone(), ..*leg };
        (update.outcome == Outcome::Committed || !update.created.is_empty()).then(|| Self {
            party,
            trade: update.trade,
            id: trade.id.clone(),
            offset: update.offset,
            outcome: update.outcome,
            legs: trade.legs.iter().filter(matters).map(bare).collect(),
            only_issues: trade.legs.iter().all(|leg| leg.kind == LegKind::Issue),
            net_funding: trade.controls.net_funding,
            netting: trade.controls.netting,
            consumed: update.consumed.clone(),
            created: update.created.clone(),
        })
    }
}

impl Entry {
    pub fn bucket(&self) -> u64 {
        let (offset, _, party, _) = self.order();
        bucket(party, offset.unwrap_or(0))
    }

    fn committed(&self) -> Option<&Commit> {
        let Self::Commit(commit) = self else { return None };
        Some(commit).filter(|it| it.outcome == Outcome::Committed)
    }

    /// Whether both are updates of one party at one offset.
    fn goes_with(&self, other: &Self) -> bool {
        matches!((self, other), (Self::Commit(a), Self::Commit(b)) if (a.offset, a.party) == (b.offset, b.party))
    }

    /// A read reflects the commits at its own offset.
    fn order(&self) -> (Option<u64>, bool, PartyId, TradeIndex) {
        match self {
            Self::Commit(commit) => (Some(commit.offset), false, commit.party, commit.trade),
            Self::Read(read) => (read.call.offset, true, read.party, TradeIndex(0)),
        }
    }
}

fn bucket(party: PartyId, offset: u64) -> u64 {
    (offset >> SLICE_BITS) * LANES + u64::from(party.0) % LANES
}

/// A contract that a commit consumed although it was not live.
pub(super) struct Suspect {
    pub contract: ContractId,
    pub position: Position,
    pub party: PartyId,
    pub consumer: SmolStr,
    pub offset: u64,
}

type Lane = BTreeMap<u64, Bucket<Entry>>;
/// The offset of each party's last commit.
pub(super) type LastCommits = BTreeMap<PartyId, u64>;

pub(super) fn replay(
    world: &World,
    entries: Buckets<Entry>,
    scratch: &Scratch,
) -> (Findings, LastCommits) {
    let mut lanes = BTreeMap::<u64, Lane>::new();
    for (key, bucket) in entries.close() {
        lanes.entry(key % LANES).or_default().insert(key, bucket);
    }
    let (lanes, replayed) = (Mutex::new(lanes), Mutex::new(BTreeMap::new()));
    let next = || lanes.lock().pop_first();
    (0..LANES_AT_ONCE).into_par_iter().with_max_len(1).for_each(|_| {
        while let Some((number, lane)) = next() {
            let results = replay_lane(world, &lane, scratch);
            replayed.lock().insert(number, results);
        }
    });
    let (findings, last_commits): (Vec<_>, Vec<_>) = replayed.into_inner().into_values().unzip();
    (findings.into_iter().collect(), last_commits.into_iter().flatten().collect())
}

fn replay_lane(world: &World, lane: &Lane, scratch: &Scratch) -> (Findings, LastCommits) {
    let (mut all_books, mut last_commits) = (BTreeMap::new(), LastCommits::new());
    let (mut findings, mut suspects) = (Findings::default(), Vec::new());
    for bucket in lane.values() {
        let mut entries = Vec::from_iter(bucket.iter());
        entries.sort_by_cached_key(Entry::order);
        for together in entries.chunk_by(Entry::goes_with) {
            let (_, _, party, _) = together[0].order();
            let books = all_books.entry(party).or_insert_with(|| Books::new(world, party, scratch));
            let commits = Vec::from_iter(together.iter().filter_map(Entry::committed));
            if let Entry::Read(read) = &together[0] {
                reads::check(world, books, read, &mut findings);
            } else if let Some(first) = commits.first() {
                books.apply(&commits, &mut suspects);
                last_commits.insert(party, first.offset);
            }
        }
        if suspects.len() >= MAX_SUSPECTS {
            trace_back(world, lane, std::mem::take(&mut suspects), &mut findings);
        }
    }
    trace_back(world, lane, suspects, &mut findings);
    findings.merge(all_books.into_values().map(|books| books.findings).collect());
    (findings, last_commits)
}

/// The books forget a contract once it is consumed. Its id says where to look for its creation.
fn trace_back(world: &World, lane: &Lane, mut suspects: Vec<Suspect>, findings: &mut Findings) {
    let home = |suspect: &Suspect| bucket(suspect.party, suspect.contract.offset);
    suspects.sort_by_key(home);
    for suspects in suspects.chunk_by(|a, b| home(a) == home(b)) {
        let mut created = BTreeMap::<_, Vec<_>>::new();
        for entry in lane.get(&home(&suspects[0])).into_iter().flat_map(Bucket::iter) {
            if let Entry::Commit(commit) = entry {
                created.entry((commit.party, commit.offset)).or_default().push(commit.created);
            }
        }
        for &Suspect { contract: id, position, party, ref consumer, offset } in suspects {
            let mut runs =
                created.get(&(party, id.offset)).into_iter().flatten().flat_map(Runs::iter);
            let at = Seen { id: consumer, offset, name: &world[party].name };
            if id.offset <= offset
                && runs.any(|run| key_of(&run) == position && covers(run.first, run.count, id))
            {
                report!(findings, DoubleSpend, "{at}: {id} was consumed before");
            } else {
                report!(findings, UnknownContract, "{at}: no earlier commit created {id}");
            }
        }
    }
}
