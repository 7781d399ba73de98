//! What a replay leaves behind: its outcomes, its closing balances, its figures and its plots.

mod fates;
mod figures;
mod files;
mod plots;
mod rows;
mod timeline;
mod waits;

use std::collections::BTreeMap;
use std::fmt;
use std::io::Write;
use std::path::Path;
use std::sync::OnceLock;

use ledger::Code;
use serde::Serialize;
use smol_str::SmolStr;

pub(crate) use self::fates::{Fates, Status};
use self::rows::Row;
pub use self::timeline::Bystanders;
use self::timeline::Timeline;
pub use self::waits::{Percentiles, Window};
use crate::audit::{self, Count, Source};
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
    pub hot: Option<Hot>,
    /// Of all nodes and per trade *offered*, from the start of the clock until the last answer.
    pub cpu_ms_per_trade: Option<f64>,
    pub cpu_ms_per_committed_trade: Option<f64>,
    /// Per trade offered, over the same time.
    pub sequenced_bytes_per_trade: Option<f64>,
    /// Set-up included.
    pub rss_mib_max: BTreeMap<String, u64>,
    pub driver: Driver,
    pub faults: Vec<Impact>,
    /// Where canaries were searched for.
    pub audit: BTreeMap<Source, Count>,
    /// The first few of each kind.
    pub violations: Vec<Violation>,
    pub violation_counts: BTreeMap<Breach, u64>,
}

/// A fault, and what it did to the trades.
#[derive(Clone, Debug, Serialize)]
pub struct Impact {
    #[serde(flatten)]
    pub struck: Struck,
    /// Of the gaps that overlap the fault or the recovery from it.
    pub longest_commit_gap_ms: Option<f64>,
    /// Only for a fault on a participant, or on one of its replicas.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub bystanders: Option<Bystanders>,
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
}

/// What the timed part cost. `None` for what is on other machines.
pub(crate) struct Costs {
    pub nodes_cpu_ms: Option<u64>,
    pub driver_cpu_ms: Option<u64>,
    pub sequenced_bytes: Option<u64>,
    pub rss_kib_max: Vec<(String, u64)>,
}

/// What the driver measured beside the record.
pub(crate) struct Timed {
    pub setup_s: f64,
    /// Zero on the trace's clock, on the record's.
    pub start_us: u64,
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
        let hot = rows::hottest(self.trace);
        let rows = Row::all(self, fates, hot);
        let timeline = Timeline::new(self.trace, &rows);
        let report = figures::report(self, &timeline, hot);
        files::write(&dir.join("outcomes.jsonl"), |out| files::outcomes(self, fates, out))?;
        files::write(&dir.join("balances.jsonl"), |out| files::balances(self, out))?;
        plots::write(&timeline, &report, &self.trace.faults, &dir.join("plots"))?;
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

/// A summary for people. Scripts read its last line, whose form never changes.
impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Counts { offered, fundable, committed, aborted, refused, unknown } = self.trades;
        writeln!(
            f,
            "{offered} trades in {:.0} s, {fundable} of them fundable: {committed} committed, \
             {aborted} aborted, {refused} refused, {unknown} unknown",
            self.seconds
        )?;
        for (reason, count) in self.aborts_by_reason.iter().chain(&self.refusals_by_reason) {
            writeln!(f, "  {count} {reason}")?;
        }
        for (name, waits) in [("fundable", self.wait_ms), ("committed", self.committed_wait_ms)] {
            let Percentiles { p50, p99, p999, max, .. } = waits;
            writeln!(
                f,
                "waits of {name} trades: p50 {p50:.1}, p99 {p99:.1}, p99.9 {p999:.1}, max {max:.1} ms"
            )?;
        }
        if let (Some(cpu_ms), Some(bytes)) = (self.cpu_ms_per_trade, self.sequenced_bytes_per_trade)
        {
            writeln!(f, "per trade offered: {cpu_ms:.2} ms of CPU, {bytes:.0} bytes sequenced")?;
        }
        for fault in &self.faults {
            let Struck { action, node, at_ms, ready_after_ms, .. } = &fault.struck;
            let after_ms = ready_after_ms.unwrap_or(f64::INFINITY);
            writeln!(f, "{action} {node} at {at_ms:.0} ms: ready {after_ms:.0} ms after its end")?;
        }
        if self.audit.contains_key(&Source::Health) {
            f.write_str(&audit::describe(&self.audit))?;
        }
        if self.violations.is_empty() {
            writeln!(f, "every guarantee held")?;
        }
        self.violations.iter().try_for_each(|violation| writeln!(f, "BROKEN {violation}"))?;
        write!(f, "goodput {:.0}/s, p99 {:.1} ms", self.goodput_per_s, self.wait_ms.p99)
    }
}
