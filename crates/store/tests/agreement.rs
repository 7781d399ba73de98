//! The simulator's findings carry over to production only if the stores behave alike.
#![allow(clippy::unwrap_used)]

use harbourline_store::{Changes, MemoryStore, Read, RocksStore, Row, Store, Transaction};
use proptest::prelude::*;

fn key() -> impl Strategy<Value = Vec<u8>> {
    prop::collection::vec(0..4u8, 1..3)
}

fn changes() -> impl Strategy<Value = Changes> {
    prop::collection::btree_map(key(), prop::option::of(key()), 0..12)
}

fn look(reader: &dyn Read, from: &[u8], until: &[u8]) -> (Option<Vec<u8>>, Vec<Row>) {
    let rows = reader.scan(from.to_vec()..until.to_vec()).map(Result::unwrap).collect();
    (reader.get(from).unwrap(), rows)
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn disk_memory_and_an_open_transaction_read_alike(
        first in changes(), second in changes(), from in key(), until in key(),
    ) {
        let directory = tempfile::tempdir().unwrap();
        let (disk, memory) = (RocksStore::open(directory.path()).unwrap(), MemoryStore::default());
        disk.write(&first).unwrap();
        memory.write(&first).unwrap();
        let (earlier, expected_earlier) = (disk.snapshot(), look(&*memory.snapshot(), &from, &until));

        let mut transaction = Transaction::new(disk.snapshot());
        for (key, value) in second.clone() {
            match value {
                Some(value) => transaction.put(key, value),
                None => transaction.delete(key),
            }
        }
        memory.write(&second).unwrap();
        let expected = look(&*memory.snapshot(), &from, &until);
        prop_assert_eq!(&look(&transaction, &from, &until), &expected);

        disk.write(&transaction.into_changes()).unwrap();
        prop_assert_eq!(look(&*disk.snapshot(), &from, &until), expected);
        prop_assert_eq!(look(&*earlier, &from, &until), expected_earlier);
    }
}
