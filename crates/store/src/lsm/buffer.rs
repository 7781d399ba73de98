//! An immutable write buffer: sorted changes in one stretch of memory, with a hash index.

use std::cmp::Ordering;

use hashbrown::HashTable;

use crate::Change;
use crate::filter::{Filter, hash};
use crate::overlay::Tags;
use crate::prefetch::{fetching_ahead, prefetch};

pub struct Buffer {
    /// Each change's key, and then its value.
    bytes: Vec<u8>,
    entries: Vec<Entry>,
    by_hash: HashTable<u32>,
    tags: Tags,
    filter: Filter,
}

#[derive(Clone, Copy)]
struct Entry {
    start: u32,
    key_bytes: u32,
    /// `u32::MAX` for a deletion.
    value_bytes: u32,
}

impl Buffer {
    pub fn new(changes: &[Change]) -> Self {
        debug_assert!(changes.is_sorted_by(|one, next| one.0 < next.0));
        let bytes = changes.iter().map(|(key, value)| key.len() + value.map_or(0, <[u8]>::len));
        let fetch =
            |(key, value): Change| [key, value.unwrap_or_default()].into_iter().for_each(prefetch);
        Self::collect(changes.len(), bytes.sum(), fetching_ahead(changes.iter().copied(), fetch))
    }

    /// Where both have a key, `newer` wins.
    pub fn merge(older: &Self, newer: &Self) -> Self {
        let (mut old, mut new) = (0, 0);
        let changes = std::iter::from_fn(|| {
            let (left, right) = (older.change(old), newer.change(new));
            let order = match (left, right) {
                (Some(left), Some(right)) => left.0.cmp(right.0),
                (Some(_), None) => Ordering::Less,
                (None, _) => Ordering::Greater,
            };
            (old, new) = (old + usize::from(order.is_le()), new + usize::from(order.is_ge()));
            if order.is_lt() { left } else { right }
        });
        let count = older.entries.len() + newer.entries.len();
        Self::collect(count, older.bytes.len() + newer.bytes.len(), changes)
    }

    fn collect<'a>(count: usize, bytes: usize, changes: impl Iterator<Item = Change<'a>>) -> Self {
        let length = |bytes: &[u8]| u32::try_from(bytes.len()).expect("no write comes near 4 GiB");
        let (mut bytes, mut entries) = (Vec::with_capacity(bytes), Vec::with_capacity(count));
        let (mut by_hash, mut tags) = (HashTable::with_capacity(count), Tags::default());
        let (filter, mut hashes) = (Filter::with_room_for(count), Vec::with_capacity(count));
        for (key, value) in changes {
            tags.add(key);
            hashes.push(hash(key));
            let value_bytes = value.map_or(u32::MAX, length);
            entries.push(Entry { start: length(&bytes), key_bytes: length(key), value_bytes });
            bytes.extend_from_slice(key);
            bytes.extend_from_slice(value.unwrap_or_default());
        }
        filter.add(hashes.iter().copied());
        for (hash, number) in hashes.into_iter().zip(0..) {
            by_hash.insert_unique(hash, number, |_| unreachable!("it has room"));
        }
        Self { bytes, entries, by_hash, tags, filter }
    }

    /// About the memory that it takes.
    pub fn weight(&self) -> usize {
        self.bytes.len() + 2 * size_of::<Entry>() * self.entries.len()
    }

    /// The outer `None` means that it says nothing of `key`.
    #[inline]
    pub fn get(&self, key: &[u8], hash: u64) -> Option<Option<&[u8]>> {
        if !(self.tags.may_have(key) && self.filter.may_have(hash)) {
            return None;
        }
        let mut candidates =
            self.by_hash.iter_hash(hash).filter_map(|it| self.change(*it as usize));
        candidates.find(|(it, _)| *it == key).map(|(_, value)| value)
    }

    /// The number of the first change that is not before `key`.
    pub fn find(&self, key: &[u8]) -> usize {
        self.entries.partition_point(|entry| self.read(entry).0 < key)
    }

    pub fn change(&self, number: usize) -> Option<Change<'_>> {
        self.entries.get(number).map(|entry| self.read(entry))
    }

    fn read(&self, entry: &Entry) -> Change<'_> {
        let (key, rest) = self.bytes[entry.start as usize..].split_at(entry.key_bytes as usize);
        (key, (entry.value_bytes != u32::MAX).then(|| &rest[..entry.value_bytes as usize]))
    }
}
