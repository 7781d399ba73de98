//! A trace: a recorded or generated stretch of business, to be replayed against a cluster.
//!
//! It says what the members do and what breaks, and nothing about how the ledger works.
//! docs/develop/traces.md describes the file. Every name becomes an index into the [`World`].
//!
//! Only the world and the faults are held in memory. The trades come in blocks whenever they are
//! asked for: those of a file from a scratch file, and generated ones by drawing them again.

mod controls;
mod error;
mod fault;
mod funding;
mod line;
mod peak;
mod read;
mod spool;
#[cfg(test)]
pub(crate) mod tests;
mod world;
mod write;

use std::{collections::BTreeMap, fmt, sync::Arc};

pub use controls::{Controls, Priority};
pub use error::{TraceCode, TraceError};
pub use fault::{Action, Fault, Severity, Target};
pub use funding::{Funding, Funds};
pub use peak::Peak;
pub(crate) use read::unzipped;
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;
pub use world::{
    Holding, Instrument, InstrumentId, InstrumentKind, Lot, Participant, ParticipantId, Party,
    PartyId, Position, World,
};

use crate::spill::{self, limit};

pub const MAX_LEGS: usize = 64;
pub const MAX_MEMO_BYTES: usize = 4096;
pub const MAX_AMOUNT: u64 = i64::MAX as u64;

/// A block has the trades with this many consecutive indices.
pub const BLOCK_TRADES: u32 = limit(4096, 8) as u32;

pub type Indexed = (TradeIndex, Trade);

/// Trades that need not fit in memory together.
pub trait Trades: Sync {
    fn block_count(&self) -> u32;

    /// In the order of their indices.
    fn block(&self, number: u32) -> Vec<Indexed>;
}

impl dyn Trades + '_ {
    /// In the order of their indices. Other cores fetch them, so this is not for the timed part.
    pub fn iter(&self) -> impl Iterator<Item = Indexed> {
        spill::map_in_order(0..self.block_count(), |number| self.block(number)).flatten()
    }
}

/// A trade's index is its place in the list.
impl<T: std::borrow::Borrow<Trade> + Sync> Trades for Vec<T> {
    fn block_count(&self) -> u32 {
        (self.len() as u32).div_ceil(BLOCK_TRADES)
    }

    fn block(&self, number: u32) -> Vec<Indexed> {
        let first = number * BLOCK_TRADES;
        let trades = self[first as usize..].iter().take(BLOCK_TRADES as usize);
        (first..).map(TradeIndex).zip(trades.map(|trade| trade.borrow().clone())).collect()
    }
}

/// Where a trace's trades come from.
trait Source: Trades + Send {
    fn sends(&self) -> Box<dyn Iterator<Item = Due> + '_>;
    fn find(&self, id: &str) -> Option<TradeIndex>;
}

/// Its [`Trades`] are one for each id, in the order in which they first fall due.
#[derive(Clone)]
pub struct Trace {
    pub world: World,
    /// In order of time.
    pub faults: Vec<Fault>,
    /// A retried trade counts once.
    pub trade_count: usize,
    /// When the last trade line is due, or 0 if there is none.
    pub length_ms: f64,
    source: Arc<dyn Source>,
    /// The labels of the trades' lots, if those of the world have been changed.
    relabelled: BTreeMap<LotName, LotName>,
}

impl Trace {
    pub fn trades(&self) -> impl Iterator<Item = Indexed> {
        (self as &dyn Trades).iter()
    }

    /// One for each trade line, so a retried trade has several. In order of time.
    pub fn sends(&self) -> impl Iterator<Item = Due> {
        self.source.sends().map(|due| Due { trade: self.with_new_labels(due.trade), ..due })
    }

    pub fn find(&self, id: &str) -> Option<TradeIndex> {
        self.source.find(id)
    }

    /// Gives every lot a label that starts with `tag`.
    pub fn relabel_lots(&mut self, tag: &str) {
        for (index, lot) in self.world.lots.iter_mut().enumerate() {
            let new = LotName::from(format!("{tag}.{index}").as_str());
            self.relabelled.insert(std::mem::replace(&mut lot.label, new.clone()), new);
        }
    }

    fn with_new_labels(&self, mut trade: Trade) -> Trade {
        for lot in trade.legs.iter_mut().filter_map(|leg| leg.lot.as_mut()) {
            self.relabelled.get(lot).into_iter().for_each(|new| *lot = new.clone());
        }
        trade
    }
}

impl Trades for Trace {
    fn block_count(&self) -> u32 {
        self.source.block_count()
    }

    fn block(&self, number: u32) -> Vec<Indexed> {
        let trades = self.source.block(number).into_iter();
        trades.map(|(index, trade)| (index, self.with_new_labels(trade))).collect()
    }
}

/// Stands for a trade's id. Later trades have higher indices, and some indices may be unused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TradeIndex(pub u32);

impl TradeIndex {
    pub fn index(self) -> usize {
        self.0 as usize
    }

    pub fn block(self) -> u32 {
        self.0 / BLOCK_TRADES
    }
}

/// The moment at which a client sends a trade, for the first time or again.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Due {
    pub at_ms: f64,
    pub index: TradeIndex,
    pub trade: Trade,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Trade {
    pub id: SmolStr,
    /// When it is first due, whatever the retries.
    pub at_ms: f64,
    pub submitter: PartyId,
    /// Whether each side instructs its own node, while the submitter only coordinates.
    pub blind: bool,
    /// Until when a blind trade waits for funds, on the trace's clock. Without it, it fails at once.
    pub settle_by_ms: Option<f64>,
    pub controls: Controls,
    /// This is set for the trades of a wave, and says whether its best settlement includes this one.
    /// Only the report reads it, and no node is told.
    pub optimal: Option<bool>,
    pub legs: Box<[Leg]>,
}

impl Trade {
    /// The earliest time at which the trade may settle. Its wait is counted from here.
    pub fn earliest_ms(&self) -> f64 {
        let Controls { settle_from_ms, submit_at_ms, .. } = self.controls;
        settle_from_ms.into_iter().chain(submit_at_ms).fold(self.at_ms, f64::max)
    }

    /// The offset of its settlement date, if it has one, given the offset of its deadline.
    pub fn settle_from(&self, settle_by: u64) -> Option<u64> {
        let open_ms = self.settle_by_ms? - self.controls.settle_from_ms?;
        Some(settle_by.saturating_sub((open_ms * 1e3).round() as u64))
    }

    /// Whether it is a delivery to its submitter, with at most a payment back, and has no memo or lot.
    fn can_be_offered(&self) -> bool {
        let [delivery, payment @ ..] = &self.legs[..] else { return false };
        let pays = |it: &Leg| {
            (it.to, it.from) == (delivery.from, delivery.to) && it.instrument != delivery.instrument
        };
        delivery.to == self.submitter
            && delivery.from != self.submitter
            && payment.len() <= 1
            && payment.iter().all(pays)
            && self.legs.iter().all(|leg| leg.memo.is_empty() && leg.lot.is_none())
    }

    /// The submitter and every leg's stakeholders, sorted, each once.
    pub fn parties(&self, world: &World) -> Vec<PartyId> {
        let stakeholders = self.legs.iter().flat_map(|leg| leg.stakeholders(world));
        sorted_set(stakeholders.chain([self.submitter]))
    }

    /// The participants of its [parties](Self::parties), sorted, each once.
    pub fn hosts(&self, world: &World) -> Vec<ParticipantId> {
        sorted_set(self.parties(world).into_iter().map(|party| world[party].participant))
    }

    /// The sides that make a call beside the submitter's own. A receiver's offer also coordinates.
    pub fn instructing_sides(&self) -> impl Iterator<Item = PartyId> {
        let sides = if self.blind { self.sides() } else { Vec::new() };
        sides.into_iter().filter(|side| !(self.controls.offers && *side == self.submitter))
    }

    /// Every party that sends or receives, sorted, each once.
    pub fn sides(&self) -> Vec<PartyId> {
        sorted_set(self.legs.iter().flat_map(|leg| [leg.from, leg.to]))
    }
}

fn sorted_set<T: Ord>(ids: impl Iterator<Item = T>) -> Vec<T> {
    let mut ids: Vec<_> = ids.collect();
    ids.sort_unstable();
    ids.dedup();
    ids
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Leg {
    pub kind: LegKind,
    pub from: PartyId,
    pub to: PartyId,
    /// For a lot, the instrument and the amount are the lot's own.
    pub instrument: InstrumentId,
    pub amount: u64,
    pub lot: Option<LotName>,
    /// Empty if there is none.
    pub memo: Box<str>,
}

impl Leg {
    /// Sender, receiver and issuer, who need not be three different parties.
    pub fn stakeholders(&self, world: &World) -> [PartyId; 3] {
        [self.from, self.to, world[self.instrument].issuer]
    }
}

/// A trace file has only transfers. Issues set up its world, and the checker judges all three.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum LegKind {
    Transfer,
    Issue,
    Redeem,
}

/// A lot's label, such as `L17`, or a successor's name, such as `L17@1`.
///
/// One pointer wide, because every leg and contract has room for one and few use it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LotName(Arc<String>);

impl LotName {
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl From<&str> for LotName {
    fn from(name: &str) -> Self {
        Self(Arc::new(name.to_owned()))
    }
}

impl fmt::Display for LotName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.as_str())
    }
}

/// Stands in for some text, where millions must be told apart. Two never share one by chance.
pub(crate) type Digest = [u8; 16];

pub(crate) fn digest(bytes: &[u8]) -> Digest {
    *blake3::hash(bytes).as_bytes().first_chunk().expect("a hash has 32 bytes")
}
