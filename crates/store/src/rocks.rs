//! RocksDB, bounded so that 150 nodes can share a machine.

use std::borrow::Cow;
use std::ops::Range;
use std::path::Path;

use rocksdb::{
    BlockBasedIndexType, BlockBasedOptions, Cache, DB, DBCompressionType, DBRecoveryMode,
    ErrorKind, IteratorMode, LogLevel, Options, ReadOptions, Snapshot, WriteBatch, properties,
};

use crate::{Changes, Read, Rows, Store, StoreError};

/// Indexes and filters count against it too, so memory does not grow with the data.
const CACHE_BYTES: usize = 64 << 20;
/// The larger a write buffer, the slower every write to it and read from it.
const WRITE_BUFFER_BYTES: usize = 16 << 20;

pub struct RocksStore(DB);

impl RocksStore {
    /// Creates the store if there is none.
    pub fn open(directory: &Path) -> Result<Self, StoreError> {
        DB::open(&options(), directory).map(Self).map_err(|error| {
            // RocksDB has no kind of error for a file that it needs and cannot find.
            match StoreError::from(error) {
                StoreError::Unavailable(why) if why.contains("No such file or directory") => {
                    StoreError::Damaged(why)
                }
                error => error,
            }
        })
    }

    /// Closes the store with every write on disk.
    pub fn close_durably(self) -> Result<(), StoreError> {
        Ok(self.0.flush()?)
    }

    /// Looks at a store that another process may have open, as it is at this moment.
    pub fn open_read_only(directory: &Path) -> Result<Self, StoreError> {
        Ok(Self(DB::open_for_read_only(&options(), directory, false)?))
    }
}

fn options() -> Options {
    let mut tables = BlockBasedOptions::default();
    tables.set_block_cache(&Cache::new_hyper_clock_cache(CACHE_BYTES, 0));
    tables.set_bloom_filter(10.0, false);
    tables.set_index_type(BlockBasedIndexType::TwoLevelIndexSearch);
    tables.set_partition_filters(true);
    tables.set_cache_index_and_filter_blocks(true);
    // Every lookup of a new trade id visits each of these files.
    tables.set_pin_l0_filter_and_index_blocks_in_cache(true);
    tables.set_pin_top_level_index_and_filter(true);

    let mut options = Options::default();
    options.create_if_missing(true);
    options.set_block_based_table_factory(&tables);
    options.set_compression_type(DBCompressionType::Lz4);
    options.set_write_buffer_size(WRITE_BUFFER_BYTES);
    options.set_max_write_buffer_number(3);
    // Many keys that are looked up are not in a write buffer, and searching one misses the CPU's
    // cache at every step.
    options.set_memtable_prefix_bloom_ratio(0.01);
    options.set_memtable_whole_key_filtering(true);
    options.set_max_background_jobs(2);
    // Each file spans all keys, so a compaction rewrites the whole level beneath. Make it worth that.
    options.set_level_zero_file_num_compaction_trigger(8);
    // There are few, and for a reader beside the owner they stay readable once compacted away.
    options.set_max_open_files(-1);
    options.set_max_file_opening_threads(1);
    // After a power loss, keep the writes up to the first torn one. The log supplies the rest.
    options.set_wal_recovery_mode(DBRecoveryMode::PointInTime);
    options.set_log_level(LogLevel::Warn);
    options.set_keep_log_file_num(2);
    let others = [
        // Or each of 150 nearly empty stores would reserve a whole write buffer's worth of disk.
        "allow_fallocate=false",
        // Or a write-ahead file that has lost its end would leave a hole before the next one.
        "track_and_verify_wals=true",
    ];
    options.get_options_from_string(others.join(";")).expect("RocksDB has these options")
}

impl Store for RocksStore {
    fn snapshot(&self) -> Box<dyn Read + Send + Sync + '_> {
        Box::new(Moment { snapshot: self.0.snapshot(), fills_cache: true })
    }

    fn uncached_snapshot(&self) -> Box<dyn Read + Send + Sync + '_> {
        Box::new(Moment { snapshot: self.0.snapshot(), fills_cache: false })
    }

    fn sync(&self) -> Result<(), StoreError> {
        Ok(self.0.flush_wal(true)?)
    }

    fn reclaim(&self, keys: Range<Vec<u8>>) {
        self.0.compact_range(Some(keys.start), Some(keys.end));
    }

    fn approximate_bytes(&self) -> u64 {
        let totals = self.0.property_value(properties::AGGREGATED_TABLE_PROPERTIES);
        let totals = totals.ok().flatten().unwrap_or_default();
        let raw = totals.split("; ").filter_map(|total| total.split_once('='));
        let raw = raw.filter(|(name, _)| ["raw key size", "raw value size"].contains(name));
        raw.filter_map(|(_, bytes)| bytes.parse::<u64>().ok()).sum()
    }

    fn write(&self, changes: &Changes) -> Result<(), StoreError> {
        let mut batch = WriteBatch::default();
        for (key, value) in changes {
            match value {
                Some(value) => batch.put(key, value),
                None => batch.delete(key),
            }
        }
        Ok(self.0.write(batch)?)
    }
}

struct Moment<'a> {
    snapshot: Snapshot<'a>,
    fills_cache: bool,
}

impl Read for Moment<'_> {
    fn get(&self, key: &[u8]) -> Result<Option<Cow<'_, [u8]>>, StoreError> {
        Ok(self.snapshot.get(key)?.map(Cow::Owned))
    }

    fn scan(&self, keys: Range<Vec<u8>>) -> Rows<'_> {
        if keys.is_empty() {
            return Box::new(std::iter::empty());
        }
        let mut options = ReadOptions::default();
        options.set_iterate_range(keys);
        options.fill_cache(self.fills_cache);
        let rows = self.snapshot.iterator_opt(IteratorMode::Start, options);
        Box::new(rows.map(|row| Ok(row.map(|(key, value)| (key.into_vec(), value.into_vec()))?)))
    }
}

impl From<rocksdb::Error> for StoreError {
    fn from(error: rocksdb::Error) -> Self {
        match error.kind() {
            ErrorKind::Corruption => Self::Damaged(error.into_string()),
            _ => Self::Unavailable(error.into_string()),
        }
    }
}
