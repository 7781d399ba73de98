//! Finds any of many millions of memos, of any lengths, in one pass over some bytes.
//!
//! An automaton such as Aho-Corasick needs a state for nearly every byte of every random memo.
//! This needs about 24 bytes a memo: a list sorted by hash, behind three ever finer sieves.
//!
//! 1. A memo lies within a stretch of bytes that all occur in memos. Most ciphertext is skipped
//!    by this without being looked at.
//! 2. A bitmap knows how memos start.
//! 3. The same bitmap knows how a memo with that start and a given length ends.

use std::{
    collections::BTreeSet,
    hash::{BuildHasher, Hash},
};

use rayon::prelude::*;
use rustc_hash::{FxBuildHasher, FxHashSet};

use crate::trace::{Leg, Trade, TradeIndex, World};

/// Anything shorter turns up by chance in some gigabytes of text.
const MIN_BYTES: usize = 8;
/// Anything shorter may be a word of a log message, a timestamp or part of a key.
const ORDINARY_BYTES: usize = 20;
const MIN_DISTINCT_BYTES: usize = 5;
const SIEVE_BITS_PER_MEMO: usize = 32;
const USES_PER_BUCKET: usize = 4;

/// A leg whose memo is a canary.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Use {
    hash: u64,
    pub trade: TradeIndex,
    pub leg: u32,
}

impl Use {
    pub fn leg<'a>(&self, trades: &[&'a Trade]) -> &'a Leg {
        &trades[self.trade.index()].legs[self.leg as usize]
    }
}

pub(super) struct Index<'a> {
    trades: &'a [&'a Trade],
    /// Sorted by hash and then by memo, so that the uses of one memo are neighbours.
    uses: Vec<Use>,
    /// Where the uses of each [`bucket`] begin. A binary search of millions would miss the cache at
    /// nearly every step.
    buckets: Vec<usize>,
    alphabet: [bool; 256],
    /// Ascending.
    lengths: Vec<usize>,
    sieve: Vec<u64>,
}

impl<'a> Index<'a> {
    pub fn new(world: &World, trades: &'a [&'a Trade]) -> Self {
        let public = public_text(world, trades);
        let (mut alphabet, mut lengths) = ([false; 256], BTreeSet::new());
        let legs = trades.par_iter().enumerate().flat_map_iter(|(index, trade)| {
            let canaries = (0..).zip(&trade.legs).filter(|(_, leg)| {
                is_distinctive(leg.memo.as_bytes())
                    && !public.contains(leg.memo.as_bytes())
                    && !trade.id.contains(&*leg.memo)
            });
            let trade = TradeIndex(index as u32);
            canaries.map(move |(leg, it)| Use { hash: hash(it.memo.as_bytes()), trade, leg })
        });
        let mut uses: Vec<_> = legs.collect();
        let memo = |used: &Use| used.leg(trades).memo.as_bytes();

        let mut sieve = vec![0; (uses.len() * SIEVE_BITS_PER_MEMO / 64).next_power_of_two()];
        for memo in uses.iter().map(memo) {
            memo.iter().for_each(|&byte| alphabet[usize::from(byte)] = true);
            lengths.insert(memo.len());
            for key in [start_key(memo), ends_key(memo)] {
                let (word, bit) = sieve_place(&sieve, key);
                sieve[word] |= bit;
            }
        }
        uses.par_sort_unstable_by(|a, b| {
            a.hash.cmp(&b.hash).then_with(|| (memo(a), a).cmp(&(memo(b), b)))
        });
        let mut buckets = vec![0; uses.len() / USES_PER_BUCKET + 2];
        let count = buckets.len() - 1;
        uses.iter().for_each(|used| buckets[bucket(used.hash, count) + 1] += 1);
        (0..count).for_each(|bucket| buckets[bucket + 1] += buckets[bucket]);
        Self { trades, uses, buckets, alphabet, lengths: lengths.into_iter().collect(), sieve }
    }

    pub fn uses(&self) -> &[Use] {
        &self.uses
    }

    /// The use at `first`, and all later ones of the same memo.
    pub fn uses_from(&self, first: usize) -> impl Iterator<Item = &Use> {
        self.uses[first..].iter().take_while(move |other| self.same_memo(&self.uses[first], other))
    }

    pub fn is_only_use(&self, place: usize) -> bool {
        let neighbours = [place.wrapping_sub(1), place + 1].map(|place| self.uses.get(place));
        !neighbours.into_iter().flatten().any(|other| self.same_memo(&self.uses[place], other))
    }

    fn same_memo(&self, a: &Use, b: &Use) -> bool {
        a.hash == b.hash && self.memo(a) == self.memo(b)
    }

    fn memo(&self, used: &Use) -> &[u8] {
        used.leg(self.trades).memo.as_bytes()
    }

    /// Calls `found`, in order, for each place below `starts` at which canaries start, with the
    /// first use and the length of each.
    pub fn scan(
        &self,
        bytes: &[u8],
        starts: usize,
        mut found: impl FnMut(usize, &[(usize, usize)]),
    ) {
        let Some(&shortest) = self.lengths.first() else { return };
        let is_foreign = |byte: &u8| !self.alphabet[usize::from(*byte)];
        let mut matches = Vec::new();
        let mut from = 0;
        while from < starts && from + shortest <= bytes.len() {
            if let Some(foreign) = bytes[from..from + shortest].iter().rposition(is_foreign) {
                from += foreign + 1;
                continue;
            }
            let end = bytes[from..].iter().position(is_foreign).map_or(bytes.len(), |at| from + at);
            for start in from..starts.min(end - shortest + 1) {
                let rest = &bytes[start..end];
                if !self.passes(start_key(rest)) {
                    continue;
                }
                let lengths = self.lengths.iter().take_while(|&&length| length <= rest.len());
                let known = |&length: &usize| Some((self.first_use(&rest[..length])?, length));
                matches.extend(lengths.filter_map(known));
                if !matches.is_empty() {
                    found(start, &matches);
                    matches.clear();
                }
            }
            from = end + 1;
        }
    }

    fn first_use(&self, candidate: &[u8]) -> Option<usize> {
        if !self.passes(ends_key(candidate)) {
            return None;
        }
        let hash = hash(candidate);
        let bucket = bucket(hash, self.buckets.len() - 1);
        let (start, end) = (self.buckets[bucket], self.buckets[bucket + 1]);
        let first = start + self.uses[start..end].partition_point(|used| used.hash < hash);
        let mut same_hash = self.uses[first..].iter().take_while(|used| used.hash == hash);
        Some(first + same_hash.position(|used| self.memo(used) == candidate)?)
    }

    fn passes(&self, key: u64) -> bool {
        let (word, bit) = sieve_place(&self.sieve, key);
        self.sieve[word] & bit != 0
    }
}

fn hash(value: impl Hash) -> u64 {
    FxBuildHasher.hash_one(value)
}

/// Grows with the hash, so that a bucket's uses are neighbours.
fn bucket(hash: u64, buckets: usize) -> usize {
    ((u128::from(hash) * buckets as u128) >> u64::BITS) as usize
}

fn start_key(memo: &[u8]) -> u64 {
    hash(&memo[..MIN_BYTES])
}

fn ends_key(memo: &[u8]) -> u64 {
    hash((&memo[..MIN_BYTES], &memo[memo.len() - MIN_BYTES..], memo.len()))
}

fn sieve_place(sieve: &[u64], key: u64) -> (usize, u64) {
    ((key >> 6) as usize & (sieve.len() - 1), 1 << (key & 63))
}

/// Whether finding this on a node would mean anything.
fn is_distinctive(memo: &[u8]) -> bool {
    let mut present = [false; 256];
    let distinct =
        memo.iter().filter(|&&byte| !std::mem::replace(&mut present[usize::from(byte)], true));
    if memo.len() < MIN_BYTES || distinct.take(MIN_DISTINCT_BYTES).count() < MIN_DISTINCT_BYTES {
        return false;
    }
    let is_words = memo.iter().all(|byte| byte.is_ascii_alphabetic() || b" _".contains(byte));
    let is_number = memo.iter().all(|byte| byte.is_ascii_hexdigit() || b" .,:-".contains(byte));
    memo.len() >= ORDINARY_BYTES || !(is_words || is_number)
}

/// Text that nodes hold by right: any part of a name, and the ids of trades.
fn public_text<'a>(world: &'a World, trades: &[&'a Trade]) -> FxHashSet<&'a [u8]> {
    let participants = world.participants().iter().map(|it| it.name.as_str());
    let parties = world.parties().iter().map(|it| it.name.as_str());
    let instruments = world.instruments().iter().map(|it| it.name.as_str());
    let names = participants.chain(parties).chain(instruments).map(str::as_bytes);
    let parts =
        names.flat_map(|name| (MIN_BYTES..=name.len()).flat_map(|length| name.windows(length)));
    let labels = world.lots.iter().map(|lot| lot.label.as_str().as_bytes());
    let ids = trades.iter().map(|trade| trade.id.as_bytes());
    parts.chain(labels.chain(ids).filter(|text| is_distinctive(text))).collect()
}
