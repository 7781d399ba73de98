//! Everything that a participant stores. All of it changes in one write, together with [`POSITION`].

use std::collections::BTreeSet;

use commit::codec::encode;
use commit::{Roster, TradeSecret};
use envelope::Signature;
use ledger::{
    Amount, Contract, ContractId, Instruction, Instrument, Leg, LotLabel, LotName, MandateTerms,
    Offset, Outcome, Party, Term, TradeKey,
};
use seal::{Authority, Contribution, Directory, Era, TermsHash, TreeProof};
use serde::{Deserialize, Serialize};
use stream::{MemberId, OnceTag, Position};

use crate::core::Flight;
use crate::entry::{Entry, EntryKey};
use crate::table::Table;

/// Whose store this is, and how far into that member's stream the rest of it reflects.
pub const POSITION: Table<(), (MemberId, Position)> = Table::new(b'P');
/// Even an envelope that changed nothing else stays in the log until a backup has passed it.
pub const LAST_DELIVERY: Table<(), Offset> = Table::new(b'T');
pub const ROSTER: Table<(), Roster> = Table::new(b'R');
/// What each roster changed, so that old receipts can be verified. None is ever pruned.
pub const ERAS: Table<Offset, Era> = Table::new(b'E');
pub const DIRECTORY: Table<(), Directory> = Table::new(b'D');

/// Undecided requests, by their timestamp.
pub const FLIGHTS: Table<Offset, Flight> = Table::new(b'f');
/// Every trade id that this node has met. None is ever pruned.
pub const TRADES: Table<TradeKey, TradeRecord> = Table::new(b't');
/// Each party's history, by the offset of the outcome and then of the request.
pub const UPDATES: Table<EntryKey, Entry> = Table::new(b'u');
/// The newest of those. Each names the one before, so a client that keeps up costs no scan.
pub const LATEST_UPDATES: Table<Party, (Offset, Offset)> = Table::new(b'U');
/// What a receipt needs beside those updates, by the offset of the commit.
pub const PROOFS: Table<Offset, Proof> = Table::new(b'v');
/// The offset of the last of a party's updates that has been pruned.
pub const PRUNED_THROUGH: Table<Party, Offset> = Table::new(b'G');
/// Holdings can be read as of this offset and later ones.
pub const HORIZON: Table<(), Offset> = Table::new(b'Z');

pub const HOLDINGS: Table<Account, Holding> = Table::new(b'h');
/// The keys of [`HOLDINGS`] the other way round, for issuers.
pub const HOLDERS: Table<(Instrument, Party), ()> = Table::new(b'H');
/// Contracts that pay for legs by amount, by their place in the account's queue, oldest first.
/// Those from [`Holding::front`] on are live.
pub const CONTRACTS: Table<(Account, u64), Pooled> = Table::new(b'c');
/// Live contracts that move only when a leg names them.
pub const LOTS: Table<(Account, LotName), Lot> = Table::new(b'L');
/// A holding as a commit found it, where [`CONTRACTS`] does not tell: the commit moved a lot, or
/// added nothing to the queue.
pub const UNDO: Table<(Account, Offset), Undo> = Table::new(b'b');
/// Every label ever issued, at the issuer's node.
pub const LOT_LABELS: Table<(Instrument, LotLabel), ()> = Table::new(b'l');

/// By grantor, grantee and instrument, at the grantor's node and the issuer's.
pub const MANDATES: Table<(Party, Party, Instrument), MandateTerms> = Table::new(b'm');
/// When each change of mandates took effect, by its tag, at the grantor's node. None is ever
/// pruned, since a change may be sent again with any expiry.
pub const MANDATE_CHANGES: Table<OnceTag, Offset> = Table::new(b'r');
/// At the instructing party's node, until a commit consumes them. One with a settle-by time is never
/// consumed itself: each of its attempts gets a row of its own.
pub const INSTRUCTIONS: Table<Case, Instructed> = Table::new(b'i');
/// What a party instructed for a trade that is decided, once [`INSTRUCTIONS`] no longer says.
pub const SIDES: Table<Case, Side> = Table::new(b's');
/// At the coordinator's node, until their trade is sequenced.
pub const CONTRIBUTIONS: Table<(TradeKey, Party), Contribution> = Table::new(b'k');
/// The parties that have a row of [`CONTRIBUTIONS`] for a trade.
pub const CONTRIBUTORS: Table<TradeKey, BTreeSet<Party>> = Table::new(b'K');
/// Those with a settle-by time, at the coordinator's node.
pub const COORDINATIONS: Table<Case, Coordinated> = Table::new(b'o');
/// What a party here has heard of another's instruction, by the one and then the other.
pub const ALLEGEMENTS: Table<(Case, Party), Alleged> = Table::new(b'a');
/// The keys of those that a party is shown, by the offset at which each last changed.
pub const ALLEGED_AT: Table<((Party, Offset), TradeKey, Party), ()> = Table::new(b'A');
/// The last such offset, so that a client that keeps up costs no scan.
pub const LAST_ALLEGED_AT: Table<Party, Offset> = Table::new(b'N');

/// A party on this node, and the id of a trade or of an instruction.
pub type Case = (Party, TradeKey);

#[derive(Serialize, Deserialize)]
pub struct TradeRecord {
    pub requested_at: Offset,
    /// The outcome, and how many microseconds after the request it took effect.
    pub decided: Option<(Outcome, u64)>,
    /// The parties on this node that may know of the trade.
    pub parties: BTreeSet<Party>,
    /// At the submitter's node.
    pub terms: Option<TermsHash>,
}

#[derive(Serialize, Deserialize)]
pub struct Proof {
    pub authority: Authority,
    pub tree_proof: TreeProof,
    pub secret: TradeSecret,
    /// The mediator's, on the verdict.
    pub signature: Signature,
}

#[derive(Serialize, Deserialize)]
pub struct Instructed {
    pub instruction: Instruction,
    pub term: Term,
    pub filed_at: Offset,
    /// When the counterparties were last told.
    pub alleged_at: Option<Offset>,
    pub cancelled_at: Option<Offset>,
}

impl Instructed {
    pub fn new(instruction: Instruction, term: Term, filed_at: Offset) -> Self {
        Self { instruction, term, filed_at, alleged_at: None, cancelled_at: None }
    }
}

#[derive(Serialize, Deserialize)]
pub struct Coordinated {
    pub sides: BTreeSet<Party>,
    pub settle_by: Offset,
    pub cancelled_at: Option<Offset>,
}

#[derive(Serialize, Deserialize)]
pub struct Alleged {
    /// When it arrived, or was withdrawn.
    pub at: Offset,
    /// In order.
    pub legs: Vec<Leg>,
    pub term: Term,
    /// Its sender had not heard from the party to which it is addressed.
    pub asks: bool,
    pub is_withdrawn: bool,
    /// A withdrawal of what a party was never told is no news to it.
    pub is_shown: bool,
    /// Whose allowance it uses, and how many bytes of that.
    pub charge: (MemberId, u32),
}

/// A hash of a party's legs, in whatever order. It is enough to tell a retry from a conflict.
#[derive(PartialEq, Eq, Serialize, Deserialize)]
pub struct Side([u8; 16]);

impl Side {
    pub fn of<'a>(legs: impl IntoIterator<Item = &'a Leg>) -> Self {
        let mut legs = Vec::from_iter(legs);
        legs.sort();
        Self(*blake3::hash(&encode(&legs)).as_bytes().first_chunk().expect("it has 32 bytes"))
    }
}

/// An owner and an instrument.
pub type Account = (Party, Instrument);

/// Sums up an account's contracts. It stays, at zero, when the last of them is gone.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Holding {
    pub pooled: Total,
    pub lots: Total,
    pub changed_at: Offset,
    /// How many pooled contracts have been consumed, and so the place of the oldest live one.
    pub front: u64,
    /// The sum of those.
    pub spent: u128,
}

impl Holding {
    /// The place of the next pooled contract to come.
    pub fn end(&self) -> u64 {
        self.front + self.pooled.contracts
    }
}

/// Wide enough that not even a hostile owner's node, by approving too much, can overflow it.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Total {
    pub amount: u128,
    pub contracts: u64,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Pooled {
    pub id: ContractId,
    pub amount: Amount,
    /// The sum of all that the account had before this contract.
    pub before: u128,
    /// [`Holding::front`], as the commit that created this contract found it.
    pub front_found: u64,
}

impl Pooled {
    pub fn through(&self) -> u128 {
        self.before + u128::from(self.amount)
    }

    pub fn contract(&self, account: &Account) -> Contract {
        let (owner, instrument) = account.clone();
        Contract { id: self.id, owner, instrument, amount: self.amount, lot: None }
    }
}

#[derive(Serialize, Deserialize)]
pub struct Lot {
    pub id: ContractId,
    pub amount: Amount,
}

impl Lot {
    pub fn contract(&self, account: &Account, name: &LotName) -> Contract {
        let (owner, instrument) = account.clone();
        Contract { id: self.id, owner, instrument, amount: self.amount, lot: Some(name.clone()) }
    }
}

#[derive(Serialize, Deserialize)]
pub struct Undo {
    pub front: u64,
    pub lots: Total,
    pub consumed_lots: Vec<(LotName, Lot)>,
}
