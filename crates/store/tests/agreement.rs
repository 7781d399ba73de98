//! The simulator's findings carry over to production only if the stores behave alike.
#![allow(clippy::unwrap_used)]

use std::borrow::Cow;
use std::sync::Arc;

use harbourline_store::{
    Changes, FilterLimits, MemoryStore, Read, RocksStore, Row, StagedStore, Store, Transaction,
};
use proptest::prelude::*;

/// So small that a few steps see filters built, outgrown and given up.
const FILTER: FilterLimits =
    FilterLimits { tables: &[2, 0, 3], first_keys: 2, most_keys: 8, scanned_per_write: 3 };

fn key() -> impl Strategy<Value = Vec<u8>> {
    prop::collection::vec(0..4u8, 1..3)
}

fn changes() -> impl Strategy<Value = Changes> {
    prop::collection::btree_map(key(), prop::option::of(key()), 0..12)
}

fn look(reader: &dyn Read, from: &[u8], until: &[u8]) -> (Option<Vec<u8>>, Vec<Row>) {
    let rows = reader.scan(from.to_vec()..until.to_vec()).map(Result::unwrap).collect();
    (reader.get(from).unwrap().map(Cow::into_owned), rows)
}

#[derive(Clone, Debug)]
enum Step {
    Stage(Changes),
    /// With what is staged while the flush is under way.
    Flush(Changes),
    HoldSnapshot,
    DropSnapshot,
}

fn step() -> impl Strategy<Value = Step> {
    prop_oneof![
        3 => changes().prop_map(Step::Stage),
        1 => changes().prop_map(Step::Flush),
        1 => Just(Step::HoldSnapshot),
        1 => Just(Step::DropSnapshot),
    ]
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(256))]

    #[test]
    fn a_staged_store_reads_as_if_every_write_had_gone_to_the_disk_at_once(
        steps in prop::collection::vec(step(), 1..24), from in key(), until in key(),
    ) {
        let directory = tempfile::tempdir().unwrap();
        let disk = Arc::new(RocksStore::open(directory.path()).unwrap());
        let (staged, model) = (StagedStore::new(disk.clone(), FILTER), MemoryStore::default());
        let see = |reader: &dyn Read| (look(reader, &from, &until), look(reader, &[], &[9]));
        let stage = |changes: &Changes| {
            let mut transaction = Transaction::new(staged.snapshot());
            for (key, value) in changes {
                match value {
                    Some(value) if transaction.get(key).unwrap().is_none() => {
                        transaction.insert(key, value);
                    }
                    Some(value) => transaction.put(key, value),
                    None => transaction.delete(key),
                }
            }
            model.write(changes).unwrap();
            assert_eq!(see(&transaction), see(&*model.snapshot()));
            staged.stage(transaction.into_changes());
        };

        let mut held = Vec::new();
        for step in &steps {
            match step {
                Step::Stage(changes) => stage(changes),
                Step::Flush(meanwhile) => {
                    let expected = see(&*model.snapshot());
                    staged.flush(|_| stage(meanwhile)).unwrap();
                    prop_assert_eq!(see(&*disk.snapshot()), expected);
                }
                Step::HoldSnapshot => held.push((staged.snapshot(), see(&*model.snapshot()))),
                Step::DropSnapshot => drop(held.pop()),
            }
            prop_assert_eq!(see(&*staged.snapshot()), see(&*model.snapshot()));
            for (snapshot, expected) in &held {
                prop_assert_eq!(&see(&**snapshot), expected);
            }
        }
    }
}

#[test]
fn a_row_that_comes_and_goes_between_two_flushes_never_reaches_the_disk() {
    let staged = StagedStore::new(Arc::new(MemoryStore::default()), FILTER);
    let mut first = Transaction::new(staged.snapshot());
    first.insert(b"flight", b"waiting");
    first.insert(b"trade", b"pending");
    staged.stage(first.into_changes());
    let mut second = Transaction::new(staged.snapshot());
    second.delete(b"flight");
    staged.stage(second.into_changes());

    let mut written = Vec::new();
    staged.flush(|changes| written.extend(changes.keys().cloned())).unwrap();
    assert_eq!(written, [b"trade"]);
}

#[test]
fn a_store_on_disk_knows_about_how_much_it_holds_however_well_that_compresses() {
    let directory = tempfile::tempdir().unwrap();
    let rows = (0..1000u32).map(|key| (key.to_be_bytes().to_vec(), Some(vec![0; 996])));
    let disk = RocksStore::open(directory.path()).unwrap();
    disk.write(&rows.collect()).unwrap();
    disk.close_durably().unwrap();
    let bytes = RocksStore::open(directory.path()).unwrap().approximate_bytes();
    assert!((1_000_000..1_020_000).contains(&bytes), "{bytes}");
}
