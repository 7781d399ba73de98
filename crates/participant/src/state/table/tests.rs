//! Whatever is kept in order both in memory and on the disk must have one order.
//!
//! `Resource` and `Bottleneck` only keep rows together, and `UpdatePlace` has no order in memory.

use ledger::{Bic, Hours, Priority, Reference};
use proptest::prelude::*;

use super::*;
use crate::state::schema::{Serial, Timer, WaitKey};

const NUMBERS: [u64; 7] = [0, 1, 255, 256, 65_536, u64::MAX - 1, u64::MAX];

fn assert_sort_as_their_bytes<K: Key + Ord>(keys: impl IntoIterator<Item = K>) {
    let table = Table::<K, ()>::new(b'x');
    let keys = Vec::from_iter(keys.into_iter().map(|key| (table.encode(&key), key)));
    for (bytes, key) in &keys {
        assert!(K::read(&mut &bytes[1..]).as_ref() == Some(key), "{bytes:?} is read otherwise");
        for (other_bytes, other) in &keys {
            assert_eq!(key.cmp(other), bytes.cmp(other_bytes), "{}", std::any::type_name::<K>());
        }
    }
}

/// Short and long ones, of which some begin others.
fn names<N: std::str::FromStr<Err: std::fmt::Debug>>() -> Vec<N> {
    let stems = [1, 7, 8, 15, 22, 23, 30].map(|length| "a".repeat(length));
    pairs(stems, ["", "-", "0", "b"]).map(|(stem, end)| (stem + end).parse().unwrap()).collect()
}

fn pairs<A: Clone, B>(
    firsts: impl IntoIterator<Item = A>,
    seconds: impl IntoIterator<Item = B> + Clone,
) -> impl Iterator<Item = (A, B)> {
    firsts.into_iter().flat_map(move |first| std::iter::repeat(first).zip(seconds.clone()))
}

fn trade_keys() -> Vec<TradeKey> {
    let names = pairs(["a", "a-", "b"], ["-", "t", "t0"]);
    names
        .map(|it| TradeKey { submitter: it.0.parse().unwrap(), id: it.1.parse().unwrap() })
        .collect()
}

#[test]
fn names_and_ids_sort_as_their_bytes_do() {
    assert_sort_as_their_bytes(names::<Party>());
    assert_sort_as_their_bytes(names::<Instrument>());
    assert_sort_as_their_bytes(names::<TradeId>());
    assert_sort_as_their_bytes(names::<Reference>());
    let bics = ["AAAADEFF", "AAAADEFF500", "AAABDEFF"];
    assert_sort_as_their_bytes(bics.map(|it| it.parse::<Bic>().unwrap()));
    let isins = ["US0378331005", "DE0005140008"];
    assert_sort_as_their_bytes(isins.map(|it| it.parse::<ledger::Isin>().unwrap()));
    assert_sort_as_their_bytes(trade_keys());
    let accounts = pairs(names().into_iter().take(6), names().into_iter().take(6));
    assert_sort_as_their_bytes(accounts.map(|(owner, instrument)| Account::new(owner, instrument)));
    let lots = pairs(names(), NUMBERS).map(|(label, transfers)| LotName { label, transfers });
    assert_sort_as_their_bytes(lots);
    assert_sort_as_their_bytes([0, 1, 255, 256].map(MemberId));
    assert_sort_as_their_bytes(NUMBERS.map(|it| DedupKey(u128::from(it).to_le_bytes())));
}

#[test]
fn timers_sort_as_their_bytes_do() {
    let mut timers = vec![Timer::InstructionRecord, Timer::Contribution, Timer::HeldCoordination];
    timers.extend(names().into_iter().take(3).map(Timer::AllegementFrom));
    timers.extend(NUMBERS.map(Serial).map(Timer::Offer));
    timers.extend(NUMBERS.map(Serial).map(Timer::AllegedOffer));
    let cases = Vec::from_iter(pairs(names::<Party>().into_iter().take(2), trade_keys()));
    let expiries = pairs(pairs([255, 256].map(Offset), cases), timers);
    assert_sort_as_their_bytes(expiries.map(|((at, case), timer)| (at, case, timer)));
}

#[test]
fn lanes_and_the_places_in_each_sort_as_their_bytes_do() {
    let priorities = [Priority::High, Priority::Normal, Priority::Unspecified, Priority::Low];
    assert_sort_as_their_bytes(pairs(priorities, Hours::ALL));
    for (priority, hours) in pairs(priorities, Hours::ALL) {
        let times = pairs([255, 256].map(Offset), [255, 256].map(Offset));
        let fields = pairs(pairs(pairs(times, [255, 256]), trade_keys()), [false, true]);
        assert_sort_as_their_bytes(fields.map(|((((from, filed_at), need), key), blocks)| {
            WaitKey { priority, from, filed_at, need, key, hours, blocks }
        }));
    }
}

proptest! {
    #[test]
    fn numbers_of_any_length_sort_as_their_bytes_do(numbers: [u64; 2], shifts in [0..64u32, 0..64]) {
        let numbers = [0usize, 1].map(|it| numbers[it] >> shifts[it]);
        let keys = numbers.map(|it| Table::<u64, ()>::new(b'x').encode(&it));
        prop_assert_eq!(keys[0].cmp(&keys[1]), numbers[0].cmp(&numbers[1]));
        prop_assert_eq!(u64::read(&mut &keys[0][1..]), Some(numbers[0]));
    }
}
