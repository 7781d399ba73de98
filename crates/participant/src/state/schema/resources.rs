//! What a trade reserves.

use commit::Reason;
use commit::codec::decode;
use ledger::{Account, Amount, Instrument, LotLabel, LotName};
use seal::Authority;
use serde::{Deserialize, Serialize};
use store::{Read, StoreError};

use crate::Context;
use crate::state::schema::{HOLDINGS, Holding, LOT_LABELS, LOTS, LocalTrade};
use crate::state::small_map::SmallMap;

/// Something of which committed state has only so much. They are checked in this order, so that a sender's
/// shortage is told before a receiver's.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Resource {
    /// An account's balance. A credit counts only once it has committed, so one request cannot
    /// spend what another brings.
    Funds(Account),
    /// A lot of this name and size: one, or none.
    Lot(Account, LotName, Amount),
    /// A label that its instrument has never had.
    FreshLabel((Instrument, LotLabel)),
    /// A name under which the account holds no lot. An honest issuer never lets a name recur, but
    /// a hostile one could otherwise overwrite one lot with another.
    FreeName(Account, LotName),
    /// What a balance, lots included, can still take before it reaches 2^63.
    Room(Account),
}

pub type Needs = SmallMap<Resource, u128>;

impl Resource {
    /// It is for a reader without the core's books.
    pub fn stored_supply(&self, db: &dyn Read) -> Result<u128, StoreError> {
        self.supply_given(db, |account| HOLDINGS.get_early(db, account))
    }

    /// Whether there is at `least` so much. Unlike a busy account's balance, that seldom changes.
    pub fn covers(&self, db: &dyn Read, least: u128) -> Result<bool, StoreError> {
        let balance = |row: &[u8]| Some(decode::<Holding>(row).ok()?.pooled.amount);
        match self {
            Self::Funds(account) => HOLDINGS.has_at_least(db, account, balance, least),
            _ => Ok(least <= self.stored_supply(db)?),
        }
    }

    pub(crate) fn supply_given(
        &self,
        db: &dyn Read,
        holding: impl FnOnce(&Account) -> Result<Option<Holding>, StoreError>,
    ) -> Result<u128, StoreError> {
        let holding = |account| holding(account).map(Option::unwrap_or_default);
        let lot =
            |account: &Account, name: &LotName| LOTS.get(db, &(account.clone(), name.clone()));
        match self {
            Self::Funds(account) => Ok(holding(account)?.pooled.amount),
            Self::Lot(account, name, size) => {
                Ok(lot(account, name)?.is_some_and(|lot| lot.amount == *size).into())
            }
            Self::FreshLabel(label) => Ok(LOT_LABELS.get(db, label)?.is_none().into()),
            Self::FreeName(account, name) => Ok(lot(account, name)?.is_none().into()),
            Self::Room(account) => {
                let Holding { pooled, lots, .. } = holding(account)?;
                Ok(u128::from(Amount::MAX).saturating_sub(pooled.amount + lots.amount))
            }
        }
    }

    /// What a need or a supply counts for in this resource's queue. A wait can be timed, so who waits for
    /// room must not depend on the balance. It does not, for any balance up to 2^62.
    pub fn capped(&self, quantity: u128) -> u128 {
        if matches!(self, Self::Room(_)) { quantity.min((1 << 62) - 1) } else { quantity }
    }

    /// Whose it is. A label is nobody's.
    pub fn account(&self) -> Option<&Account> {
        match self {
            Self::Funds(it) | Self::Lot(it, ..) | Self::FreeName(it, _) | Self::Room(it) => {
                Some(it)
            }
            Self::FreshLabel(_) => None,
        }
    }

    /// Whether this node must not say that it is short. A mandate to give is no right to measure, and only
    /// the issuer's node can tell a gift from a probe that its sender could never pay for.
    pub fn is_confidential(&self, trade: &LocalTrade, context: &Context) -> bool {
        let (Self::FreeName(account, _) | Self::Room(account)) = self else { return false };
        let Account { owner, instrument, .. } = account;
        let (submitter, issuer) = (&trade.key.submitter, context.directory.issuer(instrument));
        trade.authority == Authority::Mandates
            && submitter != owner
            && !issuer.is_ok_and(|issuer| issuer == *submitter || context.hosts(&issuer))
    }

    /// Why a trade is rejected that needs more than there is.
    pub fn shortage(&self) -> Reason {
        match self {
            Self::Funds(_) => Reason::InsufficientFunds,
            Self::FreeName(_, name) if name.transfers == 0 => Reason::LotLabelTaken,
            Self::Lot(..) | Self::FreeName(..) => Reason::UnknownLot,
            Self::FreshLabel(_) => Reason::LotLabelTaken,
            Self::Room(_) => Reason::BalanceOverflow,
        }
    }
}
