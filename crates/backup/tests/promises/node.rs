//! A stand-in for a participant: its state is a function of how far it has read an endless log.

use std::collections::BTreeMap;
use std::sync::Arc;

use envelope::{SecretKeys, Seed};
use futures::executor::block_on;
use harbourline_backup::{
    Advanced, BackupError, Damage, Limits, OWN_ROWS, Restored, Vault, Writer, record, restore,
};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use store::{Changes, MemoryStore, Store};
use stream::{MemberId, Timestamp};

use crate::objects::Objects;

pub const LIMITS: Limits = Limits { piece_bytes: 1024, journal_bytes: 16 << 10 };
pub const CANARY: &str = "canary-of-bank-a";
const POSITION: &[u8] = b"position";

pub struct Node {
    pub disk: MemoryStore,
    pub vault: Vault,
    writer: Writer,
}

impl Node {
    pub fn new(objects: &Arc<Objects>, replica: u8) -> Self {
        Self::with_seed(objects, replica, 0)
    }

    pub fn with_seed(objects: &Arc<Objects>, replica: u8, seed: u64) -> Self {
        let keys = SecretKeys::derive(&Seed::random(&mut ChaCha8Rng::seed_from_u64(seed)));
        let vault = Vault::new(objects.clone(), MemberId(7), replica, &keys);
        Self { disk: MemoryStore::default(), writer: Writer::new(LIMITS), vault }
    }

    pub fn restart_on(&mut self, disk: MemoryStore) {
        (self.disk, self.writer) = (disk, Writer::new(LIMITS));
    }

    /// Applies that many entries of the log in one write.
    pub fn read(&self, entries: u64) {
        let from = position(&self.disk);
        let mut changes: Changes = (from + 1..=from + entries).flat_map(entry).collect();
        record(&mut changes, Timestamp(from + entries));
        self.disk.write(&changes).unwrap();
    }

    pub fn advance(&mut self) -> Result<Advanced, BackupError> {
        block_on(self.writer.advance(&self.vault, &self.disk))
    }

    /// Returns the damage that it met.
    pub fn back_up(&mut self) -> Vec<Damage> {
        let mut found = Vec::new();
        loop {
            match self.advance().unwrap() {
                Advanced::Partly => {}
                Advanced::Found(damage) => found.push(damage),
                Advanced::BackedUp(through) => {
                    assert_eq!(through.0, position(&self.disk));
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
    pub fn restore(&self, at_least: u64) -> Result<Restored<MemoryStore>, BackupError> {
        let empty = || Ok(MemoryStore::default());
        let restored = block_on(restore(&self.vault, Timestamp(at_least), empty))?;
        if let Some((disk, offset)) = &restored.backup {
            let log: Changes = (1..=offset.0).flat_map(entry).collect();
            let expected: BTreeMap<_, _> =
                log.into_iter().filter_map(|(key, value)| Some((key, value?))).collect();
            let rows = disk.snapshot().scan(vec![]..vec![OWN_ROWS]).map(Result::unwrap).collect();
            assert!(expected == rows, "the backup at {offset} is not the state at {offset}");
        }
        Ok(restored)
    }

    pub fn restorable(&self) -> Option<u64> {
        self.restore(0).unwrap().backup.map(|(_, offset)| offset.0)
    }

    pub fn journal_bytes(&self) -> usize {
        let db = self.disk.snapshot();
        db.scan(vec![OWN_ROWS]..vec![OWN_ROWS; 2]).map(|row| row.unwrap().1.len()).sum()
    }
}

pub fn position(disk: &MemoryStore) -> u64 {
    let snapshot = disk.snapshot();
    let row = snapshot.get(POSITION).unwrap();
    row.map_or(0, |bytes| u64::from_be_bytes(bytes[..].try_into().unwrap()))
}

/// Few enough keys that the state stops growing, and enough that a copy takes several pieces.
fn entry(offset: u64) -> [(Vec<u8>, Option<Vec<u8>>); 3] {
    let mut rng = ChaCha8Rng::seed_from_u64(offset);
    let mut key = || format!("{CANARY}/{}", rng.random_range(0..300)).into_bytes();
    [
        (key(), Some(format!("{CANARY} at {offset}").into_bytes())),
        (key(), None),
        (POSITION.to_vec(), Some(offset.to_be_bytes().to_vec())),
    ]
}
