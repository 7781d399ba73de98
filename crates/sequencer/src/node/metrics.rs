//! What a replica tells its operator, beyond its health.

use std::sync::LazyLock;

use shell::metrics::{Counter, Gauge, Histogram, counter, gauge, histogram};

pub static METRICS: LazyLock<Metrics> = LazyLock::new(|| Metrics {
    sync: histogram("sequencer_sync_seconds", "To write entries to the disk and sync them"),
    elections_won: counter("sequencer_elections_won", "Times that it became the leader"),
    sequenced: counter("sequencer_sequenced_bytes", "Of the submissions that it has seen commit"),
    connections: gauge("sequencer_connections", "Members' open connections to this replica"),
    offloading: gauge("sequencer_offloading", "1 while its connections need threads of their own"),
});

pub struct Metrics {
    pub sync: Histogram,
    pub elections_won: Counter,
    pub sequenced: Counter,
    pub connections: Gauge,
    pub offloading: Gauge,
}
