//! Changes that lie over a store, and hide its rows of the same keys.
//!
//! A node wakes with cold caches, so what a lookup costs is the memory that it touches. Changes and their bytes
//! stay in the order of their making, so one trade's rows are neighbours, and a merge reads and writes in order.
//! Only a small index of numbers is hashed. The price is that a value which a longer one replaces keeps its space.

use std::borrow::Cow;
use std::cmp::Ordering;
use std::iter;
use std::ops::{Deref, Range, RangeInclusive};
use std::sync::Arc;

use hashbrown::hash_table::Entry;
use hashbrown::{HashMap, HashTable};
use memchr::memchr_iter;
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

    pub(crate) fn include(&mut self, others: Self) {
        self.0.iter_mut().zip(others.0).for_each(|(own, other)| *own |= other);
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
    changes: Vec<Change>,
    /// The first byte of each change's key, by which a scan passes over most.
    tag_by_change: Vec<u8>,
    /// The place of each change that is not void.
    by_hash: HashTable<u32>,
    /// The changes in order, for each range of tags that has been [scanned](Self::scan_staged) since the last write.
    indexes: Mutex<HashMap<RangeInclusive<u8>, Arc<[Change]>>>,
}

#[derive(Clone, Copy)]
pub(crate) struct Change {
    hash: u64,
    start: u32,
    key_bytes: u32,
    value_bytes: u32,
    /// In a transaction that expects drafts, who has made it. While layers are merged, which of them has it.
    writer: Writer,
    is_deletion: bool,
    /// There is no row beneath it. So a deletion only undoes it, and nothing need be written.
    is_new: bool,
    /// Its row has come and gone.
    is_void: bool,
}

fn narrow(size: usize) -> u32 {
    u32::try_from(size).expect("no write comes near 4 GiB")
}

impl Change {
    /// Where its key and value are.
    fn span(&self) -> Range<usize> {
        let start = self.start as usize;
        start..start + self.key_bytes as usize + self.value_bytes as usize
    }

    fn bytes_among<'a>(&self, layers: &'a [Arc<Overlay>]) -> &'a [u8] {
        &layers[self.writer.0 as usize].bytes
    }

    pub fn key<'a>(&self, bytes: &'a [u8]) -> &'a [u8] {
        &bytes[self.start as usize..][..self.key_bytes as usize]
    }

    pub fn is_of(&self, key: &[u8], hash: u64, bytes: &[u8]) -> bool {
        self.hash == hash && self.key(bytes) == key
    }

    pub fn value<'a>(&self, bytes: &'a [u8]) -> Option<&'a [u8]> {
        (!self.is_deletion).then(|| &bytes[self.span()][self.key_bytes as usize..])
    }
}

impl Overlay {
    /// With room for what a few trades write.
    pub(crate) fn small() -> Self {
        let mut small = Self::default();
        small.reserve(28, 4096);
        small
    }

    fn live(&self) -> impl Iterator<Item = &Change> + Clone {
        self.changes.iter().filter(|it| !it.is_void)
    }

    /// The last change to each key in some overlays, oldest first. Its bytes are still in the one that it names as its writer.
    fn net(layers: &[Arc<Self>]) -> Vec<Change> {
        let most = layers.iter().map(|it| it.count()).sum();
        let (mut net, mut by_hash) = (Vec::with_capacity(most), HashTable::with_capacity(most));
        let key = |it: &Change| it.key(it.bytes_among(layers));
        for (number, layer) in layers.iter().enumerate().rev() {
            for change in layer.live() {
                let change = Change { writer: Writer(number as u32), ..*change };
                let at = |place: &u32| -> &Change { &net[*place as usize] };
                let is_same = |it: &u32| at(it).hash == change.hash && key(at(it)) == key(&change);
                match by_hash.entry(change.hash, is_same, |it| at(it).hash) {
                    Entry::Occupied(later) => net[*later.get() as usize].is_new = change.is_new,
                    Entry::Vacant(entry) => {
                        entry.insert(narrow(net.len()));
                        net.push(change);
                    }
                }
            }
        }
        net.retain(|it| !(it.is_new && it.is_deletion));
        net
    }

    /// The net effect of some overlays, oldest first, without the space of the values that were replaced.
    pub(crate) fn merged(layers: &[Arc<Self>]) -> Self {
        let (net, mut merged) = (Self::net(layers), Self::default());
        merged.reserve(net.len(), net.iter().map(|it| it.span().len()).sum());
        let row = |it: &Change| &it.bytes_among(layers)[it.span()];
        for change in fetching_ahead(net.iter(), |it| prefetch(row(it))) {
            let start = narrow(merged.bytes.len());
            merged.bytes.extend_from_slice(row(change));
            merged.add(Change { start, ..*change });
        }
        merged
    }

    /// For a key that it has no change for. The bytes are there already.
    fn add(&mut self, change: Change) {
        let (key, place) = (change.key(&self.bytes), narrow(self.changes.len()));
        self.tags.add(key);
        self.tag_by_change.push(tag(key));
        self.changes.push(change);
        self.by_hash.insert_unique(change.hash, place, |it| self.changes[*it as usize].hash);
    }

    pub(crate) fn reserve(&mut self, changes: usize, bytes: usize) {
        self.by_hash.reserve(changes, |it| self.changes[*it as usize].hash);
        self.changes.reserve(changes);
        self.tag_by_change.reserve(changes);
        self.bytes.reserve(bytes);
    }

    /// About the memory that it takes.
    pub fn weight(&self) -> usize {
        self.bytes.len() + 2 * size_of::<Change>() * self.count()
    }

    /// How many keys it changes.
    pub fn count(&self) -> usize {
        self.by_hash.len()
    }

    pub(crate) fn tags(&self) -> Tags {
        self.tags
    }

    pub(crate) fn hashes(&self) -> impl Iterator<Item = u64> + Clone {
        self.live().map(|it| it.hash)
    }

    fn with_hash(&self, hash: u64) -> impl Iterator<Item = &Change> {
        let candidates = self.by_hash.iter_hash(hash).map(|it| &self.changes[*it as usize]);
        candidates.filter(move |it| it.hash == hash)
    }

    /// Whether the last write of every key with that hash is this writer's.
    pub(crate) fn was_written_by(&self, hash: u64, writer: Writer) -> bool {
        let mut writers = self.with_hash(hash);
        writers.next().map_or(Writer::NOBODY, |it| it.writer) == writer
            && writers.all(|it| it.writer == writer)
    }

    /// What it changes, and the bytes of that.
    pub(crate) fn to_flat(&self) -> (Vec<Change>, Vec<u8>) {
        let mut changes = Vec::with_capacity(self.count());
        changes.extend(self.live());
        (changes, self.bytes.clone())
    }

    /// It keeps the room that it had.
    pub(crate) fn clear(&mut self) {
        self.tags = Tags::default();
        self.bytes.clear();
        self.changes.clear();
        self.tag_by_change.clear();
        self.by_hash.clear();
        self.indexes.get_mut().clear();
    }

    /// A row that comes and goes leaves no trace, unless it has a `writer`.
    pub(crate) fn set(
        &mut self,
        (hash, key): (u64, &[u8]),
        value: Option<&[u8]>,
        is_new: bool,
        writer: Writer,
    ) {
        let Self { bytes, changes, by_hash, indexes, .. } = self;
        let (is_deletion, value) = (value.is_none(), value.unwrap_or_default());
        let change = Change {
            hash,
            start: narrow(bytes.len()),
            key_bytes: narrow(key.len()),
            value_bytes: narrow(value.len()),
            writer,
            is_deletion,
            is_new,
            is_void: false,
        };
        indexes.get_mut().clear();
        let append = |bytes: &mut Vec<u8>| {
            bytes.extend_from_slice(key);
            bytes.extend_from_slice(value);
        };
        let Ok(place) =
            by_hash.find_entry(hash, |it| changes[*it as usize].is_of(key, hash, bytes))
        else {
            append(bytes);
            return self.add(change);
        };
        let earlier = &mut changes[*place.get() as usize];
        if earlier.is_new && is_deletion && writer == Writer::NOBODY {
            earlier.is_void = true;
            place.remove();
        } else if change.value_bytes <= earlier.value_bytes {
            *earlier = Change { is_new: earlier.is_new, start: earlier.start, ..change };
            bytes[earlier.span()][key.len()..].copy_from_slice(value);
        } else {
            *earlier = Change { is_new: earlier.is_new, ..change };
            append(bytes);
        }
    }

    /// Takes in changes that were made after its own.
    pub(crate) fn absorb(&mut self, later: &Self) {
        self.absorb_flat(later.live(), &later.bytes, Writer::NOBODY);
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
        let at = |place: &u32| &self.changes[*place as usize];
        let place = self.by_hash.find(hash, |it| at(it).is_of(key, hash, &self.bytes))?;
        Some(at(place).value(&self.bytes))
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
        let key = |change: &Change| change.key(&self.bytes);
        let tags = tags.clone().filter(|it| self.tags.may_have(&[*it]));
        let places = tags.flat_map(|it| memchr_iter(it, &self.tag_by_change));
        let wanted =
            places.map(|it| &self.changes[it]).filter(|it| !it.is_void && is_wanted(key(it)));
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
