//! What backups cost a store with a busy issuer's rows. The figures are in `journal/backups.md`.
//!
//! `cargo run --release -p harbourline-backup --example cost -- FOLDER CONTRACTS TRADES [off]`
//!
//! It takes a backup for every 40,000 trades, which is ten seconds of the peak, on the thread that
//! writes, so that each can be timed. It also counts what other designs would have had to upload.

use std::collections::BTreeSet;
use std::error::Error;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use envelope::{SecretKeys, Seed};
use futures::executor::block_on;
use harbourline_backup::{Advanced, Limits, Vault, Writer, record, restore};
use object_store::local::LocalFileSystem;
use rand::{Rng, RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use store::{Changes, RocksStore, Store};
use stream::{MemberId, Timestamp};

type Fallible<T = ()> = Result<T, Box<dyn Error>>;

const ISSUED_AT_ONCE: u64 = 100_000;
const TRADES_PER_WRITE: u64 = 4;
const TRADES_PER_BACKUP: u64 = 40_000;

struct Trial {
    folder: PathBuf,
    store: RocksStore,
    vault: Vault,
    writer: Option<Writer>,
    offset: u64,
    seen: BTreeSet<PathBuf>,
    costs: Costs,
}

#[derive(Default)]
struct Costs {
    writes: Vec<Duration>,
    backing_up: Duration,
    uploaded_bytes: u64,
    /// What a backup of RocksDB's own files would have uploaded at the same moments, at the least.
    table_bytes: u64,
}

fn main() -> Fallible {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let [folder, contracts, trades, off @ ..] = &arguments[..] else {
        return Err("give FOLDER CONTRACTS TRADES [off]".into());
    };
    let (folder, accounts) = (PathBuf::from(folder), contracts.parse::<u64>()? / ISSUED_AT_ONCE);
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    fs::create_dir(&folder)?;
    fs::create_dir(folder.join("objects"))?;
    let objects = LocalFileSystem::new_with_prefix(folder.join("objects"))?.with_fsync(true);
    let keys = SecretKeys::derive(&Seed::random(&mut rng));
    let mut trial = Trial {
        store: RocksStore::open(&folder.join("store"))?,
        vault: Vault::new(Arc::new(objects), MemberId(2), 0, &keys),
        writer: off.is_empty().then(|| Writer::new(Limits::default())),
        offset: 0,
        seen: BTreeSet::new(),
        costs: Costs::default(),
        folder,
    };

    for account in 0..accounts {
        let contracts = (0..ISSUED_AT_ONCE).map(|serial| row('c', account, serial));
        trial.write(contracts.map(|key| (key, Some(vec![200, 1, 0]))).collect())?;
        if account % 50 == 49 {
            trial.back_up()?;
        }
    }
    trial.back_up()?;
    trial.report("issue")?;

    let mut oldest = vec![0; accounts as usize];
    for first in (0..trades.parse()?).step_by(TRADES_PER_WRITE as usize) {
        let (mut requests, mut commits) = (Changes::new(), Changes::new());
        for trade in first..first + TRADES_PER_WRITE {
            let (payer, payee) = (rng.random_range(0..accounts), rng.random_range(0..accounts));
            let id = row('t', payer, rng.random());
            requests.insert(row('f', 0, trade), value(&mut rng, 300));
            requests.insert(id.clone(), value(&mut rng, 20));
            commits.insert(row('f', 0, trade), None);
            commits.insert(id, value(&mut rng, 40));
            commits.insert(row('u', 0, trade), value(&mut rng, 250));
            commits.insert(row('c', payer, oldest[payer as usize]), None);
            oldest[payer as usize] += 1;
            for account in [payer, payee] {
                commits.insert(row('c', account, ISSUED_AT_ONCE + trade), value(&mut rng, 4));
                commits.insert(row('h', account, 0), value(&mut rng, 30));
                commits.insert(row('b', account, trade), value(&mut rng, 30));
            }
        }
        trial.write(requests)?;
        trial.write(commits)?;
        if (first + TRADES_PER_WRITE).is_multiple_of(TRADES_PER_BACKUP) {
            trial.back_up()?;
        }
    }
    trial.report("trades")?;

    let (started, fresh) = (Instant::now(), trial.folder.join("restored"));
    let restored = block_on(restore(&trial.vault, Timestamp::ZERO, || RocksStore::open(&fresh)))?;
    if let Some((store, _)) = restored.backup {
        store.close_durably()?;
        println!("restore: {:.1?}", started.elapsed());
    }
    Ok(fs::remove_dir_all(&trial.folder)?)
}

fn row(table: char, account: u64, serial: u64) -> Vec<u8> {
    [format!("{table}party-{account:03}\0EUR\0").as_bytes(), &serial.to_be_bytes()].concat()
}

/// Half of it is random, so that the store's compression is neither useless nor magic.
fn value(rng: &mut ChaCha8Rng, bytes: usize) -> Option<Vec<u8>> {
    let mut value = vec![0; bytes];
    rng.fill_bytes(&mut value[..bytes / 2]);
    Some(value)
}

impl Trial {
    fn write(&mut self, mut changes: Changes) -> Fallible {
        let started = Instant::now();
        self.offset += 1;
        if self.writer.is_some() {
            record(&mut changes, Timestamp(self.offset));
        }
        self.store.write(&changes)?;
        self.costs.writes.push(started.elapsed());
        Ok(())
    }

    fn back_up(&mut self) -> Fallible {
        self.costs.table_bytes += self.new_bytes("store", "sst")?;
        let started = Instant::now();
        if let Some(writer) = &mut self.writer {
            while block_on(writer.advance(&self.vault, &self.store))? == Advanced::Partly {}
            self.costs.backing_up += started.elapsed();
            for kind in ["part", "backup"] {
                self.costs.uploaded_bytes += self.new_bytes("objects/member-2/replica-0", kind)?;
            }
        }
        Ok(())
    }

    fn new_bytes(&mut self, folder: &str, extension: &str) -> Fallible<u64> {
        let files = files(&self.folder.join(folder))?.into_iter();
        let files = files.filter(|(path, _)| path.extension().is_some_and(|it| it == extension));
        Ok(files.filter(|(path, _)| self.seen.insert(path.clone())).map(|(_, bytes)| bytes).sum())
    }

    fn report(&mut self, phase: &str) -> Fallible {
        let Costs { mut writes, backing_up, uploaded_bytes, table_bytes } =
            std::mem::take(&mut self.costs);
        writes.sort();
        let (all, at) =
            (writes.iter().sum::<Duration>(), |share| writes[writes.len() * share / 100]);
        let held = |folder| -> u64 {
            let files = files(&self.folder.join(folder)).unwrap_or_default();
            files.iter().map(|(_, bytes)| bytes).sum()
        };
        let status = fs::read_to_string("/proc/self/status")?;
        let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap_or_default();
        println!(
            "{phase}: writes {all:.1?} (p50 {:.0?}, p99 {:.0?}), backups {backing_up:.1?}, \
             uploaded {} MiB, new table files {} MiB, store {} MiB, objects {} MiB, peak memory {}",
            at(50),
            at(99),
            uploaded_bytes >> 20,
            table_bytes >> 20,
            held("store") >> 20,
            held("objects/member-2/replica-0") >> 20,
            peak.trim(),
        );
        Ok(())
    }
}

/// Leaves out any that is deleted meanwhile.
fn files(folder: &Path) -> Fallible<Vec<(PathBuf, u64)>> {
    let entries = fs::read_dir(folder)?.flatten();
    Ok(entries.filter_map(|entry| Some((entry.path(), entry.metadata().ok()?.len()))).collect())
}
