//! An ordered key-value store: RocksDB in production, memory in tests.
