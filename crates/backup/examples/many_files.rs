//! What a restore and a backup cost for a store that has as many files as a large one, though each is tiny.
//!
//! `cargo run --release --example many_files -- 250000` stands for a terabyte. All is in memory.

use std::error::Error;
use std::sync::Arc;
use std::time::Instant;

use envelope::{SecretKeys, Seed};
use futures::TryStreamExt;
use futures::executor::block_on;
use harbourline_backup::{Advanced, BackupStore, Limits, Writer, record, restore};
use object_store::ObjectStore;
use object_store::memory::InMemory;
use rand::SeedableRng;
use store::lsm::{self, Run};
use store::{Changes, LsmStore, MemoryDisk, Store};
use stream::{MemberId, Timestamp};

type Outcome<T> = Result<T, Box<dyn Error>>;

const FILE_BYTES: usize = 64;
const BACKUPS: u64 = 7;

/// Its tables are cut by small limits, and then listed by the usual ones.
fn store_with(files: u64) -> Outcome<LsmStore> {
    let tiny = lsm::Limits { table_bytes: FILE_BYTES, ..lsm::Limits::default() };
    let first = LsmStore::open(Arc::new(MemoryDisk::default()), tiny, None)?;
    let key = |number: u64| [&b"ucentral-bank\0"[..], &number.to_be_bytes(), &[0; 3]].concat();
    first.write(&(0..files).map(|it| (key(it), Some(vec![7; FILE_BYTES]))).collect())?;
    first.sync()?;
    let (view, disk) = (first.synced(), Arc::new(MemoryDisk::default()));
    LsmStore::create_from(disk.clone(), &[Run::clone(&view.runs()[0])], &[])?;
    let store = LsmStore::open(disk, lsm::Limits::default(), None)?;
    for (old, new) in view.runs()[0].tables.iter().zip(store.synced().runs()[0].tables.iter()) {
        store.install(new, &view.file(old)?)?;
    }
    Ok(store)
}

fn main() -> Outcome<()> {
    let files = std::env::args().nth(1).ok_or("say how many files")?.parse()?;
    let (store, objects) = (store_with(files)?, Arc::new(InMemory::new()));
    let keys = SecretKeys::derive(&Seed::random(&mut rand_chacha::ChaCha8Rng::seed_from_u64(0)));
    let backup_store = BackupStore::new(objects.clone(), MemberId::FIRST_PARTICIPANT, 0, &keys);
    // As many files as 64 MiB would be.
    let limits = Limits { eager_bytes: 16 * FILE_BYTES as u64, ..Limits::default() };
    let (mut writer, mut times) = (Writer::new(limits), Vec::new());
    for offset in 1..=BACKUPS {
        let (mut changes, began) = (Changes::new(), Instant::now());
        record(&mut changes, Timestamp(offset));
        store.write(&changes)?;
        while block_on(writer.advance(&backup_store, &store))? == Advanced::Partly {}
        times.push(began.elapsed());
    }
    times.sort();

    let began = Instant::now();
    let restored =
        block_on(restore(&backup_store, Timestamp::ZERO, limits, || Ok(MemoryDisk::default())))?;
    LsmStore::open(restored.backup.ok_or("no backup")?.0, lsm::Limits::default(), None)?;
    let restore_time = began.elapsed();
    let stored = block_on(objects.list(None).try_collect::<Vec<_>>())?;
    let (catalogs, parts): (Vec<_>, Vec<_>) =
        stored.iter().partition(|it| it.location.extension() == Some("backup"));
    println!(
        "{files} files: a restore takes {restore_time:.1?} and reads {} bytes of pages; the median \
         backup takes {:.1?}, and the largest catalog has {} bytes",
        parts.iter().filter(|it| it.size > 4096).map(|it| it.size).sum::<u64>(),
        times[times.len() / 2],
        catalogs.iter().map(|it| it.size).max().unwrap_or(0),
    );
    Ok(())
}
