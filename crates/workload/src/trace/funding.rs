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
//! Trades that may be netted can fund each other in a circle, so the first bound counts their credits
//! from the start. It is then worked out again without those that have turned out unpayable.
//! Of the trades between the bounds, [`receipts`] finds those that only have to wait.
//!
//! Both bounds are kept by position, so memory follows the world and not the number of trades.

mod receipts;

use std::{cmp::Reverse, collections::BinaryHeap};

use fixedbitset::FixedBitSet;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::{Leg, LotName, PartyId, Position, Priority, Trace, Trade, TradeIndex};
use crate::spill::{Scratch, Table, limit};

/// This many trades wait in memory for a ceiling to rise. The rest wait for another round.
const MAX_WAITING: usize = limit(100_000, 2);
/// Each pass over netted trades gives sound bounds, and a further one only makes them tighter.
const MAX_NETTING_PASSES: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Funding {
    /// Funded under every ordering of the trace's trades.
    Fundable,
    /// The trade needs what other trades bring, and they are sure to bring it before its deadline.
    AfterReceipts,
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
    /// How many netted trades have their credits in the ceilings, and are not admitted.
    presumed: usize,
    /// Whether an admitted trade has a deadline, and so could wait for receipts.
    has_deadlines: bool,
    /// The indices of the trades that [`receipts`] has found.
    after_receipts: FixedBitSet,
}

#[derive(Clone, Copy, Default)]
struct Bounds {
    opening: u128,
    /// With the credits of admitted trades.
    ceiling: u128,
    /// The most that admitted trades could take.
    demand: u128,
}

impl Bounds {
    /// Whether the opening balance falls short of all that trades could take.
    fn is_short(&self) -> bool {
        self.demand > self.opening
    }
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
        let mut funds = Self::bound(trace, |_| true, scratch);
        for _ in 1..MAX_NETTING_PASSES {
            if funds.presumed > 0 {
                funds = Self::bound(trace, |trade| funds.admits(trade), scratch);
            }
        }
        if funds.has_deadlines && funds.positions.values().any(Bounds::is_short) {
            funds.after_receipts = receipts::funded(trace, &funds);
        }
        funds
    }

    /// Works out both bounds. A netted trade for which `may_commit` is false is left out.
    fn bound(trace: &Trace, may_commit: impl Fn(&Trade) -> bool, scratch: &Scratch) -> Self {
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
        let enter = |funds: &mut Self, trade: &Trade| {
            if holds_up_others(trade) {
                for (position, amount) in debits(trade) {
                    funds.positions.entry(position).or_default().demand += amount;
                }
            }
            let is_presumed = trade.controls.netting && may_commit(trade);
            if is_presumed {
                funds.presumed += 1;
                for (position, amount) in net_credits(trade) {
                    funds.positions.entry(position).or_default().ceiling += amount;
                }
            }
            is_presumed || !trade.controls.netting
        };
        let mut left = funds.round(trace.trades().map(|(_, trade)| trade), enter, scratch);
        loop {
            let before = left.len();
            left = funds.round(left.into_items(), |_, _| true, scratch);
            if left.len() == before {
                return funds;
            }
        }
    }

    /// For one of the trace's trades.
    pub fn funding(&self, index: TradeIndex, trade: &Trade) -> Funding {
        let is_covered = || debits(trade).iter().all(|debit| !self.bounds(debit.0).is_short());
        if !self.admits(trade) {
            Funding::Unpayable
        } else if !self.competes_for_a_lot(trade) && is_covered() {
            Funding::Fundable
        } else if self.after_receipts.contains(index.index()) {
            Funding::AfterReceipts
        } else {
            Funding::Contingent
        }
    }

    /// Whether the party sends more of something in this trade than it held at the start.
    pub fn needs_a_receipt(&self, party: PartyId, trade: &Trade) -> bool {
        debits(trade).iter().any(|&(at, amount)| at.0 == party && amount > self.bounds(at).opening)
    }

    fn admits(&self, trade: &Trade) -> bool {
        matches!(self.fit(trade), Fit::Admitted)
    }

    fn competes_for_a_lot(&self, trade: &Trade) -> bool {
        lots(trade).any(|(lot, _)| self.lots[lot].1 > 1)
    }

    /// Admits the trades that fit, and returns those that may yet do so. `enter` sees each trade
    /// first, and says whether to consider it.
    fn round(
        &mut self,
        trades: impl Iterator<Item = Trade>,
        enter: impl Fn(&mut Self, &Trade) -> bool,
        scratch: &Scratch,
    ) -> Table<Trade> {
        let (mut waiting, mut left) = (Waiting::default(), Table::new(scratch));
        let mut give_up = |waiting: Waiting| {
            waiting.trades.into_iter().flatten().for_each(|trade| left.push(trade));
        };
        let mut candidates = Vec::new();
        for trade in trades {
            candidates.extend(enter(self, &trade).then_some(trade));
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
        let netting = trade.controls.netting;
        let debits = if netting { net_debits(trade) } else { debits(trade) };
        // A netted ring can pass round more than exists.
        let exceeds_supply = debits.iter().any(|(at, need)| *need > self.supply[at.1.index()]);
        if !lots_are_held || (exceeds_supply && !netting) {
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
        self.has_deadlines |= trade.settle_by_ms.is_some();
        // The debits of a trade that holds up others were counted when it was entered.
        for (position, amount) in debits(trade).into_iter().filter(|_| !holds_up_others(trade)) {
            let added = lots(trade).next().map_or(amount, |(lot, _)| {
                let highest = self.highest_bids.entry((lot.clone(), position)).or_default();
                let raise = amount.saturating_sub(*highest);
                *highest += raise;
                raise
            });
            self.positions.entry(position).or_default().demand += added;
        }
        if trade.controls.netting {
            self.presumed -= 1;
            return;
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

/// A trade of high priority keeps funds from others even if it can never be paid for.
fn holds_up_others(trade: &Trade) -> bool {
    trade.controls.priority == Some(Priority::High)
}

/// An amount for each of a few positions. Lots are in none of them.
type Amounts = Vec<(Position, u128)>;

/// What a trade needs of each position to settle alone. Without net funding its own credits do not
/// offset this: a sender must hold what it sends before the trade.
fn debits(trade: &Trade) -> Amounts {
    if trade.controls.net_funding { net_debits(trade) } else { totals(trade, |leg| leg.from) }
}

/// What a trade gives to each position, once its [`debits`] have been taken.
fn credits(trade: &Trade) -> Amounts {
    if trade.controls.net_funding { net_credits(trade) } else { totals(trade, |leg| leg.to) }
}

fn net_debits(trade: &Trade) -> Amounts {
    excess(totals(trade, |leg| leg.from), &totals(trade, |leg| leg.to))
}

fn net_credits(trade: &Trade) -> Amounts {
    excess(totals(trade, |leg| leg.to), &totals(trade, |leg| leg.from))
}

fn totals(trade: &Trade, side: impl Fn(&Leg) -> PartyId) -> Amounts {
    let mut totals = Amounts::with_capacity(trade.legs.len());
    for leg in trade.legs.iter().filter(|leg| leg.lot.is_none()) {
        let position = (side(leg), leg.instrument);
        match totals.iter_mut().find(|total| total.0 == position) {
            Some(total) => total.1 += u128::from(leg.amount),
            None => totals.push((position, leg.amount.into())),
        }
    }
    totals
}

fn excess(mut amounts: Amounts, over: &Amounts) -> Amounts {
    amounts.retain_mut(|(position, amount)| {
        let offset = over.iter().find(|other| other.0 == *position).map_or(0, |other| other.1);
        *amount = amount.saturating_sub(offset);
        *amount > 0
    });
    amounts
}

fn lots(trade: &Trade) -> impl Iterator<Item = (&LotName, PartyId)> {
    trade.legs.iter().filter_map(|leg| Some((leg.lot.as_ref()?, leg.from)))
}
