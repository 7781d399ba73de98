//! Replays one participant's part of a recorded log through a new core, times each stage, and hashes the rows.
//!
//! Two builds that print the same hash have made the same of the log. docs/develop/measuring.md says how to record one.

use std::error::Error;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use clap::Parser;
use cluster::{NodeFile, RoleConfig};
use participant::{Participant, VotesUnread};
use rustix::time::{ClockId, clock_gettime};
use store::progress::OWN_ROWS;
use store::{LsmStore, MemoryDisk};
use stream::{Batch, Position};

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const FLUSH_BYTES: usize = 12 << 20;
const STAGES: [&str; 7] =
    ["look ahead", "decide", "schedule", "follow up", "merge layers", "flush", "merge files"];

#[derive(Parser)]
struct Options {
    /// A cluster's folder, in which `sequencer-0` still has the whole log
    dir: PathBuf,
    /// The participant whose stream is replayed
    node: String,
    /// How many envelopes make a batch
    #[arg(long, default_value_t = 128)]
    batch: usize,
    /// Leave out the stages that a busy node gives to its helpers, as a quiet node does
    #[arg(long)]
    quiet: bool,
}

/// The calling thread's processor time, by stage.
#[derive(Default)]
struct Stopwatch([Duration; STAGES.len()]);

impl Stopwatch {
    fn time<T>(&mut self, stage: usize, work: impl FnOnce() -> T) -> T {
        let now = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default();
        let (began, result) = (now(), work());
        self.0[stage] += now() - began;
        result
    }
}

fn main() -> Result<(), Box<dyn Error>> {
    let options = Options::parse();
    let folder = options.dir.join("nodes").join(&options.node);
    let RoleConfig::Participant(config) = NodeFile::load(&folder.join("node.toml"))?.role else {
        return Err("that node is no participant".into());
    };
    let log = sequencer::inspect(options.dir.join("nodes/sequencer-0/data"))?;
    let stream = Vec::from_iter(
        log.iter()
            .filter_map(|it| it.submission.delivery_to(config.member, it.sender, it.timestamp)),
    );
    let store =
        Arc::new(LsmStore::open(Arc::new(MemoryDisk::default()), Default::default(), None)?);
    let keys = link::read_keys(&folder.join(&config.seed))?;
    let mut core = Participant::open(config.member, keys, config.governance, store.clone())?;
    core.on_head(Default::default());

    let (state, mut watch, mut outcomes) = (core.state().clone(), Stopwatch::default(), 0);
    for deliveries in stream.chunks(options.batch) {
        let offset = deliveries[deliveries.len() - 1].timestamp;
        let batch = Batch {
            deliveries: deliveries.to_vec(),
            through: Position { offset, ..Position::default() },
        };
        if !options.quiet {
            let work = watch.time(1, || core.look_ahead(&batch));
            watch.time(0, || work.run());
        }
        let effects =
            watch.time(1, || core.on_batch(&batch, &|_, _| Err(VotesUnread::Interrupted)))?;
        outcomes += effects.outcomes.len();
        let sets = if options.quiet {
            Vec::new()
        } else {
            watch.time(2, || core.hand_out_follow_ups())?
        };
        watch.time(2, || core.follow_up(&mut rand::rng(), |_, _| Ok(())))?;
        watch.time(3, || sets.into_iter().for_each(|it| it.run(&mut rand::rng(), |_, _| Ok(()))));
        if state.unflushed_bytes() >= FLUSH_BYTES {
            watch.time(5, || state.flush())?;
            while watch.time(6, || store.maintain())? {}
        }
        watch.time(4, || state.merge_layers());
    }

    let mut hash = blake3::Hasher::new();
    for row in state.snapshot().scan(vec![]..vec![OWN_ROWS]) {
        hash.update(&commit::codec::encode(&row?));
    }
    println!(
        "{} envelopes, {outcomes} outcomes, rows {}",
        stream.len(),
        &hash.finalize().to_hex()[..16]
    );
    for (stage, time) in STAGES.iter().zip(watch.0) {
        println!("{stage:>12} {:6.1} µs an outcome", time.as_secs_f64() * 1e6 / outcomes as f64);
    }
    Ok(())
}
