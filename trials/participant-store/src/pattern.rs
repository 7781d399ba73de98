//! A participant's access pattern. A position is an owner and an instrument. Its contracts sort by
//! ascending id, and its own record holds a cursor: the lowest id that may still be live.

use anyhow::{Context, Result, ensure};
use rand::{Rng, RngCore, SeedableRng, rngs::SmallRng};

use crate::stores::{Store, Writes};

pub const CONTRACTS: u64 = 10_000_000;
const LOAD_BATCH: u64 = 100_000;
const ISSUE_RUN: u64 = 100;
/// Of cash, and as many again of securities.
const POSITIONS: u64 = 10_000;
/// Starts empty, and pays in 30% of trades, so it is one contract's line of successors.
const HOT: u64 = 2 * POSITIONS;
const PROGRESS: &[u8] = b"s";

fn key(table: char, position: u64) -> Vec<u8> {
    format!("{table}custodian-{:04}/XS{:010}/", position % 600, position / 600).into_bytes()
}

fn contract_key(position: u64, id: u64) -> Vec<u8> {
    [&key('c', position)[..], &id.to_be_bytes(), &[0; 3]].concat()
}

fn trade_key(number: u64) -> Vec<u8> {
    [&b"t"[..], &SmallRng::seed_from_u64(number).random::<[u8; 16]>()].concat()
}

fn pair(first: u64, second: u64) -> Option<Vec<u8>> {
    Some([first.to_be_bytes(), second.to_be_bytes()].concat())
}

fn read_pair(store: &dyn Store, key: &[u8]) -> Result<(u64, u64)> {
    let bytes = store.get(key)?.context("a record is missing")?;
    Ok((u64::from_be_bytes(bytes[..8].try_into()?), u64::from_be_bytes(bytes[8..].try_into()?)))
}

fn amount(random: &mut SmallRng) -> Option<Vec<u8>> {
    Some([&u64::from(random.random::<u32>()).to_be_bytes()[..], &[0; 2]].concat())
}

/// Close to Zipf's law with exponent 1.
fn rank(random: &mut SmallRng) -> u64 {
    (POSITIONS as f64 + 1.0).powf(random.random()) as u64 - 1
}

pub fn load(store: &dyn Store) -> Result<()> {
    let mut random = SmallRng::seed_from_u64(1);
    store.write((0..=HOT).map(|position| (key('p', position), pair(0, 0))).collect())?;
    for first in (0..CONTRACTS).step_by(LOAD_BATCH as usize) {
        let mut writes = Writes::new();
        for run in (first..first + LOAD_BATCH).step_by(ISSUE_RUN as usize) {
            let position = 2 * rank(&mut random) + random.random_range(0..2);
            for id in run..run + ISSUE_RUN {
                writes.push((contract_key(position, id), amount(&mut random)));
            }
        }
        store.write(writes)?;
    }
    store.write(vec![(PROGRESS.to_vec(), pair(0, CONTRACTS))])?;
    store.sync()
}

/// One trade of two legs, as one atomic batch. Numbers start at 1.
pub fn settle(store: &dyn Store, number: u64, use_cursor: bool) -> Result<()> {
    let mut random = SmallRng::seed_from_u64(!number);
    let (_, mut live) = read_pair(store, PROGRESS)?;
    ensure!(store.get(&trade_key(number))?.is_none(), "trade {number} is not new");
    let mut writes = Writes::new();
    for leg in 0..2 {
        let ranks = [rank(&mut random), rank(&mut random)];
        let hot = leg == 0 && random.random_bool(0.3);
        let sender = if hot { HOT } else { 2 * ranks[0] + leg };
        let receiver = 2 * ((ranks[1] + u64::from(ranks[0] == ranks[1])) % POSITIONS) + leg;
        let (mut cursor, balance) = read_pair(store, &key('p', sender))?;
        let from = contract_key(sender, if use_cursor { cursor } else { 0 });
        let mut wanted = random.random_range(1..=3);
        store.scan(&from, &contract_key(sender, u64::MAX), &mut |key| {
            let id = key[..key.len() - 3].last_chunk().expect("a contract's key");
            cursor = u64::from_be_bytes(*id) + 1;
            writes.push((key.to_vec(), None));
            live -= 1;
            wanted -= 1;
            wanted > 0
        })?;
        writes.push((key('p', sender), pair(cursor, balance.wrapping_sub(1))));
        let (cursor, balance) = read_pair(store, &key('p', receiver))?;
        writes.push((key('p', receiver), pair(cursor, balance.wrapping_add(1))));
        for position in [sender, receiver] {
            writes.push((contract_key(position, CONTRACTS + number), amount(&mut random)));
            live += 1;
        }
    }
    let mut outcome = vec![0; 300];
    random.fill_bytes(&mut outcome);
    writes.push((trade_key(number), Some(outcome)));
    writes.push((PROGRESS.to_vec(), pair(number, live)));
    store.write(writes)
}

pub fn trades_settled(store: &dyn Store) -> Result<u64> {
    Ok(read_pair(store, PROGRESS)?.0)
}

/// Checks that the store holds as many contracts and outcomes as its last batch says it should.
pub fn audit(store: &dyn Store) -> Result<()> {
    let (trades, live) = read_pair(store, PROGRESS)?;
    for (from, to, expected) in [(b"c", b"d", live), (b"t", b"u", trades)] {
        let mut found = 0;
        store.scan(from, to, &mut |_| {
            found += 1;
            true
        })?;
        ensure!(found == expected, "found {found} keys, expected {expected}");
    }
    Ok(())
}
