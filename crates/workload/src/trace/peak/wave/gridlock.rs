//! Builds a gridlock whose best possible value is known, by planting an optimum and its certificate.
//!
//! A set of deals can settle if it leaves no holding negative, and its value is the cash that it moves.
//! Finding the best set is NP-hard, so this starts from the answer. Each dealer has a *tier* of 0, 1 or
//! 2, which is the dual price of its cash in the linear programme. A deal's *drop* is its buyer's tier
//! less its seller's. There are three kinds of deals:
//!
//! - The *optimal* ones have a drop of 0 or 1. The dealers get just the cash that these need net, and
//!   no dealer above tier 0 is left with any once all of them have settled.
//! - *Rivals* have a drop of 1 or 2. Each could settle, with cash that the optimal deals need.
//! - *Fails* deliver a security that no dealer holds, always to a later dealer, so no set has one.
//!
//! No set is worth more than the optimal deals. The value of any set is the sum of `cost × (1 − drop)`
//! plus the sum of `cost × drop`. The first sum is greatest for the optimal deals, since they include
//! every positive term and no negative one. The second is the sum over the dealers of their tiers times
//! what they pay net. No dealer can pay more net than its cash, and with the optimal deals every dealer
//! above tier 0 pays exactly that.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use rand::{RngExt, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;
use rand_distr::Zipf;

use crate::trace::peak::market::{Market, zipf};
use crate::trace::peak::trades::{MEDIAN_PRICE, cost, quantity};
use crate::trace::{Holding, InstrumentId, PartyId, Position};

const TIERS: usize = 3;
const RIVAL_SHARE: f64 = 0.05;
const FAIL_SHARE: f64 = 0.03;
/// These shares of the optimal groups are rings and chains. The rest are single deals.
const RING_SHARE: f64 = 0.04;
const CHAIN_SHARE: f64 = 0.2;
const DEALS_IN_A_GROUP: RangeInclusive<usize> = 2..=4;

/// A security against cash.
#[derive(Clone, Copy, Debug)]
pub(super) struct Deal {
    pub seller: PartyId,
    pub buyer: PartyId,
    pub security: InstrumentId,
    pub quantity: u64,
    pub cost: u64,
    pub is_optimal: bool,
}

/// How many deals there are to be. The last optimal group may run over, at the cost of the others.
#[derive(Clone, Copy)]
pub(super) struct Mix {
    pub optimal: usize,
    pub rivals: usize,
    pub total: usize,
}

impl Mix {
    pub fn of(total: usize) -> Self {
        let [rivals, fails] =
            [RIVAL_SHARE, FAIL_SHARE].map(|share| (total as f64 * share) as usize);
        Self { optimal: total - rivals - fails, rivals, total }
    }
}

pub(super) struct Gridlock {
    /// The deals are shuffled, so their order says nothing of their kinds.
    pub deals: Vec<Deal>,
    /// The cash of each dealer that gets any.
    pub cash: Vec<(PartyId, u64)>,
    pub securities: Vec<Holding>,
}

impl Gridlock {
    /// The `dealers` are in order of popularity, and there are at least three for each tier.
    pub fn build(mix: Mix, dealers: &[PartyId], market: &Market, rng: &mut ChaCha8Rng) -> Self {
        let mut builder = Builder {
            dealers,
            dealer_rank: zipf(dealers.len() as u32),
            unheld: market.world.instrument_ids().last().expect("a market has securities"),
            market,
            rng,
            deals: Vec::with_capacity(mix.total),
            net_payments: vec![0; dealers.len()],
            securities: BTreeMap::new(),
        };
        while builder.deals.len() < mix.optimal {
            builder.add_optimal_group();
        }
        for other in 0..mix.total.saturating_sub(builder.deals.len()) {
            if other < mix.rivals { builder.add_rival() } else { builder.add_fail() }
        }

        let Builder { mut deals, net_payments, securities, .. } = builder;
        deals.shuffle(rng);
        let payers = dealers.iter().zip(net_payments).filter(|(_, net)| *net > 0);
        let holding =
            |((owner, instrument), amount)| Holding { owner, instrument, amount, contracts: 1 };
        Self {
            deals,
            cash: payers.map(|(&dealer, net)| (dealer, net.unsigned_abs())).collect(),
            securities: securities.into_iter().map(holding).collect(),
        }
    }
}

/// A dealer's place in the order of popularity.
type Rank = usize;

fn tier(dealer: Rank) -> usize {
    dealer % TIERS
}

struct Builder<'a> {
    dealers: &'a [PartyId],
    dealer_rank: Zipf<f64>,
    /// The security of the fails.
    unheld: InstrumentId,
    market: &'a Market,
    rng: &'a mut ChaCha8Rng,
    deals: Vec<Deal>,
    /// What each dealer pays in the optimal deals, less what it is paid.
    net_payments: Vec<i64>,
    securities: BTreeMap<Position, u64>,
}

/// An amount of a security.
type Parcel = (InstrumentId, u64);

impl Builder<'_> {
    /// Passes one parcel along a path of dealers. Only the first holds it, and in a ring nobody does.
    fn add_optimal_group(&mut self) {
        let kind: f64 = self.rng.random();
        let (is_ring, is_single) = (kind < RING_SHARE, kind >= RING_SHARE + CHAIN_SHARE);
        let deals = if is_single { 1 } else { self.rng.random_range(DEALS_IN_A_GROUP) };
        let first = self.dealer(|_| true);
        let (mut path, parcel) = (vec![first], self.parcel());
        // A ring must come back to its first dealer, so it stays in that dealer's tier.
        let greatest_drop = usize::from(!is_ring);
        for left in (0..deals).rev() {
            let seller = path[path.len() - 1];
            let tiers = tier(seller)..=tier(seller) + greatest_drop;
            let may_buy = |it| it != seller && tiers.contains(&tier(it));
            let buyer = match is_ring && left == 0 {
                true => first,
                false => self.dealer(|it| it != first && may_buy(it)),
            };
            let cost = self.cost(parcel);
            self.add(seller, buyer, parcel, cost, true);
            path.push(buyer);
        }
        if !is_ring {
            self.endow(first, parcel);
        }
        path.into_iter().for_each(|dealer| self.spend_surplus(dealer));
    }

    /// A dealer above tier 0 that has been paid more than it pays buys from the tier below.
    fn spend_surplus(&mut self, mut buyer: Rank) {
        while tier(buyer) > 0 && self.net_payments[buyer] < 0 {
            let seller = self.dealer(|it| tier(it) + 1 == tier(buyer));
            let drawn = self.parcel();
            let cost = self.cost(drawn).max(self.net_payments[buyer].unsigned_abs());
            let parcel = (drawn.0, cost.div_ceil(MEDIAN_PRICE as u64));
            self.endow(seller, parcel);
            self.add(seller, buyer, parcel, cost, true);
            buyer = seller;
        }
    }

    fn add_rival(&mut self) {
        let buyer = self.dealer(|it| tier(it) > 0);
        let (seller, parcel) = (self.dealer(|it| tier(it) < tier(buyer)), self.parcel());
        let cost = self.cost(parcel);
        self.endow(seller, parcel);
        self.add(seller, buyer, parcel, cost, false);
    }

    fn add_fail(&mut self) {
        let buyer = self.dealer(|it| it > 0);
        let (seller, parcel) = (self.dealer(|it| it < buyer), (self.unheld, self.parcel().1));
        let cost = self.cost(parcel);
        self.add(seller, buyer, parcel, cost, false);
    }

    fn add(&mut self, seller: Rank, buyer: Rank, parcel: Parcel, cost: u64, is_optimal: bool) {
        if is_optimal {
            self.net_payments[buyer] += cost as i64;
            self.net_payments[seller] -= cost as i64;
        }
        let (seller, buyer, (security, quantity)) =
            (self.dealers[seller], self.dealers[buyer], parcel);
        self.deals.push(Deal { seller, buyer, security, quantity, cost, is_optimal });
    }

    fn endow(&mut self, dealer: Rank, (security, quantity): Parcel) {
        *self.securities.entry((self.dealers[dealer], security)).or_default() += quantity;
    }

    fn dealer(&mut self, is_wanted: impl Fn(Rank) -> bool) -> Rank {
        let mut draws = std::iter::repeat_with(|| self.rng.sample(self.dealer_rank) as Rank - 1);
        draws.find(|&dealer| is_wanted(dealer)).expect("the draws have no end")
    }

    fn parcel(&mut self) -> Parcel {
        let mut draws = std::iter::repeat_with(|| self.market.security(0.0, self.rng));
        let security = draws.find(|&it| it != self.unheld).expect("the draws have no end");
        (security, quantity(self.rng).ceil() as u64)
    }

    fn cost(&mut self, (_, quantity): Parcel) -> u64 {
        cost(quantity as f64, self.rng).ceil() as u64
    }
}
