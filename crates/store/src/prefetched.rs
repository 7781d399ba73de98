//! Rows that one thread has looked up for another, which then need not search the store for them.

use crate::overlay::hash;
use crate::{Read, StoreError};

/// A longer value is left out, so that a small message cannot have much copied.
const MAX_VALUE_BYTES: usize = 1024;
/// The rows are searched in turn, so there are only so many.
const MAX_ROWS: usize = 64;

/// It also has the keys that were found to have no row.
#[derive(Default)]
pub struct Prefetched {
    rows: Vec<Row>,
    bytes: Vec<u8>,
}

/// Its key lies from `start` to `key_end`, and its value from there to `end`.
struct Row {
    hash: u32,
    start: u32,
    key_end: u32,
    end: Option<u32>,
}

impl Prefetched {
    /// It returns the value, if it has added one.
    pub fn fetch(&mut self, db: &dyn Read, key: &[u8]) -> Result<Option<&[u8]>, StoreError> {
        let hash = hash(key);
        if self.rows.len() == MAX_ROWS || self.find(key, hash).is_some() {
            return Ok(None);
        }
        let value = db.get(key)?;
        if value.as_ref().is_none_or(|it| it.len() <= MAX_VALUE_BYTES) {
            if self.rows.is_empty() {
                *self = Self { rows: Vec::with_capacity(16), bytes: Vec::with_capacity(768) };
            }
            let mut append = |bytes| {
                self.bytes.extend_from_slice(bytes);
                self.bytes.len() as u32
            };
            let (start, key_end, end) = (append(&[]), append(key), value.as_deref().map(append));
            self.rows.push(Row { hash: hash as u32, start, key_end, end });
            return Ok(end.map(|_| &self.bytes[key_end as usize..]));
        }
        Ok(None)
    }

    pub(crate) fn find(&self, key: &[u8], hash: u64) -> Option<Option<&[u8]>> {
        let bytes = |start, end| &self.bytes[start as usize..end as usize];
        let mut candidates = self.rows.iter().filter(|it| it.hash == hash as u32);
        let row = candidates.find(|it| bytes(it.start, it.key_end) == key)?;
        Some(row.end.map(|end| bytes(row.key_end, end)))
    }
}
