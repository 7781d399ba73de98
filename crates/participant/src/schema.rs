//! Everything that a participant stores. All of it changes in one write, together with [`POSITION`].

use std::collections::BTreeSet;

use commit::Roster;
use ledger::{
    Amount, Contract, ContractId, Instruction, Instrument, LotLabel, LotName, MandateTerms, Offset,
    Party, TradeKey, Update,
};
use seal::{Contribution, Directory, Terms};
use serde::{Deserialize, Serialize};
use stream::{MemberId, OnceTag, Position};

use crate::core::Flight;
use crate::table::{Key, Table};

/// Whose store this is, and how far into that member's stream the rest of it reflects.
pub const POSITION: Table<(), (MemberId, Position)> = Table::new(b'P');
pub const ROSTER: Table<(), Roster> = Table::new(b'R');
pub const DIRECTORY: Table<(), Directory> = Table::new(b'D');

/// Undecided requests, by their timestamp.
pub const FLIGHTS: Table<Offset, Flight> = Table::new(b'f');
/// Every trade id that this node has met.
pub const TRADES: Table<TradeKey, TradeRecord> = Table::new(b't');
/// Each party's history, by the offset of the outcome and then of the request.
pub const UPDATES: Table<(Party, Offset, Offset), Update> = Table::new(b'u');

pub const HOLDINGS: Table<Account, Holding> = Table::new(b'h');
/// The keys of [`HOLDINGS`] the other way round, for issuers.
pub const HOLDERS: Table<(Instrument, Party), ()> = Table::new(b'H');
/// Live contracts.
pub const CONTRACTS: Table<(Account, Slot), Stored> = Table::new(b'c');
/// What each commit took from a holding, so that a read can go back to before it.
pub const UNDO: Table<(Account, Offset), Undo> = Table::new(b'b');
/// Every label ever issued, at the issuer's node.
pub const LOT_LABELS: Table<(Instrument, LotLabel), ()> = Table::new(b'l');

/// By grantor, grantee and instrument, at the grantor's node and the issuer's.
pub const MANDATES: Table<(Party, Party, Instrument), MandateTerms> = Table::new(b'm');
/// When each change of mandates took effect, by its receipt, at the grantor's node.
pub const RECEIPTS: Table<OnceTag, Offset> = Table::new(b'r');
/// At the instructing party's node, until a commit consumes them.
pub const INSTRUCTIONS: Table<(TradeKey, Party), Instructed> = Table::new(b'i');
/// At the coordinator's node, until their trade is sequenced.
pub const CONTRIBUTIONS: Table<(TradeKey, Party), Contribution> = Table::new(b'k');

#[derive(Serialize, Deserialize)]
pub struct TradeRecord {
    pub requested_at: Offset,
    pub decided_at: Option<Offset>,
    /// The parties on this node that may know of the trade.
    pub parties: BTreeSet<Party>,
    /// At the submitter's node.
    pub terms: Option<Terms>,
}

#[derive(Serialize, Deserialize)]
pub struct Instructed {
    pub instruction: Instruction,
    pub expires_at: Offset,
}

/// An owner and an instrument.
pub type Account = (Party, Instrument);

/// Sums up an account's contracts. It stays, at zero, when the last of them is gone.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Holding {
    pub totals: Totals,
    pub changed_at: Offset,
    /// No pooled contract is older. Scans start here, and so skip the store's tombstones.
    pub oldest: ContractId,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Totals {
    pub pooled: Total,
    pub lots: Total,
}

/// Wide enough that not even a hostile owner's node, by approving too much, can overflow it.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Total {
    pub amount: u128,
    pub contracts: u64,
}

impl Totals {
    pub fn of(&mut self, slot: &Slot) -> &mut Total {
        match slot {
            Slot::Pooled(_) => &mut self.pooled,
            Slot::Lot(_) => &mut self.lots,
        }
    }
}

/// How a leg finds a contract within its account.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Slot {
    /// Pays for legs by amount. These come first, oldest to newest.
    Pooled(ContractId),
    /// Moves only when a leg names it.
    Lot(LotName),
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Stored {
    pub amount: Amount,
    /// For a lot. A pooled contract's id is its slot.
    pub id: Option<ContractId>,
}

impl Stored {
    pub fn id(&self, slot: &Slot) -> ContractId {
        match slot {
            Slot::Pooled(id) => *id,
            Slot::Lot(_) => self.id.unwrap_or_default(),
        }
    }

    pub fn contract(&self, (owner, instrument): &Account, slot: &Slot) -> Contract {
        let (owner, instrument) = (owner.clone(), instrument.clone());
        Contract { id: self.id(slot), owner, instrument, amount: self.amount, lot: slot.lot() }
    }
}

#[derive(Serialize, Deserialize)]
pub struct Undo {
    pub before: Totals,
    pub consumed: Vec<(Slot, Stored)>,
}

impl Slot {
    pub const POOLED: u8 = 0;
    pub const LOT: u8 = 1;

    pub fn lot(&self) -> Option<LotName> {
        match self {
            Self::Pooled(_) => None,
            Self::Lot(name) => Some(name.clone()),
        }
    }
}

impl Key for Slot {
    fn write(&self, bytes: &mut Vec<u8>) {
        match self {
            Self::Pooled(id) => (Self::POOLED, *id).write(bytes),
            Self::Lot(name) => (Self::LOT, name.clone()).write(bytes),
        }
    }

    fn read(bytes: &mut &[u8]) -> Option<Self> {
        match u8::read(bytes)? {
            Self::POOLED => Key::read(bytes).map(Self::Pooled),
            Self::LOT => Key::read(bytes).map(Self::Lot),
            _ => None,
        }
    }
}
