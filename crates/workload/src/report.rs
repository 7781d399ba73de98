//! What a replay leaves behind: its outcomes, its closing balances, its figures and its plots.

mod bursts;
mod counterparty;
mod due;
mod fates;
mod figures;
mod files;
mod footprint;
mod gather;
mod load;
mod plots;
mod profile;
pub mod pulse;
mod recovery;
mod rows;
mod summary;
mod timeline;
mod waits;
mod wave;

use std::collections::BTreeMap;
use std::io::Write;
use std::path::Path;
use std::time::{Instant, SystemTime};

use serde::Serialize;

pub use self::bursts::Burst;
pub use self::counterparty::Counterparty;
pub use self::due::DueTogether;
pub use self::footprint::Footprint;
pub(crate) use self::footprint::Spent;
pub(crate) use self::gather::{Gathered, LentRemarks, Remarks};
pub use self::load::{Member, Second};
pub use self::plots::curves::{Series, draw_wait_against_load};
pub use self::recovery::{Coping, Dependants, Recovery, Restart, TurnedAway};
pub use self::timeline::Bystanders;
pub use self::waits::{Percentiles, Window};
pub use self::wave::Wave;
use crate::audit::{Count, Source};
use crate::check::{Breach, Findings, Read, Violation};
use crate::driver::ReplayError;
use crate::faults::Struck;
use crate::spill::{Bucket, Scratch};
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
    /// The same without the trades that fell due in a burst, or while it drained.
    pub wait_ms_outside_bursts: Percentiles,
    /// Over the trades that committed. It flatters a ledger that aborts.
    pub committed_wait_ms: Percentiles,
    pub wait_ms_by_class: Classes,
    /// Over the trades that are not fundable from the start, and that receipts are sure to fund.
    pub wait_ms_after_receipts: Percentiles,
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
    /// Fundable trades that were left to expire. Overload alone must never do that to one with a deadline.
    pub fundable_expired: usize,
    /// Those of them that the driver itself sent too late.
    pub fundable_expired_sent_late: usize,
    /// Of the trades offered, at least once. They may have committed since.
    pub turned_away_share: Option<f64>,
    pub hot: Option<Hot>,
    pub bursts: Vec<Burst>,
    pub due: Option<DueTogether>,
    pub counterparty: Option<Counterparty>,
    pub wave: Option<Wave>,
    pub down: Option<Down>,
    /// Of all nodes and per trade *offered*, from the start of the clock until the last answer.
    pub cpu_ms_per_trade: Option<f64>,
    pub cpu_ms_per_committed_trade: Option<f64>,
    pub cpu_ms_per_trade_by_role: BTreeMap<&'static str, f64>,
    /// Per trade offered, over the same time.
    pub sequenced_bytes_per_trade: Option<f64>,
    /// Of the members that the driver gave more than the default. `None` on somebody else's cluster.
    pub quotas: Option<BTreeMap<String, cluster::Quota>>,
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
    pub coping: Option<Coping>,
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

/// The members that were down throughout.
#[derive(Clone, Debug, Serialize)]
pub struct Down {
    pub participants: Vec<String>,
    /// The waits of the fundable trades that have no party there.
    pub others_wait_ms: Percentiles,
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
    pub processes: usize,
    /// How far another process's clock was off by the end. The waits may be wrong by as much.
    pub clock_skew_ms: f64,
    /// Of all processes, sealing included.
    pub cpu_ms_per_trade: Option<f64>,
    /// How long after they were due the sends began. This is part of every wait.
    pub late_ms: Percentiles,
    pub reads_checked: usize,
    pub canaries_searched: usize,
    /// From the end of the last call until the report: closing, checking, searching and writing.
    pub judging_s: f64,
    /// Of the largest process, checking included.
    pub rss_mib_max: u64,
    /// The most that the scratch files of all processes held at once.
    pub scratch_bytes_per_trade: Option<f64>,
}

/// What the timed part cost. `None` for what could not be measured.
#[derive(Default)]
pub(crate) struct Costs {
    pub nodes_cpu_ms: Option<u64>,
    pub sequenced_bytes: Option<u64>,
    pub quotas: Option<BTreeMap<String, cluster::Quota>>,
    /// By place.
    pub left_bytes: Option<BTreeMap<String, i64>>,
    pub rss_kib_max: Vec<(String, u64)>,
    pub nodes: Vec<Spent>,
}

/// How one of the driver's other processes fared.
#[derive(Clone, Copy)]
pub(crate) struct Assisted {
    pub clock_skew_us: i64,
    pub rss_kib_max: u64,
}

/// What the driver measured beside the record.
pub(crate) struct Timed {
    pub setup_s: f64,
    /// Zero on the trace's clock, on the record's.
    pub start_us: u64,
    pub ended_at: Instant,
    /// And on this machine's wall clock.
    pub started_at: SystemTime,
    /// Of all of its processes.
    pub driver_cpu_ms: Option<u64>,
    /// The driver's other processes.
    pub assistants: Vec<Assisted>,
    pub costs: Costs,
    /// One for each of the trace's, in its order.
    pub faults: Vec<Struck>,
}

impl Timed {
    fn trace_time_ms(&self, record_time_us: u64) -> f64 {
        (record_time_us as f64 - self.start_us as f64) / 1e3
    }
}

/// All that there is to report on.
pub(crate) struct Run<'a> {
    pub seed: Option<u64>,
    pub trace: &'a Trace,
    pub scratch: &'a Scratch,
    pub timed: &'a Timed,
    pub gathered: Gathered,
    pub findings: Findings,
    /// What kept the books from being closed.
    pub failures: Vec<String>,
    pub canaries_searched: usize,
    pub audit: BTreeMap<Source, Count>,
}

impl Run<'_> {
    /// The report comes last, so that a folder which has one is complete.
    pub fn write(&self, dir: &Path) -> Result<Report, ReplayError> {
        let (mut report, timeline) = (figures::report(self), &self.gathered.timeline);
        let closing = self.gathered.closing.values().flat_map(Bucket::<Read>::iter);
        files::write(&dir.join("balances.jsonl"), |out| {
            files::balances(&self.trace.world, closing, out)
        })?;
        files::write(&dir.join(pulse::PULSE_FILE), |out| {
            pulse::write(timeline, self.timed.started_at, out)
        })?;
        plots::write(timeline, &report, &self.trace.faults, &dir.join("plots"))?;
        self.scratch.check().map_err(ReplayError::scratch)?;

        let driver = &mut report.driver;
        let others_kib = self.timed.assistants.iter().map(|assistant| assistant.rss_kib_max);
        driver.rss_mib_max =
            others_kib.fold(crate::driver::own_usage().rss_kib_max, u64::max).div_ceil(1024);
        driver.judging_s = self.timed.ended_at.elapsed().as_secs_f64();
        driver.scratch_bytes_per_trade =
            rows::ratio(self.scratch.on_disk_bytes_max() as f64, report.trades.offered);
        files::write(&dir.join("report.json"), |out| {
            serde_json::to_writer_pretty(&mut *out, &report)?;
            writeln!(out)
        })?;
        Ok(report)
    }
}
