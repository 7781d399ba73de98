//! A Bloom filter for changes in memory, which answers from one line of the cache.
//!
//! Most lookups are of rows that a new trade does not have yet, and each table in memory that is asked is another miss
//! of the cache. One trade's rows differ mostly in their tags, so keys that are alike but for that share a line.

use std::hash::BuildHasher;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use hashbrown::DefaultHashBuilder;

use crate::prefetch::{fetching_ahead, prefetch};

/// Seeded at random, because members choose some of the keys. No result depends on the seed.
static HASHER: LazyLock<DefaultHashBuilder> = LazyLock::new(DefaultHashBuilder::default);

/// These bits of a hash choose the line. Hash tables go by those above and below.
const LINE_BITS: u64 = 0xff_ffff << 32;
/// A filter that is full lets about one absent key in a hundred through.
const KEYS_PER_LINE: usize = 40;

/// For every table in memory. A key's tag has no part in its [`LINE_BITS`].
pub fn hash(key: &[u8]) -> u64 {
    let (tag, rest) = key.split_first().unwrap_or((&0, &[]));
    HASHER.hash_one(rest) ^ u64::from(*tag).wrapping_mul(0x9e37_79b9_7f4a_7c15) & !LINE_BITS
}

#[derive(Default)]
#[repr(align(64))]
struct Line([AtomicU64; 8]);

/// Any threads may ask it while one adds to it.
pub struct Filter(Box<[Line]>);

impl Filter {
    pub fn with_room_for(keys: usize) -> Self {
        Self((0..=keys / KEYS_PER_LINE).map(|_| Line::default()).collect())
    }

    pub fn room(&self) -> usize {
        self.0.len() * KEYS_PER_LINE
    }

    /// Only one thread may at a time. Returns about how many of the keys were new.
    pub fn add(&self, hashes: impl Iterator<Item = u64> + Clone) -> usize {
        let add = |hash: &u64| {
            let (word, bits) = self.place(*hash);
            let before = word.load(Relaxed);
            let is_new = before & bits != bits;
            if is_new {
                word.store(before | bits, Relaxed);
            }
            is_new
        };
        fetching_ahead(hashes, |it| prefetch(self.place(it).0)).filter(add).count()
    }

    #[inline]
    pub fn may_have(&self, hash: u64) -> bool {
        let (word, bits) = self.place(hash);
        word.load(Relaxed) & bits == bits
    }

    /// Returns which word stands for the key, and by which bits.
    #[inline]
    fn place(&self, hash: u64) -> (&AtomicU64, u64) {
        let line = &self.0[((((hash & LINE_BITS) >> 32) * self.0.len() as u64) >> 24) as usize];
        let bits = [0, 6, 12, 18].iter().fold(0, |bits, shift| bits | 1 << (hash >> shift & 63));
        (&line.0[(hash >> 24 & 7) as usize], bits)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_full_filter_has_every_key_and_spares_most_lookups_of_the_same_ids_in_other_tables() {
        let hashes = |tags: std::ops::Range<u8>| {
            let keys = tags.flat_map(|tag| (0..10_000).map(move |id| (tag, format!("trade-{id}"))));
            keys.map(|(tag, id)| hash(&[&[tag], id.as_bytes()].concat()))
        };
        let filter = Filter::with_room_for(40_000);
        assert!(filter.add(hashes(0..4)) > 39_000);
        assert!(hashes(0..4).all(|it| filter.may_have(it)));
        assert!(hashes(4..8).filter(|it| filter.may_have(*it)).count() < 2_000);
    }
}
