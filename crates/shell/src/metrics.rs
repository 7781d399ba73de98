//! What a node counts, for `GET /metrics`. A process is one node, so it has one registry.
//!
//! Whoever reaches the port can read all of it. So **no name or label may hold a party, an
//! instrument, a trade's id, an amount or a memo**: only fixed codes, and the names of members.
//!
//! Only shells count. Each keeps its metrics in a `static LazyLock`, which it forces as it starts,
//! so that a count is exported while it is still zero. docs/operate/monitor.md lists them all.

use std::sync::atomic::AtomicU64;
use std::sync::{LazyLock, Mutex, MutexGuard};

use prometheus_client::encoding::prometheus_text;
use prometheus_client::metrics::counter::ConstCounter;
pub use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::ConstGauge;
pub use prometheus_client::metrics::gauge::Gauge;
pub use prometheus_client::metrics::histogram::Histogram;
use prometheus_client::registry::{Metric, Registry};

use crate::{Alarm, Health};

pub type RealGauge = Gauge<f64, AtomicU64>;

const PREFIX: &str = "harbourline";
/// From a fast disk's sync to several decision timeouts.
const BUCKETS_S: [f64; 14] =
    [0.0005, 0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1.0, 2.0, 5.0, 10.0];

static REGISTRY: LazyLock<Mutex<Registry>> = LazyLock::new(|| Registry::with_prefix(PREFIX).into());

fn registry() -> MutexGuard<'static, Registry> {
    REGISTRY.lock().expect("a panic ends the process")
}

/// `name` goes without its prefix and a counter's `_total`, and `help` without its full stop.
fn register<M: Metric + Clone>(name: &str, help: &str, metric: M) -> M {
    registry().register(name, help, metric.clone());
    metric
}

pub fn counter(name: &str, help: &str) -> Counter {
    register(name, help, Counter::default())
}

pub fn gauge(name: &str, help: &str) -> Gauge {
    register(name, help, Gauge::default())
}

/// Of durations, in seconds.
pub fn histogram(name: &str, help: &str) -> Histogram {
    register(name, help, Histogram::new(BUCKETS_S))
}

/// A counter or a gauge for each value of one label.
pub struct Labelled<M> {
    label: &'static str,
    family: Family<[(&'static str, String); 1], M>,
}

impl<M: Clone + Default> Labelled<M>
where
    Family<[(&'static str, String); 1], M>: Metric,
{
    pub fn new(name: &str, help: &str, label: &'static str) -> Self {
        Self { label, family: register(name, help, Family::default()) }
    }

    /// It allocates, so a path that every trade takes keeps the result.
    pub fn of(&self, value: &str) -> M {
        self.family.get_or_create_owned(&[(self.label, value.to_owned())])
    }

    pub fn clear(&self) {
        self.family.clear();
    }
}

/// All that the process has counted, and what its health says, in Prometheus's text format.
pub(crate) fn render(health: &Health) -> String {
    let mut text = String::new();
    for registry in [&of_health(health), &*registry()] {
        prometheus_text::encode(&mut text, registry).expect("a string takes any write");
    }
    text
}

fn of_health(health: &Health) -> Registry {
    let mut registry = Registry::with_prefix(PREFIX);
    let mut gauge = |name, help, value: Option<u64>, per_unit: f64| {
        if let Some(value) = value {
            registry.register(name, help, ConstGauge::new(value as f64 / per_unit));
        }
    };
    let Health { usage, disk, .. } = health;
    gauge("ready", "Whether the node can do its work", Some(health.ready.into()), 1.0);
    gauge("leader", "Whether it leads the sequencer", Some(health.leader.into()), 1.0);
    let offset = Some(health.offset).filter(|offset| *offset > 0);
    gauge("offset_seconds", "How far it has read the log, in sequencer time", offset, 1e6);
    gauge("lag_seconds", "How far it is behind the leader's log", health.lag_ms, 1e3);
    gauge("in_flight", "Requests that it has read, and that are undecided", health.in_flight, 1.0);
    gauge("backup_age_seconds", "Since its backup was last up to date", health.backup_age_ms, 1e3);
    gauge("disk_free_bytes", "Left on its data disk", disk.map(|it| it.free_bytes), 1.0);
    gauge("disk_size_bytes", "Of its data disk", disk.map(|it| it.size_bytes), 1.0);
    gauge("memory_bytes", "Resident memory", usage.map(|it| it.rss_kib << 10), 1.0);
    if let Some(usage) = usage {
        let seconds = ConstCounter::new(usage.cpu_ms as f64 / 1e3);
        registry.register("cpu_seconds", "User and system time", seconds);
    }
    let alarms = Family::<_, Gauge>::default();
    for code in Alarm::ALL.map(Alarm::code) {
        alarms.get_or_create(&[("code", code)]).set(health.alarms.contains_key(code).into());
    }
    registry.register("alarm", "Whether this alarm is raised. /healthz says more", alarms);
    registry
}
