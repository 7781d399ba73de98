//! An account's contracts other than lots: a queue, from which a commit takes the oldest.
//!
//! Which contracts a commit consumes depends on committed state alone, and never on reservations.
//! Owner and issuer may hold different ones, and must still consume the same contracts.
//!
//! Each contract is a row, under its place in the queue, with the sum of all before it. Consuming
//! only moves the front. So a payment writes nothing for the contracts that it takes, and finds the
//! last of them by a search. And the queue is its own history: the contracts of any past moment are
//! one range of it.
//!
//! A bulk issue is run-length encoded: one row can be a *span* of like contracts. A span begins at a
//! multiple of its own size, and there are three sizes, so three point reads find any contract.

use std::ops::Range;

use ledger::{Account, Amount, ContractId, Offset};
use store::{Read, StoreError, Transaction};

use crate::state::schema::{CONTRACTS, Holding, Pooled, Span, Total, UNDO, Undo};

/// Each is a multiple of the one before.
const SPAN_SIZES: [u32; 3] = [1, 32, 1024];

/// Contracts that were consumed together.
#[derive(Debug, PartialEq, Eq)]
pub struct Taken {
    pub first: ContractId,
    pub last: ContractId,
    pub count: u64,
    /// Saturates if a hostile owner's node has let that pass 2^64.
    pub amount: u64,
}

/// Adds `count` contracts from `first` on, among which `total` is [split](Amount::split). `added` is
/// told of each span, and of its place.
pub fn append_split(
    db: &mut Transaction,
    account: &Account,
    holding: &mut Holding,
    front_found: u64,
    (first, count, total): (ContractId, u32, Amount),
    mut added: impl FnMut(u64, Span),
) {
    let (share, larger) = (total.get() / u64::from(count), (total.get() % u64::from(count)) as u32);
    let mut done = 0;
    while done < count {
        let (amount, end) = if done < larger { (share + 1, larger) } else { (share, count) };
        let amount = Amount::new(amount).expect("no contract of a leg is empty");
        let (id, place) = (ContractId { serial: first.serial + done, ..first }, holding.end());
        let span = append(db, account, holding, front_found, id, amount, end - done);
        done += span.count;
        added(place, span);
    }
}

/// Adds one span of up to `most` contracts of that amount. `id` is later than any that the account has had.
pub fn append(
    db: &mut Transaction,
    account: &Account,
    holding: &mut Holding,
    front_found: u64,
    id: ContractId,
    amount: Amount,
    most: u32,
) -> Span {
    let fits = |size: &u32| *size <= most && holding.end().is_multiple_of((*size).into());
    let count = SPAN_SIZES.into_iter().rfind(fits).expect("there is a contract to add");
    let before = holding.spent + holding.pooled.amount;
    let span = Span { first: Pooled { id, amount, before, front_found }, count };
    CONTRACTS.put(db, &(account.clone(), holding.end()), &span);
    holding.pooled.amount += u128::from(amount) * u128::from(count);
    holding.pooled.contracts += u64::from(count);
    span
}

/// Consumes whole contracts until they cover `owed`. Returns them, and the change. `row` gives the
/// contract at a place in the queue.
pub fn consume(
    row: impl Fn(u64) -> Result<Pooled, StoreError>,
    holding: &mut Holding,
    owed: u128,
) -> Result<(Taken, Option<Amount>), StoreError> {
    let target = holding.spent + owed;
    let first = row(holding.front)?;
    let (place, last) = covering(row, holding, first, target)?;
    let (count, amount) = (place + 1 - holding.front, last.through() - holding.spent);
    holding.pooled.contracts -= count;
    holding.pooled.amount -= amount;
    (holding.front, holding.spent) = (place + 1, last.through());

    let amount = u64::try_from(amount).unwrap_or(u64::MAX);
    let change = u64::try_from(holding.spent - target).expect("it is less than the last contract");
    Ok((Taken { first: first.id, last: last.id, count, amount }, Amount::new(change).ok()))
}

/// The contract with which the account's running sum reaches `target`, and its place.
///
/// A guess takes the contracts in between to be like the one just read, which is mostly right. But
/// counterparties choose the sizes, so from the third read on every other one halves what is left.
fn covering(
    row: impl Fn(u64) -> Result<Pooled, StoreError>,
    holding: &Holding,
    first: Pooled,
    target: u128,
) -> Result<(u64, Pooled), StoreError> {
    let (mut left, mut place, mut contract) = (holding.front..holding.end(), holding.front, first);
    for reads in 1.. {
        let steps = |gap: u128| u64::try_from(gap.div_ceil(contract.amount.into()));
        let guess = if contract.through() < target {
            left.start = place + 1;
            place.saturating_add(steps(target - contract.through()).unwrap_or(u64::MAX))
        } else if contract.before >= target {
            left.end = place;
            place.saturating_sub(steps(contract.before - target + 1).unwrap_or(u64::MAX))
        } else {
            break;
        };
        if left.is_empty() {
            return Err(lost());
        }
        let halve = reads >= 3 && reads % 2 == 1;
        place = if halve { middle(&left) } else { guess.clamp(left.start, left.end - 1) };
        contract = row(place)?;
    }
    Ok((place, contract))
}

/// The holding as it was at `at`, given what it is `now`. `at` is not before the horizon, so a
/// contract that has been pruned is older than it.
pub fn holding_at(
    db: &dyn Read,
    account: &Account,
    now: Holding,
    at: Offset,
) -> Result<Holding, StoreError> {
    if now.changed_at <= at {
        return Ok(now);
    }
    let end = first_where(0..now.end(), |place| {
        Ok(find(db, account, place)?.is_some_and(|(_, it)| it.id.offset > at))
    })?;
    // The next commit left a contract or an undo row, and either says where the front was.
    let next = (end < now.end()).then(|| row(db, account, end)).transpose()?;
    let undo = undone_after(db, account, at).next().transpose()?.map(|(_, undo)| undo);
    let contract_prefetch = [next.map(|it| it.front_found), undo.as_ref().map(|it| it.front)];
    let front = contract_prefetch.into_iter().flatten().min().ok_or_else(lost)?;

    let through = next.map_or(now.spent + now.pooled.amount, |it| it.before);
    let spent = if front < end { row(db, account, front)?.before } else { through };
    let (amount, contracts) =
        through.checked_sub(spent).zip(end.checked_sub(front)).ok_or_else(lost)?;
    let pooled = Total { amount, contracts };
    let lots = undo.map_or(now.lots, |it| it.lots);
    Ok(Holding { pooled, lots, changed_at: at, front, spent })
}

pub fn undone_after<'a>(
    db: &'a dyn Read,
    account: &Account,
    at: Offset,
) -> impl Iterator<Item = Result<((Account, Offset), Undo), StoreError>> + use<'a> {
    UNDO.between(db, &(account.clone(), Offset(at.0.saturating_add(1))), account)
}

/// The first of `places` at which `holds`, which then holds to their end. The search doubles its
/// way back from the end, since that is where the answer mostly is.
pub fn first_where(
    mut places: Range<u64>,
    holds: impl Fn(u64) -> Result<bool, StoreError>,
) -> Result<u64, StoreError> {
    let mut stride = 1u64;
    while !places.is_empty() {
        let place = places.end.saturating_sub(stride).max(middle(&places));
        if holds(place)? {
            (places.end, stride) = (place, stride.saturating_mul(2));
        } else {
            places.start = place + 1;
        }
    }
    Ok(places.end)
}

fn middle(places: &Range<u64>) -> u64 {
    places.start.midpoint(places.end)
}

pub fn row(db: &dyn Read, account: &Account, place: u64) -> Result<Pooled, StoreError> {
    find(db, account, place)?.map(|(_, contract)| contract).ok_or_else(lost)
}

/// The contract at a place, unless it has been pruned or is yet to come, and where its span begins.
pub fn find(
    db: &dyn Read,
    account: &Account,
    place: u64,
) -> Result<Option<(u64, Pooled)>, StoreError> {
    for start in possible_starts(place) {
        // Spans do not overlap, so the nearest row decides.
        if let Some(span) = CONTRACTS.get(db, &(account.clone(), start))? {
            return Ok(span.get(place - start).map(|contract| (start, contract)));
        }
    }
    Ok(None)
}

/// Where the span that has a place may begin, nearest first.
pub fn possible_starts(place: u64) -> impl Iterator<Item = u64> {
    let (starts, mut last) = (SPAN_SIZES.map(|size| place - place % u64::from(size)), None);
    starts.into_iter().filter(move |start| last.replace(*start) != Some(*start))
}

/// The contracts at those places, each with its own, from one scan.
pub fn rows<'a>(
    db: &'a dyn Read,
    account: &Account,
    places: Range<u64>,
) -> Result<impl Iterator<Item = Result<(u64, Pooled), StoreError>> + use<'a>, StoreError> {
    let start = find(db, account, places.start)?.map_or(places.start, |(start, _)| start);
    let (first, last) = ((account.clone(), start), (account.clone(), places.end.saturating_sub(1)));
    Ok(CONTRACTS.between(db, &first, &last).flat_map(move |row| {
        let (found, failure) =
            row.map_or_else(|error| (None, Some(error)), |row| (Some(row), None));
        let places = places.clone();
        let contracts = found.into_iter().flat_map(move |((_, start), span)| {
            let wanted = start.max(places.start)..places.end;
            wanted.map_while(move |place| Some((place, span.get(place - start)?)))
        });
        contracts.map(Ok).chain(failure.map(Err))
    }))
}

fn lost() -> StoreError {
    StoreError::Damaged("an account's contracts do not add up to its balance".into())
}

#[cfg(test)]
mod tests {
    use std::borrow::Cow;
    use std::cell::Cell;
    use std::collections::VecDeque;

    use proptest::prelude::*;
    use store::{MemoryStore, Rows, Store};

    use super::*;

    struct Counted<'a>(&'a dyn Read, Cell<u32>);

    impl Read for Counted<'_> {
        fn get(&self, key: &[u8]) -> Result<Option<Cow<'_, [u8]>>, StoreError> {
            self.1.update(|reads| reads + 1);
            self.0.get(key)
        }

        fn scan(&self, _: Range<Vec<u8>>) -> Rows<'_> {
            panic!("a payment never scans")
        }
    }

    /// Pays each share of what is left, checks it against a plain queue, and returns the most reads.
    fn pay(sizes: &[u64], percentages: &[u128]) -> u32 {
        let store = MemoryStore::default();
        let mut db = Transaction::new(store.snapshot());
        let account = Account::new("a".parse().unwrap(), "EUR".parse().unwrap());
        let ids = (1..).map(|at| ContractId { offset: Offset(at), leg: 1, serial: 0 });
        let mut live: VecDeque<_> =
            ids.zip(sizes.iter().map(|it| Amount::new(*it).unwrap())).collect();
        let (mut holding, mut most_reads) = (Holding::default(), 0);
        for &(id, amount) in &live {
            append(&mut db, &account, &mut holding, 0, id, amount, 1);
        }

        for percentage in percentages {
            let Some(&(first, _)) = live.front() else { break };
            let owed = (holding.pooled.amount * percentage).div_ceil(100);
            let mut expected = Taken { first, last: first, count: 0, amount: 0 };
            while u128::from(expected.amount) < owed {
                let (last, size) = live.pop_front().unwrap();
                let (count, amount) = (expected.count + 1, expected.amount + size.get());
                expected = Taken { first, last, count, amount };
            }
            let counted = Counted(&db, Cell::new(0));
            let (taken, change) =
                consume(|place| row(&counted, &account, place), &mut holding, owed).unwrap();
            assert_eq!(taken, expected);
            assert_eq!(change.map_or(0, u128::from), u128::from(taken.amount) - owed);
            assert_eq!(holding.pooled.contracts, live.len() as u64);
            most_reads = most_reads.max(counted.1.get());
        }
        most_reads
    }

    #[test]
    fn a_payment_from_like_contracts_takes_two_or_three_reads() {
        assert_eq!(pay(&[7; 100_000], &[1, 37, 99, 100]), 2);
        let near_equal = Amount::new(1_000_050_000).unwrap().split(100_000).map(Amount::get);
        assert!(pay(&Vec::from_iter(near_equal), &[1, 37, 99, 100]) <= 3);
    }

    #[test]
    fn a_bulk_issue_is_a_few_rows_that_read_as_one_contract_after_another() {
        let store = MemoryStore::default();
        let mut db = Transaction::new(store.snapshot());
        let account = Account::new("a".parse().unwrap(), "EUR".parse().unwrap());
        let (mut holding, mut expected, mut before) = (Holding::default(), Vec::new(), 0);
        for (at, count, total) in [(1, 5, 50), (2, 100_000, 1_050_001), (3, 1, 7), (4, 70, 100)] {
            let (first, total) =
                (ContractId { offset: Offset(at), leg: 1, serial: 0 }, Amount::new(total).unwrap());
            append_split(&mut db, &account, &mut holding, 0, (first, count, total), |_, _| {});
            for (serial, amount) in (0..).zip(total.split(count)) {
                expected.push((ContractId { serial, ..first }, amount, before));
                before += u128::from(amount);
            }
        }
        assert!(CONTRACTS.with_prefix(&db, &()).count() < 400);
        assert_eq!((holding.pooled.amount, holding.end()), (before, expected.len() as u64));
        let parts = |it: Pooled| (it.id, it.amount, it.before);
        assert!(
            (0..holding.end())
                .map(|place| parts(row(&db, &account, place).unwrap()))
                .eq(expected.clone())
        );
        assert!(find(&db, &account, holding.end()).unwrap().is_none());
        for places in [0..100_076, 3..40, 1_500..1_501, 2_047..60_000, 7..7] {
            let found = rows(&db, &account, places.start as u64..places.end as u64).unwrap();
            assert!(found.map(|row| parts(row.unwrap().1)).eq(expected[places].iter().copied()));
        }
    }

    proptest! {
        #[test]
        fn a_payment_takes_the_oldest_in_logarithmic_reads_whatever_their_sizes(
            stretches in prop::collection::vec((1..300usize, 0..40u32, 0..3u64), 1..12),
            percentages in prop::collection::vec(1..=100u128, 1..6),
        ) {
            let sizes = stretches.iter().flat_map(|(count, bits, more)| vec![(1 << bits) + more; *count]);
            let sizes = Vec::from_iter(sizes);
            prop_assert!(pay(&sizes, &percentages) <= 4 + 2 * sizes.len().ilog2());
        }
    }
}
