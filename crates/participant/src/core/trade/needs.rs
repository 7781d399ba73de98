//! What a trade does to the accounts that this node stores, and what it must reserve to do so.
//!
//! A leg by amount reserves that amount, and no contract. Any number of trades can be in flight
//! against one contract, for as long as it covers them all. This is O'Neil's escrow method.
//!
//! An account that is funded net reserves its debits less its credits in the same request. Those take
//! effect together or not at all, so no balance ever counts on a credit that may still abort.

use ledger::{Account, Instrument, Leg, LotLabel, Party, Posting};
use seal::Authority;
use smallvec::SmallVec;

use crate::Context;
use crate::state::schema::{LocalTrade, Needs, Resource};
use crate::state::small_map::SmallMap;

/// One account's share of a request. Legs come with their places in the request.
#[derive(Default)]
pub struct Movement<'a> {
    pub sends: SmallVec<[(u8, &'a Leg); 1]>,
    pub receives: SmallVec<[(u8, &'a Leg); 1]>,
}

impl Movement<'_> {
    pub fn paid(&self) -> u128 {
        sum(self.sends.iter().filter(|(_, leg)| leg.lot.is_none()))
    }

    /// Returns what the account receives that can fund a payment. A lot cannot.
    pub fn credited(&self) -> u128 {
        sum(self.receives.iter().filter(|(_, leg)| leg.lot.is_none()))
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

/// A [`Movement`] as mere sums, which a helper can work out for the core.
pub struct Posted {
    pub account: Account,
    pub paid: u128,
    pub credited: u128,
    pub has_lots: bool,
}

pub fn postings(trades: &[LocalTrade], context: &Context) -> Vec<Posted> {
    let posted = |(account, it): (Account, Movement)| {
        let has_lots = it.sends.iter().chain(&it.receives).any(|(_, leg)| leg.lot.is_some());
        Posted { account, paid: it.paid(), credited: it.credited(), has_lots }
    };
    movements(trades, context).into_iter().map(posted).collect()
}

/// What a receiver on another node needs for a trade under mandates, with all that its account receives.
pub struct NeedElsewhere {
    pub resource: Resource,
    pub need: u128,
    pub received: u128,
}

pub fn needs_elsewhere(trade: &LocalTrade, context: &Context) -> Vec<NeedElsewhere> {
    let (trades, mut needs) = (std::slice::from_ref(trade), Vec::new());
    let has_any =
        |leg: &Leg| !context.hosts(&leg.receiver) && context.stores(&leg.receiver, &leg.instrument);
    if trade.authority != Authority::Mandates || !trade.legs().any(has_any) {
        return needs;
    }
    for (account, movement) in movements(trades, context) {
        if !context.hosts(&account.owner) {
            let received = movement.received();
            let of_account = movement.receivers_needs(&account);
            needs.extend(of_account.map(|(resource, need)| NeedElsewhere {
                resource,
                need,
                received,
            }));
        }
    }
    needs
}

fn sum<'a, 'b: 'a>(legs: impl IntoIterator<Item = &'a (u8, &'b Leg)>) -> u128 {
    legs.into_iter().map(|(_, leg)| u128::from(leg.amount)).sum()
}

pub fn movements<'a>(
    trades: &'a [LocalTrade],
    context: &Context,
) -> SmallMap<Account, Movement<'a>> {
    let mut movements = SmallMap::<Account, Movement>::default();
    let is_stored = |it: &Account| context.stores(&it.owner, &it.instrument);
    for (index, leg) in trades.iter().flat_map(|it| &it.legs) {
        if let Some(account) = leg.account(Posting::Debit).filter(is_stored) {
            movements.or_default(account).sends.push((*index, leg));
        }
        if let Some(account) = leg.account(Posting::Credit).filter(is_stored) {
            movements.or_default(account).receives.push((*index, leg));
        }
    }
    movements
}

/// The lots that these trades issue, if this is their issuer's node.
pub fn labels(trades: &[LocalTrade], context: &Context) -> Vec<(Instrument, LotLabel)> {
    let issues = trades
        .iter()
        .flat_map(LocalTrade::legs)
        .filter(|leg| leg.is_issue() && context.hosts(&leg.sender));
    issues.filter_map(|leg| Some((leg.instrument.clone(), leg.lot.clone()?.label))).collect()
}

pub fn needs(
    trades: &[LocalTrade],
    is_funded_net: impl Fn(&Party) -> bool,
    context: &Context,
) -> Needs {
    let mut needs = Needs::default();
    let mut need = |resource, quantity| {
        if quantity > 0 {
            *needs.or_default(resource) += quantity;
        }
    };
    for (account, movement) in movements(trades, context) {
        let credited = if is_funded_net(&account.owner) { movement.credited() } else { 0 };
        need(Resource::Funds(account.clone()), movement.paid().saturating_sub(credited));
        for (_, leg) in &movement.sends {
            if let Some(name) = &leg.lot {
                need(Resource::Lot(account.clone(), name.clone(), leg.amount), 1);
            }
        }
        if context.hosts(&account.owner) {
            movement.receivers_needs(&account).for_each(|(it, quantity)| need(it, quantity));
        }
    }
    for label in labels(trades, context) {
        need(Resource::FreshLabel(label), 1);
    }
    needs
}
