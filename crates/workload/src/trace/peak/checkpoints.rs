//! Checkpoints of the generator, from which any block of its trades can be drawn again.

use std::collections::BTreeMap;
use std::iter::Peekable;

use rand_chacha::ChaCha8Rng;

use super::arrivals::{Arrivals, to_microsecond};
use super::holdings::Stock;
use super::trades::{Dealer, id_of};
use super::wave::Wave;
use super::{RETRIED_SHARE, RETRY_DELAY_MS, Share, log_uniform};
use crate::trace::{BLOCK_TRADES, Due, Indexed, Source, Trade, TradeIndex, Trades};

#[derive(Clone)]
pub(super) struct Checkpoint {
    pub arrivals: Peekable<Arrivals>,
    pub dealer: Dealer,
    pub wave: Wave,
}

impl Checkpoint {
    /// Draws the next trade, and gives it the id for `index`. If the trade is to be unpayable, this
    /// also returns the leg that must be raised beyond the supply.
    pub fn draw(&mut self, index: u32, stock: Option<&Stock>) -> Option<(Trade, Option<usize>)> {
        let next_ms = self.arrivals.peek().map_or(f64::INFINITY, |it| it.at_ms);
        let (trade, doomed) = if let Some(delivery) = self.dealer.onward_delivery() {
            // The delivery is due with its receipt, and uses up an arrival so that the rate holds.
            self.arrivals.next();
            delivery
        } else if let Some(trade) = self.wave.next_before(next_ms) {
            (trade, None)
        } else {
            self.dealer.deal(self.arrivals.next()?, stock)
        };
        Some((Trade { id: id_of(index), ..trade }, doomed))
    }
}

pub(super) struct Generated {
    /// One for the start of each block.
    pub checkpoints: Vec<Checkpoint>,
    pub trade_count: u32,
    /// From that trade on, sellers were held to what they already had.
    pub stock: Option<(u32, Stock)>,
    /// By instrument.
    pub supply: Vec<u64>,
    retries: Retries,
}

impl Generated {
    pub fn new(retries: Retries) -> Self {
        Self { checkpoints: Vec::new(), trade_count: 0, stock: None, supply: Vec::new(), retries }
    }

    pub fn stock_for(&self, trade: u32) -> Option<&Stock> {
        self.stock.as_ref().filter(|(from, _)| *from <= trade).map(|(_, stock)| stock)
    }
}

impl Trades for Generated {
    fn block_count(&self) -> u32 {
        self.checkpoints.len() as u32
    }

    fn block(&self, number: u32) -> Vec<Indexed> {
        let mut state = self.checkpoints[number as usize].clone();
        let deal = |index| {
            let (mut trade, doomed) = state.draw(index, self.stock_for(index))?;
            // More than exists, so that no ordering and no proceeds can ever pay for it.
            if let Some(leg) = doomed.map(|leg| &mut trade.legs[leg]) {
                leg.amount += self.supply[leg.instrument.index()];
            }
            Some((TradeIndex(index), trade))
        };
        (number * BLOCK_TRADES..(number + 1) * BLOCK_TRADES).map_while(deal).collect()
    }
}

impl Source for Generated {
    fn sends(&self) -> Box<dyn Iterator<Item = Due> + '_> {
        let mut firsts = (0..self.block_count()).flat_map(|number| self.block(number)).peekable();
        // By the bits of their times, which sort as the times do, since none is negative.
        let (mut retries, mut pending) = (self.retries.clone(), BTreeMap::<_, Due>::new());
        Box::new(std::iter::from_fn(move || {
            let retry_ms = pending.values().next().map_or(f64::INFINITY, |retry| retry.at_ms);
            let Some((index, trade)) = firsts.next_if(|(_, trade)| trade.at_ms < retry_ms) else {
                return pending.pop_first().map(|(_, retry)| retry);
            };
            if let Some(at_ms) = retries.of(trade.at_ms) {
                pending
                    .insert((at_ms.to_bits(), index), Due { at_ms, index, trade: trade.clone() });
            }
            Some(Due { at_ms: trade.at_ms, index, trade })
        }))
    }

    fn find(&self, id: &str) -> Option<TradeIndex> {
        let index = id.strip_prefix('t')?.parse::<u32>().ok()?.checked_sub(1)?;
        (index < self.trade_count && id_of(index) == id).then_some(TradeIndex(index))
    }
}

#[derive(Clone)]
pub(super) struct Retries {
    length_ms: f64,
    retried: Share,
    rng: ChaCha8Rng,
}

impl Retries {
    pub fn new(length_ms: f64, rng: ChaCha8Rng) -> Self {
        Self { length_ms, retried: Share::new(RETRIED_SHARE), rng }
    }

    /// When the next trade, which is due at `at_ms`, is sent again, if it is.
    pub fn of(&mut self, at_ms: f64) -> Option<f64> {
        self.retried.next(&mut self.rng).then(|| {
            let again_ms = at_ms + log_uniform(RETRY_DELAY_MS, &mut self.rng);
            to_microsecond(again_ms.min(self.length_ms))
        })
    }
}
