//! A trace: a recorded or generated stretch of business, to be replayed against a cluster.
//!
//! It says what the members do and what breaks, and nothing about how the ledger works.
//! docs/traces.md describes the file. In memory every name is an index into the [`World`], since a
//! half-hour trace has seven million trades.

mod error;
mod fault;
mod funding;
mod line;
mod peak;
mod read;
#[cfg(test)]
mod tests;
mod world;
mod write;

use std::{fmt, sync::Arc};

pub use error::{TraceCode, TraceError};
pub use fault::{Action, Fault, Severity, Target};
pub use funding::Funding;
pub use peak::Peak;
use smol_str::SmolStr;
pub use world::{
    Holding, Instrument, InstrumentId, InstrumentKind, Lot, Participant, ParticipantId, Party,
    PartyId, World,
};

pub const MAX_LEGS: usize = 64;
pub const MAX_MEMO_BYTES: usize = 4096;
pub const MAX_AMOUNT: u64 = i64::MAX as u64;

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Trace {
    pub world: World,
    /// One for each trade id, in the order in which they first fall due.
    pub trades: Vec<Trade>,
    /// One for each trade line, so a retried trade has several. In order of time.
    pub sends: Vec<Due>,
    /// In order of time.
    pub faults: Vec<Fault>,
}

/// A place in [`Trace::trades`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct TradeIndex(pub u32);

impl TradeIndex {
    pub fn index(self) -> usize {
        self.0 as usize
    }
}

/// The moment at which a client sends a trade, for the first time or again.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Due {
    pub at_ms: f64,
    pub trade: TradeIndex,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Trade {
    pub id: SmolStr,
    /// When it is first due. Its wait is counted from here, whatever the retries.
    pub at_ms: f64,
    pub submitter: PartyId,
    /// Whether each side instructs its own node, while the submitter only coordinates.
    pub blind: bool,
    pub legs: Box<[Leg]>,
}

impl Trade {
    /// The submitter and every leg's stakeholders, sorted, each once.
    pub fn parties(&self, world: &World) -> Vec<PartyId> {
        let stakeholders = self.legs.iter().flat_map(|leg| leg.stakeholders(world));
        sorted_set(stakeholders.chain([self.submitter]))
    }

    /// Every party that sends or receives, sorted, each once.
    pub fn sides(&self) -> Vec<PartyId> {
        sorted_set(self.legs.iter().flat_map(|leg| [leg.from, leg.to]))
    }
}

fn sorted_set(parties: impl Iterator<Item = PartyId>) -> Vec<PartyId> {
    let mut parties: Vec<_> = parties.collect();
    parties.sort_unstable();
    parties.dedup();
    parties
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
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
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum LegKind {
    Transfer,
    Issue,
    Redeem,
}

/// A lot's label, such as `L17`, or a successor's name, such as `L17@1`.
///
/// One pointer wide, because every leg and contract has room for one and few use it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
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
