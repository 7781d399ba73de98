//! The analysis that holds the whole trace in memory. The tests hold the other one against it.

use std::{cmp::Reverse, collections::BinaryHeap};

use rayon::prelude::*;
use rustc_hash::FxHashMap;

use crate::trace::{Funding, InstrumentId, LotName, PartyId, Trade, tests::Whole as Trace};

type Position = (PartyId, InstrumentId);

impl Trace {
    /// One answer for each of [`Trace::trades`], so a retried trade counts once.
    pub fn reference_funding(&self) -> Vec<Funding> {
        let mut opening = FxHashMap::<Position, u128>::default();
        for holding in &self.world.holdings {
            *opening.entry((holding.owner, holding.instrument)).or_default() +=
                u128::from(holding.amount);
        }
        let admitted = admit(self, &opening);
        let demand = Demand::of(
            self.trades
                .iter()
                .zip(&admitted)
                .filter_map(|(trade, &admitted)| admitted.then_some(trade)),
        );
        let judge = |(trade, admitted): (&Trade, bool)| {
            let covered = trade.legs.iter().all(|leg| match &leg.lot {
                Some(lot) => demand.lots.get(lot) == Some(&1),
                None => {
                    let position = (leg.from, leg.instrument);
                    demand.positions.get(&position) <= opening.get(&position)
                }
            });
            match (admitted, covered) {
                (false, _) => Funding::Unpayable,
                (true, false) => Funding::Contingent,
                (true, true) => Funding::Fundable,
            }
        };
        self.trades.par_iter().zip(admitted).map(judge).collect()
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

#[derive(Default)]
struct Ceiling {
    amount: u128,
    /// Trades that need more than that, the smallest need first.
    waiting: BinaryHeap<Reverse<(u128, usize)>>,
}

/// For each trade, whether some ordering might fund it.
fn admit(trace: &Trace, opening: &FxHashMap<Position, u128>) -> Vec<bool> {
    let owners: FxHashMap<_, _> = trace.world.lots.iter().map(|l| (&l.label, l.owner)).collect();
    let mut supply = vec![0; trace.world.instruments().len()];
    let mut ceilings = FxHashMap::<Position, Ceiling>::default();
    for (&position, &amount) in opening {
        supply[position.1.index()] += amount;
        ceilings.entry(position).or_default().amount = amount;
    }

    let mut admitted = vec![false; trace.trades.len()];
    let mut candidates: Vec<usize> = (0..trace.trades.len()).rev().collect();
    while let Some(index) = candidates.pop() {
        let trade = &trace.trades[index];
        let debits = debits(trade);
        // A label names the contract as first issued: only its first owner can send it, once.
        let lots_are_held = lots(trade).enumerate().all(|(place, (lot, sender))| {
            owners.get(lot) == Some(&sender) && lots(trade).take(place).all(|other| other.0 != lot)
        });
        if !lots_are_held
            || debits.iter().any(|(position, need)| *need > supply[position.1.index()])
        {
            continue;
        }
        let short = debits.into_iter().find(|(position, need)| {
            ceilings.get(position).is_none_or(|ceiling| ceiling.amount < *need)
        });
        if let Some((position, need)) = short {
            ceilings.entry(position).or_default().waiting.push(Reverse((need, index)));
            continue;
        }
        admitted[index] = true;
        for leg in trade.legs.iter().filter(|leg| leg.lot.is_none()) {
            let ceiling = ceilings.entry((leg.to, leg.instrument)).or_default();
            ceiling.amount += u128::from(leg.amount);
            while let Some(&Reverse((need, waiter))) = ceiling.waiting.peek()
                && need <= ceiling.amount
            {
                ceiling.waiting.pop();
                candidates.push(waiter);
            }
        }
    }
    admitted
}

/// The most that admitted trades could take.
#[derive(Default)]
struct Demand<'a> {
    positions: FxHashMap<Position, u128>,
    /// How many trades want each lot.
    lots: FxHashMap<&'a LotName, u32>,
}

impl<'a> Demand<'a> {
    fn of(admitted: impl Iterator<Item = &'a Trade>) -> Self {
        let mut demand = Self::default();
        // Of the bids for one lot at most one commits, so only the highest weighs on a position.
        let mut highest_bids = FxHashMap::<(&LotName, Position), u128>::default();
        for trade in admitted {
            for (lot, _) in lots(trade) {
                *demand.lots.entry(lot).or_default() += 1;
            }
            for (position, amount) in debits(trade) {
                let added = lots(trade).next().map_or(amount, |(lot, _)| {
                    let highest = highest_bids.entry((lot, position)).or_default();
                    let raise = amount.saturating_sub(*highest);
                    *highest += raise;
                    raise
                });
                *demand.positions.entry(position).or_default() += added;
            }
        }
        demand
    }
}
