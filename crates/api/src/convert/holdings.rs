//! Contracts, balances, and the moment that a read of them reflects.

use ledger::{
    Account, Amount, Balance, Comparison, Contract, ContractId, Offset, Problem,
    ReconciliationReport,
};

use super::registry::member_id;
use super::{convert_all, garbled, optional, or_empty, try_convert_all};
use crate::v1;
use crate::v1::read_at::Moment;

/// Which moment a read reflects.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum ReadAt {
    /// The latest that the node has read.
    #[default]
    Latest,
    /// This offset or a later one. The call waits for the node to get there.
    AtLeast(Offset),
    /// Exactly this offset, past or (after waiting) future.
    Exactly(Offset),
}

impl From<ReadAt> for Option<v1::ReadAt> {
    fn from(at: ReadAt) -> Self {
        let moment = match at {
            ReadAt::Latest => return None,
            ReadAt::AtLeast(offset) => Moment::AtLeast(offset.0),
            ReadAt::Exactly(offset) => Moment::Exactly(offset.0),
        };
        Some(v1::ReadAt { moment: Some(moment) })
    }
}

impl From<Option<v1::ReadAt>> for ReadAt {
    fn from(at: Option<v1::ReadAt>) -> Self {
        match at.and_then(|at| at.moment) {
            None => Self::Latest,
            Some(Moment::AtLeast(offset)) => Self::AtLeast(Offset(offset)),
            Some(Moment::Exactly(offset)) => Self::Exactly(Offset(offset)),
        }
    }
}

impl From<ContractId> for v1::ContractId {
    fn from(id: ContractId) -> Self {
        Self { offset: id.offset.0, leg: id.leg.into(), serial: id.serial }
    }
}

fn contract_id(id: Option<v1::ContractId>) -> Result<ContractId, Problem> {
    let convert = |id: v1::ContractId| {
        let leg = id.leg.try_into().ok()?;
        Some(ContractId { offset: Offset(id.offset), leg, serial: id.serial })
    };
    id.and_then(convert).ok_or_else(|| garbled("contract id"))
}

impl From<Contract> for v1::Contract {
    fn from(contract: Contract) -> Self {
        Self {
            id: Some(contract.id.into()),
            owner: contract.owner.into(),
            instrument: contract.instrument.into(),
            amount: contract.amount.get(),
            lot: or_empty(contract.lot),
        }
    }
}

impl TryFrom<v1::Contract> for Contract {
    type Error = Problem;

    fn try_from(contract: v1::Contract) -> Result<Self, Problem> {
        Ok(Self {
            id: contract_id(contract.id)?,
            owner: contract.owner.parse()?,
            instrument: contract.instrument.parse()?,
            amount: Amount::new(contract.amount)?,
            lot: optional(&contract.lot)?,
        })
    }
}

impl From<Comparison> for v1::Comparison {
    fn from(comparison: Comparison) -> Self {
        Self {
            owner: comparison.owner.to_string(),
            instrument: comparison.instrument.to_string(),
            peer: comparison.peer.0.into(),
            peer_replica: comparison.peer_replica.into(),
            offset: comparison.offset.0,
            agrees: comparison.agrees,
        }
    }
}

impl TryFrom<v1::Comparison> for Comparison {
    type Error = Problem;

    fn try_from(comparison: v1::Comparison) -> Result<Self, Problem> {
        Ok(Self {
            owner: comparison.owner.parse()?,
            instrument: comparison.instrument.parse()?,
            peer: member_id(comparison.peer)?,
            peer_replica: comparison.peer_replica.try_into().map_err(|_| garbled("replica"))?,
            offset: Offset(comparison.offset),
            agrees: comparison.agrees,
        })
    }
}

impl From<Account> for v1::Account {
    fn from(account: Account) -> Self {
        Self { owner: account.name().into(), instrument: account.instrument.into() }
    }
}

impl TryFrom<v1::Account> for Account {
    type Error = Problem;

    fn try_from(account: v1::Account) -> Result<Self, Problem> {
        Ok(Self::named(account.owner.parse()?, account.instrument.parse()?))
    }
}

impl From<ReconciliationReport> for v1::GetReconciliationResponse {
    fn from(report: ReconciliationReport) -> Self {
        Self {
            comparisons: convert_all(report.comparisons),
            uncompared: convert_all(report.uncompared),
            unshared: convert_all(report.unshared),
        }
    }
}

impl TryFrom<v1::GetReconciliationResponse> for ReconciliationReport {
    type Error = Problem;

    fn try_from(report: v1::GetReconciliationResponse) -> Result<Self, Problem> {
        Ok(Self {
            comparisons: try_convert_all(report.comparisons)?,
            uncompared: try_convert_all(report.uncompared)?,
            unshared: try_convert_all(report.unshared)?,
        })
    }
}

impl From<Balance> for v1::Balance {
    fn from(balance: Balance) -> Self {
        let Balance { owner, instrument, amount, contracts, amount_in_lots, lots } = balance;
        let (owner, instrument) = (owner.to_string(), instrument.to_string());
        Self { owner, instrument, amount, contracts, amount_in_lots, lots }
    }
}

impl TryFrom<v1::Balance> for Balance {
    type Error = Problem;

    fn try_from(balance: v1::Balance) -> Result<Self, Problem> {
        let v1::Balance { owner, instrument, amount, contracts, amount_in_lots, lots } = balance;
        let (owner, instrument) = (owner.parse()?, instrument.parse()?);
        Ok(Self { owner, instrument, amount, contracts, amount_in_lots, lots })
    }
}
