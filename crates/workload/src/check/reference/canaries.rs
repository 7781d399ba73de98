//! Privacy: a leg's memo may be only on the nodes that host one of the leg's stakeholders, and even
//! there not in the node's log, which is shipped elsewhere and read by people who act for no party.
//!
//! Every memo that could not be there by chance is a canary. The search sees bytes as they are, so
//! the caller should also hand it whatever a node keeps compressed or encoded.

mod index;

use std::{
    fs,
    io::{self, ErrorKind},
    path::{Path, PathBuf},
    sync::atomic::{AtomicU8, Ordering::Relaxed},
};

use rayon::prelude::*;
use rustc_hash::FxHashMap;

use self::index::{Index, Use};
use super::{Findings, findings::report};
use crate::trace::{MAX_MEMO_BYTES, ParticipantId, Trade, TradeIndex, World};

const CHUNK_BYTES: usize = 1 << 20;
/// A node's own `memo-12`, followed by whatever it stored next, may spell another's `memo-123`.
const CHANCE_BYTES: usize = 3;
const LOG_FILE: &str = "node.log";

pub struct Canaries<'a> {
    world: &'a World,
    trades: &'a [&'a Trade],
    index: Index<'a>,
    /// For each use of a canary, a bit for each of the leg's stakeholders at whose host it was seen.
    seen: Vec<AtomicU8>,
}

/// What a search found, and how much it had to look at.
#[derive(Default)]
pub(crate) struct Searched {
    pub findings: Findings,
    pub bytes: u64,
    /// Sightings of a canary where it may be.
    pub at_stakeholders: u64,
}

impl Searched {
    pub fn merge(&mut self, other: Self) {
        self.findings.merge(other.findings);
        self.bytes += other.bytes;
        self.at_stakeholders += other.at_stakeholders;
    }
}

impl<'a> Canaries<'a> {
    /// `trades` as in the [`Record`](super::Record): all that were sent, committed or not.
    pub fn new(world: &'a World, trades: &'a [&'a Trade]) -> Self {
        let index = Index::new(world, trades);
        let seen = index.uses().iter().map(|_| AtomicU8::new(0)).collect();
        Self { world, trades, index, seen }
    }

    /// How many legs have a memo that is searched for.
    pub fn searched(&self) -> usize {
        self.seen.len()
    }

    /// How many legs have a memo that is too short or too ordinary to prove anything.
    pub fn skipped(&self) -> usize {
        let legs = self.trades.iter().flat_map(|trade| &trade.legs);
        legs.filter(|leg| !leg.memo.is_empty()).count() - self.searched()
    }

    /// Searches every file under `nodes/NAME`, for every `NAME`. The nodes may be running.
    pub fn search_nodes(&self, nodes: &Path) -> io::Result<Findings> {
        self.examine_nodes(nodes).map(|searched| searched.findings)
    }

    pub(crate) fn examine_nodes(&self, nodes: &Path) -> io::Result<Searched> {
        let mut files = Vec::new();
        list_files(nodes, &mut files)?;
        files.sort();
        let search_file = |path: &PathBuf| {
            let place = path.strip_prefix(nodes).unwrap_or(path);
            let holder = place.iter().next().filter(|_| !place.ends_with(LOG_FILE));
            let node = holder.unwrap_or_default().to_string_lossy();
            match unless_deleted(fs::File::open(path))? {
                Some(file) => self.examine(&node, &place.to_string_lossy(), file),
                None => Ok(Searched::default()),
            }
        };
        let searched: io::Result<Vec<_>> =
            files.par_iter().with_max_len(1).map(search_file).collect();
        let mut all = Searched::default();
        searched?.into_iter().for_each(|file| all.merge(file));
        Ok(all)
    }

    /// Searches anything else that the node named `node` holds or has received, such as its
    /// decoded store. `place` says in messages what that is. A name that is no participant's, nor
    /// one of its replicas', may hold no canary at all.
    pub fn search(&self, node: &str, place: &str, source: impl io::Read) -> io::Result<Findings> {
        self.examine(node, place, source).map(|searched| searched.findings)
    }

    pub(crate) fn examine(
        &self,
        node: &str,
        place: &str,
        mut source: impl io::Read,
    ) -> io::Result<Searched> {
        let mut search = Search {
            canaries: self,
            host: self.host(node),
            place,
            verdicts: FxHashMap::default(),
            own_until: 0,
            own_count: 0,
            findings: Findings::default(),
        };
        let mut buffer = Vec::new();
        let mut buffer_start = 0;
        loop {
            let mut chunk = io::Read::take(&mut source, CHUNK_BYTES as u64);
            let is_last = io::Read::read_to_end(&mut chunk, &mut buffer)? < CHUNK_BYTES;
            // A memo that starts near the end may not be whole yet, so it waits for the next chunk.
            let starts = if is_last { buffer.len() } else { buffer.len() - MAX_MEMO_BYTES };
            self.index.scan(&buffer, starts, |start, matches| {
                search.judge(buffer_start + start, matches);
            });
            if is_last {
                let bytes = (buffer_start + buffer.len()) as u64;
                return Ok(Searched {
                    findings: search.findings,
                    bytes,
                    at_stakeholders: search.own_count,
                });
            }
            buffer.drain(..starts);
            buffer_start += starts;
        }
    }

    /// Tests the search itself: by now it must have seen each canary of a committed trade at each
    /// of its stakeholders' hosts. That holds only if it was given their stores decoded.
    pub fn unseen(&self, is_committed: impl Fn(TradeIndex) -> bool + Sync) -> Findings {
        self.unseen_at(|_| true, is_committed)
    }

    /// As [`Self::unseen`], for the participants whose stores were at hand.
    pub(crate) fn unseen_at(
        &self,
        was_searched: impl Fn(ParticipantId) -> bool + Sync,
        is_committed: impl Fn(TradeIndex) -> bool + Sync,
    ) -> Findings {
        let check = |(place, used): (usize, &Use)| {
            let mut findings = Findings::default();
            // A sighting of a memo that several legs share cannot be put down to one of them.
            if is_committed(used.trade) && self.index.is_only_use(place) {
                let seen = self.seen[place].load(Relaxed);
                let is_missed =
                    |&role: &usize| seen & (1 << role) == 0 && was_searched(self.hosts(used)[role]);
                if let Some(role) = (0..3).find(is_missed) {
                    let (leg, host) =
                        (self.describe(used), &self.world[self.hosts(used)[role]].name);
                    report!(findings, CanaryNotFound, "the memo of {leg} was not found on {host}");
                }
            }
            findings
        };
        self.index.uses().par_iter().enumerate().map(check).collect()
    }

    pub(crate) fn host(&self, node: &str) -> Option<ParticipantId> {
        self.world.participant_id(node).or_else(|| {
            let (name, replica) = node.rsplit_once('-')?;
            let id = self.world.participant_id(name)?;
            (replica.parse::<u8>().ok()? < self.world[id].replicas).then_some(id)
        })
    }

    fn hosts(&self, used: &Use) -> [ParticipantId; 3] {
        used.leg(self.trades).stakeholders(self.world).map(|party| self.world[party].participant)
    }

    /// Leaves the memo itself out, so that a report does not leak it further.
    fn describe(&self, used: &Use) -> String {
        format!("leg {} of {}", used.leg + 1, self.trades[used.trade.index()].id)
    }
}

/// One pass over one source of bytes.
struct Search<'a> {
    canaries: &'a Canaries<'a>,
    host: Option<ParticipantId>,
    place: &'a str,
    /// Whether the node may hold a memo that many legs share, which is slow to work out.
    verdicts: FxHashMap<usize, bool>,
    /// Where the node's own memos end, so far. Another memo within one of those is no leak.
    own_until: usize,
    own_count: u64,
    findings: Findings,
}

impl Search<'_> {
    /// `matches` are the canaries that start at `start`, each as its first use and its length.
    fn judge(&mut self, start: usize, matches: &[(usize, usize)]) {
        for &(first_use, length) in matches {
            if self.may_hold(first_use) {
                self.own_until = self.own_until.max(start + length + CHANCE_BYTES);
                self.own_count += 1;
            }
        }
        for &(first_use, _) in matches.iter().filter(|it| start + it.1 > self.own_until) {
            let leg = self.canaries.describe(&self.canaries.index.uses()[first_use]);
            let place = self.place;
            report!(self.findings, LeakedCanary, "the memo of {leg} is in {place} at byte {start}");
        }
    }

    fn may_hold(&mut self, first_use: usize) -> bool {
        let Self { canaries, host, .. } = *self;
        let roles = |used: &Use| {
            let hosts = canaries.hosts(used);
            (0..3).filter(|&role| Some(hosts[role]) == host).map(|role| 1 << role).sum::<u8>()
        };
        if canaries.index.is_only_use(first_use) {
            let roles = roles(&canaries.index.uses()[first_use]);
            canaries.seen[first_use].fetch_or(roles, Relaxed);
            return roles != 0;
        }
        let any_use = || canaries.index.uses_from(first_use).any(|used| roles(used) != 0);
        *self.verdicts.entry(first_use).or_insert_with(any_use)
    }
}

fn list_files(folder: &Path, files: &mut Vec<PathBuf>) -> io::Result<()> {
    for entry in fs::read_dir(folder)? {
        let path = entry?.path();
        // Follows links, since a data disk may be mounted elsewhere.
        match unless_deleted(fs::metadata(&path))? {
            Some(kind) if kind.is_dir() => _ = unless_deleted(list_files(&path, files))?,
            Some(kind) if kind.is_file() => files.push(path),
            _ => {}
        }
    }
    Ok(())
}

/// A running store deletes files as it compacts them.
fn unless_deleted<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        other => other.map(Some),
    }
}
