//! Ages two rival stores with the rows of a cash issuer, backs each up, and restores it.
//!
//! `cargo run --release --example rivals -- own|rocksdb DIRECTORY TRADES [random-ids]`
//!
//! The sizes of the rows are those of the busiest node in a run of `bench`.
#![allow(clippy::unwrap_used)]

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::fs;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use envelope::{SecretKeys, Seed};
use futures::executor::block_on;
use harbourline_backup::{Inline, Keeper, Limits, Turn, Vault, record, restore};
use object_store::local::LocalFileSystem;
use rand::{Rng, RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rocksdb::{
    BlockBasedIndexType, BlockBasedOptions, Cache, ColumnFamilyDescriptor, DB, DBCompactionStyle,
    DBCompressionType, FifoCompactOptions, FlushOptions, IteratorMode, Options, ReadOptions,
    WriteBatch, WriteOptions,
};
use store::{
    Changes, Folder, LsmStore, Read, Rows, StagedStore, Store, StoreError, Transaction, lsm,
};
use stream::{MemberId, Timestamp};

/// Ten seconds of the peak.
const TRADES_PER_BACKUP: u64 = 40_000;
const TRADES_PER_FLUSH: u64 = 640;
const ACCOUNTS: usize = 1_800;
const OPENING_CONTRACTS: u64 = 1_000;
const FAMILIES: [&str; 4] = ["default", "contracts", "ids", "history"];

fn main() {
    let arguments = Vec::from_iter(std::env::args());
    let (folder, trades) = (PathBuf::from(&arguments[2]), arguments[3].parse::<u64>().unwrap());
    fs::create_dir_all(folder.join("objects")).unwrap();
    let mut rival: Box<dyn Rival> = match &arguments[1][..] {
        "own" => Box::new(Own::new(&folder)),
        _ => Box::new(Rocks {
            store: Arc::new(RocksStore::open(&folder.join("store"))),
            folder: folder.clone(),
            sent: BTreeSet::new(),
        }),
    };
    let mut market = Market::new(arguments.len() > 4);
    let staged = StagedStore::new(rival.store());
    market.open(&staged);
    rival.back_up();
    let (rounds, opening) = (trades / TRADES_PER_BACKUP, proc("io", "wchar:"));
    let (mut in_core, mut since, mut cpu) = (Duration::ZERO, 0, cpu_us());
    for round in 1..=rounds {
        in_core += market.trade(&staged);
        rival.back_up();
        if round.is_power_of_two() && round >= 16 || round == rounds {
            let lately = (round - since) * TRADES_PER_BACKUP;
            let all = round * TRADES_PER_BACKUP;
            println!(
                "{all} trades: core {:.1} us, all CPU {:.1} us, written {} B, store {} B, backup {} B a trade; peak {} MiB",
                in_core.as_secs_f64() * 1e6 / lately as f64,
                (cpu_us() - cpu) as f64 / lately as f64,
                (proc("io", "wchar:") - opening) / all,
                bytes_in(&folder.join("store")) / all,
                bytes_in(&folder.join("objects")) / all,
                proc("status", "VmHWM:") >> 10,
            );
            (in_core, since, cpu) = (Duration::ZERO, round, cpu_us());
        }
    }
    drop(staged);
    let (began, read) = (Instant::now(), proc("io", "rchar:"));
    let staged = StagedStore::new(rival.restore());
    let opened = began.elapsed();
    market.trade(&staged);
    let read = (proc("io", "rchar:") - read) >> 20;
    println!(
        "restore: open after {opened:.1?}, ten seconds replayed after {:.1?}, {read} MiB read",
        began.elapsed()
    );
    fs::remove_dir_all(folder).unwrap();
}

fn proc(file: &str, name: &str) -> u64 {
    let text = fs::read_to_string(format!("/proc/self/{file}")).unwrap();
    text.split_whitespace().skip_while(|it| *it != name).nth(1).unwrap().parse().unwrap()
}

fn cpu_us() -> u64 {
    let text = fs::read_to_string("/proc/self/stat").unwrap();
    text.split(' ').skip(13).take(2).map(|it| it.parse::<u64>().unwrap() * 10_000).sum()
}

fn bytes_in(folder: &Path) -> u64 {
    let size = |path: PathBuf| match path.is_dir() {
        true => bytes_in(&path),
        false => path.metadata().map_or(0, |it| it.len()),
    };
    fs::read_dir(folder).unwrap().map(|it| size(it.unwrap().path())).sum()
}

struct Market {
    rng: ChaCha8Rng,
    has_random_ids: bool,
    trades: u64,
    /// The front and the end of each account's queue.
    queues: Vec<(u64, u64)>,
}

impl Market {
    fn new(has_random_ids: bool) -> Self {
        let queues = vec![(0, OPENING_CONTRACTS); ACCOUNTS];
        Self { rng: ChaCha8Rng::seed_from_u64(1), has_random_ids, trades: 0, queues }
    }

    fn account(tag: char, account: usize) -> Vec<u8> {
        format!("{tag}bank-{:03}\0CU{}\0", account / 3, account % 3).into()
    }

    fn contract(account: usize, place: u64) -> Vec<u8> {
        [&Self::account('c', account)[..], &place.to_be_bytes()].concat()
    }

    fn zipf(&mut self, count: usize) -> usize {
        ((count + 1) as f64).powf(self.rng.random()) as usize - 1
    }

    fn offset(&self) -> u64 {
        1_800_000_000_000_000 + 250 * self.trades
    }

    fn open(&mut self, staged: &StagedStore) {
        for account in 0..ACCOUNTS {
            let mut db = Transaction::new(staged.snapshot());
            for place in 0..OPENING_CONTRACTS {
                db.put(&Self::contract(account, place), &self.rng.random::<[u8; 19]>());
            }
            staged.stage(db.into_changes());
            staged.flush(|changes| record(changes, Timestamp(1 + account as u64))).unwrap();
        }
    }

    /// One interval between backups. Returns the time that the core's thread would have spent.
    fn trade(&mut self, staged: &StagedStore) -> Duration {
        let mut in_core = Duration::ZERO;
        for _ in 0..TRADES_PER_BACKUP / TRADES_PER_FLUSH + 1 {
            let began = Instant::now();
            let left = TRADES_PER_BACKUP - self.trades % TRADES_PER_BACKUP;
            for _ in 0..left.min(TRADES_PER_FLUSH) {
                let mut db = Transaction::new(staged.snapshot());
                self.one_trade(&mut db, &*staged.flushed());
                staged.stage(db.into_changes());
            }
            in_core += began.elapsed();
            staged.flush(|changes| record(changes, Timestamp(self.offset()))).unwrap();
        }
        in_core
    }

    fn one_trade(&mut self, db: &mut Transaction, flushed: &dyn Read) {
        self.trades += 1;
        let (offset, mut noise) = (self.offset().to_be_bytes(), [0; 512]);
        self.rng.fill_bytes(&mut noise);
        let number = if self.has_random_ids { self.rng.random() } else { self.trades };
        let id = format!("tbank-{:03}\0t{number}\0", self.zipf(600));
        assert!(db.get(id.as_bytes()).unwrap().is_none());
        db.put(id.as_bytes(), &noise[..31]);
        let (payer, payee) = (self.zipf(ACCOUNTS), self.zipf(ACCOUNTS));
        // The core reads 64 of a queue's oldest contracts at a time.
        let front = self.queues[payer].0;
        if front.is_multiple_of(64) {
            let keys = Self::contract(payer, front)..Self::contract(payer, u64::MAX);
            assert!(flushed.scan(keys).take(64).map(Result::unwrap).count() == 64);
        }
        self.queues[payer].0 += 1;
        for (account, noise) in [(payer, &noise[32..]), (payee, &noise[64..])] {
            db.put(&Self::contract(account, self.queues[account].1), &noise[..19]);
            db.put(&Self::account('h', account), &noise[16..32]);
            self.queues[account].1 += 1;
        }
        db.put(&[&b"ubank-000\0"[..], &offset, &offset].concat(), &noise[100..308]);
        db.put(&[&b"v"[..], &offset].concat(), &noise[308..505]);
    }
}

trait Rival {
    fn store(&self) -> Arc<dyn Store>;
    fn back_up(&mut self);
    /// Returns a store that can vote.
    fn restore(&mut self) -> Arc<dyn Store>;
}

struct Own {
    folder: PathBuf,
    store: Arc<LsmStore>,
    vault: Vault,
    keeper: Keeper,
}

const LIMITS: fn() -> Limits = || Limits { history: b"uv", ..Limits::default() };

impl Own {
    fn new(folder: &Path) -> Self {
        let disk = Arc::new(Folder::create(&folder.join("store")).unwrap());
        let objects = Arc::new(LocalFileSystem::new_with_prefix(folder.join("objects")).unwrap());
        let keys = SecretKeys::derive(&Seed::random(&mut ChaCha8Rng::seed_from_u64(0)));
        Self {
            folder: folder.into(),
            store: Arc::new(LsmStore::open(disk, lsm::Limits::default(), None).unwrap()),
            vault: Vault::new(objects, MemberId(7), 0, &keys),
            keeper: Keeper::new(LIMITS(), Duration::ZERO),
        }
    }
}

impl Rival for Own {
    fn store(&self) -> Arc<dyn Store> {
        self.store.clone()
    }

    fn back_up(&mut self) {
        loop {
            let turn =
                self.keeper.take_turn(Duration::ZERO, Ok(&self.vault), &self.store, Timestamp::MAX);
            match block_on(turn).unwrap() {
                Turn::Again => {}
                Turn::BackedUp { .. } => break,
                Turn::Failed(why) => panic!("{why}"),
            }
        }
        while self.store.maintain().unwrap() {}
    }

    fn restore(&mut self) -> Arc<dyn Store> {
        let empty = || Ok(Folder::create(&self.folder.join("restored"))?);
        let restored = block_on(restore(&self.vault, Timestamp::ZERO, LIMITS(), empty)).unwrap();
        let remote = Arc::new(Inline(self.vault.clone()));
        Arc::new(
            LsmStore::open(restored.backup.unwrap().0, lsm::Limits::default(), Some(remote))
                .unwrap(),
        )
    }
}

/// No write-ahead file, a column family for each kind of row, history that is never compacted,
/// tiered compaction for the rest, and four background threads. Its table files are the backup, which
/// is neither encrypted nor read back.
struct RocksStore(DB);

impl RocksStore {
    fn open(folder: &Path) -> Self {
        let mut tables = BlockBasedOptions::default();
        tables.set_block_cache(&Cache::new_hyper_clock_cache(64 << 20, 0));
        tables.set_bloom_filter(10.0, false);
        tables.set_index_type(BlockBasedIndexType::TwoLevelIndexSearch);
        tables.set_partition_filters(true);
        tables.set_cache_index_and_filter_blocks(true);
        tables.set_pin_top_level_index_and_filter(true);
        let mut options = Options::default();
        options.create_if_missing(true);
        options.create_missing_column_families(true);
        options.set_atomic_flush(true);
        options.set_max_background_jobs(4);
        options.set_block_based_table_factory(&tables);
        options.set_compression_type(DBCompressionType::Lz4);
        options.set_write_buffer_size(32 << 20);
        options.set_memtable_prefix_bloom_ratio(0.01);
        options.set_memtable_whole_key_filtering(true);
        options.set_level_zero_file_num_compaction_trigger(12);
        options.set_compaction_style(DBCompactionStyle::Universal);
        let (mut history, mut for_ever) = (options.clone(), FifoCompactOptions::default());
        for_ever.set_max_table_files_size(u64::MAX);
        history.set_compaction_style(DBCompactionStyle::Fifo);
        history.set_fifo_compaction_options(&for_ever);
        let of = |name| if name == "history" { history.clone() } else { options.clone() };
        let families = FAMILIES.map(|name| ColumnFamilyDescriptor::new(name, of(name)));
        Self(DB::open_cf_descriptors(&options, folder, families).unwrap())
    }

    fn family(&self, key: &[u8]) -> &rocksdb::ColumnFamily {
        let number = match key[0] {
            b'c' => 1,
            b't' => 2,
            b'u' | b'v' => 3,
            _ => 0,
        };
        self.0.cf_handle(FAMILIES[number]).unwrap()
    }
}

impl Store for RocksStore {
    fn snapshot(&self) -> Box<dyn Read + Send + Sync + '_> {
        Box::new(Moment(self, self.0.snapshot()))
    }

    fn write(&self, changes: &Changes) -> Result<(), StoreError> {
        let (mut batch, mut options) = (WriteBatch::default(), WriteOptions::default());
        options.disable_wal(true);
        changes
            .iter()
            .for_each(|(key, value)| batch.put_cf(self.family(key), key, value.as_ref().unwrap()));
        self.0.write_opt(batch, &options).unwrap();
        Ok(())
    }

    fn sync(&self) -> Result<(), StoreError> {
        let families = FAMILIES.map(|name| self.0.cf_handle(name).unwrap());
        self.0.flush_cfs_opt(&families, &FlushOptions::default()).unwrap();
        Ok(())
    }
}

struct Moment<'a>(&'a RocksStore, rocksdb::Snapshot<'a>);

impl Read for Moment<'_> {
    fn get(&self, key: &[u8]) -> Result<Option<Cow<'_, [u8]>>, StoreError> {
        Ok(self.1.get_cf(self.0.family(key), key).unwrap().map(Cow::Owned))
    }

    fn scan(&self, keys: Range<Vec<u8>>) -> Rows<'_> {
        let (family, mut options) = (self.0.family(&keys.start), ReadOptions::default());
        options.set_iterate_range(keys);
        let rows = self.1.iterator_cf_opt(family, options, IteratorMode::Start).map(Result::unwrap);
        Box::new(rows.map(|(key, value)| Ok((key.into_vec(), value.into_vec()))))
    }
}

struct Rocks {
    folder: PathBuf,
    store: Arc<RocksStore>,
    sent: BTreeSet<String>,
}

impl Rival for Rocks {
    fn store(&self) -> Arc<dyn Store> {
        self.store.clone()
    }

    fn back_up(&mut self) {
        self.store.sync().unwrap();
        let (checkpoint, objects) = (self.folder.join("checkpoint"), self.folder.join("objects"));
        rocksdb::checkpoint::Checkpoint::new(&self.store.0)
            .unwrap()
            .create_checkpoint(&checkpoint)
            .unwrap();
        let names = fs::read_dir(&checkpoint)
            .unwrap()
            .map(|it| it.unwrap().file_name().display().to_string());
        let names = BTreeSet::from_iter(names);
        for name in names.iter().filter(|it| !it.ends_with(".sst") || !self.sent.contains(*it)) {
            fs::write(objects.join(name), fs::read(checkpoint.join(name)).unwrap()).unwrap();
        }
        self.sent.difference(&names).for_each(|name| fs::remove_file(objects.join(name)).unwrap());
        self.sent = names;
        fs::remove_dir_all(checkpoint).unwrap();
    }

    /// History costs it nothing here, as if it were a second database that could follow later.
    fn restore(&mut self) -> Arc<dyn Store> {
        let files = self.store.0.live_files().unwrap();
        let history = files.iter().filter(|it| it.column_family_name == "history");
        let history = BTreeSet::from_iter(history.map(|it| it.name.trim_start_matches('/')));
        let (objects, restored) = (self.folder.join("objects"), self.folder.join("restored"));
        fs::create_dir(&restored).unwrap();
        for name in &self.sent {
            let (from, to) = (objects.join(name), restored.join(name));
            match history.contains(&name[..]) {
                true => fs::hard_link(from, to).unwrap(),
                false => fs::copy(from, &to).and_then(|_| fs::File::open(to)?.sync_data()).unwrap(),
            }
        }
        Arc::new(RocksStore::open(&restored))
    }
}
