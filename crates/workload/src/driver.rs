//! The driver: replays a trace against real nodes, as an ordinary client of their public API.
//!
//! It sets up the trace's world, sends each trade when it is due, does the faults, closes the books,
//! and hands all that it sent and saw to the checker. It judges nothing itself. It keeps neither the
//! trace nor the record in memory, and several processes may share the sending and the following.
//!
//! Its own delays count against the ledger and never for it: a wait runs from when the trade was
//! due, not sent, to when the driver had read the last party's update.

mod assist;
mod close;
mod context;
mod crew;
mod earlier;
mod errands;
mod error;
mod follow;
mod link;
mod meters;
pub mod names;
mod offered;
mod opening;
mod play;
mod progress;
mod quotas;
mod reads;
mod scribe;
mod send;
mod setup;
mod share;
mod sites;
#[cfg(test)]
mod soak;
pub(crate) mod testbed;
mod told;
mod usage;

use std::fs;
use std::num::NonZero;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use cluster::Cluster;
use ledger::Offset;

pub use self::assist::assist;
use self::context::{Context, Host, persist};
pub use self::crew::Assistants;
use self::crew::Crew;
use self::earlier::Earlier;
pub use self::error::ReplayError;
use self::meters::{Disks, Meters};
use self::play::Start;
use self::scribe::{Note, Recording};
use self::share::{AllTrades, Opening, Part, Played, Share, index_of_other};
pub use self::sites::Sites;
use self::testbed::Testbed;
pub use self::testbed::consortium;
use self::usage::Usage;
use crate::audit::{self, Audit, Source};
use crate::check::{Answer, Call, Canaries, Request, Said};
use crate::faults::{Absentees, Faults, Struck};
use crate::report::{Gathered, Report, Run, Timed};
use crate::spill::{self, Scratch};
use crate::trace::{Trace, Trade};

const MEMORY_SAMPLES: u32 = 60;
const LEAST_SAMPLE_INTERVAL: Duration = Duration::from_secs(1);

/// Where a trace is replayed.
#[derive(Clone, Debug)]
pub enum Venue {
    /// A new cluster in the replay's own folder, whose nodes are this program.
    Own {
        binary: PathBuf,
        sequencers: usize,
        history_seconds: Option<NonZero<u32>>,
        sites: Option<Sites>,
    },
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
    crew: Crew,
    /// The record's trades beyond the trace's own.
    others: Vec<Trade>,
    recording: Recording,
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
    assistants: Option<Assistants>,
    scratch: Scratch,
) -> Result<Replayed, ReplayError> {
    let crew = match assistants {
        Some(assistants) => Crew::gather(assistants, &trace).await?,
        None => Crew::default(),
    };
    let began = Instant::now();
    fs::create_dir_all(&dir).map_err(ReplayError::io("create", &dir))?;
    cluster::raise_open_files_limit();
    let starting = progress::spinner("starting");
    let mut testbed = match &venue {
        Venue::Own { binary, sequencers, history_seconds, sites } => {
            Testbed::init(&trace, *sequencers, *history_seconds, *sites, &dir, binary)?
        }
        Venue::Running { file } => Testbed::borrow(&mut trace.world, file).await?,
    };
    let audit =
        audit.then(|| (Audit::start(trace.clone(), scratch.clone()), venue.audited_sources()));
    testbed.auditor = audit.as_ref().map(|(audit, _)| audit.auditor.clone());
    let absentees = Absentees::of(&testbed, &trace.world)?;
    let mut faults = Faults::prepare(&testbed, &trace, &absentees).await?;
    if let Some(supervisor) = testbed.supervisor() {
        supervisor.start_all().await?;
    }
    let hosts = Host::connect_all(&testbed.cluster, &trace).await?;
    let earlier = match venue {
        Venue::Own { .. } => Earlier::default(),
        Venue::Running { .. } => Earlier::read(&trace.world, &hosts).await?,
    };
    drop(starting);

    let mut parts = Part::deal(&trace, crew.processes(), earlier.was_used);
    let mut context = Context::new(trace, hosts, parts.remove(0), scratch, began);
    context.auditor = testbed.auditor.clone();
    let (context, mut others) = (Arc::new(context), earlier.commits);
    note_as_sent(&context, &others);
    // The set-up may take longer than the nodes keep their history.
    let share = Share::new(context.clone(), earlier.until);
    let set_up = setup::run(&context, &mut others).await;
    // A node's last words say more than a call that it did not answer.
    set_up.map_err(|error| testbed.crash().map_or(error, ReplayError::from))?;

    let settling = progress::spinner("settling");
    faults.arm().await?;
    let keys = others.iter().map(|trade| (trade.submitter, trade.id.clone())).collect();
    let opening = Opening { others: keys, earlier: earlier.until, head: context.head() };
    let caught_up = testbed.all_catch_up(opening.head.0).await;
    caught_up.map_err(|message| ReplayError::new("NOT_READY", message))?;
    tokio::try_join!(share.open(&opening), crew.open(parts, &opening, began))?;
    absentees.kill().await?;
    let disks = Disks::read(&testbed).await;
    let (before, offset) = ((Meters::read(&testbed).await, disks), now(&context).await?);
    drop(settling);

    let start =
        Start { moment: Instant::now() + crew.notice(), offset: offset.plus(crew.notice()) };
    let started_at = SystemTime::now() + crew.notice();
    // Whoever injects faults or takes a profile from outside waits for this.
    eprintln!("the clock starts at {}", humantime::format_rfc3339_millis(started_at));
    let play = async {
        let all = futures::future::try_join(share.play(start), crew.play(&context, start));
        let (own, mut played) = testbed.metered(all).await?;
        played.push(own);
        Ok((played, Meters::read(&testbed).await))
    };
    let strike = faults.run(start.moment, async |at_ms| share.reach(at_ms).await);
    let memory = async { Ok(sample_memory(&testbed, &context.trace, start.moment).await) };
    let ((played, after), struck, rss_kib) = tokio::try_join!(play, strike, memory)?;
    let ended_at = Instant::now();

    let closing = progress::spinner("closing");
    let least = closing_offset(&testbed, &played);
    let mut failures = Vec::from_iter(absentees.revive_after(least.0).await?);
    let offset = catch_up_to_close(&testbed, &context, least).await;
    let offset = offset.map_err(|failure| failures.push(failure)).ok();
    let (mut closed, elsewhere) = tokio::join!(share.close(offset), crew.close(offset));
    let assistants = crew.merge(&context, elsewhere?, &mut closed).await?;
    let (recording, failed) = closed;
    drop(closing);
    failures.extend(failed);
    failures.extend(testbed.crash().map(|crash| crash.message));
    failures.dedup();
    // Both the figures for disks and the search for canaries need the last trades to be there.
    audit::until_stored(&testbed.cluster).await;
    let timed = Timed {
        setup_s: (start.moment - began).as_secs_f64(),
        start_us: context.time_us(start.moment),
        ended_at,
        started_at,
        driver_cpu_ms: played.iter().map(|played| played.cpu_ms).sum(),
        assistants,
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
    let cluster = testbed.cluster.clone();
    Ok(Replayed { context, dir, cluster, crew, others, recording, failures, timed, audit })
}

/// A trade is sequenced by its expiry or never, and then decided within the timeout.
fn closing_offset(testbed: &Testbed, played: &[Played]) -> Offset {
    let timeout = Duration::from_millis(testbed.cluster.decision_timeout_ms.into());
    let decided_by = played.iter().filter_map(|it| it.open_until).map(|it| it.plus(timeout));
    decided_by.chain(played.iter().map(|it| it.head)).max().unwrap_or_default()
}

/// Returns an offset from `least` on that every node has reached. It is a recent one, since the first nodes
/// may prune an offset while the last is still on its way there.
async fn catch_up_to_close(
    testbed: &Testbed,
    context: &Context,
    least: Offset,
) -> Result<Offset, String> {
    testbed.all_catch_up(least.max(context.head()).0).await?;
    let offset = least.max(context.head());
    testbed.all_catch_up(offset.0).await.map(|()| offset)
}

/// Somebody sent the earlier trades, and what they were told is not known.
fn note_as_sent(context: &Context, earlier: &[Trade]) {
    for (place, trade) in earlier.iter().enumerate() {
        context.add_other(place, trade.submitter, trade.id.clone());
        context.scribe.note(Note::Answer(Answer {
            trade: index_of_other(&context.trace, place),
            party: trade.submitter,
            request: Request::Submit,
            until: None,
            call: Call { node: None, began_us: 0, ended_us: 0, offset: None },
            said: Said::Lost,
        }));
    }
}

/// Asks every node that stays up, which also leaves each with an open connection.
async fn now(context: &Context) -> Result<Offset, ReplayError> {
    let world = &context.trace.world;
    let up = world.participant_ids().zip(&context.hosts).filter(|(id, _)| !world.down.contains(id));
    let offsets = up.map(|(_, host)| persist(|| host.any.client.offset()));
    let offsets = futures::future::try_join_all(offsets).await;
    let offsets = offsets.map_err(|problem| ReplayError::call("ask the time", &problem))?;
    Ok(offsets.into_iter().max().unwrap_or_default())
}

/// Each node's resident memory, at even intervals for as long as trades fall due.
async fn sample_memory(testbed: &Testbed, trace: &Trace, start: Instant) -> Vec<Vec<u64>> {
    let length = Duration::from_secs_f64(trace.length_ms / 1e3);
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
    pub fn judge(self, seed: Option<u64>, gzip_outcomes: bool) -> Result<Report, ReplayError> {
        let _spinner = progress::spinner("checking");
        spill::on_few_threads(|| self.conclude(seed, gzip_outcomes))
    }

    fn conclude(self, seed: Option<u64>, gzip_outcomes: bool) -> Result<Report, ReplayError> {
        let (trace, scratch, timed) = (&self.context.trace, &self.context.scratch, &self.timed);
        let trades = AllTrades { trace, others: &self.others };
        let outcomes =
            self.dir.join(if gzip_outcomes { "outcomes.jsonl.gz" } else { "outcomes.jsonl" });
        let (gathered, mut findings) =
            Gathered::from(self.recording, trace, &trades, timed, &outcomes, scratch)?;
        let canaries = Canaries::new(&trace.world, &trades, scratch);
        let disks = audit::search_disks(&self.cluster, &canaries, Some(&gathered.committed));
        let canaries_searched = canaries.searched();
        drop(canaries);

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

        let audit = tally.sources;
        let run = Run {
            seed,
            trace,
            scratch,
            timed,
            gathered,
            findings,
            failures,
            canaries_searched,
            audit,
        };
        let report = run.write(&self.dir);
        drop(run);
        self.crew.dismiss();
        report
    }
}
