//! Writes, syncs, merges and reads race on a disk that fails now and then, as one that is full does.
#![allow(clippy::unwrap_used)]

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};

use harbourline_store::lsm::Limits;
use harbourline_store::{Changes, Disk, LsmStore, MemoryDisk, Read, Store, StoreError};

const LIMITS: Limits =
    Limits { buffer_bytes: 900, cache_bytes: 600, table_bytes: 160, block_bytes: 6, fan_in: 2 };
const KEPT: u64 = 20;

/// Each change takes effect, but one in a hundred or so is reported as failed.
#[derive(Default)]
struct Failing(MemoryDisk, AtomicU64);

impl Failing {
    fn report(&self) -> io::Result<()> {
        if self.1.fetch_add(1, SeqCst) % 101 == 100 {
            return Err(ErrorKind::StorageFull.into());
        }
        Ok(())
    }
}

impl Disk for Failing {
    fn list(&self) -> io::Result<BTreeMap<String, u64>> {
        self.0.list()
    }

    fn read(&self, name: &str, range: Range<u64>) -> io::Result<Vec<u8>> {
        self.0.read(name, range)
    }

    fn write(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        self.0.write(name, bytes).and(self.report())
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.0.rename(from, to).and(self.report())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.0.remove(name).and(self.report())
    }

    /// One that fails has made nothing durable.
    fn sync(&self) -> io::Result<()> {
        self.report().and_then(|()| self.0.sync())
    }
}

/// Each write adds a number, and deletes an older one.
fn write(number: u64) -> Changes {
    let deleted = number.checked_sub(KEPT).map(|old| (old.to_be_bytes().into(), None));
    deleted.into_iter().chain([(number.to_be_bytes().into(), Some(vec![7; 20]))]).collect()
}

/// Fails the test unless the rows are those of exactly that many writes.
fn writes_in(db: &dyn Read) -> u64 {
    let number = |key: Vec<u8>| u64::from_be_bytes(key.try_into().unwrap());
    let numbers = Vec::from_iter(db.scan(vec![]..vec![1]).map(|row| number(row.unwrap().0)));
    let writes = numbers.last().map_or(0, |last| last + 1);
    let live = writes.saturating_sub(KEPT)..writes;
    assert_eq!(numbers, Vec::from_iter(live.clone()));
    for number in writes.saturating_sub(2 * KEPT)..=writes {
        assert_eq!(db.get(&number.to_be_bytes()).unwrap().is_some(), live.contains(&number));
    }
    writes
}

fn succeeded<T>(result: Result<T, StoreError>) -> bool {
    assert!(!matches!(result, Err(StoreError::Damaged(_))));
    result.is_ok()
}

#[test]
fn every_snapshot_and_every_crash_shows_a_whole_prefix_of_the_writes() {
    let disk = Arc::new(Failing::default());
    let store = LsmStore::open(disk.clone(), LIMITS, None).unwrap();
    let (written, is_done) = (AtomicU64::new(0), AtomicBool::new(false));
    let repeat = |work: &dyn Fn()| {
        while !is_done.load(SeqCst) {
            work();
            std::thread::yield_now();
        }
    };
    let read = || assert!(written.load(SeqCst) <= writes_in(&*store.snapshot()));
    let crash = || {
        let synced = written.load(SeqCst);
        if succeeded(store.sync()) {
            let mut dice = (synced as usize..).map(|it| it * 7 / 3);
            let left = disk.0.after_crash(disk.0.age(), |sides| dice.next().unwrap() % sides);
            assert!(
                synced
                    <= writes_in(&LsmStore::open(Arc::new(left), LIMITS, None).unwrap().synced())
            );
        }
    };
    std::thread::scope(|threads| {
        threads.spawn(|| repeat(&|| _ = succeeded(store.maintain())));
        threads.spawn(|| repeat(&read));
        threads.spawn(|| repeat(&crash));
        let writer = threads.spawn(|| {
            for number in 0..20_000 {
                while !succeeded(store.write(&write(number))) {}
                written.store(number + 1, SeqCst);
            }
        });
        let ended = writer.join();
        is_done.store(true, SeqCst);
        ended.unwrap();
    });
}
