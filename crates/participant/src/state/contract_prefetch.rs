//! The oldest live contracts of the accounts that pay often, read ahead.
//!
//! A payment's contracts lie in the store's oldest files, and a point read must look in all the newer
//! ones first. One scan fetches enough for many payments.
//!
//! **Invariant:** a window holds consecutive rows of its account's queue. A live contract's row
//! never changes, so a window cannot go stale.

use std::collections::VecDeque;

use base::Bound;
use hashbrown::HashMap;
use ledger::{Account, Amount, ContractId};
use store::{Read, StoreError, Transaction};

use crate::state::pool::{self, Taken};
use crate::state::schema::{Holding, Pooled};

const WINDOW_CONTRACTS: Bound = Bound::cache(64, 2);
/// A scan costs as much as several point reads, so an account must first show that it will repay
/// that: by this many payments in a row that each took few contracts.
const SMALL_PAYMENTS_BEFORE_A_SCAN: u8 = 4;
const SMALL_PAYMENT_CONTRACTS: u64 = 16;
/// At least this many of the accounts that have paid lately are remembered, and at most twice as many.
const REMEMBERED: Bound = Bound::cache(1_750, 1);

#[derive(Default)]
pub struct ContractPrefetch {
    recent: HashMap<Account, Window>,
    older: HashMap<Account, Window>,
}

#[derive(Default)]
struct Window {
    first_place: u64,
    contracts: VecDeque<Pooled>,
    small_payments: u8,
}

impl Window {
    fn get(&self, place: u64) -> Option<Pooled> {
        self.contracts.get(usize::try_from(place.checked_sub(self.first_place)?).ok()?).copied()
    }

    fn end(&self) -> u64 {
        self.first_place + self.contracts.len() as u64
    }

    /// The scan is of `flushed`, which costs no look at what is staged. That has the rest.
    fn fill(
        &mut self,
        db: &dyn Read,
        flushed: &dyn Read,
        account: &Account,
        holding: &Holding,
    ) -> Result<(), StoreError> {
        self.first_place = holding.front;
        let end = holding.end().min(holding.front + WINDOW_CONTRACTS.get() as u64);
        for row in pool::rows(flushed, account, holding.front..end)? {
            let (place, contract) = row?;
            if place != self.end() {
                break;
            }
            self.contracts.push_back(contract);
        }
        for place in self.end()..end {
            self.contracts.push_back(pool::row(db, account, place)?);
        }
        Ok(())
    }
}

impl ContractPrefetch {
    /// See [`pool::consume`]. `flushed` is any earlier state of `db`.
    pub fn consume(
        &mut self,
        db: &dyn Read,
        flushed: &dyn Read,
        account: &Account,
        holding: &mut Holding,
        owed: u128,
    ) -> Result<(Taken, Option<Amount>), StoreError> {
        let window = self.window(account);
        if window.contracts.is_empty() && window.small_payments >= SMALL_PAYMENTS_BEFORE_A_SCAN {
            window.fill(db, flushed, account, holding)?;
        }
        let row = |place| window.get(place).map_or_else(|| pool::row(db, account, place), Ok);
        let (taken, change) = pool::consume(row, holding, owed)?;

        let spent = (holding.front - window.first_place).min(window.contracts.len() as u64);
        window.contracts.drain(..spent as usize);
        window.first_place = holding.front;
        window.small_payments = match taken.count {
            ..=SMALL_PAYMENT_CONTRACTS => window.small_payments.saturating_add(1),
            _ => 0,
        };
        Ok((taken, change))
    }

    /// See [`pool::append_split`]. A window that reaches the end of its queue follows it, so a short queue
    /// is never read at all.
    pub fn append(
        &mut self,
        db: &mut Transaction,
        account: &Account,
        holding: &mut Holding,
        front_found: u64,
        contracts: (ContractId, u32, Amount),
    ) {
        let mut window = self.recent.get_mut(account);
        pool::append_split(db, account, holding, front_found, contracts, |place, span| {
            if let Some(window) = window.as_mut().filter(|it| it.end() == place) {
                let room = WINDOW_CONTRACTS.get() - window.contracts.len();
                window.contracts.extend(span.contracts().take(room));
            }
        });
    }

    fn window(&mut self, account: &Account) -> &mut Window {
        if !self.recent.contains_key(account) {
            let window = self.older.remove(account).unwrap_or_default();
            if self.recent.len() >= REMEMBERED.get() {
                std::mem::swap(&mut self.recent, &mut self.older);
                self.recent.clear();
            }
            self.recent.insert(account.clone(), window);
        }
        self.recent.get_mut(account).expect("it is there by now")
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use ledger::Offset;
    use proptest::prelude::*;
    use store::{MemoryStore, StagedStore};

    use super::*;

    proptest! {
        #[test]
        fn reading_ahead_consumes_what_point_reads_would(
            steps in prop::collection::vec((0..3u32, 0..150u32, 1..40u64, 1..120u128), 1..80),
        ) {
            let staged = StagedStore::new(Arc::new(MemoryStore::default()));
            let mut contract_prefetch = ContractPrefetch::default();
            let account = Account::new("a".parse().unwrap(), "EUR".parse().unwrap());
            let mut holding = Holding::default();
            for (offset, (few, many, size, owed)) in (1..).map(Offset).zip(steps) {
                let mut db = Transaction::new(staged.snapshot());
                let count = if many > 140 { many } else { few };
                if let Ok(total) = Amount::new(size * u64::from(count)) {
                    let first = ContractId { offset, leg: 1, serial: 0 };
                    contract_prefetch.append(&mut db, &account, &mut holding, 0, (first, count, total));
                }
                if owed <= holding.pooled.amount {
                    let row = |place| pool::row(&db, &account, place);
                    let expected = pool::consume(row, &mut holding.clone(), owed);
                    prop_assert_eq!(contract_prefetch.consume(&db, &*staged.flushed(), &account, &mut holding, owed), expected);
                }
                staged.stage(db.into_changes());
                if size % 4 == 0 {
                    staged.flush(|_, _| {}).unwrap();
                }
            }
        }
    }
}
