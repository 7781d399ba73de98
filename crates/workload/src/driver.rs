//! The driver: replays a trace against real nodes, as an ordinary client of their public API.
//!
//! It sets up the trace's world, sends each trade when it is due, does the faults, closes the books,
//! and hands all that it sent and saw to the checker. It judges nothing itself.
//!
//! Its own delays count against the ledger and never for it: a wait runs from when the trade was
//! due, not sent, to when the driver had read the last party's update.

mod close;
mod context;
mod earlier;
mod error;
mod follow;
mod meters;
pub mod names;
mod opening;
mod pile;
mod play;
mod progress;
mod reads;
mod send;
mod setup;
pub(crate) mod testbed;
mod usage;

use std::fs;
use std::num::NonZero;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use cluster::Cluster;
use ledger::Offset;
use smol_str::SmolStr;
use tokio_util::task::AbortOnDropHandle;

use self::context::{Context, Host, persist};
use self::earlier::Earlier;
pub use self::error::ReplayError;
use self::follow::Followers;
use self::meters::{Disks, Meters};
use self::play::Start;
use self::testbed::Testbed;
pub use self::testbed::consortium;
use self::usage::Usage;
use crate::audit::{self, Audit, Source};
use crate::check::{self, Answer, Call, Canaries, Read, Record, Request, Said, Stream};
use crate::faults::{Faults, Struck};
use crate::report::{Fates, Report, Run, Status, Timed};
use crate::trace::{Trace, Trade, TradeIndex};

const MEMORY_SAMPLES: u32 = 60;
const LEAST_SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
/// For a node that is ready again to give its first read.
const RESTART_READ_PATIENCE: Duration = Duration::from_secs(1);

/// Where a trace is replayed.
#[derive(Clone, Debug)]
pub enum Venue {
    /// A new cluster in the replay's own folder, whose nodes are this program.
    Own { binary: PathBuf, sequencers: usize, history_seconds: Option<NonZero<u32>> },
    /// The running cluster that this file describes. Nobody else may use it meanwhile.
    Running { file: PathBuf },
}

impl Venue {
    /// Somebody else's nodes do not dial through the driver, and may be on other machines.
    fn audited_sources(&self) -> &'static [Source] {
        use Source::{Health, Memory, ToMediators, ToParticipants, ToSequencers};
        match self {
            Self::Own { .. } => &[Health, Memory, ToSequencers, ToMediators, ToParticipants],
            Self::Running { .. } => &[Health],
        }
    }
}

/// A replay that has ended, and has yet to be judged. Its own nodes have stopped.
pub struct Replayed {
    context: Arc<Context>,
    dir: PathBuf,
    cluster: Cluster,
    /// The trace's ids, if the ledger knows its trades by others.
    own_ids: Option<Vec<SmolStr>>,
    /// The record's trades beyond the trace's own.
    others: Vec<Trade>,
    streams: Vec<Stream>,
    closing: Vec<Read>,
    failures: Vec<String>,
    timed: Timed,
    /// With the sources that it must have seen something of.
    audit: Option<(Audit, &'static [Source])>,
}

/// Dropping the future kills the nodes that it started, and wakes those that it paused.
pub async fn replay(
    mut trace: Trace,
    dir: PathBuf,
    venue: Venue,
    audit: bool,
) -> Result<Replayed, ReplayError> {
    let began = Instant::now();
    fs::create_dir_all(&dir).map_err(ReplayError::io("create", &dir))?;
    cluster::raise_open_files_limit();
    let starting = progress::spinner("starting");
    let mut testbed = match &venue {
        Venue::Own { binary, sequencers, history_seconds } => {
            Testbed::init(&trace.world, *sequencers, *history_seconds, &dir, binary)?
        }
        Venue::Running { file } => Testbed::borrow(&trace.world, file).await?,
    };
    earlier::widen(&mut trace.world, &testbed.cluster);
    let audit = audit.then(|| (Audit::start(Arc::new(trace.clone())), venue.audited_sources()));
    testbed.auditor = audit.as_ref().map(|(audit, _)| audit.auditor.clone());
    let mut faults = Faults::prepare(&testbed, &trace).await?;
    if let Some(supervisor) = testbed.supervisor() {
        supervisor.start_all().await?;
    }
    let hosts = Host::connect_all(&testbed.cluster, &trace.world).await?;
    let earlier = match venue {
        Venue::Own { .. } => Earlier::default(),
        Venue::Running { .. } => Earlier::read(&trace.world, &hosts).await?,
    };
    drop(starting);

    // No trace can have guessed it, so no id that starts with it is taken.
    let tag = format!("{:016x}", rand::random::<u64>());
    let own_ids = earlier.was_used.then(|| earlier::rename(&mut trace, &tag));
    let context = Arc::new(Context::new(trace, hosts, testbed.auditor.clone()));
    let mut others = earlier.commits;
    note_as_sent(&context, &others);
    let set_up = setup::run(&context, &tag, &mut others).await;
    // A node's last words say more than a call that it did not answer.
    set_up.map_err(|error| testbed.crash().map_or(error, ReplayError::from))?;

    let settling = progress::spinner("settling");
    faults.arm().await?;
    let followers = Followers::start(&context, &others, earlier.until);
    let not_ready = |message| ReplayError::new("NOT_READY", message);
    testbed.all_catch_up(context.head().0).await.map_err(not_ready)?;
    followers.reach(context.head()).await.map_err(not_ready)?;
    let disks = Disks::read(&testbed).await;
    let (before, offset) = ((Meters::read(&testbed).await, disks), now(&context).await?);
    drop(settling);

    let start = Start { moment: Instant::now(), offset };
    let started_at = SystemTime::now();
    // Whoever injects faults or takes a profile from outside waits for this.
    eprintln!("the clock starts at {}", humantime::format_rfc3339_millis(started_at));
    let play = async {
        Ok((testbed.metered(play::run(&context, start)).await, Meters::read(&testbed).await))
    };
    let strike = faults.run(start.moment, async |at_ms| context.reach(at_ms).await);
    let memory = async { Ok(sample_memory(&testbed, &context.trace, start.moment).await) };
    let reader = context.clone();
    let restarts = async move { reads::after_restarts(&reader, start.moment).await };
    let restarts = AbortOnDropHandle::new(tokio::spawn(restarts));
    let ((played, after), struck, rss_kib) = tokio::try_join!(play, strike, memory)?;
    let ended_at = Instant::now();
    let _ = tokio::time::timeout(RESTART_READ_PATIENCE, restarts).await;

    let closing = close::run(&context, &testbed, &followers, start, &played.unknown).await;
    let streams = followers.finish().await;
    let mut failures = closing.failures;
    failures.extend(testbed.crash().map(|crash| crash.message));
    failures.dedup();
    let timed = Timed {
        setup_s: (start.moment - began).as_secs_f64(),
        start_us: context.time_us(start.moment),
        ended_at,
        started_at,
        late_ms: played.late_ms,
        costs: after.since(&before, &testbed, rss_kib).await,
        faults: struck,
    };
    testbed.audit_memory(&testbed.select(|_| true)).await;
    if let Some(auditor) = &testbed.auditor {
        futures::future::join_all(testbed.cluster.nodes.iter().map(|it| auditor.metrics(it))).await;
    }
    if let Some(supervisor) = testbed.supervisor() {
        supervisor.stop_all().await;
    }
    if let Some(auditor) = &testbed.auditor {
        auditor.objects(&testbed.cluster).await;
    }
    let (cluster, closing) = (testbed.cluster.clone(), closing.balances);
    Ok(Replayed {
        context,
        dir,
        cluster,
        own_ids,
        others,
        streams,
        closing,
        failures,
        timed,
        audit,
    })
}

/// Somebody sent the earlier trades, and what they were told is not known.
fn note_as_sent(context: &Context, earlier: &[Trade]) {
    let mut answers = context.answers.lock();
    for (index, trade) in (context.trace.trades.len() as u32..).zip(earlier) {
        answers.push(Answer {
            trade: TradeIndex(index),
            party: trade.submitter,
            request: Request::Submit,
            call: Call { node: None, began_us: 0, ended_us: 0, offset: None },
            said: Said::Lost,
        });
    }
}

/// Asks every node, which also leaves each with an open connection.
async fn now(context: &Context) -> Result<Offset, ReplayError> {
    let offsets = context.hosts.iter().map(|host| persist(|| host.any.client.offset()));
    let offsets = futures::future::try_join_all(offsets).await;
    let offsets = offsets.map_err(|problem| ReplayError::call("ask the time", &problem))?;
    Ok(offsets.into_iter().max().unwrap_or_default())
}

/// Each node's resident memory, at even intervals for as long as trades fall due.
async fn sample_memory(testbed: &Testbed, trace: &Trace, start: Instant) -> Vec<Vec<u64>> {
    let length = Duration::from_secs_f64(trace.sends.last().map_or(0.0, |it| it.at_ms / 1e3));
    let interval = (length / MEMORY_SAMPLES).max(LEAST_SAMPLE_INTERVAL);
    let mut rss_kib = vec![Vec::new(); testbed.cluster.nodes.len()];
    for after in (0..).map(|sample| interval * sample).take_while(|&after| after < length) {
        tokio::time::sleep_until((start + after).into()).await;
        for (node, samples) in rss_kib.iter_mut().enumerate() {
            samples.push(testbed.sample_usage(node).rss_kib);
            // A fault may be due.
            tokio::task::yield_now().await;
        }
    }
    rss_kib
}

pub(crate) fn own_usage() -> Usage {
    let mut usage = Usage::default();
    usage.sample(std::process::id());
    usage
}

impl Replayed {
    /// Runs the checker and the canary search, and writes the replay's files.
    /// `seed` is only noted in the report.
    pub fn judge(self, seed: Option<u64>) -> Result<Report, ReplayError> {
        let _spinner = progress::spinner("checking");
        let (context, trace) = (&self.context, &self.context.trace);
        let record = Record {
            answers: context.answers.lock().take(),
            streams: self.streams,
            reads: context.reads.lock().take(),
            closing: self.closing,
            strangers: std::mem::take(&mut context.strangers.lock()),
            ..Record::new(&trace.world, trace.trades.iter().chain(&self.others).collect())
        };
        // Each has stretches that only one thread can do.
        let (mut findings, (fates, canaries, disks)) = rayon::join(
            || check::check(&record),
            || {
                let (fates, canaries) = rayon::join(
                    || Fates::gather(&record),
                    || Canaries::new(&trace.world, &record.trades),
                );
                let is_committed = |it: TradeIndex| fates.status(it.index()) == Status::Committed;
                let disks = audit::search_disks(&self.cluster, &canaries, is_committed);
                (fates, canaries, disks)
            },
        );
        let mut failures = self.failures;
        let mut tally =
            self.audit.map(|(audit, sources)| audit.finish(sources)).unwrap_or_default();
        match disks {
            Ok(disks) => tally.merge(disks),
            Err(error) if failures.is_empty() => return Err(error),
            // A node that never came back may have left no store, and that must still be reported.
            Err(error) => failures.push(error.message),
        }
        findings.merge(tally.findings);
        findings.merge(self.timed.faults.iter().map(Struck::findings).collect());

        let run = Run {
            seed,
            trace,
            own_ids: self.own_ids.as_deref(),
            record: &record,
            reasons: &context.reasons,
            timed: self.timed,
            findings,
            failures,
            canaries_searched: canaries.searched(),
            audit: tally.sources,
        };
        let report = run.write(&fates, &self.dir);
        // Freeing a hundred million small things takes long, and nobody need wait for it.
        let spent = (record.streams, self.context.clone());
        rayon::spawn(move || drop(spent));
        report
    }
}
