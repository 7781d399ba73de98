//! A distribution sort's first half: deals items out by a key, into buckets that fit in memory.

use std::collections::BTreeMap;
use std::marker::PhantomData;
use std::mem::replace;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::{Block, Extent, Item, Scratch, limit, pack};

const BLOCK_BYTES: usize = limit(256 << 10, 200);
/// Beyond this, all buckets are spilled however little each has.
const OPEN_BYTES: usize = limit(32 << 20, 1000);
const USUAL_ITEM_BYTES: usize = 256;

/// A bucket keeps the order of its items, as long as one thread adds them.
pub(crate) struct Buckets<T> {
    scratch: Scratch,
    open: Mutex<Open>,
    spilled: Mutex<BTreeMap<u64, Bucket<T>>>,
}

#[derive(Default)]
struct Open {
    packed: FxHashMap<u64, Vec<u8>>,
    bytes: usize,
}

impl Open {
    /// Returns what must now be spilled.
    fn add(&mut self, key: u64, write: impl FnOnce(&mut Vec<u8>)) -> Vec<(u64, Vec<u8>)> {
        let packed = self.packed.entry(key).or_default();
        let before = packed.len();
        write(packed);
        self.bytes += packed.len() - before;
        if packed.len() >= BLOCK_BYTES {
            self.bytes -= packed.len();
            Vec::from_iter(self.packed.remove_entry(&key))
        } else if self.bytes >= OPEN_BYTES {
            Vec::from_iter(std::mem::take(self).packed)
        } else {
            Vec::new()
        }
    }
}

/// Some items with their keys, packed by the thread that made them while they were in its cache.
pub(crate) struct Packed<T> {
    bytes: Vec<u8>,
    /// Where each item ends. Neighbours with one key count as one.
    ends: Vec<(u64, usize)>,
    items: PhantomData<T>,
}

impl<T: Item> FromIterator<(u64, T)> for Packed<T> {
    fn from_iter<I: IntoIterator<Item = (u64, T)>>(items: I) -> Self {
        let items = items.into_iter();
        let mut bytes = Vec::with_capacity(items.size_hint().0 * USUAL_ITEM_BYTES);
        let mut ends = Vec::<(u64, usize)>::new();
        for (key, item) in items {
            pack(&item, &mut bytes);
            ends.pop_if(|last| last.0 == key);
            ends.push((key, bytes.len()));
        }
        Self { bytes, ends, items: PhantomData }
    }
}

/// Where the blocks of some buckets lie in the scratch file of another process.
#[derive(Serialize, Deserialize)]
pub(crate) struct Lent(Vec<(u64, Extent)>);

impl<T: Item> Buckets<T> {
    pub fn new(scratch: &Scratch) -> Self {
        Self { scratch: scratch.clone(), open: Mutex::default(), spilled: Mutex::default() }
    }

    pub fn push(&mut self, key: u64, item: &T) {
        let full = self.open.get_mut().add(key, |packed| pack(item, packed));
        self.spill(full);
    }

    /// For threads that work side by side. They wait for each other only while bytes are copied.
    pub fn extend(&self, Packed { bytes, ends, .. }: Packed<T>) {
        let places =
            ends.into_iter().scan(0, |start, (key, end)| Some((key, replace(start, end)..end)));
        let mut open = self.open.lock();
        let add = |(key, place)| open.add(key, |packed| packed.extend_from_slice(&bytes[place]));
        let full = places.flat_map(add).collect();
        drop(open);
        self.spill(full);
    }

    pub fn close(mut self) -> BTreeMap<u64, Bucket<T>> {
        let rest = std::mem::take(self.open.get_mut());
        self.spill(rest.packed.into_iter().collect());
        self.spilled.into_inner()
    }

    pub fn lend(self) -> Lent {
        let lend = |(key, bucket): (u64, Bucket<T>)| {
            bucket.blocks.into_iter().filter_map(move |block| Some((key, block.lend()?)))
        };
        Lent(self.close().into_iter().flat_map(lend).collect())
    }

    /// The blocks stay where they are, which is on that volume.
    pub fn adopt(&mut self, volume: u16, lent: Lent) {
        for (key, extent) in lent.0 {
            let block = self.scratch.adopt(volume, extent);
            self.spilled.get_mut().entry(key).or_default().blocks.push(block);
        }
    }

    fn spill(&self, full: Vec<(u64, Vec<u8>)>) {
        for (key, packed) in full {
            let block = self.scratch.keep_packed(&packed);
            self.spilled.lock().entry(key).or_default().blocks.push(block);
        }
    }
}

/// All the items with one key.
pub(crate) struct Bucket<T> {
    blocks: Vec<Block>,
    items: PhantomData<T>,
}

impl<T> Default for Bucket<T> {
    fn default() -> Self {
        Self { blocks: Vec::new(), items: PhantomData }
    }
}

impl<T: Item> Bucket<T> {
    pub fn iter(&self) -> impl Iterator<Item = T> {
        self.blocks.iter().flat_map(Block::items)
    }

    /// Frees each block once it has been read.
    pub fn into_items(self) -> impl Iterator<Item = T> {
        self.blocks.into_iter().flat_map(|block| block.items())
    }
}
