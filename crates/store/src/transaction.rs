//! Changes that are not yet written, and that reads already see.

use std::cmp::Ordering;
use std::iter;
use std::ops::Range;

use crate::{Changes, Read, Rows, StoreError};

pub struct Transaction<'a> {
    base: Box<dyn Read + 'a>,
    changes: Changes,
}

impl<'a> Transaction<'a> {
    pub fn new(base: Box<dyn Read + 'a>) -> Self {
        Self { base, changes: Changes::new() }
    }

    pub fn put(&mut self, key: Vec<u8>, value: Vec<u8>) {
        self.changes.insert(key, Some(value));
    }

    pub fn delete(&mut self, key: Vec<u8>) {
        self.changes.insert(key, None);
    }

    pub fn is_empty(&self) -> bool {
        self.changes.is_empty()
    }

    pub fn into_changes(self) -> Changes {
        self.changes
    }
}

impl Read for Transaction<'_> {
    fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>, StoreError> {
        match self.changes.get(key) {
            Some(change) => Ok(change.clone()),
            None => self.base.get(key),
        }
    }

    fn scan(&self, keys: Range<Vec<u8>>) -> Rows<'_> {
        let mut stored = self.base.scan(keys.clone()).peekable();
        let changed = self.changes.range(keys.start..);
        let mut changed = changed.take_while(move |(key, _)| **key < keys.end).peekable();
        Box::new(iter::from_fn(move || {
            loop {
                let order = match (stored.peek(), changed.peek()) {
                    (Some(Ok((stored_key, _))), Some((key, _))) => stored_key.cmp(key),
                    (None, Some(_)) => Ordering::Greater,
                    (Some(Err(_)), _) | (_, None) => Ordering::Less,
                };
                match order {
                    Ordering::Less => return stored.next(),
                    Ordering::Equal => drop(stored.next()),
                    Ordering::Greater => {}
                }
                if let (key, Some(value)) = changed.next()? {
                    return Some(Ok((key.clone(), value.clone())));
                }
            }
        }))
    }
}
