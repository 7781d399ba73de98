//! Contracts: immutable holdings, created once and consumed at most once.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use stream::MemberId;

use crate::{Account, AccountName, Amount, Code, Instrument, LotLabel, Offset, Problem};

/// Says which commit created a contract, so that owner and issuer arrive at the same id without
/// talking, and ids sort by age.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct ContractId {
    pub offset: Offset,
    /// The leg's place in its trade, from 1.
    pub leg: u8,
    /// From 0 for what the leg's receiver gets. The sender's change is 1.
    pub serial: u32,
}

impl fmt::Display for ContractId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{}-{}", self.offset, self.leg, self.serial)
    }
}

/// Names one contract that moves only as a whole: `L17` as issued, then `L17@1`, `L17@2`. Each
/// transfer consumes one name and creates the next, so at most one trade can ever spend a name.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LotName {
    pub label: LotLabel,
    pub transfers: u64,
}

impl LotName {
    pub fn successor(&self) -> Self {
        Self { label: self.label.clone(), transfers: self.transfers.saturating_add(1) }
    }
}

impl FromStr for LotName {
    type Err = Problem;

    fn from_str(text: &str) -> Result<Self, Problem> {
        let (label, transfers) = text.split_once('@').unwrap_or((text, "0"));
        let transfers = transfers.parse().map_err(|_| {
            Problem::new(Code::InvalidName, "A lot's name is its label, or LABEL@NUMBER")
        })?;
        Ok(Self { label: label.parse()?, transfers })
    }
}

impl fmt::Display for LotName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.transfers {
            0 => write!(f, "{}", self.label),
            transfers => write!(f, "{}@{transfers}", self.label),
        }
    }
}

/// Stored by its owner's node and its issuer's node, and nowhere else.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Contract {
    pub id: ContractId,
    pub owner: AccountName,
    pub instrument: Instrument,
    pub amount: Amount,
    pub lot: Option<LotName>,
}

/// One line of an update: one lot, or all of an account's other contracts from `first` to `last`.
/// So a bulk issue is one line, and so is a payment, however many contracts it sweeps up.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ContractRun {
    pub owner: AccountName,
    pub instrument: Instrument,
    pub first: ContractId,
    pub last: ContractId,
    pub count: u64,
    /// Of the whole run.
    pub amount: u64,
    pub lot: Option<LotName>,
}

/// What one account holds of one instrument.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Balance {
    pub owner: AccountName,
    pub instrument: Instrument,
    /// What a leg can pay by amount: lots aside.
    pub amount: u64,
    pub contracts: u64,
    pub amount_in_lots: u64,
    pub lots: u64,
}

/// Whether the owner's node and the issuer's held the same contracts of one instrument.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Comparison {
    pub owner: AccountName,
    pub instrument: Instrument,
    /// The other of the two.
    pub peer: MemberId,
    pub peer_replica: u8,
    /// As of which both were read.
    pub offset: Offset,
    pub agrees: bool,
}

impl Comparison {
    pub fn account(&self) -> Account {
        Account::named(self.owner.clone(), self.instrument.clone())
    }
}

/// Every account in which a party owns or has issued something is in one of these lists.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ReconciliationReport {
    /// An account has one for each of the peer's replicas that has been heard from.
    pub comparisons: Vec<Comparison>,
    /// Another node stores these too, and nothing is known yet of whether the two agree.
    pub uncompared: Vec<Account>,
    /// One node hosts both the owner and the issuer of these, so they are never compared.
    pub unshared: Vec<Account>,
}
