//! What clients sent and saw: plain data, filled in by the driver or the simulator.
//!
//! The types mirror the public API, with names turned into the ids of a [`World`]. Times that end
//! in `_us` are microseconds on any one clock that all clients share and that never goes back.

use std::{
    fmt,
    hash::{DefaultHasher, Hash, Hasher},
};

use serde::{Deserialize, Serialize};

use super::Runs;
use crate::trace::{InstrumentId, Leg, LotName, ParticipantId, PartyId, Trade, TradeIndex, World};

/// A whole record in memory, as a short run may keep it.
#[derive(Clone, Debug)]
pub struct Record<'a> {
    /// Only names, hosts and issuers are used. The ledger starts empty, and the opening holdings
    /// are whatever the issues among `trades` create.
    pub world: &'a World,
    /// Every trade that a client meant to send, those that set up the world included. A
    /// [`TradeIndex`] in the record is a place in this list.
    pub trades: Vec<&'a Trade>,
    /// In any order. Every [`Request::Submit`] must be here, even one that never returned.
    pub answers: Vec<Answer>,
    /// At least one for each party, read until it is past the last outcome at any party.
    pub streams: Vec<Stream>,
    /// In any order.
    pub reads: Vec<Read>,
    /// Taken after the last outcome: each party's balances in all instruments, and each issuer's
    /// as issuer.
    pub closing: Vec<Read>,
    /// Describes whatever a node showed that has no place above: a trade id that nobody sent, an
    /// unknown party or instrument, an update that is neither committed nor aborted.
    pub strangers: Vec<String>,
}

impl<'a> Record<'a> {
    pub fn new(world: &'a World, trades: Vec<&'a Trade>) -> Self {
        Self {
            world,
            trades,
            answers: Vec::new(),
            streams: Vec::new(),
            reads: Vec::new(),
            closing: Vec::new(),
            strangers: Vec::new(),
        }
    }
}

/// One process. Two replicas of a participant may be at different offsets.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Node {
    pub participant: ParticipantId,
    pub replica: u8,
}

/// When a call was made, and how far its node said that it had read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Call {
    /// None if the client cannot tell which replica answered.
    pub node: Option<Node>,
    /// No later than the call was sent.
    pub began_us: u64,
    /// No earlier than the answer came.
    pub ended_us: u64,
    /// None if the call failed.
    pub offset: Option<u64>,
}

/// What one call said about one trade.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Answer {
    pub trade: TradeIndex,
    /// For whom the call was made.
    pub party: PartyId,
    pub request: Request,
    /// The expiry or settle-by time, if every such call of this party about the trade gave the same.
    pub until: Option<u64>,
    pub call: Call,
    pub said: Said,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    /// `Submit`, `SubmitSealed`, `Coordinate` or an offer to receive: a call that can put the trade into the log.
    Submit,
    Instruct,
    GetTrade,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Said {
    /// With the offset of the update that came with it.
    Decided(Outcome, u64),
    /// An offer has settled, by the offset of the call.
    Settled,
    Refused,
    Pending,
    Unknown,
    /// The node itself answered with an error, which promises that this call changed nothing.
    TurnedAway,
    /// No answer came, so the call may or may not have taken effect.
    Lost,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    Committed,
    Aborted,
}

/// One party's updates from the beginning, over however many connections it took.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Stream {
    pub party: PartyId,
    /// As they came. Empty ones may be left out, except the last.
    pub batches: Vec<Batch>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Batch {
    /// None if the client cannot tell which replica sent it.
    pub node: Option<Node>,
    pub received_us: u64,
    /// The node's claim that every update up to and including this offset has been sent.
    pub offset: u64,
    pub updates: Box<[Update]>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Update {
    pub trade: TradeIndex,
    pub submitter: PartyId,
    pub outcome: Outcome,
    /// When its request was sequenced.
    pub requested_at: u64,
    pub offset: u64,
    /// In any order.
    pub legs: Box<[Fingerprint]>,
    pub consumed: Runs,
    pub created: Runs,
}

/// Stands in for a leg that a node showed, memo and all, at a tenth of the memory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Fingerprint([u8; 8]);

impl Fingerprint {
    pub fn of(leg: &Leg) -> Self {
        let mut hasher = DefaultHasher::new();
        leg.hash(&mut hasher);
        Self(hasher.finish().to_le_bytes())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ContractId {
    pub offset: u64,
    pub leg: u32,
    pub serial: u32,
}

impl fmt::Display for ContractId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-{}-{}", self.offset, self.leg, self.serial)
    }
}

/// One lot, or all of a position's other contracts from `first` to `last`. Those that are created
/// together have consecutive serial numbers.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Run {
    pub owner: PartyId,
    pub instrument: InstrumentId,
    pub first: ContractId,
    pub last: ContractId,
    pub count: u32,
    /// Of the whole run.
    pub amount: u64,
    pub lot: Option<LotName>,
}

/// A `GetBalances`, `ListContracts` or `GetOffset` that succeeded.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Read {
    pub party: PartyId,
    pub as_issuer: bool,
    /// None means all.
    pub instrument: Option<InstrumentId>,
    /// The lowest offset that the client would accept, or 0.
    pub at_least: u64,
    /// Whether it asked for exactly `at_least`, as a later page does too. That may be in the past.
    pub exactly: bool,
    pub call: Call,
    pub found: Found,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Found {
    Offset,
    Balances(Box<[Balance]>),
    /// `whole` if these are all the pages, from the first to the last.
    Contracts {
        contracts: Box<[Contract]>,
        whole: bool,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Balance {
    pub owner: PartyId,
    pub instrument: InstrumentId,
    /// Lots aside, as is `contracts`.
    pub amount: u64,
    pub contracts: u64,
    pub amount_in_lots: u64,
    pub lots: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Contract {
    pub id: ContractId,
    pub owner: PartyId,
    pub instrument: InstrumentId,
    pub amount: u64,
    pub lot: Option<LotName>,
}
