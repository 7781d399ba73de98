//! A stand-in for a participant: its state is a function of how far it has read an endless log.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use envelope::{Keychain, SecretKeys, Seed};
use futures::executor::block_on;
use harbourline_backup::{
    Advanced, BackupError, BackupStore, Damage, Inline, Limits, OWN_ROWS, Restored, Writer, record,
    restore,
};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use store::{Changes, LsmStore, MemoryDisk, Store, lsm};
use stream::{MemberId, Timestamp};

use crate::objects::Objects;

pub const LIMITS: Limits = Limits {
    eager_bytes: u64::MAX,
    fetched_last: &[],
    merged_bytes: 4 << 10,
    spare_bytes: 16 << 10,
    listed_parts: 256,
};
pub const LAZY: Limits = Limits { eager_bytes: 0, ..LIMITS };
const STORE: lsm::Limits = lsm::Limits {
    buffer_bytes: 1 << 20,
    cache_bytes: 4 << 10,
    table_bytes: 8 << 10,
    block_bytes: 256,
    fan_in: 8,
};
pub const CANARY: &str = "canary-of-bank-a";
const POSITION: &[u8] = b"position";

pub struct Node {
    pub disk: Arc<MemoryDisk>,
    pub store: LsmStore,
    pub backup_store: BackupStore,
    writer: Writer,
    /// Whether a backup is under way, which holds the store as it was when it began.
    is_midway: bool,
}

impl Node {
    pub fn new(objects: &Arc<Objects>, replica: u8) -> Self {
        Self::with_seed(objects, replica, 0)
    }

    pub fn with_seed(objects: &Arc<Objects>, replica: u8, seed: u64) -> Self {
        let backup_store = BackupStore::new(objects.clone(), MemberId(7), replica, &keys(seed));
        let drawn = objects.drawn.clone();
        let backup_store = backup_store.drawing_from(move || drawn.fetch_add(1, Relaxed));
        let disk = Arc::default();
        Self {
            store: open(&disk, &backup_store),
            disk,
            writer: Writer::new(LIMITS),
            backup_store,
            is_midway: false,
        }
    }

    /// From the keys of seed 0 to those of seed 1.
    pub fn rotate(&mut self) {
        self.backup_store =
            self.backup_store.clone().with_keys(&Keychain::from(keys(0)), &keys(1), 1);
    }

    /// It has been given the keys of that seed, which have yet to be announced.
    pub fn prepare_to_rotate(&mut self, seed: u64) {
        self.backup_store = self.backup_store.clone().with_next_keys(move || vec![keys(seed)]);
    }

    pub fn restart_on(&mut self, disk: Arc<MemoryDisk>) {
        self.store = open(&disk, &self.backup_store);
        (self.disk, self.writer) = (disk, Writer::new(LIMITS));
    }

    /// As a loss of power would leave it.
    pub fn copy_of_disk(&self) -> Arc<MemoryDisk> {
        self.disk.after_crash(self.disk.age(), |_| 2).into()
    }

    /// Applies that many entries of the log in one write.
    pub fn read(&self, entries: u64) {
        let from = position(&self.store);
        let mut changes: Changes = (from + 1..=from + entries).flat_map(entry).collect();
        record(&mut changes, Timestamp(from + entries));
        self.store.write(&changes).unwrap();
        self.store.maintain().unwrap();
    }

    pub fn advance(&mut self) -> Result<Advanced, BackupError> {
        let advanced = block_on(self.writer.advance(&self.backup_store, &self.store));
        self.is_midway = matches!(advanced, Ok(Advanced::Partly));
        advanced
    }

    /// Returns the damage that it met.
    pub fn back_up(&mut self) -> Vec<Damage> {
        let mut found = Vec::new();
        while self.is_midway {
            if let Advanced::Found(damage) = self.advance().unwrap() {
                found.push(damage);
            }
        }
        loop {
            match self.advance().unwrap() {
                Advanced::Partly => {}
                Advanced::Found(damage) => found.push(damage),
                Advanced::BackedUp(through) => {
                    assert_eq!(through.0, position(&self.store));
                    return found;
                }
            }
        }
    }

    pub fn work(&mut self, backups: u64) {
        for _ in 0..backups {
            self.read(3);
            assert_eq!(self.back_up(), []);
        }
    }

    /// Fails the test if what comes back is not the state at the offset that it claims.
    pub fn restore(&self, at_least: u64) -> Result<Restored<MemoryDisk>, BackupError> {
        let empty = || Ok(MemoryDisk::default());
        let restored = block_on(restore(&self.backup_store, Timestamp(at_least), LIMITS, empty))?;
        if let Some((disk, offset)) = &restored.backup {
            let store = open(disk, &self.backup_store);
            assert_eq!(position(&store), offset.0);
            assert_is_sound(&store);
        }
        Ok(restored)
    }

    pub fn restorable(&self) -> Option<u64> {
        self.restore(0).unwrap().backup.map(|(_, offset)| offset.0)
    }

    pub fn lose_its_disk_but_not_its_record(&mut self) {
        let record = harbourline_backup::record_of_last_backup(&self.store.label()).unwrap();
        self.backup_store = self.backup_store.clone().having_made(&record);
        self.restore_lazily();
    }

    /// Carries on from the newest backup without having fetched any of it, or else from nothing.
    pub fn restore_lazily(&mut self) {
        let empty = || Ok(MemoryDisk::default());
        let restored = block_on(restore(&self.backup_store, Timestamp::ZERO, LAZY, empty)).unwrap();
        self.restart_on(restored.backup.map(|(disk, _)| disk).unwrap_or_default());
    }
}

pub fn keys(seed: u64) -> SecretKeys {
    SecretKeys::derive(&Seed::random(&mut ChaCha8Rng::seed_from_u64(seed)))
}

fn open(disk: &Arc<MemoryDisk>, backup_store: &BackupStore) -> LsmStore {
    LsmStore::open(disk.clone(), STORE, Some(Arc::new(Inline(backup_store.clone())))).unwrap()
}

pub fn assert_is_sound(store: &LsmStore) {
    let offset = position(store);
    let log: Changes = (1..=offset).flat_map(entry).collect();
    let expected: BTreeMap<_, _> =
        log.into_iter().filter_map(|(key, value)| Some((key, value?))).collect();
    let rows = store.snapshot().scan(vec![]..vec![OWN_ROWS]).map(Result::unwrap).collect();
    assert!(expected == rows, "the store at {offset} is not the state at {offset}");
}

pub fn position(store: &LsmStore) -> u64 {
    let snapshot = store.snapshot();
    let row = snapshot.get(POSITION).unwrap();
    row.map_or(0, |bytes| u64::from_be_bytes(bytes[..].try_into().unwrap()))
}

/// Few enough keys that the state stops growing, and enough that it takes several tables.
fn entry(offset: u64) -> [(Vec<u8>, Option<Vec<u8>>); 3] {
    let mut rng = ChaCha8Rng::seed_from_u64(offset);
    let mut key = || format!("{CANARY}/{}", rng.random_range(0..300)).into_bytes();
    [
        (key(), Some(format!("{CANARY} at {offset}").into_bytes())),
        (key(), None),
        (POSITION.to_vec(), Some(offset.to_be_bytes().to_vec())),
    ]
}
