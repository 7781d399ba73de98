//! Changes that lie over a store, and hide its rows of the same keys.
//!
//! A node wakes with cold caches, so what a lookup costs is the memory that it touches. Here that
//! is one slot of a hash table and one stretch of bytes, and a write allocates nothing. The price
//! is that the first scan looks at every change, and that a value which a longer one replaces keeps its space.

use std::borrow::Cow;
use std::cmp::Ordering;
use std::iter;
use std::ops::{Deref, Range, RangeInclusive};
use std::sync::Arc;

use hashbrown::hash_table::Entry;
use hashbrown::{HashMap, HashTable};
use parking_lot::Mutex;

use crate::draft::Writer;
use crate::filter::hash;
use crate::prefetch::{fetching_ahead, prefetch};
use crate::{Rows, StoreError};

/// The first bytes of some keys. Most lookups are of tables that few writes touch, and this spares them.
#[derive(Clone, Copy, Default)]
pub struct Tags([u64; 4]);

impl Tags {
    pub const fn of(mut tags: &[u8]) -> Self {
        let mut bits = [0; 4];
        while let [tag, rest @ ..] = tags {
            bits[*tag as usize / 64] |= 1 << (*tag % 64);
            tags = rest;
        }
        Self(bits)
    }

    /// Whether a key in the range may begin with one of them.
    pub fn meet(&self, keys: &Range<Vec<u8>>) -> bool {
        let last = tag(&keys.end).saturating_sub(u8::from(keys.end.len() == 1));
        (tag(&keys.start)..=last).any(|it| self.may_have(&[it]))
    }

    pub(crate) fn add(&mut self, key: &[u8]) {
        self.0[usize::from(tag(key) / 64)] |= 1 << (tag(key) % 64);
    }

    #[inline]
    pub fn may_have(&self, key: &[u8]) -> bool {
        self.0[usize::from(tag(key) / 64)] & 1 << (tag(key) % 64) != 0
    }
}

pub(crate) fn tag(key: &[u8]) -> u8 {
    key.first().copied().unwrap_or_default()
}

/// Keys that differ in this sort as it does, so most comparisons need not fetch their bytes.
fn prefix(key: &[u8]) -> [u128; 2] {
    let (mut bytes, length) = ([[0; 16]; 2], key.len().min(32));
    bytes.as_flattened_mut()[..length].copy_from_slice(&key[..length]);
    bytes.map(u128::from_be_bytes)
}

/// The net effect of some overlays, in the order of the keys.
pub struct Sorted<'a> {
    pub(crate) changes: Vec<crate::Change<'a>>,
    are_new: Vec<bool>,
}

impl Sorted<'_> {
    /// Whether the store beneath is known to have no row for the change with this index.
    pub fn is_new(&self, index: usize) -> bool {
        self.are_new[index]
    }
}

impl<'a> Deref for Sorted<'a> {
    type Target = [crate::Change<'a>];

    fn deref(&self) -> &Self::Target {
        &self.changes
    }
}

#[derive(Default)]
pub struct Overlay {
    tags: Tags,
    /// Each change's key, and then its value.
    bytes: Vec<u8>,
    changes: HashTable<Change>,
    /// The changes in order, for each range of tags that has been [scanned](Self::scan_staged) since the last write.
    indexes: Mutex<HashMap<RangeInclusive<u8>, Arc<[Change]>>>,
}

#[derive(Clone, Copy)]
pub(crate) struct Change {
    pub hash: u64,
    start: usize,
    key_bytes: u32,
    value_bytes: u32,
    /// In a transaction that expects drafts, who has made it. While layers are merged, which of them has it.
    writer: Writer,
    /// The first byte of its key, by which a scan passes over most changes.
    tag: u8,
    is_deletion: bool,
    /// There is no row beneath it. So a deletion only undoes it, and nothing need be written.
    is_new: bool,
}

impl Change {
    fn length(&self) -> usize {
        self.key_bytes as usize + self.value_bytes as usize
    }

    fn bytes_among<'a>(&self, layers: &'a [Arc<Overlay>]) -> &'a [u8] {
        &layers[self.writer.0 as usize].bytes
    }

    pub fn key<'a>(&self, bytes: &'a [u8]) -> &'a [u8] {
        &bytes[self.start..][..self.key_bytes as usize]
    }

    pub fn value<'a>(&self, bytes: &'a [u8]) -> Option<&'a [u8]> {
        let start = self.start + self.key_bytes as usize;
        (!self.is_deletion).then(|| &bytes[start..][..self.value_bytes as usize])
    }
}

impl Overlay {
    /// With room for what a few trades write.
    pub(crate) fn small() -> Self {
        let mut small = Self::default();
        small.reserve(28, 4096);
        small
    }

    /// The last change to each key in some overlays, oldest first. Its bytes are still in the one that it names as its writer.
    fn net(layers: &[Arc<Self>]) -> HashTable<Change> {
        let mut net = HashTable::<Change>::with_capacity(layers.iter().map(|it| it.count()).sum());
        let key = |it: &Change| it.key(it.bytes_among(layers));
        // Only a key that comes twice is read, and which will is known before its bytes are needed.
        let mut repeats = Vec::new();
        for (number, layer) in layers.iter().enumerate().rev() {
            for change in &layer.changes {
                let change = Change { writer: Writer(number as u32), ..*change };
                match net.entry(change.hash, |it| it.hash == change.hash, |it| it.hash) {
                    Entry::Occupied(later) => repeats.push((*later.get(), change)),
                    Entry::Vacant(entry) => _ = entry.insert(change),
                }
            }
        }
        let fetch =
            |(later, it): &(Change, Change)| [later, it].map(key).into_iter().for_each(prefetch);
        for (_, change) in fetching_ahead(repeats.iter(), fetch) {
            let is_same = |it: &Change| it.hash == change.hash && key(it) == key(change);
            let entry = net.entry(change.hash, is_same, |it| it.hash);
            entry.and_modify(|later| later.is_new = change.is_new).or_insert(*change);
        }
        net.retain(|it| !(it.is_new && it.is_deletion));
        net
    }

    /// The net effect of some overlays, oldest first, without the space of the values that were replaced.
    pub(crate) fn merged(layers: &[Arc<Self>]) -> Self {
        let (mut changes, mut tags) = (Self::net(layers), Tags::default());
        let mut bytes = Vec::with_capacity(changes.iter().map(Change::length).sum());
        let row = |it: &Change| &it.bytes_among(layers)[it.start..][..it.length()];
        for change in fetching_ahead(changes.iter(), |it| prefetch(row(it))) {
            bytes.extend_from_slice(row(change));
            tags.add(&[change.tag]);
        }
        let mut start = 0;
        for change in &mut changes {
            (change.start, start) = (start, start + change.length());
        }
        Self { tags, bytes, changes, indexes: Mutex::default() }
    }

    pub(crate) fn reserve(&mut self, changes: usize, bytes: usize) {
        self.changes.reserve(changes, |it| it.hash);
        self.bytes.reserve(bytes);
    }

    /// About the memory that it takes.
    pub fn weight(&self) -> usize {
        self.bytes.len() + 2 * size_of::<Change>() * self.changes.len()
    }

    /// How many keys it changes.
    pub fn count(&self) -> usize {
        self.changes.len()
    }

    pub(crate) fn hashes(&self) -> impl Iterator<Item = u64> + Clone {
        self.changes.iter().map(|it| it.hash)
    }

    /// Whether the last write of every key with that hash is this writer's.
    pub(crate) fn was_written_by(&self, hash: u64, writer: Writer) -> bool {
        let mut writers = self.changes.iter_hash(hash).filter(|it| it.hash == hash);
        writers.next().map_or(Writer::NOBODY, |it| it.writer) == writer
            && writers.all(|it| it.writer == writer)
    }

    /// Leaves it empty, with the room that it had.
    pub(crate) fn take_flat(&mut self) -> (Vec<Change>, Vec<u8>) {
        let flat = (self.changes.drain().collect(), self.bytes.clone());
        self.bytes.clear();
        self.indexes.get_mut().clear();
        self.tags = Tags::default();
        flat
    }

    /// A row that comes and goes leaves no trace, unless it has a `writer`.
    pub(crate) fn set(
        &mut self,
        (hash, key): (u64, &[u8]),
        value: Option<&[u8]>,
        is_new: bool,
        writer: Writer,
    ) {
        let length = |bytes: &[u8]| u32::try_from(bytes.len()).expect("no row comes near 4 GiB");
        let change = Change {
            hash,
            start: self.bytes.len(),
            key_bytes: length(key),
            value_bytes: value.map_or(0, length),
            writer,
            tag: tag(key),
            is_deletion: value.is_none(),
            is_new,
        };
        self.indexes.get_mut().clear();
        let is_same = |it: &Change| it.hash == hash && it.key(&self.bytes) == key;
        match self.changes.entry(hash, is_same, |it| it.hash) {
            Entry::Occupied(entry)
                if entry.get().is_new && value.is_none() && writer == Writer::NOBODY =>
            {
                entry.remove();
                return;
            }
            Entry::Occupied(mut entry) => {
                let earlier = entry.get_mut();
                if change.value_bytes <= earlier.value_bytes {
                    *earlier = Change { is_new: earlier.is_new, start: earlier.start, ..change };
                    let row = &mut self.bytes[earlier.start..][..earlier.length()];
                    return row[key.len()..].copy_from_slice(value.unwrap_or_default());
                }
                *earlier = Change { is_new: earlier.is_new, ..change };
            }
            Entry::Vacant(entry) => _ = entry.insert(change),
        }
        self.tags.add(key);
        self.bytes.extend_from_slice(key);
        self.bytes.extend_from_slice(value.unwrap_or_default());
    }

    /// Takes in changes that were made after its own.
    pub(crate) fn absorb(&mut self, later: &Self) {
        self.absorb_flat(later.changes.iter(), &later.bytes, Writer::NOBODY);
    }

    pub(crate) fn absorb_flat<'a>(
        &mut self,
        changes: impl Iterator<Item = &'a Change>,
        bytes: &[u8],
        writer: Writer,
    ) {
        for change in changes {
            self.set((change.hash, change.key(bytes)), change.value(bytes), change.is_new, writer);
        }
    }

    /// What must be written to the store beneath some overlays.
    pub(crate) fn sorted(layers: &[Arc<Self>]) -> Sorted<'_> {
        let (net, key) = (Self::net(layers), |it: &Change| it.key(it.bytes_among(layers)));
        let all = fetching_ahead(net.iter(), |it| prefetch(key(it)));
        let mut changes = Vec::from_iter(all.map(|it| (prefix(key(it)), it)));
        changes.sort_unstable_by(|one, other| {
            one.0.cmp(&other.0).then_with(|| key(one.1).cmp(key(other.1)))
        });
        let sorted = fetching_ahead(changes.iter(), |it| prefetch(it.1));
        let (changes, are_new) =
            sorted.map(|(_, it)| ((key(it), it.value(it.bytes_among(layers))), it.is_new)).unzip();
        Sorted { changes, are_new }
    }

    /// The value that it gives a key, if it changes it.
    pub(crate) fn find(&self, key: &[u8], hash: u64) -> Option<Option<&[u8]>> {
        if !self.tags.may_have(key) {
            return None;
        }
        let change = self.changes.find(hash, |it| it.hash == hash && it.key(&self.bytes) == key)?;
        Some(change.value(&self.bytes))
    }

    /// The row as it is with `overlays`, newest first, over `beneath`.
    pub fn get<'a>(
        mut overlays: impl Iterator<Item = &'a Self>,
        beneath: impl FnOnce(&[u8]) -> Result<Option<Cow<'a, [u8]>>, StoreError>,
        key: &[u8],
    ) -> Result<Option<Cow<'a, [u8]>>, StoreError> {
        let hash = hash(key);
        let changed = overlays.find_map(|overlay| overlay.find(key, hash));
        changed.map_or_else(|| beneath(key), |value| Ok(value.map(Cow::Borrowed)))
    }

    /// `beneath` is the scan of the same keys without this overlay.
    pub(crate) fn scan<'a>(&'a self, beneath: Rows<'a>, keys: &Range<Vec<u8>>) -> Rows<'a> {
        let is_among = |key: &[u8]| (&keys.start[..]..&keys.end[..]).contains(&key);
        let changes = self.in_order(&(tag(&keys.start)..=tag(&keys.end)), is_among);
        self.lay_over(beneath, changes.into_iter())
    }

    /// The same, for an overlay that is scanned many times between two writes. It sorts a table only once.
    pub fn scan_staged<'a>(&'a self, beneath: Rows<'a>, keys: &Range<Vec<u8>>) -> Rows<'a> {
        let mut indexes = self.indexes.lock();
        let index = indexes.entry(tag(&keys.start)..=tag(&keys.end));
        let index = index.or_insert_with_key(|tags| self.in_order(tags, |_| true).into()).clone();
        drop(indexes);
        let place = |key: &[u8]| index.partition_point(|it| it.key(&self.bytes) < key);
        let places = place(&keys.start)..place(&keys.end);
        self.lay_over(beneath, places.map(move |place| index[place]))
    }

    fn in_order(
        &self,
        tags: &RangeInclusive<u8>,
        is_wanted: impl Fn(&[u8]) -> bool,
    ) -> Vec<Change> {
        if !tags.clone().any(|it| self.tags.may_have(&[it])) {
            return Vec::new();
        }
        let key = |change: &Change| change.key(&self.bytes);
        let wanted = self.changes.iter().filter(|it| tags.contains(&it.tag) && is_wanted(key(it)));
        let mut wanted = Vec::from_iter(wanted.map(|it| (prefix(key(it)), it)));
        wanted.sort_unstable_by(|one, other| {
            one.0.cmp(&other.0).then_with(|| key(one.1).cmp(key(other.1)))
        });
        wanted.into_iter().map(|(_, change)| *change).collect()
    }

    fn lay_over<'a>(
        &'a self,
        beneath: Rows<'a>,
        changes: impl ExactSizeIterator<Item = Change> + 'a,
    ) -> Rows<'a> {
        if changes.len() == 0 {
            return beneath;
        }
        let changed = changes.map(|it| (it.key(&self.bytes), it));
        let (mut stored, mut changed) = (beneath.peekable(), changed.peekable());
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
