//! An account's contracts other than lots: a queue, from which a commit takes the oldest.
//!
//! Which contracts a commit consumes depends on committed state alone, and never on reservations.
//! Owner and issuer may hold different ones, and must still consume the same contracts.
//!
//! Consuming a contract only moves the front of the queue past it. So a payment costs no write for
//! each contract, and the contracts of any past moment are still one range of rows.

use ledger::{Amount, ContractId, ContractRun};
use store::{Read, StoreError, Transaction};

use crate::schema::{Account, CONTRACTS, Holding, Pooled};

/// Beyond this many contracts of one bulk issue, striding is cheaper than stepping.
const STRIDE: u32 = 16;

/// `contracts` are in order of id, and newer than any that the account has had.
pub fn append(
    db: &mut Transaction,
    account: &Account,
    holding: &mut Holding,
    contracts: impl Iterator<Item = (ContractId, Amount)>,
) {
    for (id, amount) in contracts {
        holding.pooled.amount += u128::from(amount);
        holding.pooled.contracts += 1;
        let through = holding.spent + holding.pooled.amount;
        CONTRACTS.put(db, &(account.clone(), id), &Pooled { amount, through });
    }
}

/// Consumes whole contracts until they cover `owed`. Returns them, and the change.
pub fn consume(
    db: &dyn Read,
    account: &Account,
    holding: &mut Holding,
    owed: u128,
) -> Result<(Vec<ContractRun>, Option<Amount>), StoreError> {
    let target = holding.spent + owed;
    let mut runs = Vec::new();
    let front =
        |holding: &Holding| CONTRACTS.between(db, &(account.clone(), holding.front), account);
    let mut rows = front(holding);
    while holding.spent < target {
        let short = || StoreError::Damaged("a holding has fewer contracts than its balance".into());
        let ((_, id), contract) = rows.next().ok_or_else(short)??;
        let run = take(&mut runs, account, holding, id, id, contract.through);
        if run.count == STRIDE
            && let Some((last, through)) = stride(db, account, id, target)?
        {
            take(&mut runs, account, holding, holding.front, last, through);
            rows = front(holding);
        }
    }
    let change = u64::try_from(holding.spent - target).expect("it is less than the last contract");
    Ok((runs, Amount::new(change).ok()))
}

/// Moves the front past the consecutive contracts from `first` to `last`, and notes them in `runs`.
fn take<'a>(
    runs: &'a mut Vec<ContractRun>,
    account: &Account,
    holding: &mut Holding,
    first: ContractId,
    last: ContractId,
    through: u128,
) -> &'a ContractRun {
    if runs.is_empty() || first != holding.front {
        let (owner, instrument) = account.clone();
        runs.push(ContractRun { owner, instrument, first, count: 0, amount: 0, lot: None });
    }
    let (count, amount) = (last.serial - first.serial + 1, through - holding.spent);
    holding.pooled.contracts -= u64::from(count);
    holding.pooled.amount -= amount;
    holding.spent = through;
    holding.front = ContractId { serial: last.serial + 1, ..last };

    let run = runs.last_mut().expect("there is one by now");
    run.count += count;
    run.amount += u64::try_from(amount).expect("one leg creates at most two amounts");
    run
}

/// The last contract of `from`'s issue that still leaves the payment short, if it is after `from`.
/// It is found in doubling strides, so that sweeping up 100,000 contracts takes some fifty reads.
fn stride(
    db: &dyn Read,
    account: &Account,
    from: ContractId,
    target: u128,
) -> Result<Option<(ContractId, u128)>, StoreError> {
    let (mut found, mut serial, mut stride) = (None, from.serial, STRIDE);
    while stride > 0 {
        let id = ContractId { serial: serial + stride, ..from };
        match CONTRACTS.get(db, &(account.clone(), id))?.filter(|it| it.through < target) {
            Some(contract) => {
                (found, serial, stride) = (Some((id, contract.through)), id.serial, 2 * stride);
            }
            None => stride /= 2,
        }
    }
    Ok(found)
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use ledger::Offset;
    use proptest::prelude::*;
    use store::{MemoryStore, Store};

    use super::*;

    proptest! {
        #[test]
        fn striding_consumes_what_stepping_through_the_oldest_would(
            issues in prop::collection::vec((1..200u32, 0..500u64), 1..6),
            percentages in prop::collection::vec(1..=100u128, 1..6),
        ) {
            let store = MemoryStore::default();
            let mut db = Transaction::new(store.snapshot());
            let account = ("a".parse().unwrap(), "EUR".parse().unwrap());
            let (mut holding, mut live) = (Holding::default(), VecDeque::new());
            for (offset, (count, extra)) in (1..).map(Offset).zip(issues) {
                let ids = (0..).map(|serial| ContractId { offset, leg: 1, serial });
                let amounts = Amount::new(u64::from(count) + extra).unwrap().split(count);
                let contracts: Vec<_> = ids.zip(amounts).collect();
                append(&mut db, &account, &mut holding, contracts.iter().copied());
                live.extend(contracts);
            }

            for percentage in percentages {
                let owed = (holding.pooled.amount * percentage).div_ceil(100);
                let (mut expected, mut covered) = (Vec::new(), 0);
                while covered < owed {
                    let (id, amount) = live.pop_front().unwrap();
                    expected.push(id);
                    covered += u128::from(amount);
                }
                let (runs, change) = consume(&db, &account, &mut holding, owed).unwrap();
                let ids = runs.iter().flat_map(|run| {
                    (run.first.serial..).map(|serial| ContractId { serial, ..run.first }).take(run.count as usize)
                });
                prop_assert_eq!(ids.collect::<Vec<_>>(), expected);
                prop_assert_eq!(runs.iter().map(|run| u128::from(run.amount)).sum::<u128>(), covered);
                prop_assert_eq!(change.map_or(0, u128::from), covered - owed);
                prop_assert_eq!(holding.pooled.contracts, live.len() as u64);
            }
        }
    }
}
