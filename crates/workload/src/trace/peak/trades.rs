//! The shape of a trade.
//!
//! The submitter is a dealer who settles one to four deals at once. In each, a security goes one
//! way and its price the other. A trade with an odd number of legs also pays a fee to an agent.
//!
//! A central counterparty splits each deal in two trades that are due together: its receipt from the
//! seller, and its delivery to the buyer.

use std::ops::Range;
use std::sync::Arc;

use rand::{RngExt, distr::Alphanumeric, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;
use smol_str::SmolStr;

use super::{
    COUNTERPARTY_DEADLINE_MS, Peak, Share, UNPAYABLE_SHARE,
    arrivals::{Arrival, to_microsecond},
    holdings::Stock,
    market::{CENTRAL_BANK, Counterparty, MAIN_CURRENCY, Market, log_normal},
};
use crate::trace::{InstrumentId, Leg, LegKind, PartyId, Trade};

/// How many of each hundred trades have 2, 3 ... 8 legs: 3.5 on average.
const TRADES_BY_LEGS: [usize; 7] = [39, 20, 17, 10, 7, 4, 3];
const PARTIES: std::ops::RangeInclusive<usize> = 3..=8;
/// For each number of parties, a number of legs that can have so many.
const LEGS_FOR_PARTIES: [(usize, usize); 6] = [(2, 3), (2, 4), (3, 5), (4, 6), (6, 7), (8, 8)];
const DRAWS_FOR_A_MISSING_SIZE: usize = 100_000;

pub(super) const MEDIAN_QUANTITY: f64 = 1_000.0;
pub(super) const MEDIAN_PRICE: f64 = 10_000.0;
const QUANTITY_SIGMA: f64 = 1.5;
const PRICE_SIGMA: f64 = 0.25;
const FEE_SHARE: f64 = 0.001;
/// A trade with a settlement date expires this long after it.
const DATED_OPEN_MS: f64 = 60_000.0;
/// Only its amounts tell a trade by offers from others. So they are multiples of this, plus the number of its deal.
const OFFERED_UNIT: u64 = 1 << 28;
const MEDIAN_OFFERED_UNITS: f64 = 8.0;
const CANARY_CHARACTERS: usize = 32;

#[derive(Clone)]
pub(super) struct Dealer {
    market: Arc<Market>,
    rng: ChaCha8Rng,
    hot: Share,
    blind: Share,
    settle_within_ms: Option<f64>,
    apart_ms: Option<f64>,
    /// How many deals have been made by offers, if they are.
    offered: Option<u64>,
    unpayable: Share,
    leg_counts: Vec<u8>,
    /// The rows of `LEGS_FOR_PARTIES` whose number of parties no trade has had yet.
    missing_sizes: Vec<(usize, usize)>,
    /// The counterparty's delivery of what the last trade brought it.
    delivery: Option<(Trade, Option<usize>)>,
}

impl Dealer {
    pub fn new(market: Arc<Market>, peak: &Peak, rng: ChaCha8Rng) -> Self {
        Self {
            market,
            rng,
            hot: Share::new(peak.hot),
            blind: Share::new(peak.blind),
            settle_within_ms: peak.settle_within_ms,
            apart_ms: peak.apart_ms,
            offered: peak.offers.then_some(0),
            unpayable: Share::new(UNPAYABLE_SHARE),
            leg_counts: Vec::new(),
            missing_sizes: LEGS_FOR_PARTIES.to_vec(),
            delivery: None,
        }
    }

    /// If the trade is to be unpayable, also returns the leg that must be raised beyond the supply.
    pub fn deal(
        &mut self,
        Arrival { at_ms, settle_from_ms }: Arrival,
        stock: Option<&Stock>,
    ) -> (Trade, Option<usize>) {
        if let Some(counterparty) = self.market.counterparty {
            return self.novate(counterparty, at_ms, stock);
        }
        let (legs, hot) = (self.leg_count(), self.hot.next(&mut self.rng));
        let mut trade = self.draw_within_bounds(at_ms, legs, hot, stock);
        trade.blind = self.blind.next(&mut self.rng);
        trade.settle_by_ms =
            self.settle_within_ms.filter(|_| trade.blind).map(|it| to_microsecond(at_ms + it));
        trade.legs.iter_mut().for_each(|leg| leg.memo = canary(&mut self.rng));
        if let Some(from_ms) = settle_from_ms {
            (trade.blind, trade.controls.settle_from_ms) = (true, settle_from_ms);
            trade.settle_by_ms = Some(to_microsecond(from_ms + DATED_OPEN_MS));
            return (trade, None);
        }
        self.set_apart(&mut trade);
        let doomed = self.unpayable.next(&mut self.rng).then(|| {
            let candidates: Vec<_> =
                (0..legs).filter(|&leg| trade.legs[leg].from != CENTRAL_BANK).collect();
            candidates[self.rng.random_range(0..candidates.len())]
        });
        (trade, doomed)
    }

    /// Takes the trade that must follow the last one, if there is such a trade.
    pub fn onward_delivery(&mut self) -> Option<(Trade, Option<usize>)> {
        self.delivery.take()
    }

    /// Returns the counterparty's receipt, and keeps its delivery. Either both are unpayable or neither.
    fn novate(
        &mut self,
        Counterparty { party, cash_agent }: Counterparty,
        at_ms: f64,
        stock: Option<&Stock>,
    ) -> (Trade, Option<usize>) {
        let seller = self.market.trader(at_ms, &mut self.rng);
        let buyer = self.trader_other_than(seller, at_ms);
        let security = self.security_of(seller, at_ms, stock);
        let quantity = quantity(&mut self.rng);
        let cost = cost(quantity, &mut self.rng);
        let doomed = self.unpayable.next(&mut self.rng).then_some(0);
        let by_ms = at_ms + self.settle_within_ms.unwrap_or(COUNTERPARTY_DEADLINE_MS);
        let [receipt, delivery] = [
            [
                transfer(seller, party, security, quantity),
                transfer(cash_agent, seller, MAIN_CURRENCY, cost),
            ],
            [
                transfer(party, buyer, security, quantity),
                transfer(buyer, cash_agent, MAIN_CURRENCY, cost),
            ],
        ]
        .map(|legs| {
            let mut trade = instructed(at_ms..by_ms, party, legs, &mut self.rng);
            self.offered.into_iter().for_each(|deal| make_by_offers(&mut trade, deal));
            self.set_apart(&mut trade);
            (trade, doomed)
        });
        (self.delivery, self.offered) = (Some(delivery), self.offered.map(|deals| deals + 1));
        receipt
    }

    /// Its deadline moves too.
    fn set_apart(&self, trade: &mut Trade) {
        if let Some((apart_ms, by_ms)) = self.apart_ms.zip(trade.settle_by_ms) {
            trade.controls.submit_at_ms = Some(to_microsecond(trade.at_ms + apart_ms));
            trade.settle_by_ms = Some(to_microsecond(by_ms + apart_ms));
        }
    }

    fn leg_count(&mut self) -> usize {
        if self.leg_counts.is_empty() {
            for (legs, trades) in (2..).zip(TRADES_BY_LEGS) {
                self.leg_counts.extend(std::iter::repeat_n(legs, trades));
            }
            self.leg_counts.shuffle(&mut self.rng);
        }
        self.leg_counts.pop().expect("just refilled").into()
    }

    /// Draws again until the trade has 3 to 8 parties. Early on it holds out for a number of
    /// parties that has not come up yet, so that even a short trace has every size.
    fn draw_within_bounds(
        &mut self,
        at_ms: f64,
        legs: usize,
        hot: bool,
        stock: Option<&Stock>,
    ) -> Trade {
        let wanted = self.missing_sizes.iter().find(|size| size.0 == legs).map(|size| size.1);
        // The central bank is both payer and issuer, so a hot trade has one party fewer.
        let wanted = wanted.filter(|&parties| !hot || parties == *PARTIES.start());
        let mut draws = 0;
        loop {
            let trade = self.draw(at_ms, legs, hot, stock);
            let parties = trade.parties(&self.market.world).len();
            draws += 1;
            let holding_out = wanted.is_some_and(|wanted| wanted != parties);
            if PARTIES.contains(&parties) && (!holding_out || draws > DRAWS_FOR_A_MISSING_SIZE) {
                self.missing_sizes.retain(|size| size.1 != parties && Some(size.1) != wanted);
                return trade;
            }
        }
    }

    fn draw(&mut self, at_ms: f64, leg_count: usize, hot: bool, stock: Option<&Stock>) -> Trade {
        let submitter = self.market.trader(at_ms, &mut self.rng);
        let currency = if hot { MAIN_CURRENCY } else { self.market.currency(&mut self.rng) };
        let mut legs = Vec::with_capacity(leg_count);
        let mut counterparty = self.trader_other_than(submitter, at_ms);
        let mut turnover = 0.0;
        for deal in 0..leg_count / 2 {
            // Half of the further deals fill a basket with the same counterparty.
            if deal > 0 && self.rng.random() {
                counterparty = self.trader_other_than(submitter, at_ms);
            }
            let (seller, buyer) = match (hot && deal == 0, self.rng.random()) {
                (true, _) => (submitter, CENTRAL_BANK),
                (false, true) => (submitter, counterparty),
                (false, false) => (counterparty, submitter),
            };
            let security = self.security_of(seller, at_ms, stock);
            let quantity = quantity(&mut self.rng);
            let cost = cost(quantity, &mut self.rng);
            legs.push(transfer(seller, buyer, security, quantity));
            legs.push(transfer(buyer, seller, currency, cost));
            turnover += cost;
        }
        if legs.len() < leg_count {
            let agent = self.trader_other_than(submitter, at_ms);
            legs.push(transfer(submitter, agent, currency, turnover * FEE_SHARE));
        }
        submitted(at_ms, submitter, legs.into())
    }

    fn security_of(&mut self, seller: PartyId, at_ms: f64, stock: Option<&Stock>) -> InstrumentId {
        let drawn = self.market.security(at_ms, &mut self.rng);
        stock.map_or(drawn, |stock| stock.to_sell(seller, drawn, &mut self.rng))
    }

    fn trader_other_than(&mut self, party: PartyId, at_ms: f64) -> PartyId {
        loop {
            let trader = self.market.trader(at_ms, &mut self.rng);
            if trader != party {
                return trader;
            }
        }
    }
}

/// For a delivery and its payment.
fn make_by_offers(trade: &mut Trade, deal: u64) {
    (trade.submitter, trade.controls.offers) = (trade.legs[0].to, true);
    for (leg, median) in
        trade.legs.iter_mut().zip([MEDIAN_QUANTITY, MEDIAN_QUANTITY * MEDIAN_PRICE])
    {
        let units = (leg.amount as f64 / median * MEDIAN_OFFERED_UNITS).ceil() as u64;
        (leg.amount, leg.memo) = (units * OFFERED_UNIT + deal, "".into());
    }
}

pub(super) fn quantity(rng: &mut ChaCha8Rng) -> f64 {
    log_normal(MEDIAN_QUANTITY, QUANTITY_SIGMA, rng)
}

pub(super) fn cost(quantity: f64, rng: &mut ChaCha8Rng) -> f64 {
    quantity * log_normal(MEDIAN_PRICE, PRICE_SIGMA, rng)
}

/// 190 random bits, so unique. There is no common prefix, which a store's compression would
/// replace with a back-reference, and so hide the canary from a search of the disk.
pub(super) fn canary(rng: &mut ChaCha8Rng) -> Box<str> {
    (0..CANARY_CHARACTERS).map(|_| char::from(rng.sample(Alphanumeric))).collect()
}

/// Makes a trade that its submitter hands in whole. It has no id yet.
pub(super) fn submitted(at_ms: f64, submitter: PartyId, legs: Box<[Leg]>) -> Trade {
    let (id, controls) = Default::default();
    Trade { id, at_ms, submitter, blind: false, settle_by_ms: None, controls, optimal: None, legs }
}

/// Makes a trade that its sides instruct at the start of `open_ms`, and that waits until its end.
pub(super) fn instructed(
    open_ms: Range<f64>,
    coordinator: PartyId,
    legs: [Leg; 2],
    rng: &mut ChaCha8Rng,
) -> Trade {
    let legs = legs.map(|leg| Leg { memo: canary(rng), ..leg });
    let settle_by_ms = Some(to_microsecond(open_ms.end));
    Trade { blind: true, settle_by_ms, ..submitted(open_ms.start, coordinator, legs.into()) }
}

pub(super) fn id_of(index: u32) -> SmolStr {
    smol_str::format_smolstr!("t{}", index + 1)
}

pub(super) fn transfer(from: PartyId, to: PartyId, instrument: InstrumentId, amount: f64) -> Leg {
    let amount = amount.ceil() as u64;
    Leg { kind: LegKind::Transfer, from, to, instrument, amount, lot: None, memo: "".into() }
}
