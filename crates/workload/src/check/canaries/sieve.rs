//! A Bloom filter that finds, in one pass over some bytes, wherever one of many memos may be.
//!
//! An automaton such as Aho-Corasick needs a state for nearly every byte of every random memo. This
//! has three ever finer sieves of a fixed size, and more memos only let more false candidates by.
//!
//! 1. A memo lies within a stretch of bytes that all occur in memos. Most ciphertext is skipped
//!    by this without being looked at.
//! 2. A bitmap knows how memos start.
//! 3. The same bitmap knows how a memo with that start and a given length ends.

use std::collections::BTreeSet;
use std::hash::{BuildHasher, Hash};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use rustc_hash::FxBuildHasher;

use super::MIN_BYTES;

/// A Bloom filter with one bit for each key.
pub(super) struct Bitmap(Vec<AtomicU64>);

impl Bitmap {
    pub fn new(bytes: usize) -> Self {
        Self((0..(bytes / 8).next_power_of_two()).map(|_| AtomicU64::new(0)).collect())
    }

    pub fn insert(&self, key: impl Hash) {
        let (word, bit) = self.place(key);
        word.fetch_or(bit, Relaxed);
    }

    pub fn may_have(&self, key: impl Hash) -> bool {
        let (word, bit) = self.place(key);
        word.load(Relaxed) & bit != 0
    }

    fn place(&self, key: impl Hash) -> (&AtomicU64, u64) {
        let hash = FxBuildHasher.hash_one(key);
        (&self.0[(hash >> 6) as usize & (self.0.len() - 1)], 1 << (hash & 63))
    }
}

/// The bytes and the lengths that some memos have.
pub(super) struct Shapes {
    alphabet: [bool; 256],
    lengths: BTreeSet<usize>,
}

impl Default for Shapes {
    fn default() -> Self {
        Self { alphabet: [false; 256], lengths: BTreeSet::new() }
    }
}

impl Shapes {
    /// Also enters the memo in the bitmap from which a [`Sieve`] will be made.
    pub fn add(&mut self, memo: &[u8], bitmap: &Bitmap) {
        memo.iter().for_each(|&byte| self.alphabet[usize::from(byte)] = true);
        self.lengths.insert(memo.len());
        bitmap.insert(start_key(memo));
        bitmap.insert(ends_key(memo));
    }

    pub fn merge(&mut self, other: Self) {
        self.alphabet.iter_mut().zip(other.alphabet).for_each(|(ours, theirs)| *ours |= theirs);
        self.lengths.extend(other.lengths);
    }
}

pub(super) struct Sieve {
    pub shapes: Shapes,
    pub bitmap: Bitmap,
}

impl Sieve {
    pub fn has_length(&self, length: usize) -> bool {
        self.shapes.lengths.contains(&length)
    }

    pub fn may_be_memo(&self, text: &[u8]) -> bool {
        self.has_length(text.len()) && self.bitmap.may_have(ends_key(text))
    }

    /// Calls `found` with each candidate that starts below `starts`, and its start, in order.
    pub fn scan(&self, bytes: &[u8], starts: usize, mut found: impl FnMut(usize, &[u8])) {
        let Shapes { alphabet, lengths } = &self.shapes;
        let Some(&shortest) = lengths.first() else { return };
        let is_foreign = |byte: &u8| !alphabet[usize::from(*byte)];
        let mut from = 0;
        while from < starts && from + shortest <= bytes.len() {
            if let Some(foreign) = bytes[from..from + shortest].iter().rposition(is_foreign) {
                from += foreign + 1;
                continue;
            }
            let end = bytes[from..].iter().position(is_foreign).map_or(bytes.len(), |at| from + at);
            for start in from..starts.min(end - shortest + 1) {
                let rest = &bytes[start..end];
                if self.bitmap.may_have(start_key(rest)) {
                    let texts = lengths.range(..=rest.len()).map(|&length| &rest[..length]);
                    let texts = texts.filter(|text| self.bitmap.may_have(ends_key(text)));
                    texts.for_each(|text| found(start, text));
                }
            }
            from = end + 1;
        }
    }
}

fn start_key(memo: &[u8]) -> impl Hash {
    &memo[..MIN_BYTES]
}

fn ends_key(memo: &[u8]) -> impl Hash {
    (&memo[..MIN_BYTES], &memo[memo.len() - MIN_BYTES..], memo.len())
}
