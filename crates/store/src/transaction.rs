//! Changes that are not yet staged, and that their maker's reads already see.

use std::borrow::Cow;
use std::iter;
use std::ops::Range;

use crate::overlay::hash;
use crate::{Overlay, Read, Rows, ScanLimits, StoreError};

pub struct Transaction<'a> {
    base: Box<dyn Read + Send + 'a>,
    changes: Overlay,
}

impl<'a> Transaction<'a> {
    pub fn new(base: Box<dyn Read + Send + 'a>) -> Self {
        Self { base, changes: Overlay::small() }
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

    /// Whether it has put or deleted this key.
    pub fn changes(&self, key: &[u8]) -> bool {
        self.changes.find(key, hash(key)).is_some()
    }

    pub fn into_changes(self) -> Overlay {
        self.changes
    }
}

impl Read for Transaction<'_> {
    fn get(&self, key: &[u8]) -> Result<Option<Cow<'_, [u8]>>, StoreError> {
        Overlay::get(iter::once(&self.changes), &*self.base, key)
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
