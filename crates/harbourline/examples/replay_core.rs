//! Replays one participant's part of a recorded log through a new core, times each stage, and hashes the rows.
//!
//! Two builds that print the same hash have made the same of the log. docs/develop/measuring.md says how to record one.
//! Nothing that the core sends comes back, so its follow-ups are only roughly those of the recorded run.

use std::error::Error;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use clap::Parser;
use cluster::{NodeFile, RoleConfig};
use participant::{Participant, State, VotesUnread};
use rustix::time::{ClockId, clock_gettime};
use store::progress::OWN_ROWS;
use store::{LsmStore, MemoryDisk, Store, StoreError};
use stream::{Batch, Position};
use tokio::runtime::{Builder, Runtime};

use self::Stage::{
    Book, Decide, Flush, FollowUp, LookAhead, MergeFiles, MergeLayers, Post, Schedule,
};

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const FLUSH_BYTES: usize = 24 << 20;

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
    /// Run the other stages on this many threads beside the core's, and not between its turns
    #[arg(long, default_value_t = 0)]
    helpers: usize,
}

#[derive(Clone, Copy, Debug)]
enum Stage {
    LookAhead,
    Decide,
    /// All of the scheduler's work that the core's own thread does.
    Post,
    Book,
    Schedule,
    FollowUp,
    MergeLayers,
    Flush,
    MergeFiles,
}

/// The processor time of each stage, in nanoseconds.
static SPENT: [AtomicU64; 9] = [const { AtomicU64::new(0) }; 9];

fn time<T>(stage: Stage, work: impl FnOnce() -> T) -> T {
    let now = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default();
    let (began, result) = (now(), work());
    SPENT[stage as usize].fetch_add((now() - began).as_nanos() as u64, Relaxed);
    result
}

/// Without threads, it runs each job at once.
struct Pool(Option<Runtime>);

impl Pool {
    fn new(threads: usize) -> std::io::Result<Self> {
        let build = || Builder::new_current_thread().max_blocking_threads(threads).build();
        (threads > 0).then(build).transpose().map(Self)
    }

    fn run(&self, job: impl FnOnce() + Send + 'static) {
        match &self.0 {
            Some(threads) => drop(threads.spawn_blocking(job)),
            None => job(),
        }
    }
}

fn tidy(state: &State, store: &LsmStore) -> Result<(), StoreError> {
    if state.unflushed_bytes() >= FLUSH_BYTES {
        time(Flush, || state.flush())?;
        time(MergeFiles, || store.sync())?;
        while time(MergeFiles, || store.maintain())? {}
    }
    time(MergeLayers, || state.merge_layers());
    Ok(())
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

    let (helpers, flusher) = (Pool::new(options.helpers)?, Pool::new(options.helpers.min(1))?);
    let bookkeeper = Pool::new(options.helpers.min(1))?;
    let (began, mut outcomes, mut adopted) = (Instant::now(), 0, 0);
    for deliveries in stream.chunks(options.batch) {
        let offset = deliveries[deliveries.len() - 1].timestamp;
        let batch = Batch {
            deliveries: deliveries.to_vec(),
            through: Position { offset, ..Position::default() },
        };
        if !options.quiet {
            core.book_later();
            let work = time(Decide, || core.look_ahead(&batch));
            for work in std::iter::repeat_n(work, options.helpers.clamp(1, 6)) {
                helpers.run(|| time(LookAhead, || work.run()));
            }
        }
        let effects =
            time(Decide, || core.on_batch(&batch, &|_, _| Err(VotesUnread::Interrupted)))?;
        (outcomes, adopted) = (outcomes + effects.outcomes.len(), adopted + effects.adopted);
        if let Some(unbooked) = effects.unbooked {
            bookkeeper
                .run(|| drop(time(Book, || unbooked.finish()).expect("memory does not fail")));
        }
        if !options.quiet
            && let Some(work) = time(Post, || core.hand_out_follow_ups())
        {
            helpers.run(move || {
                let (rng, send) = (&mut rand::rng(), |_, _| Ok(()));
                while let Some(looks) = time(Schedule, || work.next_looks(rng, send)) {
                    time(FollowUp, || looks.run(rng, send));
                }
            });
        }
        time(Post, || core.follow_up(&mut rand::rng(), |_, _| Ok(())))?;
        let (state, store) = (core.state().clone(), store.clone());
        flusher.run(move || tidy(&state, &store).expect("a disk in memory does not fail"));
    }
    drop(bookkeeper);
    let elapsed = began.elapsed();
    drop((helpers, flusher));

    let mut hash = blake3::Hasher::new();
    for row in core.state().snapshot().scan(vec![]..vec![OWN_ROWS]) {
        hash.update(&commit::codec::encode(&row?));
    }
    println!(
        "{} envelopes in {elapsed:.2?}, {adopted} adopted, {outcomes} outcomes, rows {}",
        stream.len(),
        &hash.finalize().to_hex()[..16]
    );
    for stage in [LookAhead, Decide, Post, Book, Schedule, FollowUp, MergeLayers, Flush, MergeFiles]
    {
        print!(
            "{stage:?} {:.1}, ",
            SPENT[stage as usize].load(Relaxed) as f64 / 1e3 / outcomes as f64
        );
    }
    println!("in µs for each outcome");
    Ok(())
}
