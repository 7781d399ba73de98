//! What a replay leaves behind: its outcomes, its closing balances, its figures and its plots.

mod fates;
mod figures;
mod files;
mod footprint;
mod load;
mod plots;
pub mod pulse;
mod recovery;
mod rows;
mod summary;
mod timeline;
mod waits;

use std::collections::BTreeMap;
use std::io::Write;
use std::path::Path;
use std::sync::OnceLock;
use std::time::{Instant, SystemTime};

use ledger::Code;
use serde::Serialize;
use smol_str::SmolStr;

pub(crate) use self::fates::{Fates, Status};
pub use self::footprint::Footprint;
pub(crate) use self::footprint::Spent;
pub use self::load::{Burst, Member, Second};
pub use self::plots::curves::{Series, draw_wait_against_load};
pub use self::recovery::{Dependants, Recovery, Restart, TurnedAway};
use self::rows::Row;
pub use self::timeline::Bystanders;
use self::timeline::Timeline;
pub use self::waits::{Percentiles, Window};
use crate::audit::{Count, Source};
use crate::check::{Breach, Findings, Record, Violation};
use crate::driver::ReplayError;
use crate::faults::Struck;
use crate::trace::Trace;

/// `report.json`. A figure that is infinite, or that could not be measured, is `null`.
#[derive(Clone, Debug, Serialize)]
pub struct Report {
    /// Of a generated trace.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub seed: Option<u64>,
    /// From the start of the clock until the last trade was due, and at least 1.
    pub seconds: f64,
    pub setup_s: f64,
    pub trades: Counts,
    /// Over all fundable trades, those that never committed included. The benchmark's number.
    pub wait_ms: Percentiles,
    /// Over the trades that committed. It flatters a ledger that aborts.
    pub committed_wait_ms: Percentiles,
    pub wait_ms_by_class: Classes,
    pub worst_window: Window,
    /// Of the unpayable trades that were not refused, until their submitters knew.
    pub unfundable_abort_wait_ms: Percentiles,
    /// While trades were falling due.
    pub longest_commit_gap_ms: Option<f64>,
    pub fundable_within_1s_share: Option<f64>,
    /// Trades that all of their parties showed committed within a second.
    pub goodput_per_s: f64,
    pub committed_per_s: f64,
    pub aborts_by_reason: BTreeMap<&'static str, usize>,
    pub refusals_by_reason: BTreeMap<&'static str, usize>,
    /// Of the trades offered, at least once. They may have committed since.
    pub turned_away_share: Option<f64>,
    pub hot: Option<Hot>,
    pub bursts: Vec<Burst>,
    /// Of all nodes and per trade *offered*, from the start of the clock until the last answer.
    pub cpu_ms_per_trade: Option<f64>,
    pub cpu_ms_per_committed_trade: Option<f64>,
    pub cpu_ms_per_trade_by_role: BTreeMap<&'static str, f64>,
    /// Per trade offered, over the same time.
    pub sequenced_bytes_per_trade: Option<f64>,
    /// By all nodes and per trade offered, from the start of the clock until the books were closed.
    pub disk_written_bytes_per_trade: Option<f64>,
    pub disk_written_bytes_per_trade_by_role: BTreeMap<&'static str, f64>,
    /// How much the nodes' disks and the object store grew over the same time.
    pub disk_left_bytes_per_trade: Option<f64>,
    /// By role on one machine, and by machine on several.
    pub disk_left_bytes_per_trade_by_place: BTreeMap<String, f64>,
    /// Set-up included.
    pub rss_mib_max: BTreeMap<String, u64>,
    pub driver: Driver,
    pub faults: Vec<Impact>,
    /// Where canaries were searched for.
    pub audit: BTreeMap<Source, Count>,
    /// The first few of each kind.
    pub violations: Vec<Violation>,
    pub violation_counts: BTreeMap<Breach, u64>,
    pub nodes: BTreeMap<String, Footprint>,
    /// By the participant that hosts the submitter.
    pub members: BTreeMap<String, Member>,
    pub by_second: Vec<Second>,
}

/// A fault, and what it did to the trades.
#[derive(Clone, Debug, Serialize)]
pub struct Impact {
    #[serde(flatten)]
    pub struck: Struck,
    /// Of the gaps that overlap the fault or the recovery from it.
    pub longest_commit_gap_ms: Option<f64>,
    pub recovery: Recovery,
    /// This and the rest only for a fault on a participant, or on one of its replicas.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub bystanders: Option<Bystanders>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub bystanders_before: Option<Bystanders>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub dependants: Option<Dependants>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub restart: Option<Restart>,
}

/// A retried trade counts once.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Counts {
    pub offered: usize,
    pub fundable: usize,
    pub committed: usize,
    pub aborted: usize,
    pub refused: usize,
    pub unknown: usize,
}

/// Of fundable trades.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Classes {
    pub hot: Percentiles,
    pub not_hot: Percentiles,
    pub blind: Percentiles,
    /// Eight or more.
    pub eight_party: Percentiles,
}

/// The holding that most legs debit.
#[derive(Clone, Debug, Serialize)]
pub struct Hot {
    pub owner: String,
    pub instrument: String,
    /// Of the fundable trades that debit it.
    pub abort_share: Option<f64>,
}

/// Says whether the run measured the ledger or the driver, and how much was checked.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Driver {
    /// Sealing included.
    pub cpu_ms_per_trade: Option<f64>,
    /// How long after they were due the sends began. This is part of every wait.
    pub late_ms: Percentiles,
    pub reads_checked: usize,
    pub canaries_searched: usize,
    /// From the end of the last call until the report: closing, checking, searching and writing.
    pub judging_s: f64,
    /// Checking included.
    pub rss_mib_max: u64,
}

/// What the timed part cost. `None` for what could not be measured.
pub(crate) struct Costs {
    pub nodes_cpu_ms: Option<u64>,
    pub driver_cpu_ms: Option<u64>,
    pub sequenced_bytes: Option<u64>,
    /// By place.
    pub left_bytes: Option<BTreeMap<String, i64>>,
    pub rss_kib_max: Vec<(String, u64)>,
    pub nodes: Vec<Spent>,
}

/// What the driver measured beside the record.
pub(crate) struct Timed {
    pub setup_s: f64,
    /// Zero on the trace's clock, on the record's.
    pub start_us: u64,
    pub ended_at: Instant,
    /// And on this machine's wall clock.
    pub started_at: SystemTime,
    pub late_ms: Vec<f32>,
    pub costs: Costs,
    /// One for each of the trace's, in its order.
    pub faults: Vec<Struck>,
}

/// All that there is to report on. The record's trades begin with the trace's.
pub(crate) struct Run<'a> {
    pub seed: Option<u64>,
    pub trace: &'a Trace,
    /// The ids of the trace's file, if the ledger knew its trades by others.
    pub own_ids: Option<&'a [SmolStr]>,
    pub record: &'a Record<'a>,
    pub reasons: &'a [OnceLock<Code>],
    pub timed: Timed,
    pub findings: Findings,
    /// What kept the books from being closed.
    pub failures: Vec<String>,
    pub canaries_searched: usize,
    pub audit: BTreeMap<Source, Count>,
}

impl Run<'_> {
    /// The report comes last, so that a folder which has one is complete.
    pub fn write(&self, fates: &Fates, dir: &Path) -> Result<Report, ReplayError> {
        let (outcomes, report) = rayon::join(
            || files::write(&dir.join("outcomes.jsonl"), |out| files::outcomes(self, fates, out)),
            || {
                let hot = rows::hottest(self.trace);
                let rows = Row::all(self, fates, hot);
                let timeline = Timeline::new(self.trace, &rows);
                let report = figures::report(self, &timeline, hot);
                files::write(&dir.join("balances.jsonl"), |out| files::balances(self, out))?;
                files::write(&dir.join(pulse::PULSE_FILE), |out| {
                    pulse::write(&timeline, self.timed.started_at, out)
                })?;
                plots::write(&timeline, &report, &self.trace.faults, &dir.join("plots"))?;
                Ok(report)
            },
        );
        let mut report = outcomes.and(report)?;
        report.driver.judging_s = self.timed.ended_at.elapsed().as_secs_f64();
        report.driver.rss_mib_max = crate::driver::own_usage().rss_kib_max.div_ceil(1024);
        files::write(&dir.join("report.json"), |out| {
            serde_json::to_writer_pretty(&mut *out, &report)?;
            writeln!(out)
        })?;
        Ok(report)
    }

    fn trace_time_ms(&self, record_time_us: u64) -> f64 {
        (record_time_us as f64 - self.timed.start_us as f64) / 1e3
    }

    fn reason(&self, trade: usize, status: Status) -> Option<&'static str> {
        let code = self.reasons[trade].get().copied().unwrap_or(Code::Unavailable);
        (status != Status::Committed).then(|| code.as_str())
    }
}
