//! The two kinds of block in a table: prefix-compressed rows, and indexes with a Bloom filter.
//!
//! Values are not compressed. Other members choose some of their bytes, and could learn about the
//! rest from the sizes of the backups' objects.

use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::StoreError;

pub type Hash = [u8; 16];
pub type Block = Arc<[u8]>;

/// About one absent key in a thousand gets through.
const FILTER_BITS_PER_KEY: usize = 16;
const BUCKET_BYTES: usize = 32;
/// Those of Parquet's split-block filter. Each picks one bit in one word of a bucket.
const SALTS: [u32; 8] = [
    0x47b6137b, 0x44974d91, 0x8824ad5b, 0xa2b7289d, 0x705495c7, 0x2df1424b, 0x9efc4947, 0x5c6bfb31,
];
/// Where a child's key ends, where the child starts, its length and its hash.
const CHILD_BYTES: usize = 3 * 4 + size_of::<Hash>();

pub fn hash(bytes: &[u8]) -> Hash {
    *blake3::hash(bytes).as_bytes().first_chunk().expect("it has 32 bytes")
}

/// It is stored in filters, so it must never change.
pub fn filter_hash(key: &[u8]) -> u64 {
    xxhash_rust::xxh3::xxh3_64(key)
}

pub fn malformed() -> StoreError {
    StoreError::Damaged("a block cannot be decoded".into())
}

/// Where a block is in its table, and what it must hash to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pointer {
    pub start: u32,
    pub bytes: u32,
    pub hash: Hash,
}

impl Pointer {
    pub fn range(&self) -> Range<u64> {
        u64::from(self.start)..u64::from(self.start) + u64::from(self.bytes)
    }
}

fn shared_length(a: &[u8], b: &[u8]) -> usize {
    a.iter().zip(b).take_while(|(a, b)| a == b).count()
}

/// Rows in ascending order, each key without the bytes that it shares with the one before.
#[derive(Default)]
pub struct RowWriter {
    pub bytes: Vec<u8>,
    pub last_key: Vec<u8>,
}

impl RowWriter {
    /// `None` is a deletion.
    pub fn push(&mut self, key: &[u8], value: Option<&[u8]>) {
        let before = if self.bytes.is_empty() { &[][..] } else { &self.last_key };
        let shared = shared_length(before, key);
        for mut number in [shared, key.len() - shared, value.map_or(0, |it| it.len() + 1)] {
            while number >= 0x80 {
                self.bytes.push(number as u8 | 0x80);
                number >>= 7;
            }
            self.bytes.push(number as u8);
        }
        self.bytes.extend_from_slice(&key[shared..]);
        self.bytes.extend_from_slice(value.unwrap_or_default());
        self.last_key.truncate(shared);
        self.last_key.extend_from_slice(&key[shared..]);
    }
}

pub struct RowReader {
    block: Block,
    next: usize,
    pub key: Vec<u8>,
    value: Option<Range<usize>>,
}

impl RowReader {
    /// It starts before the first row.
    pub fn new(block: Block) -> Self {
        Self { block, next: 0, key: Vec::with_capacity(64), value: None }
    }

    /// Moves to the next row, if there is one.
    pub fn advance(&mut self) -> Result<bool, StoreError> {
        if self.next == self.block.len() {
            return Ok(false);
        }
        let (shared, rest) = self.step(self.key.len())?;
        self.key.truncate(shared);
        self.key.extend_from_slice(&self.block[rest]);
        Ok(true)
    }

    /// Moves from the start to the first row that is not before `key`. The block's index says that there is one.
    ///
    /// It puts no key together on the way. A row that shares more with the one before than that did with `key`
    /// differs from `key` at the same byte, and so is before it too.
    pub fn seek(&mut self, key: &[u8]) -> Result<(), StoreError> {
        let (mut matched, mut length) = (0, 0);
        loop {
            let (shared, rest) = self.step(length)?;
            length = shared + rest.len();
            if shared <= matched {
                let (rest, wanted) = (&self.block[rest], &key[shared..]);
                let alike = shared_length(rest, wanted);
                if rest.get(alike) >= wanted.get(alike) {
                    self.key.extend(key[..shared].iter().chain(rest));
                    return Ok(());
                }
                matched = shared + alike;
            }
        }
    }

    /// Moves to the next row's value. Returns how much of the key before it the row shares, and where the rest is.
    #[inline(always)]
    fn step(&mut self, length_before: usize) -> Result<(usize, Range<usize>), StoreError> {
        let (shared, other, value) = match self.block[self.next..] {
            [shared @ ..0x80, other @ ..0x80, value @ ..0x80, ..] => {
                self.next += 3;
                (shared.into(), other.into(), value.into())
            }
            _ => (self.number()?, self.number()?, self.number()?),
        };
        let rest = self.next..self.next + other;
        let end = rest.end + value.saturating_sub(1);
        if shared > length_before || end > self.block.len() {
            return Err(malformed());
        }
        (self.value, self.next) = ((value > 0).then_some(rest.end..end), end);
        Ok((shared, rest))
    }

    pub fn value(&self) -> Option<&[u8]> {
        self.value.clone().map(|range| &self.block[range])
    }

    fn number(&mut self) -> Result<usize, StoreError> {
        let mut number = 0;
        for shift in (0..35).step_by(7) {
            let byte = *self.block.get(self.next).ok_or_else(malformed)?;
            self.next += 1;
            number |= usize::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return Ok(number);
            }
        }
        Err(malformed())
    }
}

#[derive(Default)]
pub struct IndexWriter {
    children: Vec<u8>,
    keys: Vec<u8>,
    /// Of the keys that its filter is to have.
    pub filter_hashes: Vec<u64>,
}

impl IndexWriter {
    pub fn count(&self) -> usize {
        self.children.len() / CHILD_BYTES
    }

    pub fn push(&mut self, last_key: &[u8], child: Pointer) {
        self.keys.extend_from_slice(last_key);
        for number in [self.keys.len() as u32, child.start, child.bytes] {
            self.children.extend_from_slice(&number.to_le_bytes());
        }
        self.children.extend_from_slice(&child.hash);
    }

    pub fn finish(self) -> Vec<u8> {
        let filter_bytes = self.filter_hashes.len() * FILTER_BITS_PER_KEY / 8;
        let mut filter = vec![0; filter_bytes.next_multiple_of(BUCKET_BYTES)];
        for hash in &self.filter_hashes {
            filter_bits(*hash, filter.len()).for_each(|(byte, bit)| filter[byte] |= bit);
        }
        let lengths = [self.count(), filter.len()].map(|it| (it as u32).to_le_bytes());
        [lengths.as_flattened(), &filter, &self.children, &self.keys].concat()
    }
}

fn filter_bits(hash: u64, filter_bytes: usize) -> impl Iterator<Item = (usize, u8)> {
    let bucket = (((hash >> 32) * (filter_bytes / BUCKET_BYTES) as u64) >> 32) as usize;
    SALTS.into_iter().enumerate().map(move |(word, salt)| {
        let bit = (hash as u32).wrapping_mul(salt) >> 27;
        (bucket * BUCKET_BYTES + 4 * word + bit as usize / 8, 1 << (bit % 8))
    })
}

/// Pointers to blocks, each with the last key beneath it. It is searched as it is stored.
pub struct Index<'a> {
    filter: &'a [u8],
    children: &'a [[u8; CHILD_BYTES]],
    keys: &'a [u8],
}

impl<'a> Index<'a> {
    pub fn new(block: &'a [u8]) -> Result<Self, StoreError> {
        let parse = || {
            let (lengths, rest) = block.split_first_chunk::<8>()?;
            let (filter, rest) = rest.split_at_checked(word(lengths, 1) as usize)?;
            let (children, keys) =
                rest.split_at_checked(word(lengths, 0) as usize * CHILD_BYTES)?;
            Some(Self { filter, children: children.as_chunks().0, keys })
        };
        parse().ok_or_else(malformed)
    }

    /// For so many keys its filter has room.
    pub fn most_keys(&self) -> usize {
        self.filter.len() * 8 / FILTER_BITS_PER_KEY
    }

    pub fn may_have(&self, hash: u64) -> bool {
        let is_set = |(byte, bit)| self.filter.get(byte).is_none_or(|it: &u8| it & bit != 0);
        filter_bits(hash, self.filter.len()).all(is_set)
    }

    /// The number of the first child that reaches `key`.
    pub fn find(&self, key: &[u8]) -> usize {
        let key_end = |number: usize| word(&self.children[number], 0) as usize;
        let mut left = 0..self.children.len();
        while !left.is_empty() {
            let middle = left.start.midpoint(left.end);
            let last_key = self.keys.get(middle.checked_sub(1).map_or(0, key_end)..key_end(middle));
            if last_key < Some(key) { left.start = middle + 1 } else { left.end = middle }
        }
        left.start
    }

    pub fn child(&self, number: usize) -> Option<Pointer> {
        let child = self.children.get(number)?;
        Some(Pointer { start: word(child, 1), bytes: word(child, 2), hash: *child.last_chunk()? })
    }

    pub fn children(&self) -> impl Iterator<Item = Pointer> {
        (0..).map_while(|number| self.child(number))
    }
}

fn word(bytes: &[u8], number: usize) -> u32 {
    u32::from_le_bytes(bytes.as_chunks().0[number])
}

#[cfg(test)]
mod tests {
    use proptest::collection::{btree_map, vec};

    use super::*;

    proptest::proptest! {
        #[test]
        fn a_seek_ends_at_the_first_row_that_is_not_before_its_key(
            rows in btree_map(vec(0..3u8, 0..6), vec(0..9u8, 0..200), 1..60),
            key in vec(0..3u8, 0..6),
        ) {
            let mut writer = RowWriter::default();
            rows.iter().for_each(|(key, value)| writer.push(key, Some(value)));
            let (mut reader, mut read) = (RowReader::new(writer.bytes.into()), Vec::new());
            let mut has_row = reader.seek(&key).is_ok();
            while has_row {
                read.push((reader.key.clone(), reader.value().unwrap().to_vec()));
                has_row = reader.advance().unwrap();
            }
            assert_eq!(read, Vec::from_iter(rows.clone().split_off(&key)));
        }
    }
}
