//! What a replica tells its operator, beyond its health.

use std::sync::LazyLock;

use shell::metrics::{Counter, Gauge, Histogram, Labelled, RealGauge, counter, gauge, histogram};
use stream::MemberId;

use crate::replica::flow_control::levels::Pressure;

/// The levels are exported this often, in sequencer time.
pub const PRESSURES_EVERY_US: u64 = 100_000;

pub static METRICS: LazyLock<Metrics> = LazyLock::new(|| Metrics {
    sync: histogram("sequencer_sync_seconds", "To write entries to the disk and sync them"),
    elections_won: counter("sequencer_elections_won", "Times that it became the leader"),
    sequenced: counter("sequencer_sequenced_bytes", "Of the submissions that it has seen commit"),
    connections: gauge("sequencer_connections", "Members' open connections to this replica"),
    offloading: gauge("sequencer_offloading", "1 while its connections need threads of their own"),
    level: Labelled::new("admission_level", "The share of first tries that is refused", "member"),
    delay: Labelled::new("admission_delay_seconds", "The delay that steers the level", "member"),
    in_stream: Labelled::new("admission_stream_wait_seconds", "Of unread envelopes", "member"),
    at_node: Labelled::new("admission_node_wait_seconds", "Of new work in the node", "member"),
    at_clients: Labelled::new("admission_client_wait_seconds", "Of calls on their way", "member"),
});

pub struct Metrics {
    pub sync: Histogram,
    pub elections_won: Counter,
    pub sequenced: Counter,
    pub connections: Gauge,
    pub offloading: Gauge,
    level: Labelled<RealGauge>,
    delay: Labelled<RealGauge>,
    in_stream: Labelled<RealGauge>,
    at_node: Labelled<RealGauge>,
    at_clients: Labelled<RealGauge>,
}

impl Metrics {
    /// These replace all that were shown before.
    pub fn show_pressures(&self, pressures: &[Pressure]) {
        let families = [&self.level, &self.delay, &self.in_stream, &self.at_node, &self.at_clients];
        families.into_iter().for_each(Labelled::clear);
        for Pressure { level, delay, in_stream, own_waits } in pressures {
            let member = match level.member {
                MemberId::SEQUENCER => "ledger".to_owned(),
                MemberId(number) => number.to_string(),
            };
            self.level.of(&member).set(f64::from(level.shed) / 256.0);
            self.delay.of(&member).set(delay.as_secs_f64());
            self.in_stream.of(&member).set(in_stream.as_secs_f64());
            self.at_node.of(&member).set(own_waits.at_node.as_secs_f64());
            self.at_clients.of(&member).set(own_waits.at_clients.as_secs_f64());
        }
    }
}
