//! What the server tells its operator, beyond its health.

use std::sync::LazyLock;

use shell::metrics::{Counter, Histogram, counter, histogram};

pub static METRICS: LazyLock<Metrics> = LazyLock::new(|| Metrics {
    put: histogram("objects_put_seconds", "To write an object and sync it"),
    put_bytes: counter("objects_put_bytes", "Of the objects that were stored"),
    got_bytes: counter("objects_got_bytes", "Of the objects that were read"),
    failures: counter("objects_failures", "Calls that failed on its disk"),
});

pub struct Metrics {
    pub put: Histogram,
    pub put_bytes: Counter,
    pub got_bytes: Counter,
    pub failures: Counter,
}
