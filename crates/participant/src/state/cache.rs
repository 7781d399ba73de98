//! The rows that the core reads again and again, kept decoded.
//!
//! **Invariant:** a row that is remembered is what the store would give. It holds because the core
//! is the only writer of these tables, and writes them through here. So what is remembered changes
//! how long a vote takes, and never what it says.

use std::hash::Hash;

use base::Bound;
use hashbrown::HashMap;
use store::{Read, StoreError, Transaction};

use crate::state::table::{Key, Row, Table};

/// A table remembers at least this many of the rows in recent use, and at most twice as many.
const REMEMBERED: Bound = Bound::cache(14_000, 1);

pub struct Cached<K, V> {
    table: Table<K, V>,
    generation_size: usize,
    /// `None` where there is known to be no row.
    recent: HashMap<K, Option<V>>,
    older: HashMap<K, Option<V>>,
}

impl<K: Key + Clone + Eq + Hash, V: Copy + Row> Cached<K, V> {
    /// It remembers so many `times` the usual number of rows.
    pub fn of(table: Table<K, V>, times: usize) -> Self {
        Self::new(table, times * REMEMBERED.get())
    }

    fn new(table: Table<K, V>, generation_size: usize) -> Self {
        Self { table, generation_size, recent: HashMap::new(), older: HashMap::new() }
    }

    pub fn get(&mut self, db: &dyn Read, key: &K) -> Result<Option<V>, StoreError> {
        if let Some(row) = self.recent.get(key) {
            return Ok(*row);
        }
        let row = self.older.remove(key).map_or_else(|| self.table.get(db, key), Ok)?;
        if self.recent.len() >= self.generation_size {
            std::mem::swap(&mut self.recent, &mut self.older);
            self.recent.clear();
        }
        self.recent.insert(key.clone(), row);
        Ok(row)
    }

    /// `None` deletes.
    pub fn set(&mut self, db: &mut Transaction, key: &K, row: Option<V>) {
        match &row {
            Some(value) => self.table.put(db, key, value),
            None => self.table.delete(db, key),
        }
        if let Some(remembered) = self.recent.get_mut(key).or_else(|| self.older.get_mut(key)) {
            *remembered = row;
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use store::{MemoryStore, Store};

    use super::*;

    proptest! {
        #[test]
        fn a_read_gives_what_the_store_has_however_often_rows_are_forgotten(
            steps in prop::collection::vec((0..8u8, any::<Option<Option<u8>>>()), 0..100),
        ) {
            const TABLE: Table<u8, u8> = Table::new(b'x');
            let (store, mut cached) = (MemoryStore::default(), Cached::new(TABLE, 2));
            let mut db = Transaction::new(store.snapshot());
            for (key, write) in steps {
                match write {
                    Some(row) => cached.set(&mut db, &key, row),
                    None => prop_assert_eq!(cached.get(&db, &key), TABLE.get(&db, &key)),
                }
                prop_assert!(cached.recent.len() + cached.older.len() <= 4);
            }
        }
    }
}
