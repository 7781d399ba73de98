//! The canary audit: looks for memos and names wherever a node could keep or show one, from outside the node.
//!
//! Every replay searches the disks. An `Audit` adds what can only be caught as it goes by, or
//! needs the nodes' keys. It searches at once and keeps only digests, so it leaves no copy of a secret.
//!
//! A search that sees nothing finds no leak. So whatever cannot be read is a finding, each committed
//! canary must turn up on its stakeholders' disks, and a [`Tally`] says how much each source held.

mod bundles;
mod committed;
mod disks;
mod memory;
mod names;
mod objects;
mod wire;

use std::collections::BTreeMap;
use std::fmt;
use std::sync::{Arc, mpsc};
use std::thread::{self, JoinHandle};

use cluster::{Cluster, NodeStatus};
use parking_lot::{Mutex, RwLock};
use serde::Serialize;
use shell::Health;
use tokio::sync::oneshot;

pub use self::committed::Committed;
pub(crate) use self::disks::search_disks;
use self::names::Names;
pub(crate) use self::wire::{Listener, Wiretap};
pub use crate::check::Count;
use crate::check::{Breach, Canaries, Findings, Place, Search};
use crate::driver::ReplayError;
use crate::spill::{self, Scratch};
use crate::trace::Trace;

const STORED_POLL: std::time::Duration = std::time::Duration::from_millis(200);
/// A node that has just been restored may still have its history to fetch.
const STORED_PATIENCE: std::time::Duration = std::time::Duration::from_secs(900);

const SEARCHERS: usize = 8;
/// Beyond this, whoever has more to search waits, which slows the run and misses nothing.
const WAITING_SEARCHES: usize = 2048;
/// The name of no node, so no canary is allowed.
const NOBODY: &str = "";

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Source {
    /// All in a node's folder, logs included, as it is.
    Files,
    /// A participant's rows, decompressed.
    Stores,
    /// Health checks and metrics.
    Health,
    /// What clients were told when a call failed.
    Errors,
    /// Backups and archived segments, as the object store has them.
    Objects,
    /// Opened with their participant's key.
    Backups,
    Memory,
    /// The next three are what each role received, with TLS taken off.
    ToSequencers,
    ToMediators,
    ToParticipants,
    /// What the mediator's keys make of its envelopes.
    OpenedByMediators,
    /// The trades that clients have sealed, as they hand them to their own nodes.
    Sealed,
}

impl Source {
    /// Whether it is kept from the directory, or from the names in a trade's legs.
    fn is_nameless(self) -> bool {
        use Source::*;
        matches!(self, Health | Objects | ToSequencers | ToMediators | OpenedByMediators | Sealed)
    }
}

#[derive(Debug, Default)]
pub struct Tally {
    pub findings: Findings,
    pub sources: BTreeMap<Source, Count>,
}

impl Tally {
    fn of((findings, sources): (Findings, BTreeMap<Source, Count>)) -> Self {
        Self { findings, sources }
    }

    fn could_not_search(&mut self, place: &str, why: &dyn fmt::Display) {
        self.findings.add(Breach::CanaryNotFound, format_args!("cannot search {place}: {why}"));
    }

    /// `other` is of other sources.
    pub(crate) fn merge(&mut self, other: Self) {
        self.findings.merge(other.findings);
        self.sources.extend(other.sources);
    }
}

/// It notes in the tally only what it could not search.
type Job = Box<dyn FnOnce(&Search<Source>, &Mutex<Tally>) + Send>;

fn examine(search: &Search<Source>, kind: Source, node: &str, name: &str, bytes: &[u8]) {
    search.examine(Place { kind, node, name }, bytes).expect("reading a slice does not fail");
}

/// Takes things to search, from any task. What comes after its [`Audit`] has finished is dropped.
#[derive(Clone)]
pub(crate) struct Auditor {
    searches: Arc<RwLock<Option<mpsc::SyncSender<Job>>>>,
    names: Arc<Names>,
}

pub(crate) struct Audit {
    pub auditor: Auditor,
    searchers: JoinHandle<Tally>,
}

impl Audit {
    pub fn start(trace: Trace, scratch: Scratch) -> Self {
        let (searches, queue) = mpsc::sync_channel::<Job>(WAITING_SEARCHES);
        let names = Arc::new(Names::of(&trace.world));
        let searchers = thread::spawn(move || {
            let canaries = Canaries::new(&trace.world, &trace, &scratch);
            let search = Search::new(&canaries);
            let (queue, tally) = (Mutex::new(queue), Mutex::default());
            let next = || queue.lock().recv().ok();
            thread::scope(|threads| {
                for _ in 0..SEARCHERS {
                    threads.spawn(|| std::iter::from_fn(next).for_each(|it| it(&search, &tally)));
                }
            });
            let mut tally = tally.into_inner();
            tally.merge(Tally::of(search.finish(None)));
            tally
        });
        Self {
            auditor: Auditor { searches: Arc::new(RwLock::new(Some(searches))), names },
            searchers,
        }
    }

    /// Blocks until all that was handed in has been searched. Each of `expected` must have had bytes.
    pub fn finish(self, expected: &[Source]) -> Tally {
        self.auditor.searches.write().take();
        let mut tally = self.searchers.join().expect("searching does not panic");
        for source in expected {
            if tally.sources.get(source).is_none_or(|count| count.bytes == 0) {
                tally.could_not_search(&format!("{source:?}"), &"nothing of it was seen");
            }
        }
        tally
    }
}

impl Auditor {
    fn hand_in(&self, search: impl FnOnce(&Search<Source>, &Mutex<Tally>) + Send + 'static) {
        if let Some(searches) = &*self.searches.read() {
            searches.send(Box::new(search)).expect("the searchers outlive their queue");
        }
    }

    /// Searches bytes that may hold only the canaries of the node `owner`.
    fn owned_by(&self, owner: &str, source: Source, place: String, bytes: Vec<u8>) {
        let (owner, names) = (owner.to_owned(), self.names.clone());
        self.hand_in(move |search, tally| {
            examine(search, source, &owner, &place, &bytes);
            if source.is_nameless() {
                let found = names.search(&place, &bytes[..], &[]);
                tally.lock().findings.merge(found.expect("reading a slice does not fail"));
            }
        });
    }

    /// Searches bytes that may hold no canary at all.
    fn public(&self, source: Source, place: String, bytes: Vec<u8>) {
        self.owned_by(NOBODY, source, place, bytes);
    }

    fn could_not_search(&self, place: String, why: impl fmt::Display) {
        let why = why.to_string();
        self.hand_in(move |_, tally| tally.lock().could_not_search(&place, &why));
    }

    pub fn sealed(&self, trade: &[u8]) {
        self.public(Source::Sealed, "a trade that a client sealed".to_owned(), trade.to_vec());
    }

    pub fn health(&self, node: &str, health: &Health) {
        let json = serde_json::to_vec(health).expect("health is plain data");
        self.public(Source::Health, format!("{node}'s health check"), json);
    }

    /// A node that does not answer shows a scraper nothing.
    pub async fn metrics(&self, node: &cluster::Node) {
        if let Ok(text) = shell::health::scrape(&node.health).await {
            self.public(Source::Health, format!("{}'s metrics", node.name), text.into_bytes());
        }
    }

    /// Applications log their errors, so not even a stakeholder's may quote a memo.
    pub fn error(&self, problem: &ledger::Problem) {
        let place = format!("a client's error {}", problem.code);
        self.public(Source::Errors, place, problem.message.clone().into_bytes());
    }

    /// Returns once the search is over, so that the process may then be ended.
    pub async fn memory(&self, node: &str, pid: u32) {
        let (node, (over, is_over)) = (node.to_owned(), oneshot::channel::<()>());
        self.hand_in(move |search, tally| {
            let (_over, name) = (over, &format!("{node}'s memory"));
            if let Err(error) =
                memory::search(search, Place { kind: Source::Memory, node: &node, name }, pid)
            {
                tally.lock().could_not_search(name, &error);
            }
        });
        let _ = is_over.await;
    }
}

/// Waits until each participant that is ready has on its disk all that it has read so far. One that
/// takes too long is left for the search to find wanting.
pub(crate) async fn until_stored(cluster: &Cluster) {
    let stored = async |node: &cluster::Node| {
        let health = async || shell::health::probe(&node.health).await.ok().filter(|it| it.ready);
        let Some(offset) = health().await.map(|it| it.offset) else { return };
        while health().await.is_some_and(|it| it.flushed < offset) {
            tokio::time::sleep(STORED_POLL).await;
        }
    };
    let nodes = cluster.nodes_here().filter(|node| node.role == cluster::Role::Participant);
    let _ =
        tokio::time::timeout(STORED_PATIENCE, futures::future::join_all(nodes.map(stored))).await;
}

/// Audits the nodes of a cluster that are on this machine, as they are now. They need not be running.
pub async fn audit_machine(
    cluster: &Cluster,
    trace: &Trace,
    committed: Option<&Committed>,
    scratch: &Scratch,
) -> Result<Tally, ReplayError> {
    until_stored(cluster).await;
    let audit = Audit::start(trace.clone(), scratch.clone());
    for NodeStatus { node, pid, health, .. } in cluster::status(cluster).await? {
        if let Some(pid) = pid {
            audit.auditor.memory(&node.name, pid).await;
        }
        if let Some(health) = health {
            audit.auditor.health(&node.name, &health);
            audit.auditor.metrics(&node).await;
        }
    }
    audit.auditor.objects(cluster).await;
    let mut tally = audit.finish(&[]);

    let disks = || search_disks(cluster, &Canaries::new(&trace.world, trace, scratch), committed);
    tally.merge(spill::on_few_threads(disks)?);
    scratch.check().map_err(ReplayError::scratch)?;
    if tally.sources[&Source::Files].bytes == 0 {
        tally.could_not_search("any node", &"none has its folder on this machine");
    }
    Ok(tally)
}

/// A line for each source.
pub fn describe(sources: &BTreeMap<Source, Count>) -> String {
    let line = |(source, Count { bytes, at_stakeholders, leaks }): (_, &Count)| {
        format!(
            "{source:?}: {bytes} bytes, {at_stakeholders} canaries at stakeholders, {leaks} leaks\n"
        )
    };
    sources.iter().map(line).collect()
}
