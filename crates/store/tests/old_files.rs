//! What becomes of a store's old files: they are discarded, or their sectors go bad.
#![allow(clippy::unwrap_used)]

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicI32, AtomicU64, Ordering::Relaxed};

use harbourline_store::lsm::Limits;
use harbourline_store::{Changes, Disk, LsmStore, MemoryDisk, Row, Store, StoreError};
use proptest::prelude::*;
use rustix::io::Errno;

const TINY: Limits =
    Limits { buffer_bytes: 900, cache_bytes: 600, table_bytes: 40, block_bytes: 6, fan_in: 2 };

#[derive(Default)]
struct Watched {
    disk: MemoryDisk,
    moved_bytes: AtomicU64,
    /// Unless it is 0, every read fails with this.
    errno: AtomicI32,
}

impl Disk for Watched {
    fn list(&self) -> io::Result<BTreeMap<String, u64>> {
        self.disk.list()
    }

    fn read(&self, name: &str, range: Range<u64>) -> io::Result<Vec<u8>> {
        self.moved_bytes.fetch_add(range.end - range.start, Relaxed);
        match self.errno.load(Relaxed) {
            0 => self.disk.read(name, range),
            errno => Err(io::Error::from_raw_os_error(errno)),
        }
    }

    fn write(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        self.moved_bytes.fetch_add(bytes.len() as u64, Relaxed);
        self.disk.write(name, bytes)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.disk.rename(from, to)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.disk.remove(name)
    }

    fn sync(&self) -> io::Result<()> {
        self.disk.sync()
    }
}

fn all(store: &LsmStore) -> Result<Vec<Row>, StoreError> {
    store.snapshot().scan(vec![]..vec![u8::MAX]).collect()
}

fn key(number: u32) -> Vec<u8> {
    [&b"history\0"[..], &number.to_be_bytes()].concat()
}

#[test]
fn discarded_history_gives_its_space_back_without_being_read() {
    let disk = Arc::new(Watched::default());
    let limits = Limits { table_bytes: 64 << 10, ..Limits::default() };
    let store = LsmStore::open(disk.clone(), limits, None).unwrap();
    for round in 0..20 {
        let numbers = round * 2_000..(round + 1) * 2_000;
        store.write(&numbers.map(|it| (key(it), Some(vec![7; 100]))).collect()).unwrap();
        store.sync().unwrap();
        while store.maintain().unwrap() {}
    }
    let stored_bytes = || disk.list().unwrap().values().sum::<u64>();
    let before = stored_bytes();
    disk.moved_bytes.store(0, Relaxed);
    store.discard(&[key(0)..key(30_500)]).for_each(Result::unwrap);
    assert!(disk.moved_bytes.load(Relaxed) < before / 20);
    store.maintain().unwrap();
    assert!(stored_bytes() < before / 4);
    assert_eq!(store.snapshot().scan(key(30_500)..key(u32::MAX)).count(), 9_500);
}

proptest! {
    #[test]
    fn discarding_loses_no_other_row_whatever_is_being_merged_and_wherever_a_crash_comes(
        steps in prop::collection::vec((0..12u8, 0..3u8, 0..12u8, 0..8u8), 1..16), mut dice: usize,
    ) {
        let disk = Arc::new(MemoryDisk::default());
        let store = LsmStore::open(disk.clone(), TINY, None).unwrap();
        // Each of three series grows at its end, and is discarded from its start.
        let (mut live, mut states) = ([0..0, 0..0, 0..0u8], Vec::new());
        let keys = |live: &[Range<u8>; 3]| {
            let of = |series: u8| live[usize::from(series)].clone().map(move |it| vec![series + 1, 0, it]);
            Vec::from_iter((0..3).flat_map(of))
        };
        for (added, series, merge_steps, dropped) in steps {
            let before = keys(&live);
            live.iter_mut().for_each(|it| it.end += added);
            let new = keys(&live).into_iter().filter(|it| !before.contains(it));
            store.write(&Changes::from_iter(new.map(|it| (it.clone(), Some(it))))).unwrap();
            store.sync().unwrap();
            let shortened = &mut live[usize::from(series)];
            shortened.start = shortened.end.min(shortened.start + dropped);
            states.push((disk.age(), live.clone()));
            let needless = (1..).zip(&live).map(|(series, it)| vec![series]..vec![series, 0, it.start]);
            let mut merge_steps = (0..merge_steps).map(|_| store.maintain().unwrap());
            for step in store.discard(&Vec::from_iter(needless)) {
                step.unwrap();
                merge_steps.next();
            }
        }
        let mut roll = |sides| {
            dice = dice.wrapping_mul(0x5851_f42d_4c95_7f2d).wrapping_add(1);
            (dice >> 33) % sides
        };
        let age = states[0].0 + roll(disk.age() + 1 - states[0].0);
        let left = LsmStore::open(Arc::new(disk.after_crash(age, roll)), TINY, None).unwrap();
        let then = &states.iter().rfind(|(synced_at, _)| *synced_at <= age).unwrap().1;
        for (store, live) in [(&store, &live), (&left, then)] {
            let rows = all(store).unwrap();
            prop_assert!(keys(live).into_iter().all(|it| rows.contains(&(it.clone(), it))));
        }
    }
}

#[test]
fn a_sector_that_cannot_be_read_is_damage_and_a_lack_of_memory_is_not() {
    let disk = Arc::new(Watched::default());
    let store = LsmStore::open(disk.clone(), TINY, None).unwrap();
    store.write(&[(key(0), Some(Vec::new()))].into()).unwrap();
    store.sync().unwrap();
    disk.errno.store(Errno::NOMEM.raw_os_error(), Relaxed);
    assert!(matches!(all(&store), Err(StoreError::Unavailable(_))));
    disk.errno.store(Errno::IO.raw_os_error(), Relaxed);
    assert!(matches!(all(&store), Err(StoreError::Damaged(_))));
    assert!(matches!(LsmStore::open(disk, TINY, None), Err(StoreError::Damaged(_))));
}
