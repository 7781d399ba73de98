//! One process's share of a replay: all the calls to some participants, and all of their updates.
//!
//! Work is partitioned by participant, so that all of a node's answers are timed by one clock. The
//! check that no node goes back in time is then as strict with several processes as with one.

use std::sync::Arc;
use std::time::Duration;

use futures::future::OptionFuture;
use ledger::Offset;
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;
use tokio_util::task::AbortOnDropHandle;

use super::context::Context;
use super::follow::Followers;
use super::play::{Player, Start};
use super::scribe::Recording;
use super::{ReplayError, close, own_usage, reads};
use crate::trace::{BLOCK_TRADES, Indexed, PartyId, Trace, Trade, TradeIndex, Trades};

/// For a node that is ready again to give its first read.
const RESTART_READ_PATIENCE: Duration = Duration::from_secs(1);
/// The work is dealt out by the first trades alone.
const SAMPLED_TRADES: usize = 50_000;
/// Sealing and sending a trade costs the driver about as much as reading this many updates.
const UPDATES_PER_SEND: u64 = 8;

/// What one process is to do.
#[derive(Clone, Serialize, Deserialize)]
pub struct Part {
    /// By participant.
    pub has_host: Vec<bool>,
    /// No trace can have guessed it, so no id that starts with it is taken.
    pub tag: String,
    /// Whether the trace's trades and lots need new names, since the cluster has been used.
    pub renames: bool,
}

impl Part {
    /// Deals the participants out, the busiest first, each to the process with the least work.
    pub fn deal(trace: &Trace, processes: usize, renames: bool) -> Vec<Self> {
        let world = &trace.world;
        let mut work = Vec::from_iter(world.participant_ids().map(|host| (1, host.index())));
        for (_, trade) in trace.trades().take(SAMPLED_TRADES) {
            work[world[trade.submitter].participant.index()].0 += UPDATES_PER_SEND;
            trade.parties(world).iter().for_each(|&it| work[world[it].participant.index()].0 += 1);
        }
        work.sort_unstable_by(|a, b| b.cmp(a));
        let tag = format!("{:016x}", rand::random::<u64>());
        let mut parts =
            vec![(0, Self { has_host: vec![false; work.len()], tag, renames }); processes];
        for (amount, host) in work {
            let (total, part) = parts.iter_mut().min_by_key(|it| it.0).expect("there is a process");
            *total += amount;
            part.has_host[host] = true;
        }
        parts.into_iter().map(|(_, part)| part).collect()
    }

    pub fn tagged_id(&self, trade: TradeIndex) -> SmolStr {
        smol_str::format_smolstr!("{}.{}", self.tag, trade.0)
    }

    pub fn rename_lots(&self, trace: &mut Trace) {
        if self.renames {
            trace.relabel_lots(&self.tag);
        }
    }

    /// The trace's trade that the ledger knows by this id.
    pub fn find(&self, trace: &Trace, id: &str) -> Option<TradeIndex> {
        if !self.renames {
            return trace.find(id);
        }
        let index = TradeIndex(id.rsplit_once('.')?.1.parse().ok()?);
        (index.block() < trace.block_count() && self.tagged_id(index) == id).then_some(index)
    }
}

/// All the trades of a record: the trace's, and after them the earlier ones and the set-up's.
pub struct AllTrades<'a> {
    pub trace: &'a Trace,
    pub others: &'a Vec<Trade>,
}

pub fn index_of_other(trace: &Trace, place: usize) -> TradeIndex {
    TradeIndex(trace.block_count() * BLOCK_TRADES + place as u32)
}

impl Trades for AllTrades<'_> {
    fn block_count(&self) -> u32 {
        self.trace.block_count() + self.others.block_count()
    }

    fn block(&self, number: u32) -> Vec<Indexed> {
        let Some(number) = number.checked_sub(self.trace.block_count()) else {
            return self.trace.block(number);
        };
        let others = self.others.block(number).into_iter();
        others.map(|(place, trade)| (index_of_other(self.trace, place.index()), trade)).collect()
    }
}

/// What the ledger has done before the clock starts.
#[derive(Clone, Serialize, Deserialize)]
pub struct Opening {
    /// The submitter and the id of each trade that is not the trace's.
    pub others: Vec<(PartyId, SmolStr)>,
    /// Aborts up to here are somebody else's, and have left nothing to explain.
    pub earlier: Offset,
    pub head: Offset,
}

/// How the timed part ended for one process.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Played {
    /// The highest offset that any node has reported to it.
    pub head: Offset,
    /// The last expiry of a trade whose fate it has not been told.
    pub open_until: Option<Offset>,
    pub cpu_ms: Option<u64>,
}

pub struct Share {
    context: Arc<Context>,
    followers: Followers,
    player: Player,
    restarts: parking_lot::Mutex<Option<AbortOnDropHandle<()>>>,
}

impl Share {
    /// Begins to follow its parties' updates. See [`Opening::earlier`].
    pub fn new(context: Arc<Context>, earlier: Offset) -> Self {
        let (player, followers) = (Player::new(&context), Followers::start(&context, earlier));
        Self { context, followers, player, restarts: Default::default() }
    }

    /// Returns once its parties' updates have got past the opening.
    pub async fn open(&self, Opening { head, .. }: &Opening) -> Result<(), ReplayError> {
        self.followers.reach(*head).await.map_err(|message| ReplayError::new("NOT_READY", message))
    }

    /// Returns once every send has been answered or given up.
    pub async fn play(&self, start: Start) -> Result<Played, ReplayError> {
        let (reader, cpu_ms_before) = (self.context.clone(), own_usage().cpu_ms());
        let restarts = async move { reads::after_restarts(&reader, start.moment).await };
        *self.restarts.lock() = Some(AbortOnDropHandle::new(tokio::spawn(restarts)));
        let open_until = self.player.run(start, &self.followers).await?;
        let cpu_ms = own_usage().cpu_ms().zip(cpu_ms_before).map(|(after, before)| after - before);
        Ok(Played { head: self.context.head(), open_until, cpu_ms })
    }

    /// Returns once this process has got to all of its sends that are due before this fault.
    pub async fn reach(&self, fault_at_ms: f64) {
        self.player.reach(fault_at_ms).await;
    }

    /// Closes the books at `offset`, unless some node never got there. Also says what has failed.
    pub async fn close(self, offset: Option<Offset>) -> (Recording, Vec<String>) {
        let restarts = OptionFuture::from(self.restarts.into_inner());
        let _ = tokio::time::timeout(RESTART_READ_PATIENCE, restarts).await;
        let unknown = self.player.into_unknown();
        let failures = match offset {
            Some(offset) => close::run(&self.context, &self.followers, unknown, offset).await,
            None => Vec::new(),
        };
        self.followers.finish().await;
        (self.context.scribe.finish().await, failures)
    }
}
