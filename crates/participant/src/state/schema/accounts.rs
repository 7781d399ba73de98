//! The rows of an account. `pool.rs` says how its contracts are queued and consumed.

use ledger::{Account, Amount, Contract, ContractId, LotName, Offset};
use serde::{Deserialize, Serialize};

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
        let (owner, instrument) = account.clone().into();
        Contract { id: self.id, owner, instrument, amount: self.amount, lot: None }
    }
}

/// Consecutive contracts of one leg that have the same amount.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Span {
    pub first: Pooled,
    pub count: u32,
}

impl Span {
    pub fn get(&self, index: u64) -> Option<Pooled> {
        let (first, index) = (self.first, u32::try_from(index).ok().filter(|it| *it < self.count)?);
        let id = ContractId { serial: first.id.serial.checked_add(index)?, ..first.id };
        let before = first.before.checked_add(u128::from(index) * u128::from(first.amount))?;
        Some(Pooled { id, before, ..first })
    }

    pub fn contracts(self) -> impl Iterator<Item = Pooled> {
        (0..).map_while(move |index| self.get(index))
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Lot {
    pub id: ContractId,
    pub amount: Amount,
}

impl Lot {
    pub fn contract(&self, account: &Account, name: &LotName) -> Contract {
        let (owner, instrument) = account.clone().into();
        Contract { id: self.id, owner, instrument, amount: self.amount, lot: Some(name.clone()) }
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Undo {
    pub front: u64,
    pub lots: Total,
    pub consumed_lots: Vec<(LotName, Lot)>,
}
