//! Changes that are not yet staged, and that their maker's reads already see.

use std::borrow::Cow;
use std::ops::Range;

use crate::overlay::hash;
use crate::{Overlay, Prefetched, Read, Rows, ScanLimits, StoreError};

pub struct Transaction<'a> {
    base: Box<dyn Read + Send + 'a>,
    changes: Overlay,
    prefetched: Prefetched,
}

impl<'a> Transaction<'a> {
    pub fn new(base: Box<dyn Read + Send + 'a>) -> Self {
        Self { base, changes: Overlay::small(), prefetched: Prefetched::default() }
    }

    /// Makes room for about this many more changes.
    pub fn reserve(&mut self, changes: usize) {
        self.changes.reserve(changes, 160 * changes);
    }

    /// `rows` must have been fetched from the same state as its base has. It returns those that it had.
    pub fn swap_prefetched(&mut self, rows: Prefetched) -> Prefetched {
        std::mem::replace(&mut self.prefetched, rows)
    }

    pub fn put(&mut self, key: &[u8], value: &[u8]) {
        self.changes.set(key, Some(value), false);
    }

    /// For a key that is known to have no row. If it is deleted before the next flush, the disk
    /// never hears of it.
    pub fn insert(&mut self, key: &[u8], value: &[u8]) {
        debug_assert!(!matches!(self.get(key), Ok(Some(_))), "there is such a row");
        self.changes.set(key, Some(value), true);
    }

    pub fn delete(&mut self, key: &[u8]) {
        self.changes.set(key, None, false);
    }

    pub fn into_changes(self) -> Overlay {
        self.changes
    }
}

impl Read for Transaction<'_> {
    fn get(&self, key: &[u8]) -> Result<Option<Cow<'_, [u8]>>, StoreError> {
        let hash = hash(key);
        let prefetched = || {
            let found = self.prefetched.find(key, hash)?;
            debug_assert!(self.base.get(key).ok().is_none_or(|it| it.as_deref() == found));
            Some(found)
        };
        match self.changes.find(key, hash).or_else(prefetched) {
            Some(value) => Ok(value.map(Cow::Borrowed)),
            None => self.base.get(key),
        }
    }

    fn scan(&self, keys: Range<Vec<u8>>) -> Rows<'_> {
        self.changes.scan(self.base.scan(keys.clone()), &keys)
    }

    fn scan_limit(
        &self,
        keys: Range<Vec<u8>>,
        limits: ScanLimits,
    ) -> Result<Option<Vec<u8>>, StoreError> {
        self.base.scan_limit(keys, limits)
    }
}
