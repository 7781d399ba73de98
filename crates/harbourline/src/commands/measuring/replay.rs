//! `harbourline replay`: runs a trace against real nodes, and judges what their clients saw.

use std::net::SocketAddr;
use std::num::NonZero;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use workload::driver::{self, Assistants, ReplayError, Sites, Venue};
use workload::spill::Scratch;
use workload::trace::Trace;

use crate::failure::Failure;
use crate::output::Output;

/// As against 1, which says that a guarantee broke.
pub const COULD_NOT_RUN: u8 = 2;
const SEQUENCERS: usize = 3;
/// The driver shares its machine with the nodes, and idle threads cost them time too.
const MAX_THREADS: usize = 16;

#[derive(clap::Args)]
pub struct Arguments {
    /// JSON Lines, which may be gzipped
    trace: PathBuf,
    /// Where to leave the nodes, outcomes.jsonl, balances.jsonl and report.json
    #[arg(long)]
    dir: PathBuf,
    #[command(flatten)]
    setting: Setting,
}

/// The options that `replay` and `bench` share.
#[derive(clap::Args)]
pub struct Setting {
    /// Use the running cluster that this cluster.toml describes, rather than a new one
    #[arg(long, value_name = "FILE")]
    cluster: Option<PathBuf>,
    /// Sequencer replicas of the new cluster: from 3 to 6
    #[arg(long, default_value_t = SEQUENCERS, conflicts_with = "cluster")]
    sequencers: usize,
    /// Lay the new cluster's nodes out in this many sites, with a delay between them
    #[arg(long, value_name = "COUNT", conflicts_with = "cluster")]
    sites: Option<NonZero<u8>>,
    /// The round trip between two sites
    #[arg(long, default_value_t = 20, value_name = "MS", requires = "sites")]
    round_trip_ms: u16,
    /// Have the new cluster's participants prune history that is older than this [default: a week]
    #[arg(long, value_name = "SECONDS", conflicts_with = "cluster")]
    history: Option<NonZero<u32>>,
    /// Also search memory, traffic, backups, health checks and errors for canaries. This is slower
    #[arg(long)]
    audit: bool,
    /// Write outcomes.jsonl.gz instead of outcomes.jsonl, at an eighth of the size
    #[arg(long)]
    gzip_outcomes: bool,
    /// Share the work among this many processes: this one, which judges, and others with --join
    #[arg(long, value_name = "COUNT", requires = "listen", conflicts_with = "audit")]
    drivers: Option<NonZero<u8>>,
    /// Where those others reach this one. Only they should be able to
    #[arg(long, value_name = "ADDRESS", requires = "drivers")]
    listen: Option<SocketAddr>,
    /// Do a share of the work for the driver that listens there, with the same trace
    #[arg(long, value_name = "ADDRESS", requires = "cluster", conflicts_with_all = ["drivers", "audit", "gzip_outcomes"])]
    join: Option<String>,
}

pub fn run(arguments: Arguments, output: Output) -> Result<ExitCode, Failure> {
    let Arguments { trace, dir, setting } = arguments;
    let scratch = Scratch::in_folder(&dir);
    replay(Trace::load(&trace, &scratch)?, None, (dir, scratch), setting, output)
}

/// `seed` is only noted in the report.
pub fn replay(
    trace: Trace,
    seed: Option<u64>,
    (dir, scratch): (PathBuf, Scratch),
    setting: Setting,
    output: Output,
) -> Result<ExitCode, Failure> {
    let Setting {
        cluster,
        sequencers,
        sites,
        round_trip_ms,
        history,
        audit,
        gzip_outcomes,
        drivers,
        listen,
        join,
    } = setting;
    let assistants = drivers
        .zip(listen)
        .map(|(drivers, listen)| Assistants { count: usize::from(drivers.get()) - 1, listen });
    let replay = || {
        let venue = match cluster {
            Some(file) => Venue::Running { file },
            None => Venue::Own {
                binary: crate::process::this_binary()?,
                sequencers,
                history_seconds: history,
                sites: sites.map(|count| Sites {
                    count,
                    round_trip: Duration::from_millis(round_trip_ms.into()),
                }),
            },
        };
        let threads = std::thread::available_parallelism().map_or(1, usize::from).min(MAX_THREADS);
        let mut runtime = tokio::runtime::Builder::new_multi_thread();
        let runtime = runtime.worker_threads(threads).enable_all().build();
        let runtime = runtime.map_err(Failure::no_runtime)?;
        let report = runtime.block_on(unless_interrupted(async {
            if let (Some(leader), Venue::Running { file }) = (&join, &venue) {
                driver::assist(trace, leader, file, scratch).await?;
                return Ok(None);
            }
            let replayed = driver::replay(trace, dir, venue, audit, assistants, scratch).await?;
            let judging = tokio::task::spawn_blocking(move || replayed.judge(seed, gzip_outcomes));
            Ok(Some(judging.await.expect("the checker does not panic")?))
        }));
        // After Ctrl-C, the checker is not waited for.
        runtime.shutdown_background();
        let Some(report) = report? else {
            output.print(
                "this share is done, and the driver that it joined has the verdict",
                serde_json::json!({"joined": join}),
            )?;
            return Ok(ExitCode::SUCCESS);
        };

        let json = serde_json::to_value(&report).expect("a report is plain data");
        output.print(&report, json)?;
        Ok(if report.violations.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
    };
    replay().map_err(|failure: Failure| failure.exit_code(COULD_NOT_RUN))
}

/// Drops `work` at a signal, rather than dying of it, so that it can put things back as they were.
async fn unless_interrupted<T>(
    work: impl Future<Output = Result<T, Failure>>,
) -> Result<T, Failure> {
    let told_to_stop = cluster::stop_signal()?;
    tokio::select! {
        result = work => return result,
        () = told_to_stop => {}
    }
    Err(Failure::new("INTERRUPTED", "The replay was stopped before its end. Run it again.")
        .retryable(true))
}

impl From<ReplayError> for Failure {
    fn from(ReplayError { code, message, retryable }: ReplayError) -> Self {
        Self::new(code, message).retryable(retryable).exit_code(COULD_NOT_RUN)
    }
}
