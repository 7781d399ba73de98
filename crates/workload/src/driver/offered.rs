//! Which of the trace's trades an update is about, if that was matched from offers.
//!
//! The nodes choose such a trade's id, and it has no memo. An issuer sees only one of its legs, so each must be unique.

use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::sync::OnceLock;

use parking_lot::Mutex;
use rustc_hash::{FxBuildHasher, FxHashMap};
use smol_str::SmolStr;

use super::ReplayError;
use crate::trace::{Due, InstrumentId, Leg, PartyId, TradeIndex};

/// So that none is locked for long while it grows.
const SHARDS: usize = 64;

type Key = (PartyId, PartyId, InstrumentId, u64);

#[derive(Default)]
struct Shard {
    trades: FxHashMap<Key, TradeIndex>,
    /// With their settle-by times, as they fall due.
    queue: VecDeque<(f64, Key)>,
}

pub struct Offered {
    shards: [Mutex<Shard>; SHARDS],
    /// The first trade that could not be told from an earlier one.
    ambiguous: OnceLock<SmolStr>,
}

impl Default for Offered {
    fn default() -> Self {
        Self { shards: std::array::from_fn(|_| Mutex::default()), ambiguous: OnceLock::new() }
    }
}

impl Offered {
    fn place(&self, leg: &Leg) -> (&Mutex<Shard>, Key) {
        let key = (leg.from, leg.to, leg.instrument, leg.amount);
        (&self.shards[(FxBuildHasher.hash_one(key) >> 32) as usize % SHARDS], key)
    }

    /// Call it before any process may have sent it.
    pub fn expect(&self, Due { index, trade, .. }: &Due) {
        let Some(by_ms) = trade.settle_by_ms.filter(|_| trade.controls.offers) else { return };
        for (shard, key) in trade.legs.iter().map(|leg| self.place(leg)) {
            let mut shard = shard.lock();
            match shard.trades.insert(key, *index) {
                None => shard.queue.push_back((by_ms, key)),
                Some(earlier) if earlier != *index => _ = self.ambiguous.set(trade.id.clone()),
                Some(_) => {}
            }
        }
    }

    pub fn find(&self, leg: &Leg) -> Option<TradeIndex> {
        let (shard, key) = self.place(leg);
        shard.lock().trades.get(&key).copied()
    }

    /// No stream can still show a trade whose settle-by time is before `ms`.
    pub fn forget_before(&self, ms: f64) {
        for shard in &self.shards {
            let Shard { trades, queue } = &mut *shard.lock();
            let over = queue.iter().take_while(|(by_ms, _)| *by_ms < ms).count();
            queue.drain(..over).for_each(|(_, key)| _ = trades.remove(&key));
        }
    }

    pub fn check(&self) -> Result<(), ReplayError> {
        let Some(id) = self.ambiguous.get() else { return Ok(()) };
        let message = format!(
            "{id} is made by offers, and has a leg just like one of an earlier such trade. No \
             update could tell them apart, so change its amount."
        );
        Err(ReplayError::new("TRACE_BAD_LEG", message))
    }
}
