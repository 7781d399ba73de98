//! The stores must read as a plain map would, whatever is merged, lost or still in a backup.
#![allow(clippy::unwrap_used)]

use std::borrow::Cow;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use harbourline_store::lsm::{Limits, Remote, Run, Table, TableRange, View};
use harbourline_store::{
    Changes, Disk, Folder, LsmStore, MemoryDisk, MemoryStore, Read, Row, StagedStore, Store,
    StoreError, Transaction,
};
use proptest::prelude::*;

/// So small that a few steps see tables cut, adopted and merged, and blocks pushed out of the cache.
const TINY: Limits =
    Limits { buffer_bytes: 900, cache_bytes: 600, table_bytes: 160, block_bytes: 6, fan_in: 2 };
const SMALL: Limits = Limits {
    buffer_bytes: 1 << 20,
    cache_bytes: 64 << 10,
    table_bytes: 64 << 10,
    block_bytes: 512,
    fan_in: 4,
};

fn open(disk: &Arc<MemoryDisk>, limits: Limits) -> LsmStore {
    LsmStore::open(disk.clone(), limits, None).unwrap()
}

fn all(reader: &dyn Read) -> Result<Vec<Row>, StoreError> {
    reader.scan(vec![]..vec![u8::MAX]).collect()
}

fn stored_bytes(disk: &MemoryDisk) -> u64 {
    disk.list().unwrap().values().sum()
}

fn write_and_merge(store: &LsmStore, changes: Changes) {
    store.write(&changes).unwrap();
    store.sync().unwrap();
    while store.maintain().unwrap() {}
}

/// Rows of a series that only grows at its end.
fn history(numbers: Range<u32>, value: Option<[u8; 100]>) -> Changes {
    numbers
        .map(|it| ([&b"history\0"[..], &it.to_be_bytes()].concat(), value.map(Vec::from)))
        .collect()
}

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
    /// A snapshot is held after each, so that they stay apart until they are merged.
    StageLayers(Vec<Changes>),
    MergeLayers,
    HoldSnapshot,
    DropSnapshot,
    Sync,
    Maintain,
}

fn step() -> impl Strategy<Value = Step> {
    prop_oneof![
        3 => changes().prop_map(Step::Stage),
        1 => changes().prop_map(Step::Flush),
        1 => prop::collection::vec(changes(), 3..8).prop_map(Step::StageLayers),
        2 => Just(Step::MergeLayers),
        1 => Just(Step::HoldSnapshot),
        1 => Just(Step::DropSnapshot),
        1 => Just(Step::Sync),
        1 => Just(Step::Maintain),
    ]
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(256))]

    #[test]
    fn a_staged_store_reads_as_if_every_write_had_gone_to_the_disk_at_once(
        steps in prop::collection::vec(step(), 1..32), from in key(), until in key(),
    ) {
        let directory = tempfile::tempdir().unwrap();
        let folder = Arc::new(Folder::create(directory.path()).unwrap());
        let disk = Arc::new(LsmStore::open(folder, TINY, None).unwrap());
        let (staged, model) = (StagedStore::new(disk.clone()), MemoryStore::default());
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
                    let go_on = || {
                        stage(meanwhile);
                        staged.merge_layers();
                    };
                    staged.flush(|_, _| go_on()).unwrap();
                    prop_assert_eq!(see(&*disk.snapshot()), expected);
                }
                Step::StageLayers(layers) => layers.iter().for_each(|changes| {
                    stage(changes);
                    held.push((staged.snapshot(), see(&*model.snapshot())));
                }),
                Step::MergeLayers => staged.merge_layers(),
                Step::HoldSnapshot => held.push((staged.snapshot(), see(&*model.snapshot()))),
                Step::DropSnapshot => drop(held.pop()),
                Step::Sync => disk.sync().unwrap(),
                Step::Maintain => _ = disk.maintain().unwrap(),
            }
            prop_assert_eq!(see(&*staged.snapshot()), see(&*model.snapshot()));
            for (snapshot, expected) in &held {
                prop_assert_eq!(&see(&**snapshot), expected);
            }
        }
    }

    #[test]
    fn a_crash_at_any_moment_leaves_some_prefix_of_the_writes_and_all_that_were_synced(
        writes in prop::collection::vec((changes(), 0..4u8, 0..4u8), 1..24), mut dice: usize,
    ) {
        let disk = Arc::new(MemoryDisk::default());
        let (store, model) = (open(&disk, TINY), MemoryStore::default());
        // Each state, with the age of the disk at which a sync of it had returned.
        let (mut states, mut held) = (vec![(Vec::new(), Some(0))], Vec::new());
        for (changes, then, merge_steps) in writes {
            store.write(&changes).unwrap();
            model.write(&changes).unwrap();
            match then {
                0 => held.push((store.snapshot(), all(&*model.snapshot()))),
                _ => store.sync().unwrap(),
            }
            states.push((all(&*model.snapshot()).unwrap(), (then > 0).then(|| disk.age())));
            (0..merge_steps).for_each(|_| _ = store.maintain().unwrap());
            held.pop_if(|_| merge_steps == 3);
            for (snapshot, expected) in &held {
                prop_assert_eq!(&all(&**snapshot), expected);
            }
        }
        for age in 0..=disk.age() {
            let roll = |sides| {
                dice = dice.wrapping_mul(0x5851_f42d_4c95_7f2d).wrapping_add(1);
                (dice >> 33) % sides
            };
            let left = all(&*open(&disk.after_crash(age, roll).into(), TINY).snapshot()).unwrap();
            let synced = states.iter().rposition(|(_, at)| at.is_some_and(|at| at <= age)).unwrap();
            prop_assert!(states[synced..].iter().any(|(state, _)| *state == left), "at {age}");
        }
    }
}

#[test]
fn a_row_that_comes_and_goes_between_two_flushes_never_reaches_the_disk() {
    let staged = StagedStore::new(Arc::new(MemoryStore::default()));
    let mut first = Transaction::new(staged.snapshot());
    first.insert(b"flight", b"waiting");
    first.insert(b"trade", b"pending");
    staged.stage(first.into_changes());
    let mut second = Transaction::new(staged.snapshot());
    second.delete(b"flight");
    staged.stage(second.into_changes());

    let mut written = Vec::new();
    staged.flush(|changes, _| written.extend(changes.iter().map(|(key, _)| key.to_vec()))).unwrap();
    assert_eq!(written, [b"trade"]);
}

#[test]
fn a_change_to_any_byte_and_the_loss_of_any_file_is_reported_as_damage() {
    let disk = Arc::new(MemoryDisk::default());
    write_and_merge(&open(&disk, TINY), history(0..3, Some([7; 100])));
    for (name, length) in disk.list().unwrap() {
        let sound = disk.read(&name, 0..length).unwrap();
        let flipped = (0..sound.len())
            .map(|at| Some([&sound[..at], &[sound[at] ^ 1], &sound[at + 1..]].concat()));
        for harmed in flipped.chain([Some(sound[1..].to_vec()), None]) {
            let copy = Arc::new(disk.after_crash(disk.age(), |_| 0));
            harmed.map_or_else(|| copy.remove(&name), |it| copy.write(&name, &it)).unwrap();
            let read = LsmStore::open(copy, TINY, None).and_then(|store| all(&*store.snapshot()));
            assert!(matches!(read, Err(StoreError::Damaged(_))), "{name}: {read:?}");
        }
    }
}

#[test]
fn history_is_written_once_however_often_its_runs_are_merged() {
    let disk = Arc::new(MemoryDisk::default());
    let store = open(&disk, SMALL);
    for round in 0..64 {
        let mut changes = history(round * 1_000..(round + 1) * 1_000, Some([7; 100]));
        changes.extend([b"a", b"z"].map(|key| (key.to_vec(), Some(vec![round as u8]))));
        write_and_merge(&store, changes);
    }
    assert_eq!(store.synced().runs().len(), 1);
    let stored = stored_bytes(&disk);
    assert!((disk.all_written().len() as u64) < stored + stored / 10);
}

/// Another store's tables, how many bytes of them have been asked for, and in how many round trips.
struct Backup(View, AtomicUsize, AtomicUsize);

impl Backup {
    fn file(&self, table: &Table) -> Vec<u8> {
        let mut tables = self.0.runs().iter().flat_map(|run| run.tables.iter());
        self.0.file(tables.find(|it| it.hash() == table.hash()).unwrap()).unwrap()
    }
}

impl Remote for Backup {
    fn read(&self, _: &[u8], ranges: &[TableRange]) -> Result<Vec<Vec<u8>>, StoreError> {
        self.2.fetch_add(1, Relaxed);
        let read = |(table, range): &TableRange| {
            self.1.fetch_add(range.clone().count(), Relaxed);
            self.file(table)[range.start as usize..range.end as usize].to_vec()
        };
        Ok(ranges.iter().map(read).collect())
    }
}

#[test]
fn a_store_without_its_tables_fetches_only_what_a_read_needs_and_never_answers_short() {
    let original = open(&Arc::default(), SMALL);
    for round in 0..10 {
        let mut changes = history(round * 1_000..(round + 1) * 1_000, Some([7; 100]));
        changes.insert(vec![b'a', round as u8], Some(Vec::new()));
        write_and_merge(&original, changes);
    }
    let (disk, backup) =
        (Arc::new(MemoryDisk::default()), Arc::new(Backup(original.synced(), 0.into(), 0.into())));
    let runs = Vec::from_iter(backup.0.runs().iter().map(|run| Run::clone(run)));
    LsmStore::create_from(disk.clone(), &runs, &[]).unwrap();
    assert!(matches!(all(&*open(&disk, SMALL).snapshot()), Err(StoreError::NotRestored(_))));

    let store = LsmStore::open(disk.clone(), SMALL, Some(backup.clone())).unwrap();
    let (key, value) = history(5..6, Some([7; 100])).pop_first().unwrap();
    assert_eq!(store.snapshot().get(&key).unwrap().map(Cow::into_owned), value);
    assert!(backup.1.load(Relaxed) < 10_000);
    (0..8).for_each(|_| write_and_merge(&store, [(b"b".to_vec(), None)].into()));
    assert_eq!(all(&*store.snapshot()), all(&backup.0));

    let tables = store.absent(b"h", usize::MAX);
    assert!(tables[0].bytes() < 200 && tables[tables.len() - 1].bytes() > 10_000);
    tables.iter().for_each(|table| store.install(table, &backup.file(table)).unwrap());
    drop(store);
    assert_eq!(all(&*open(&disk, SMALL).snapshot()), all(&backup.0));
}

#[test]
fn a_store_without_its_tables_waits_three_round_trips_for_any_number_of_runs_and_of_keys() {
    let limits = Limits { cache_bytes: 4 << 20, ..SMALL };
    let (original, key) = (open(&Arc::default(), limits), |series, id| vec![series, 0, id]);
    for run in 0..20 {
        let keys = (1..100).flat_map(|series| [key(series, run), key(series, 200 + run)]);
        original.write(&keys.map(|it| (it, Some(vec![7; 600]))).collect()).unwrap();
        original.sync().unwrap();
    }
    let backup = Arc::new(Backup(original.synced(), 0.into(), 0.into()));
    let runs = Vec::from_iter(backup.0.runs().iter().map(|run| Run::clone(run)));
    let disk = Arc::new(MemoryDisk::default());
    LsmStore::create_from(disk.clone(), &runs, &[]).unwrap();
    let store = LsmStore::open(disk, limits, Some(backup.clone())).unwrap();
    let (snapshot, round_trips) = (store.snapshot(), || backup.2.swap(0, Relaxed));

    assert!(snapshot.get(&key(50, 0)).unwrap().is_some());
    assert_eq!(round_trips(), 3);
    assert_eq!(snapshot.scan(key(5, 100)..key(6, 0)).take(1).count(), 1);
    assert!(round_trips() <= 3);
    let keys = Vec::from_iter((1..100).flat_map(|series| [key(series, 0), key(series, 100)]));
    store.prefetch(&keys).unwrap();
    assert_eq!(keys.iter().filter(|key| snapshot.get(key).unwrap().is_some()).count(), 99);
    assert!(round_trips() <= 3);
}
