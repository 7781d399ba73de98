//! A store without a disk, for tests and the simulator.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};

use crate::{Change, Read, Rows, Store, StoreError};

type Contents = Arc<BTreeMap<Vec<u8>, Vec<u8>>>;

/// A clone is an independent copy, like a copy of a disk.
#[derive(Default)]
pub struct MemoryStore(Mutex<Contents>);

impl MemoryStore {
    fn contents(&self) -> MutexGuard<'_, Contents> {
        self.0.lock().expect("no holder of this lock panics")
    }
}

impl Clone for MemoryStore {
    fn clone(&self) -> Self {
        Self(Mutex::new(self.contents().clone()))
    }
}

impl Store for MemoryStore {
    fn snapshot(&self) -> Box<dyn Read + Send + Sync + '_> {
        Box::new(self.contents().clone())
    }

    fn write_sorted(&self, changes: &[Change]) -> Result<(), StoreError> {
        let mut contents = self.contents();
        let rows = Arc::make_mut(&mut contents);
        for &(key, value) in changes {
            match value {
                Some(value) => rows.insert(key.to_vec(), value.to_vec()),
                None => rows.remove(key),
            };
        }
        Ok(())
    }
}

impl Read for Contents {
    fn get(&self, key: &[u8]) -> Result<Option<Cow<'_, [u8]>>, StoreError> {
        Ok(BTreeMap::get(self, key).map(Cow::from))
    }

    fn scan(&self, keys: Range<Vec<u8>>) -> Rows<'_> {
        let rows = self.range(keys.start..).take_while(move |(key, _)| **key < keys.end);
        Box::new(rows.map(|(key, value)| Ok((key.clone(), value.clone()))))
    }
}
