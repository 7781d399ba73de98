//! A read-through cache of the directory's rows, which all of a node's threads share without a lock.
//!
//! A row never changes, so nothing is ever invalidated. Only rows that exist are remembered, so only
//! governance chooses what the cache's hash is given.

use std::cell::RefCell;
use std::hash::Hash;
use std::sync::{Arc, OnceLock};

use base::Bound;
use rustc_hash::{FxBuildHasher, FxHashMap};
use seal::{Number, Source};
use serde::Serialize;
use store::{Read, StoreError};
use thread_local::ThreadLocal;

use crate::state::table::{Key, Row, Table};

/// A table's cache is emptied when it has this many rows, which take about 10 MiB.
const CACHED_ROWS: Bound = Bound::cache(1 << 17, 4);
/// A thread's own cache is emptied at this many.
const RECENT_ROWS: Bound = Bound::cache(3 << 10, 2);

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

    pub fn cached<K: Send, V: Send>(&self, table: Table<K, V>) -> CachedRows<K, V> {
        CachedRows {
            table,
            backing: self.clone(),
            cache: papaya::HashMap::default(),
            recent: ThreadLocal::new(),
        }
    }
}

pub struct CachedRows<K: Send, V: Send> {
    table: Table<K, V>,
    backing: Backing,
    cache: papaya::HashMap<K, V, FxBuildHasher>,
    /// A trade asks about the same few names some hundred times, and this answers without atomic instructions.
    recent: ThreadLocal<RefCell<FxHashMap<K, V>>>,
}

impl<K: Key + Clone + Eq + Hash + Send, V: Row> CachedRows<K, V> {
    fn get(&self, key: &K) -> Option<V> {
        let mut recent = self.recent.get_or_default().borrow_mut();
        if let Some(row) = recent.get(key) {
            return Some(row.clone());
        }
        let cached = self.cache.pin().get(key).cloned();
        let row = cached.or_else(|| self.read(key))?;
        if recent.len() >= RECENT_ROWS.get() {
            recent.clear();
        }
        recent.insert(key.clone(), row.clone());
        Some(row)
    }

    #[cold]
    fn read(&self, key: &K) -> Option<V> {
        let row = (self.backing.latest)().and_then(|db| self.table.get(&*db, key));
        let row = row.map_err(|error| self.backing.failure.0.set(error)).ok()??;
        let cache = self.cache.pin();
        if cache.len() >= CACHED_ROWS.get() {
            cache.clear();
        }
        cache.insert(key.clone(), row.clone());
        Some(row)
    }
}

/// What can be a name in a stored section.
pub trait Name: Value + Key + AsRef<str> + Hash + Ord {}
impl<K: Value + Key + AsRef<str> + Hash + Ord> Name for K {}

pub trait Value: Row + PartialEq {}
impl<V: Row + PartialEq> Value for V {}

pub struct SectionRows<K: Send, V: Send> {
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
