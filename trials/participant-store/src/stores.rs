//! The three stores behind one interface, each with about 128 MiB for cache and write buffers.

use std::path::Path;

use anyhow::{Result, bail};
use redb::{ReadableDatabase, ReadableTable};

const CACHE_BYTES: usize = 64 << 20;
const WRITE_BUFFER_BYTES: usize = 16 << 20;

/// Keys with their new values; `None` deletes.
pub type Writes = Vec<(Vec<u8>, Option<Vec<u8>>)>;

pub trait Store {
    fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>>;
    /// Visits the keys in `from..to` until `visit` returns false.
    fn scan(&self, from: &[u8], to: &[u8], visit: &mut dyn FnMut(&[u8]) -> bool) -> Result<()>;
    /// Atomic, and not synced.
    fn write(&self, writes: Writes) -> Result<()>;
    fn sync(&self) -> Result<()>;
}

pub fn open(candidate: &str, dir: &Path) -> Result<Box<dyn Store>> {
    Ok(match candidate {
        "rocksdb" | "rocksdb-no-cursor" => {
            let mut table = rocksdb::BlockBasedOptions::default();
            table.set_block_cache(&rocksdb::Cache::new_lru_cache(CACHE_BYTES));
            table.set_bloom_filter(10.0, false);
            let mut options = rocksdb::Options::default();
            options.create_if_missing(true);
            options.set_block_based_table_factory(&table);
            options.set_compression_type(rocksdb::DBCompressionType::Lz4);
            options.set_write_buffer_size(WRITE_BUFFER_BYTES);
            options.set_max_write_buffer_number(4);
            options.set_max_background_jobs(2);
            Box::new(rocksdb::DB::open(&options, dir)?)
        }
        "redb" => {
            let mut builder = redb::Database::builder();
            builder.set_cache_size(CACHE_BYTES + 4 * WRITE_BUFFER_BYTES);
            Box::new(builder.create(dir.join("redb"))?)
        }
        "fjall" => {
            let database = fjall::Database::builder(dir)
                .cache_size(CACHE_BYTES as u64)
                .max_journaling_size(64 << 20)
                .worker_threads(2)
                .open()?;
            let keyspace = database.keyspace("state", || {
                let lz4 = fjall::config::CompressionPolicy::all(fjall::CompressionType::Lz4);
                fjall::KeyspaceCreateOptions::default()
                    .max_memtable_size(WRITE_BUFFER_BYTES as u64)
                    .data_block_compression_policy(lz4)
            })?;
            Box::new(Fjall { keyspace, database })
        }
        _ => bail!("unknown store {candidate}"),
    })
}

impl Store for rocksdb::DB {
    fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>> {
        Ok(rocksdb::DB::get(self, key)?)
    }

    fn scan(&self, from: &[u8], to: &[u8], visit: &mut dyn FnMut(&[u8]) -> bool) -> Result<()> {
        let mut options = rocksdb::ReadOptions::default();
        options.set_iterate_upper_bound(to);
        let mut iterator = self.raw_iterator_opt(options);
        iterator.seek(from);
        while iterator.key().is_some_and(&mut *visit) {
            iterator.next();
        }
        Ok(iterator.status()?)
    }

    fn write(&self, writes: Writes) -> Result<()> {
        let mut batch = rocksdb::WriteBatch::default();
        for (key, value) in writes {
            match value {
                Some(value) => batch.put(key, value),
                None => batch.delete(key),
            }
        }
        Ok(rocksdb::DB::write(self, batch)?)
    }

    fn sync(&self) -> Result<()> {
        Ok(self.flush_wal(true)?)
    }
}

const TABLE: redb::TableDefinition<&[u8], &[u8]> = redb::TableDefinition::new("state");

impl Store for redb::Database {
    fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>> {
        Ok(self.begin_read()?.open_table(TABLE)?.get(key)?.map(|value| value.value().to_vec()))
    }

    fn scan(&self, from: &[u8], to: &[u8], visit: &mut dyn FnMut(&[u8]) -> bool) -> Result<()> {
        for pair in self.begin_read()?.open_table(TABLE)?.range(from..to)? {
            if !visit(pair?.0.value()) {
                break;
            }
        }
        Ok(())
    }

    fn write(&self, writes: Writes) -> Result<()> {
        let mut transaction = self.begin_write()?;
        transaction.set_durability(redb::Durability::None)?;
        let mut table = transaction.open_table(TABLE)?;
        for (key, value) in writes {
            match value {
                Some(value) => table.insert(&key[..], &value[..])?,
                None => table.remove(&key[..])?,
            };
        }
        drop(table);
        Ok(transaction.commit()?)
    }

    fn sync(&self) -> Result<()> {
        let mut transaction = self.begin_write()?;
        transaction.set_quick_repair(true);
        Ok(transaction.commit()?)
    }
}

struct Fjall {
    keyspace: fjall::Keyspace,
    database: fjall::Database,
}

impl Store for Fjall {
    fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>> {
        Ok(self.keyspace.get(key)?.map(|value| value.to_vec()))
    }

    fn scan(&self, from: &[u8], to: &[u8], visit: &mut dyn FnMut(&[u8]) -> bool) -> Result<()> {
        for pair in self.keyspace.range(from..to) {
            if !visit(&pair.key()?) {
                break;
            }
        }
        Ok(())
    }

    fn write(&self, writes: Writes) -> Result<()> {
        let mut batch = self.database.batch();
        for (key, value) in writes {
            match value {
                Some(value) => batch.insert(&self.keyspace, key, value),
                None => batch.remove(&self.keyspace, key),
            }
        }
        Ok(batch.commit()?)
    }

    fn sync(&self) -> Result<()> {
        Ok(self.database.persist(fjall::PersistMode::SyncData)?)
    }
}
