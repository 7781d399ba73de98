//! Which trades can be paid for, worked out from the trace alone.
//!
//! The benchmark counts the waits of fundable trades. If the ledger decided which those are, it
//! could improve its score by aborting.
//!
//! The exact answer is a subset-sum problem, so this uses two bounds, and whatever falls between
//! them is [`Funding::Contingent`]. Both of the definite answers are always right:
//!
//! 1. A position never holds more than its opening balance and the credits of trades that might
//!    commit, nor more than exists of the instrument. Start from no trades, and admit each one that
//!    fits under those ceilings. By induction over any ordering, whatever commits is admitted, so
//!    the rest are *unpayable*.
//! 2. A position never holds less than its opening balance minus the debits of admitted trades. If
//!    that is not negative for any position that a trade debits, and no other admitted trade wants
//!    one of its lots, the trade is *fundable*.
//!
//! Both bounds are kept by position, so memory follows the world and not the number of trades.

use std::{cmp::Reverse, collections::BinaryHeap};

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::{LotName, PartyId, Position, Trace, Trade};
use crate::spill::{Scratch, Table, limit};

/// This many trades wait in memory for a ceiling to rise. The rest wait for another round.
const MAX_WAITING: usize = limit(100_000, 2);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Funding {
    /// Funded under every ordering of the trace's trades.
    Fundable,
    /// May depend on the ordering: it spends proceeds, or competes for a holding or a lot.
    Contingent,
    /// Funded under no ordering.
    Unpayable,
}

/// The bounds that a whole trace gives, by which each of its trades can then be judged.
#[derive(Default)]
pub struct Funds {
    /// By instrument.
    supply: Vec<u128>,
    positions: FxHashMap<Position, Bounds>,
    /// Each lot's first owner, and how many admitted trades want it.
    lots: FxHashMap<LotName, (PartyId, u32)>,
    /// Of the bids for one lot at most one commits, so only the highest weighs on a position.
    highest_bids: FxHashMap<(LotName, Position), u128>,
}

#[derive(Clone, Copy, Default)]
struct Bounds {
    opening: u128,
    /// With the credits of admitted trades.
    ceiling: u128,
    /// The most that admitted trades could take.
    demand: u128,
}

/// The trades that need more than a position's ceiling.
#[derive(Default)]
struct Waiting {
    trades: Vec<Option<Trade>>,
    /// Each need with its place in `trades`, the smallest first.
    needs: FxHashMap<Position, BinaryHeap<Reverse<(u128, usize)>>>,
}

enum Fit {
    Admitted,
    Short(Position, u128),
    Never,
}

impl Funds {
    pub fn of(trace: &Trace, scratch: &Scratch) -> Self {
        let world = &trace.world;
        let mut funds = Self {
            supply: vec![0; world.instruments().len()],
            lots: world.lots.iter().map(|lot| (lot.label.clone(), (lot.owner, 0))).collect(),
            ..Self::default()
        };
        for holding in &world.holdings {
            let bounds = funds.positions.entry((holding.owner, holding.instrument)).or_default();
            bounds.opening += u128::from(holding.amount);
            bounds.ceiling = bounds.opening;
            funds.supply[holding.instrument.index()] += u128::from(holding.amount);
        }
        let mut left = funds.round(trace.trades().map(|(_, trade)| trade), scratch);
        loop {
            let before = left.len();
            left = funds.round(left.into_items(), scratch);
            if left.len() == before {
                return funds;
            }
        }
    }

    /// For one of the trace's trades.
    pub fn funding(&self, trade: &Trade) -> Funding {
        let is_covered = || {
            trade.legs.iter().all(|leg| match &leg.lot {
                Some(lot) => self.lots[lot].1 == 1,
                None => {
                    let bounds = self.bounds((leg.from, leg.instrument));
                    bounds.demand <= bounds.opening
                }
            })
        };
        match self.fit(trade) {
            Fit::Admitted if is_covered() => Funding::Fundable,
            Fit::Admitted => Funding::Contingent,
            Fit::Short(..) | Fit::Never => Funding::Unpayable,
        }
    }

    /// Admits the trades that fit, and returns those that may yet do so.
    fn round(&mut self, trades: impl Iterator<Item = Trade>, scratch: &Scratch) -> Table<Trade> {
        let (mut waiting, mut left) = (Waiting::default(), Table::new(scratch));
        let mut give_up = |waiting: Waiting| {
            waiting.trades.into_iter().flatten().for_each(|trade| left.push(trade));
        };
        let mut candidates = Vec::new();
        for trade in trades {
            candidates.push(trade);
            while let Some(mut trade) = candidates.pop() {
                match self.fit(&trade) {
                    Fit::Admitted => self.admit(&trade, &mut waiting, &mut candidates),
                    Fit::Short(position, need) => {
                        let needs = waiting.needs.entry(position).or_default();
                        needs.push(Reverse((need, waiting.trades.len())));
                        trade.legs.iter_mut().for_each(|leg| leg.memo = Box::default());
                        waiting.trades.push(Some(trade));
                    }
                    Fit::Never => {}
                }
            }
            if waiting.trades.len() >= MAX_WAITING {
                give_up(std::mem::take(&mut waiting));
            }
        }
        give_up(waiting);
        left
    }

    fn bounds(&self, position: Position) -> Bounds {
        self.positions.get(&position).copied().unwrap_or_default()
    }

    fn fit(&self, trade: &Trade) -> Fit {
        // A label names the contract as first issued: only its first owner can send it, once.
        let lots_are_held = lots(trade).enumerate().all(|(place, (lot, sender))| {
            self.lots[lot].0 == sender && lots(trade).take(place).all(|other| other.0 != lot)
        });
        let debits = debits(trade);
        if !lots_are_held || debits.iter().any(|(at, need)| *need > self.supply[at.1.index()]) {
            return Fit::Never;
        }
        let short = debits.into_iter().find(|&(at, need)| self.bounds(at).ceiling < need);
        short.map_or(Fit::Admitted, |(position, need)| Fit::Short(position, need))
    }

    /// Moves the trades whose needs it meets from `waiting` to `candidates`.
    fn admit(&mut self, trade: &Trade, waiting: &mut Waiting, candidates: &mut Vec<Trade>) {
        for (lot, _) in lots(trade) {
            self.lots.entry(lot.clone()).and_modify(|(_, bids)| *bids += 1);
        }
        for (position, amount) in debits(trade) {
            let added = lots(trade).next().map_or(amount, |(lot, _)| {
                let highest = self.highest_bids.entry((lot.clone(), position)).or_default();
                let raise = amount.saturating_sub(*highest);
                *highest += raise;
                raise
            });
            self.positions.entry(position).or_default().demand += added;
        }
        for leg in trade.legs.iter().filter(|leg| leg.lot.is_none()) {
            let bounds = self.positions.entry((leg.to, leg.instrument)).or_default();
            bounds.ceiling += u128::from(leg.amount);
            let Some(needs) = waiting.needs.get_mut(&(leg.to, leg.instrument)) else { continue };
            while let Some(&Reverse((need, place))) = needs.peek()
                && need <= bounds.ceiling
            {
                needs.pop();
                candidates.extend(waiting.trades[place].take());
            }
        }
    }
}

/// What a trade takes from each position. Its own credits do not offset this: a sender must hold
/// what it sends before the trade.
fn debits(trade: &Trade) -> Vec<(Position, u128)> {
    let mut debits: Vec<(Position, u128)> = Vec::with_capacity(trade.legs.len());
    for leg in trade.legs.iter().filter(|leg| leg.lot.is_none()) {
        let position = (leg.from, leg.instrument);
        match debits.iter_mut().find(|debit| debit.0 == position) {
            Some(debit) => debit.1 += u128::from(leg.amount),
            None => debits.push((position, leg.amount.into())),
        }
    }
    debits
}

fn lots(trade: &Trade) -> impl Iterator<Item = (&LotName, PartyId)> {
    trade.legs.iter().filter_map(|leg| Some((leg.lot.as_ref()?, leg.from)))
}
