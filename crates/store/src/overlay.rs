//! Changes that lie over a store, and hide its rows of the same keys.
//!
//! A node wakes with cold caches, so what a lookup costs is the memory that it touches. Here that
//! is one slot of a hash table and one stretch of bytes, and a write allocates nothing. The price
//! is that a scan looks at every change, and that a value which is replaced keeps its space.

use std::borrow::Cow;
use std::cmp::Ordering;
use std::hash::BuildHasher;
use std::iter;
use std::ops::Range;
use std::sync::LazyLock;

use hashbrown::hash_table::Entry;
use hashbrown::{DefaultHashBuilder, HashTable};

use crate::{Read, Rows, StoreError};

/// Seeded at random, because members choose some of the keys. No result depends on the seed.
static HASHER: LazyLock<DefaultHashBuilder> = LazyLock::new(DefaultHashBuilder::default);

pub(crate) fn hash(key: &[u8]) -> u64 {
    HASHER.hash_one(key)
}

#[derive(Default)]
pub struct Overlay {
    /// Each change's key, and then its value.
    bytes: Vec<u8>,
    changes: HashTable<Change>,
}

#[derive(Clone, Copy)]
struct Change {
    hash: u64,
    start: usize,
    key_bytes: u32,
    value_bytes: u32,
    is_deletion: bool,
    /// There is no row beneath it. So if it ends as a deletion, nothing need be written.
    is_new: bool,
}

impl Change {
    fn key<'a>(&self, bytes: &'a [u8]) -> &'a [u8] {
        &bytes[self.start..][..self.key_bytes as usize]
    }

    fn value<'a>(&self, bytes: &'a [u8]) -> Option<&'a [u8]> {
        let start = self.start + self.key_bytes as usize;
        (!self.is_deletion).then(|| &bytes[start..][..self.value_bytes as usize])
    }
}

impl Overlay {
    /// With room for what a few trades write.
    pub(crate) fn small() -> Self {
        Self { bytes: Vec::with_capacity(4096), changes: HashTable::with_capacity(28) }
    }

    /// About the memory that it takes.
    pub fn weight(&self) -> usize {
        self.bytes.len() + 2 * size_of::<Change>() * self.changes.len()
    }

    /// How many keys it changes.
    pub fn count(&self) -> usize {
        self.changes.len()
    }

    pub(crate) fn set(&mut self, key: &[u8], value: Option<&[u8]>, is_new: bool) {
        self.set_hashed(hash(key), key, value, is_new);
    }

    fn set_hashed(&mut self, hash: u64, key: &[u8], value: Option<&[u8]>, is_new: bool) {
        let length = |bytes: &[u8]| u32::try_from(bytes.len()).expect("no row comes near 4 GiB");
        let change = Change {
            hash,
            start: self.bytes.len(),
            key_bytes: length(key),
            value_bytes: value.map_or(0, length),
            is_deletion: value.is_none(),
            is_new,
        };
        self.bytes.extend_from_slice(key);
        self.bytes.extend_from_slice(value.unwrap_or_default());
        let is_same = |it: &Change| it.hash == hash && it.key(&self.bytes) == key;
        match self.changes.entry(hash, is_same, |it| it.hash) {
            Entry::Occupied(mut entry) => {
                *entry.get_mut() = Change { is_new: entry.get().is_new, ..change };
            }
            Entry::Vacant(entry) => _ = entry.insert(change),
        }
    }

    /// Takes in changes that were made after its own.
    pub(crate) fn absorb(&mut self, later: &Self) {
        for change in &later.changes {
            let (key, value) = (change.key(&later.bytes), change.value(&later.bytes));
            self.set_hashed(change.hash, key, value, change.is_new);
        }
    }

    /// What must be written to the store beneath, in the order of the keys.
    pub(crate) fn sorted(&self) -> Vec<crate::Change<'_>> {
        let needed = self.changes.iter().filter(|it| !(it.is_new && it.is_deletion));
        let mut sorted = Vec::with_capacity(self.changes.len());
        sorted.extend(needed.map(|it| (it.key(&self.bytes), it.value(&self.bytes))));
        sorted.sort_unstable_by_key(|(key, _)| *key);
        sorted
    }

    /// The value that it gives a key, if it changes it.
    pub(crate) fn find(&self, key: &[u8], hash: u64) -> Option<Option<&[u8]>> {
        let change = self.changes.find(hash, |it| it.hash == hash && it.key(&self.bytes) == key)?;
        Some(change.value(&self.bytes))
    }

    /// The row as it is with `overlays`, newest first, over `beneath`.
    pub(crate) fn get<'a>(
        mut overlays: impl Iterator<Item = &'a Self>,
        beneath: &'a dyn Read,
        key: &[u8],
    ) -> Result<Option<Cow<'a, [u8]>>, StoreError> {
        let hash = hash(key);
        let changed = overlays.find_map(|overlay| overlay.find(key, hash));
        changed.map_or_else(|| beneath.get(key), |value| Ok(value.map(Cow::Borrowed)))
    }

    /// `beneath` is the scan of the same keys without this overlay.
    pub(crate) fn scan<'a>(&'a self, beneath: Rows<'a>, keys: &Range<Vec<u8>>) -> Rows<'a> {
        let keys = &keys.start[..]..&keys.end[..];
        let changed = self.changes.iter().filter(|it| keys.contains(&it.key(&self.bytes)));
        let mut changed = Vec::from_iter(changed.map(|it| (it.key(&self.bytes), it)));
        changed.sort_unstable_by_key(|(key, _)| *key);
        let (mut stored, mut changed) = (beneath.peekable(), changed.into_iter().peekable());
        Box::new(iter::from_fn(move || {
            loop {
                let order = match (stored.peek(), changed.peek()) {
                    (Some(Ok((stored_key, _))), Some((key, _))) => stored_key[..].cmp(key),
                    (None, Some(_)) => Ordering::Greater,
                    (Some(Err(_)), _) | (_, None) => Ordering::Less,
                };
                match order {
                    Ordering::Less => return stored.next(),
                    Ordering::Equal => drop(stored.next()),
                    Ordering::Greater => {}
                }
                let (key, change) = changed.next()?;
                if let Some(value) = change.value(&self.bytes) {
                    return Some(Ok((key.to_vec(), value.to_vec())));
                }
            }
        }))
    }
}
