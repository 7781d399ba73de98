//! What all of the driver's tasks share: the clients, one clock, and the notes for the checker.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use client::{Client, Profile};
use cluster::Cluster;
use ledger::{Code, Offset, Problem};
use parking_lot::RwLock;
use rustc_hash::FxHashMap;
use smol_str::SmolStr;
use tokio::sync::{Semaphore, SemaphorePermit};

use super::ReplayError;
use super::names::{Ids, Names};
use super::offered::Offered;
use super::scribe::{Note, Scribe};
use super::share::{Part, index_of_other};
use crate::audit::Auditor;
use crate::check::{Call, Node};
use crate::spill::Scratch;
use crate::trace::{PartyId, Trace, TradeIndex};

/// A call that waits for its answer holds 1 to 10 KB. Beyond these numbers a send waits its turn,
/// which counts against the ledger. A few nodes that are frozen cannot take all the turns.
const MAX_CALLS: usize = 120_000;
const MAX_CALLS_PER_CONNECTION: usize = 8_000;
/// One frozen replica holds up no calls.
const MAX_CALLS_WITH_TWINS: usize = 24_000;
/// A node gets another connection for each so many calls a second.
const CALLS_PER_CONNECTION_S: f64 = 10_000.0;
const MAX_CONNECTIONS: usize = 8;
/// They are counted in the first trades alone.
const SAMPLED_TRADES: usize = 50_000;
const FIRST_DELAY: Duration = Duration::from_millis(20);
const LONGEST_DELAY: Duration = Duration::from_millis(500);
/// For a call before or after the timed part, when no fault is to be waited out.
const CALL_PATIENCE: Duration = Duration::from_secs(60);

/// For the calls that cannot wait, and for those that can. A bank would not queue the first behind a batch.
type Turns = [Semaphore; 2];

fn turns(count: usize) -> Turns {
    [count; 2].map(Semaphore::new)
}

/// A client, and the process that answers it, if there is only one.
#[derive(Clone)]
pub struct Line {
    pub client: Client,
    pub node: Option<Node>,
}

/// The lines to one participant.
pub struct Host {
    /// Moves between the replicas as they fail, as an application's would.
    pub any: Line,
    pub replicas: Vec<Line>,
    calls: Turns,
}

impl Host {
    /// One for each participant. Each has connected, and has the registry that it will seal with.
    pub async fn connect_all(cluster: &Cluster, trace: &Trace) -> Result<Vec<Self>, ReplayError> {
        let (world, rates) = (&trace.world, calls_per_s(trace));
        let hosts = world.participant_ids().map(async |participant| {
            let name = &world[participant].name;
            let failed = |problem| ReplayError::call(&format!("connect to {name}"), &problem);
            let profile = Profile::load(cluster.participant_profile(name)).map_err(failed)?;
            let mut replicas = Vec::new();
            for (replica, endpoint) in (0..).zip(&profile.endpoints) {
                let alone = Profile { endpoints: vec![endpoint.clone()], ..profile.clone() };
                let client = connect(&alone).await.map_err(failed)?;
                replicas.push(Line { client, node: Some(Node { participant, replica }) });
            }
            let mut any = match &replicas[..] {
                [only] => only.clone(),
                _ => Line { client: connect(&profile).await.map_err(failed)?, node: None },
            };
            persist(|| any.client.prepare_to_seal()).await.map_err(failed)?;
            let connections = (rates[participant.index()] / CALLS_PER_CONNECTION_S).ceil() as usize;
            let connections = connections.clamp(1, MAX_CONNECTIONS);
            any.client = any.client.with_connections(connections);
            let calls = connections * MAX_CALLS_PER_CONNECTION;
            let calls =
                if replicas.len() > 1 { MAX_CALLS_WITH_TWINS.max(2 * calls) } else { calls };
            Ok(Self { any, replicas, calls: turns(calls) })
        });
        futures::future::try_join_all(hosts).await
    }
}

/// By participant.
fn calls_per_s(trace: &Trace) -> Vec<f64> {
    let (world, mut span_s) = (&trace.world, 1.0_f64);
    let mut calls = vec![0.0; world.participants().len()];
    for (_, trade) in trace.trades().take(SAMPLED_TRADES) {
        for party in trade.instructing_sides().chain([trade.submitter]) {
            calls[world[party].participant.index()] += 1.0;
        }
        span_s = span_s.max(trade.at_ms / 1e3);
    }
    calls.into_iter().map(|it| it / span_s).collect()
}

/// What a trade moved is taken from each party's updates.
async fn connect(profile: &Profile) -> Result<Client, Problem> {
    Ok(Client::connect(profile).await?.with_brief_answers())
}

pub struct Context {
    pub trace: Trace,
    pub names: Names,
    pub hosts: Vec<Host>,
    pub part: Part,
    pub scribe: Scribe,
    pub scratch: Scratch,
    pub auditor: Option<Auditor>,
    /// Zero on the clock of the checker's record.
    pub epoch: Instant,
    /// The trades that are not the trace's, by their submitters and ids.
    others: RwLock<FxHashMap<(PartyId, SmolStr), TradeIndex>>,
    pub offered: Offered,
    head: AtomicU64,
    calls: Turns,
    /// The first offset that a node reported. A read before the ledger's founding would be an error.
    pub first_head: std::sync::OnceLock<Offset>,
}

impl Context {
    pub fn new(
        mut trace: Trace,
        hosts: Vec<Host>,
        part: Part,
        scratch: Scratch,
        epoch: Instant,
    ) -> Self {
        part.rename_lots(&mut trace);
        Self {
            names: Names::of(&trace.world),
            hosts,
            part,
            scribe: Scribe::start(scratch.clone()),
            scratch,
            auditor: None,
            epoch,
            others: RwLock::default(),
            offered: Offered::default(),
            head: AtomicU64::new(0),
            calls: turns(MAX_CALLS),
            first_head: Default::default(),
            trace,
        }
    }

    /// Whether this process is the one that calls the party's node, and follows its updates.
    pub fn acts_for(&self, party: PartyId) -> bool {
        self.part.has_host[self.trace.world[party].participant.index()]
    }

    pub fn own_parties(&self) -> impl Iterator<Item = PartyId> {
        self.trace.world.party_ids().filter(|&party| self.acts_for(party))
    }

    /// Call it before any stream can show that trade.
    pub fn add_other(&self, place: usize, submitter: PartyId, id: SmolStr) {
        self.others.write().insert((submitter, id), index_of_other(&self.trace, place));
    }

    pub fn find_trade(&self, key: &(PartyId, SmolStr)) -> Option<TradeIndex> {
        self.others.read().get(key).copied().or_else(|| self.part.find(&self.trace, &key.1))
    }

    pub fn ids(&self) -> Ids<'_> {
        Ids(&self.trace.world)
    }

    pub fn host(&self, party: PartyId) -> &Host {
        &self.hosts[self.trace.world[party].participant.index()]
    }

    /// Waits until a trade may be handed to the party's node. The turn lasts until it is dropped.
    pub async fn turn(&self, party: PartyId, can_wait: bool) -> impl Sized {
        let kind = usize::from(can_wait);
        (self.host(party).calls[kind].acquire().await, self.calls[kind].acquire().await)
    }

    /// So many turns at once, if they are free.
    pub fn turns_now(
        &self,
        party: PartyId,
        can_wait: bool,
        count: usize,
    ) -> Option<[SemaphorePermit<'_>; 2]> {
        let (kind, count) = (usize::from(can_wait), count.try_into().ok()?);
        let at_host = self.host(party).calls[kind].try_acquire_many(count).ok()?;
        Some([at_host, self.calls[kind].try_acquire_many(count).ok()?])
    }

    /// A moment on the clock of the checker's record.
    pub fn time_us(&self, moment: Instant) -> u64 {
        (moment - self.epoch).as_micros() as u64
    }

    /// Describes a call that has just ended.
    pub fn call(&self, line: &Line, began: Instant, offset: Option<Offset>) -> Call {
        self.call_within(line, (began, Instant::now()), offset)
    }

    pub fn call_within(
        &self,
        line: &Line,
        (began, ended): (Instant, Instant),
        offset: Option<Offset>,
    ) -> Call {
        let (began_us, ended_us) = (self.time_us(began), self.time_us(ended) + 1);
        offset.into_iter().for_each(|offset| self.observe(offset));
        Call { node: line.node, began_us, ended_us, offset: offset.map(|offset| offset.0) }
    }

    pub fn observe(&self, offset: Offset) {
        self.first_head.get_or_init(|| offset);
        if offset > self.head() {
            self.head.fetch_max(offset.0, Relaxed);
        }
    }

    /// The highest offset that any node has reported.
    pub fn head(&self) -> Offset {
        Offset(self.head.load(Relaxed))
    }

    pub fn note_reason(&self, trade: TradeIndex, code: Code) {
        self.scribe.note(Note::Reason(trade, code));
    }

    pub fn note_error(&self, problem: &Problem) {
        self.auditor.iter().for_each(|auditor| auditor.error(problem));
    }

    pub fn note_stranger(&self, party: PartyId, stranger: &str) {
        let name = &self.trace.world[party].name;
        self.scribe.note(Note::Stranger(format!("{name} was shown {stranger}")));
    }
}

/// The delays between the sends of one call.
pub struct Delays(Duration);

impl Default for Delays {
    fn default() -> Self {
        Self(FIRST_DELAY)
    }
}

impl Delays {
    /// What the node `asked` for. If it named no delay, a growing one, spread out so that the calls
    /// that one fault has failed do not all come back together.
    pub fn next(&mut self, asked: Option<Duration>) -> Duration {
        asked.unwrap_or_else(|| {
            let delay = self.0.mul_f64(rand::random_range(0.5..1.0));
            self.0 = (self.0 * 2).min(LONGEST_DELAY);
            delay
        })
    }
}

/// Repeats a call while a retry can help, for up to a minute.
pub async fn persist<T, F>(call: impl Fn() -> F) -> Result<T, Problem>
where
    F: Future<Output = Result<T, Problem>>,
{
    let (began, mut delays) = (Instant::now(), Delays::default());
    loop {
        match call().await {
            Err(problem) if problem.retryable() && began.elapsed() < CALL_PATIENCE => {
                tokio::time::sleep(delays.next(problem.retry_after)).await;
            }
            result => return result,
        }
    }
}
