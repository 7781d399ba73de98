//! The shape of a trade.
//!
//! The submitter is a dealer who settles one to four deals at once. In each, a security goes one
//! way and its price the other. A trade with an odd number of legs also pays a fee to an agent.

use rand::{RngExt, distr::Alphanumeric, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;

use super::{
    BLIND_SHARE, Share, UNPAYABLE_SHARE,
    holdings::Positions,
    market::{CENTRAL_BANK, MAIN_CURRENCY, Market, log_normal},
};
use crate::trace::{InstrumentId, Leg, LegKind, PartyId, Trade, TradeIndex};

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
const CANARY_CHARACTERS: usize = 32;

pub(super) struct Dealer<'a> {
    market: &'a Market,
    positions: &'a mut Positions,
    rng: ChaCha8Rng,
    hot: Share,
    blind: Share,
    unpayable: Share,
    leg_counts: Vec<usize>,
    /// The rows of `LEGS_FOR_PARTIES` whose number of parties no trade has had yet.
    missing_sizes: Vec<(usize, usize)>,
    dealt: u32,
    doomed: Vec<(TradeIndex, usize)>,
}

impl<'a> Dealer<'a> {
    pub fn new(
        market: &'a Market,
        positions: &'a mut Positions,
        hot: f64,
        rng: ChaCha8Rng,
    ) -> Self {
        Self {
            market,
            positions,
            rng,
            hot: Share::new(hot),
            blind: Share::new(BLIND_SHARE),
            unpayable: Share::new(UNPAYABLE_SHARE),
            leg_counts: Vec::new(),
            missing_sizes: LEGS_FOR_PARTIES.to_vec(),
            dealt: 0,
            doomed: Vec::new(),
        }
    }

    /// One leg of each trade that is to be unpayable, to be raised once the supply is known.
    pub fn into_doomed_legs(self) -> Vec<(TradeIndex, usize)> {
        self.doomed
    }

    pub fn deal(&mut self, at_ms: f64) -> Trade {
        let index = TradeIndex(self.dealt);
        self.dealt += 1;
        let (legs, hot) = (self.leg_count(), self.hot.next(&mut self.rng));
        let mut trade = self.draw_within_bounds(legs, hot);
        trade.id = smol_str::format_smolstr!("t{}", self.dealt);
        trade.at_ms = at_ms;
        trade.blind = self.blind.next(&mut self.rng);
        for leg in &mut trade.legs {
            leg.memo = self.canary();
            self.positions.debit(leg);
        }
        if self.unpayable.next(&mut self.rng) {
            let candidates: Vec<_> =
                (0..legs).filter(|&leg| trade.legs[leg].from != CENTRAL_BANK).collect();
            self.doomed.push((index, candidates[self.rng.random_range(0..candidates.len())]));
        }
        trade
    }

    fn leg_count(&mut self) -> usize {
        if self.leg_counts.is_empty() {
            for (legs, trades) in (2..).zip(TRADES_BY_LEGS) {
                self.leg_counts.extend(std::iter::repeat_n(legs, trades));
            }
            self.leg_counts.shuffle(&mut self.rng);
        }
        self.leg_counts.pop().expect("just refilled")
    }

    /// Draws again until the trade has 3 to 8 parties. Early on it holds out for a number of
    /// parties that has not come up yet, so that even a short trace has every size.
    fn draw_within_bounds(&mut self, legs: usize, hot: bool) -> Trade {
        let wanted = self.missing_sizes.iter().find(|size| size.0 == legs).map(|size| size.1);
        // The central bank is both payer and issuer, so a hot trade has one party fewer.
        let wanted = wanted.filter(|&parties| !hot || parties == *PARTIES.start());
        let mut draws = 0;
        loop {
            let trade = self.draw(legs, hot);
            let parties = trade.parties(&self.market.world).len();
            draws += 1;
            let holding_out = wanted.is_some_and(|wanted| wanted != parties);
            if PARTIES.contains(&parties) && (!holding_out || draws > DRAWS_FOR_A_MISSING_SIZE) {
                self.missing_sizes.retain(|size| size.1 != parties && Some(size.1) != wanted);
                return trade;
            }
        }
    }

    fn draw(&mut self, leg_count: usize, hot: bool) -> Trade {
        let submitter = self.market.trader(&mut self.rng);
        let currency = if hot { MAIN_CURRENCY } else { self.market.currency(&mut self.rng) };
        let mut legs = Vec::with_capacity(leg_count);
        let mut counterparty = self.trader_other_than(submitter);
        let mut turnover = 0.0;
        for deal in 0..leg_count / 2 {
            // Half of the further deals fill a basket with the same counterparty.
            if deal > 0 && self.rng.random() {
                counterparty = self.trader_other_than(submitter);
            }
            let (seller, buyer) = match (hot && deal == 0, self.rng.random()) {
                (true, _) => (submitter, CENTRAL_BANK),
                (false, true) => (submitter, counterparty),
                (false, false) => (counterparty, submitter),
            };
            let security = self.positions.security_to_sell(seller, self.market, &mut self.rng);
            let quantity = log_normal(MEDIAN_QUANTITY, QUANTITY_SIGMA, &mut self.rng);
            let cost = quantity * log_normal(MEDIAN_PRICE, PRICE_SIGMA, &mut self.rng);
            legs.push(transfer(seller, buyer, security, quantity));
            legs.push(transfer(buyer, seller, currency, cost));
            turnover += cost;
        }
        if legs.len() < leg_count {
            let agent = self.trader_other_than(submitter);
            legs.push(transfer(submitter, agent, currency, turnover * FEE_SHARE));
        }
        Trade { id: "".into(), at_ms: 0.0, submitter, blind: false, legs: legs.into() }
    }

    fn trader_other_than(&mut self, party: PartyId) -> PartyId {
        loop {
            let trader = self.market.trader(&mut self.rng);
            if trader != party {
                return trader;
            }
        }
    }

    /// 190 random bits, so unique. There is no common prefix, which a store's compression would
    /// replace with a back-reference, and so hide the canary from a search of the disk.
    fn canary(&mut self) -> Box<str> {
        let characters = (0..CANARY_CHARACTERS).map(|_| char::from(self.rng.sample(Alphanumeric)));
        characters.collect()
    }
}

fn transfer(from: PartyId, to: PartyId, instrument: InstrumentId, amount: f64) -> Leg {
    let amount = amount.ceil() as u64;
    Leg { kind: LegKind::Transfer, from, to, instrument, amount, lot: None, memo: "".into() }
}
