//! What a trade does to the accounts that this node stores, and what it must reserve to do so.
//!
//! A leg by amount reserves that amount, and no contract. Any number of trades can be in flight
//! against one contract, for as long as it covers them all. This is O'Neil's escrow method.

use commit::Reason;
use ledger::{Amount, Instrument, Leg, LegKind, LotLabel, LotName};
use seal::Authority;
use serde::{Deserialize, Serialize};
use store::{Read, StoreError};

use crate::Context;
use crate::core::trade::pending_requests::LocalTrade;
use crate::state::cache::Cache;
use crate::state::schema::{Account, Holding, LOT_LABELS, LOTS};
use crate::state::small_map::SmallMap;

/// One account's share of a trade. Legs come with their places in the trade.
#[derive(Default)]
pub struct Movement<'a> {
    pub sends: Vec<(u8, &'a Leg)>,
    pub receives: Vec<(u8, &'a Leg)>,
}

impl Movement<'_> {
    pub fn paid(&self) -> u128 {
        sum(self.sends.iter().filter(|(_, leg)| leg.lot.is_none()))
    }

    pub fn received(&self) -> u128 {
        sum(&self.receives)
    }

    /// What the account must have free in order to receive it.
    pub fn receivers_needs(&self, account: &Account) -> impl Iterator<Item = (Resource, u128)> {
        let names = self.receives.iter().filter_map(|(_, leg)| leg.lot_received());
        let names = names.map(|name| (Resource::FreeName(account.clone(), name), 1));
        let gain = self.received().saturating_sub(sum(&self.sends));
        names.chain((gain > 0).then(|| (Resource::Room(account.clone()), gain)))
    }
}

fn sum<'a>(legs: impl IntoIterator<Item = &'a (u8, &'a Leg)>) -> u128 {
    legs.into_iter().map(|(_, leg)| u128::from(leg.amount)).sum()
}

pub fn movements<'a>(trade: &'a LocalTrade, context: &Context) -> SmallMap<Account, Movement<'a>> {
    let mut movements = SmallMap::<Account, Movement>::default();
    for (index, leg) in &trade.legs {
        if !leg.is_issue() && context.stores(&leg.sender, &leg.instrument) {
            let account = (leg.sender.clone(), leg.instrument.clone());
            movements.or_default(account).sends.push((*index, leg));
        }
        if leg.kind != LegKind::Redeem && context.stores(&leg.receiver, &leg.instrument) {
            let account = (leg.receiver.clone(), leg.instrument.clone());
            movements.or_default(account).receives.push((*index, leg));
        }
    }
    movements
}

/// The lots that a trade issues, if this is their issuer's node.
pub fn labels(trade: &LocalTrade, context: &Context) -> Vec<(Instrument, LotLabel)> {
    let issues = trade.legs().filter(|leg| leg.is_issue() && context.hosts(&leg.sender));
    issues.filter_map(|leg| Some((leg.instrument.clone(), leg.lot.clone()?.label))).collect()
}

/// Something of which committed state has only so much. They are checked in this order, so that a sender's
/// shortage is told before a receiver's.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Resource {
    /// An account's balance. A credit counts only once it has committed, so one leg cannot spend
    /// what another brings.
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
    pub fn supply(&self, db: &dyn Read, cache: &mut Cache) -> Result<u128, StoreError> {
        let mut holding = |account| cache.holdings.get(db, account).map(Option::unwrap_or_default);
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
        let (Self::FreeName((owner, instrument), _) | Self::Room((owner, instrument))) = self
        else {
            return false;
        };
        let (submitter, issuer) = (&trade.key.submitter, context.directory.issuer(instrument));
        trade.authority == Authority::Mandates
            && submitter != owner
            && !issuer.is_ok_and(|issuer| issuer == submitter || context.hosts(issuer))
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

pub fn needs(trade: &LocalTrade, context: &Context) -> Needs {
    let mut needs = Needs::default();
    let mut need = |resource, quantity| {
        if quantity > 0 {
            *needs.or_default(resource) += quantity;
        }
    };
    for (account, movement) in movements(trade, context) {
        need(Resource::Funds(account.clone()), movement.paid());
        for (_, leg) in &movement.sends {
            if let Some(name) = &leg.lot {
                need(Resource::Lot(account.clone(), name.clone(), leg.amount), 1);
            }
        }
        if context.hosts(&account.0) {
            movement.receivers_needs(&account).for_each(|(it, quantity)| need(it, quantity));
        }
    }
    for label in labels(trade, context) {
        need(Resource::FreshLabel(label), 1);
    }
    needs
}
