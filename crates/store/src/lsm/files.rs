//! Reads and checks blocks, through a cache, from the disk or else from a backup.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::mem;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicU64};

use hashbrown::HashMap;
use parking_lot::Mutex;

use super::block::{self, Block, Hash, Pointer};
use super::table::{Table, TableWriter};
use crate::disk::is_unreadable;
use crate::{Disk, StoreError};

/// About what an entry of the cache takes beside its block.
const ENTRY_BYTES: usize = 96;
const SHARDS: usize = 8;

pub type TableRange = (Table, Range<u64>);

/// The backup from which a store is being restored.
pub trait Remote: Send + Sync {
    /// Blocks until it has those bytes of each table, for which it asks in parallel. `origin` is the
    /// label that the store was opened with.
    fn read(&self, origin: &[u8], ranges: &[TableRange]) -> Result<Vec<Vec<u8>>, StoreError>;
}

pub struct Files {
    pub disk: Arc<dyn Disk>,
    pub remote: Option<Arc<dyn Remote>>,
    pub origin: Vec<u8>,
    pub absent: Absent,
    pub next_serial: AtomicU64,
    pub cache: Cache,
}

/// The tables that are not on the disk yet. Every thread asks for each table that it reads, so that takes no lock.
#[derive(Default)]
pub struct Absent {
    /// By serial number. A restored store numbers its tables from zero.
    flags: Box<[AtomicBool]>,
    pub(super) count: Mutex<usize>,
}

impl Absent {
    pub fn new(serials: &BTreeSet<u64>) -> Self {
        let all = 0..serials.last().map_or(0, |it| it + 1);
        Self {
            flags: all.map(|it| serials.contains(&it).into()).collect(),
            count: serials.len().into(),
        }
    }

    fn has(&self, serial: u64) -> bool {
        self.flags.get(serial as usize).is_some_and(|it| it.load(Acquire))
    }

    pub fn is_empty(&self) -> bool {
        *self.count.lock() == 0
    }

    pub fn remove(&self, serial: u64) {
        let was_absent = self.flags.get(serial as usize).is_some_and(|it| it.swap(false, Release));
        *self.count.lock() -= usize::from(was_absent);
    }
}

impl Files {
    /// For a disk that has no table yet, and no backup behind it.
    pub fn new(disk: Arc<dyn Disk>) -> Self {
        let (origin, absent, next_serial, cache) = Default::default();
        Self { disk, remote: None, origin, absent, next_serial, cache }
    }

    pub fn block(
        &self,
        table: &Table,
        pointer: Pointer,
        fills_cache: bool,
    ) -> Result<Block, StoreError> {
        if let Some(block) = self.cache.get(&pointer.hash) {
            return Ok(block);
        }
        let bytes = match (self.is_absent(table), &self.remote) {
            (false, _) => read(&*self.disk, &name(table.serial), pointer.range())?,
            (true, Some(remote)) => remote
                .read(&self.origin, &[(table.clone(), pointer.range())])?
                .pop()
                .unwrap_or_default(),
            (true, None) => return Err(StoreError::NotRestored("it has no backup".into())),
        };
        self.admit(table, pointer, bytes.into(), fills_cache)
    }

    /// Checks a block that has just been read.
    pub fn admit(
        &self,
        table: &Table,
        pointer: Pointer,
        block: Block,
        fills_cache: bool,
    ) -> Result<Block, StoreError> {
        if block::hash(&block) != pointer.hash {
            return Err(altered(table));
        }
        if fills_cache {
            self.cache.insert(pointer.hash, block.clone());
        }
        Ok(block)
    }

    pub fn is_absent(&self, table: &Table) -> bool {
        self.absent.has(table.serial)
    }

    /// `None` if the writer has no row.
    pub fn write(&self, writer: TableWriter) -> Result<Option<Table>, StoreError> {
        let Some((table, file)) = writer.finish(|| self.next_serial.fetch_add(1, Relaxed)) else {
            return Ok(None);
        };
        self.disk.write(&name(table.serial), &file)?;
        Ok(Some(table))
    }
}

/// The file of a table that is on the disk, checked in full.
pub fn whole(disk: &dyn Disk, table: &Table) -> Result<Vec<u8>, StoreError> {
    whole_named(disk, &name(table.serial), table)
}

pub fn whole_named(disk: &dyn Disk, name: &str, table: &Table) -> Result<Vec<u8>, StoreError> {
    let file = read(disk, name, 0..table.bytes())?;
    if table.is_intact(&file) { Ok(file) } else { Err(altered(table)) }
}

/// Bytes that the disk has lost are damage, since it has already been asked again.
pub fn read(disk: &dyn Disk, name: &str, range: Range<u64>) -> Result<Vec<u8>, StoreError> {
    disk.read(name, range).map_err(|error| match is_unreadable(&error) {
        true => StoreError::Damaged(format!("{name} cannot be read ({error})")),
        false => error.into(),
    })
}

pub fn name(serial: u64) -> String {
    format!("{serial:08}.table")
}

fn altered(table: &Table) -> StoreError {
    StoreError::Damaged(format!("a block of {} does not match its hash", name(table.serial)))
}

impl From<io::Error> for StoreError {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            ErrorKind::NotFound | ErrorKind::UnexpectedEof => {
                Self::Damaged(format!("a file is missing or cut short ({error})"))
            }
            _ => Self::unavailable(error),
        }
    }
}

/// It is in shards, so that the threads of a busy node seldom wait for each other.
#[derive(Default)]
pub struct Cache([Mutex<Shard>; SHARDS]);

impl Cache {
    pub fn new(bytes: usize) -> Self {
        let cache = Self::default();
        cache.reset(bytes);
        cache
    }

    pub fn reset(&self, bytes: usize) {
        for shard in &self.0 {
            *shard.lock() = Shard { generation_bytes: bytes / SHARDS / 2, ..Shard::default() };
        }
    }

    pub fn get(&self, hash: &Hash) -> Option<Block> {
        self.0[usize::from(hash[0]) % SHARDS].lock().get(hash)
    }

    fn insert(&self, hash: Hash, block: Block) {
        self.0[usize::from(hash[0]) % SHARDS].lock().insert(hash, block);
    }
}

/// Two generations of blocks. One that is used moves to the recent, and when that is full the older goes.
#[derive(Default)]
struct Shard {
    recent: HashMap<Hash, Block>,
    older: HashMap<Hash, Block>,
    recent_bytes: usize,
    generation_bytes: usize,
}

impl Shard {
    fn get(&mut self, hash: &Hash) -> Option<Block> {
        self.recent.get(hash).cloned().or_else(|| {
            let block = self.older.remove(hash)?;
            self.insert(*hash, block.clone());
            Some(block)
        })
    }

    fn insert(&mut self, hash: Hash, block: Block) {
        if self.recent_bytes >= self.generation_bytes {
            mem::swap(&mut self.recent, &mut self.older);
            self.recent.clear();
            self.recent_bytes = 0;
        }
        self.recent_bytes += block.len() + ENTRY_BYTES;
        self.recent.insert(hash, block);
    }
}
