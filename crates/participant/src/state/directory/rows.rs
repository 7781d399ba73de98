//! A read-through cache of the directory's rows, which all of a node's threads share without a lock.
//!
//! A row never changes, so nothing is ever invalidated. Only rows that exist are remembered, so only
//! governance chooses what the cache's hash is given.

use std::hash::{BuildHasher, Hash};
use std::sync::{Arc, OnceLock};

use base::Bound;
use rustc_hash::FxBuildHasher;
use seal::{Number, Source};
use serde::Serialize;
use store::{Read, StoreError};

use crate::state::table::{Key, Row, Table};

/// A table's cache is emptied when it has this many rows, which take about 10 MiB.
const CACHED_ROWS: Bound = Bound::cache(1 << 17, 4);
/// For the rows that are asked for first, which stay. They take about 400 KiB.
const FRONT_SLOTS: Bound = Bound::cache(1 << 13, 2);
/// A row may take any of so many slots in a row.
const PROBES: usize = 4;

/// The first error that a look-up has met. It stays until the store is opened again.
#[derive(Clone, Default)]
pub struct Failure(Arc<OnceLock<StoreError>>);

impl Failure {
    pub fn check(&self) -> Result<(), StoreError> {
        self.0.get().map_or(Ok(()), |error| Err(error.clone()))
    }
}

type Latest = dyn Fn() -> Result<Box<dyn Read>, StoreError> + Send + Sync;

/// A store as look-ups see it.
#[derive(Clone)]
pub struct Backing {
    latest: Arc<Latest>,
    pub failure: Failure,
}

impl Backing {
    /// `latest` gives a snapshot that has every batch which has been staged.
    pub fn new(
        latest: impl Fn() -> Result<Box<dyn Read>, StoreError> + Send + Sync + 'static,
    ) -> Self {
        Self { latest: Arc::new(latest), failure: Failure::default() }
    }

    pub fn cached<K, V>(&self, table: Table<K, V>) -> CachedRows<K, V> {
        CachedRows {
            table,
            backing: self.clone(),
            cache: papaya::HashMap::default(),
            front: OnceLock::new(),
        }
    }
}

type Slot<K, V> = OnceLock<(K, V)>;

pub struct CachedRows<K, V> {
    table: Table<K, V>,
    backing: Backing,
    cache: papaya::HashMap<K, V, FxBuildHasher>,
    /// A trade asks about the same few names some hundred times. A slot is written once, so this answers with plain loads.
    front: OnceLock<Box<[Slot<K, V>]>>,
}

impl<K: Key + Clone + Eq + Hash, V: Row> CachedRows<K, V> {
    #[inline]
    fn get(&self, key: &K) -> Option<V> {
        let front = self.front.get_or_init(|| {
            (0..FRONT_SLOTS.get().next_power_of_two()).map(|_| OnceLock::new()).collect()
        });
        let first = FxBuildHasher.hash_one(key) as usize;
        for step in 0..PROBES {
            let slot = &front[first.wrapping_add(step) & (front.len() - 1)];
            match slot.get() {
                Some(entry) if entry.0 == *key => return Some(entry.1.clone()),
                Some(_) => {}
                None => return self.fill(slot, key),
            }
        }
        self.get_from_behind(key)
    }

    /// A thread that loses the slot to another row takes a later one the next time.
    #[cold]
    fn fill(&self, slot: &Slot<K, V>, key: &K) -> Option<V> {
        self.read(key).inspect(|row| _ = slot.set((key.clone(), row.clone())))
    }

    #[inline(never)]
    fn get_from_behind(&self, key: &K) -> Option<V> {
        let cache = self.cache.pin();
        if let Some(row) = cache.get(key) {
            return Some(row.clone());
        }
        let row = self.read(key)?;
        if cache.len() >= CACHED_ROWS.get() {
            cache.clear();
        }
        cache.insert(key.clone(), row.clone());
        Some(row)
    }

    fn read(&self, key: &K) -> Option<V> {
        let row = (self.backing.latest)().and_then(|db| self.table.get(&*db, key));
        row.map_err(|error| self.backing.failure.0.set(error)).ok()?
    }
}

/// What can be a name in a stored section.
pub trait Name: Value + Key + AsRef<str> + Hash + Ord {}
impl<K: Value + Key + AsRef<str> + Hash + Ord> Name for K {}

pub trait Value: Row + PartialEq {}
impl<V: Row + PartialEq> Value for V {}

pub struct SectionRows<K, V> {
    pub by_name: CachedRows<K, (Number, V)>,
    pub by_number: CachedRows<u32, K>,
}

impl<K: Name, V: Value> Source<K, V> for SectionRows<K, V> {
    fn by_name(&self, name: &K) -> Option<(Number, V)> {
        self.by_name.get(name)
    }

    fn by_number(&self, number: Number) -> Option<K> {
        self.by_number.get(&number.0)
    }
}

/// A section under the numbers that this node gave its names before format 5.
pub struct Renumbered<K, V> {
    pub shared: Arc<dyn Source<K, V>>,
    /// The first field of the section's keys in `numbers`.
    pub tag: u8,
    pub numbers: CachedRows<(u8, u32), Renumbering>,
    /// Names from this one on have only their shared number.
    pub count: u32,
}

/// The two things that one number can mean.
#[derive(Clone, Copy, Serialize, serde::Deserialize)]
pub struct Renumbering {
    /// This node's own number for the name that has this shared one.
    pub own: Number,
    /// The shared number of the name that has this one in the node's own rows.
    pub shared: Number,
}

impl<K, V> Renumbered<K, V> {
    fn meanings(&self, number: Number) -> Option<Renumbering> {
        match number.0 < self.count {
            true => self.numbers.get(&(self.tag, number.0)),
            false => Some(Renumbering { own: number, shared: number }),
        }
    }
}

impl<K, V> Source<K, V> for Renumbered<K, V> {
    fn by_name(&self, name: &K) -> Option<(Number, V)> {
        let (shared, value) = self.shared.by_name(name)?;
        Some((self.meanings(shared)?.own, value))
    }

    fn by_number(&self, own: Number) -> Option<K> {
        self.shared.by_number(self.meanings(own)?.shared)
    }
}
