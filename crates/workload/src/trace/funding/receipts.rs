//! Which trades with a deadline are sure to be funded by what other trades bring.
//!
//! This is one sweep along the trace's clock. A position's *surplus* is its opening balance, plus the
//! credits of the trades that are sure so far, less the debits of all that have fallen due and might
//! commit. While that is not negative, the position covers all of those debits at once, so it does
//! not matter which of them goes first. A trade that waits becomes sure at the first moment before its
//! deadline at which this holds of every position that it debits. Its credits then count in turn.
//!
//! A real ledger takes time, in which a trade that falls due later may take the funds. So a trade
//! counts only if the surplus of each of its positions is not negative at the end either.
//!
//! Memory holds the positions that are short, the trades that wait at one moment, and a bit a trade.

use std::collections::BTreeMap;

use fixedbitset::FixedBitSet;
use rustc_hash::FxHashMap;

use super::{Amounts, Funds, credits, debits, holds_up_others};
use crate::trace::{Indexed, Position, Trace, Trade, TradeIndex};

/// Returns the indices of those trades, but for the ones that opening balances cover.
pub(super) fn funded(trace: &Trace, funds: &Funds) -> FixedBitSet {
    let short = funds.positions.iter().filter(|(_, bounds)| bounds.is_short());
    let accounts = short.map(|(&position, bounds)| {
        (position, Account { surplus: bounds.opening as i128, queue: Vec::new() })
    });
    let mut sweep = Sweep { accounts: accounts.collect(), ..Sweep::default() };
    for (index, trade) in by_earliest_time(trace) {
        // Trades that are due together may go in any order, so all are entered before any is judged.
        if trade.earliest_ms() > sweep.now_ms {
            sweep.settle();
            sweep.advance_to(trade.earliest_ms());
        }
        sweep.enter(index, &trade, funds);
    }
    sweep.settle();

    if !sweep.funded.is_clear() && sweep.accounts.values().any(|account| account.surplus < 0) {
        for (index, trade) in trace.trades() {
            if sweep.funded.contains(index.index()) && sweep.lack(&debits(&trade)).is_some() {
                sweep.funded.remove(index.index());
            }
        }
    }
    sweep.funded
}

/// The bits of a time, and a trade. The bits sort as the times do, since none is negative.
type Key = (u64, TradeIndex);

fn key(time_ms: f64, index: TradeIndex) -> Key {
    (time_ms.abs().to_bits(), index)
}

/// Yields the trades in the order in which they may first settle.
fn by_earliest_time(trace: &Trace) -> impl Iterator<Item = Indexed> {
    let (mut trades, mut dated) = (trace.trades().peekable(), BTreeMap::<Key, Trade>::new());
    std::iter::from_fn(move || {
        loop {
            let dated_ms = dated.values().next().map_or(f64::INFINITY, Trade::earliest_ms);
            let Some((index, trade)) = trades.next_if(|(_, trade)| trade.at_ms < dated_ms) else {
                return dated.pop_first().map(|((_, index), trade)| (index, trade));
            };
            if trade.earliest_ms() == trade.at_ms {
                return Some((index, trade));
            }
            dated.insert(key(trade.earliest_ms(), index), trade);
        }
    })
}

#[derive(Default)]
struct Sweep {
    now_ms: f64,
    /// Only the positions whose opening balances fall short have an account.
    accounts: FxHashMap<Position, Account>,
    /// The trades that are not sure yet, by their deadlines.
    waiting: BTreeMap<Key, Movements>,
    /// The waiting trades that may have become sure.
    woken: Vec<Key>,
    funded: FixedBitSet,
}

struct Account {
    surplus: i128,
    /// The trades to wake once the surplus is not negative.
    queue: Vec<Key>,
}

struct Movements {
    debits: Amounts,
    credits: Amounts,
}

impl Sweep {
    fn advance_to(&mut self, now_ms: f64) {
        self.now_ms = now_ms;
        while let Some(first) = self.waiting.first_entry()
            && f64::from_bits(first.key().0) <= now_ms
        {
            first.remove();
        }
    }

    fn enter(&mut self, index: TradeIndex, trade: &Trade, funds: &Funds) {
        let is_admitted = funds.admits(trade);
        if !is_admitted && !holds_up_others(trade) {
            return;
        }
        let [debits, credits] = [debits(trade), credits(trade)].map(|mut amounts| {
            amounts.retain(|(position, _)| self.accounts.contains_key(position));
            amounts
        });
        for (position, amount) in &debits {
            self.accounts.entry(*position).and_modify(|it| it.surplus -= *amount as i128);
        }
        if !is_admitted || funds.competes_for_a_lot(trade) {
            return;
        }
        match trade.settle_by_ms {
            Some(by_ms) if by_ms <= self.now_ms => {}
            _ if debits.is_empty() => self.credit(credits),
            Some(by_ms) => {
                self.waiting.insert(key(by_ms, index), Movements { debits, credits });
                self.woken.push(key(by_ms, index));
            }
            None => {}
        }
    }

    /// Finds every trade that is sure by now.
    fn settle(&mut self) {
        while let Some(key) = self.woken.pop() {
            let Some(movements) = self.waiting.get(&key) else { continue };
            if let Some(position) = self.lack(&movements.debits) {
                self.accounts.entry(position).and_modify(|account| account.queue.push(key));
            } else if let Some(Movements { credits, .. }) = self.waiting.remove(&key) {
                self.funded.grow_and_insert(key.1.index());
                self.credit(credits);
            }
        }
    }

    /// The first of these positions whose surplus is negative.
    fn lack(&self, debits: &Amounts) -> Option<Position> {
        let is_negative = |at: &Position| self.accounts.get(at).is_some_and(|it| it.surplus < 0);
        debits.iter().map(|debit| debit.0).find(is_negative)
    }

    fn credit(&mut self, credits: Amounts) {
        for (position, amount) in credits {
            let account = self.accounts.get_mut(&position).expect("the others were left out");
            account.surplus += amount as i128;
            if account.surplus >= 0 {
                self.woken.append(&mut account.queue);
            }
        }
    }
}
