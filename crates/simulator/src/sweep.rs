//! Many seeds, side by side.

use std::cell::Cell;
use std::num::NonZeroUsize;
use std::sync::Mutex;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::{panic, thread};

use crate::simulation::simulate;
use crate::tally::Tally;

thread_local! {
    static RUNNING: Cell<Option<u64>> = const { Cell::new(None) };
}

/// The seed that this thread is running, for a panic hook to name.
pub fn running_seed() -> Option<u64> {
    RUNNING.get()
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Failure {
    pub seed: u64,
    pub message: String,
}

/// The same seeds give the same sweep, on any number of threads.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Sweep {
    pub passed: u64,
    /// In order of seed.
    pub failures: Vec<Failure>,
    /// Of the runs that passed.
    pub tally: Tally,
    /// Stands for every event of every run that passed.
    pub digest: u128,
}

/// Runs each seed, and tells `on_done` of each as it ends, with its failure if it has one.
pub fn sweep(
    seeds: &[u64],
    threads: NonZeroUsize,
    on_done: impl Fn(Option<&Failure>) + Sync,
) -> Sweep {
    let (taken, sweep) = (AtomicUsize::new(0), Mutex::new(Sweep::default()));
    let work = || {
        while let Some(&seed) = seeds.get(taken.fetch_add(1, Relaxed)) {
            let result = run(seed);
            on_done(result.as_ref().err());
            let mut sweep = sweep.lock().expect("no holder of this lock panics");
            match result {
                Ok(run) => {
                    sweep.passed += 1;
                    sweep.tally.merge(&run.tally);
                    sweep.digest = sweep.digest.wrapping_add(run.digest);
                }
                Err(failure) => sweep.failures.push(failure),
            }
        }
    };
    // The checker works in parallel. In a pool of one, a run stays on its own thread.
    let pool =
        || rayon::ThreadPoolBuilder::new().num_threads(1).build().expect("threads can start");
    thread::scope(|scope| {
        (0..threads.get().min(seeds.len())).for_each(|_| _ = scope.spawn(|| pool().install(work)));
    });
    let mut sweep = sweep.into_inner().expect("no holder of this lock panics");
    sweep.failures.sort_by_key(|failure| failure.seed);
    sweep
}

fn run(seed: u64) -> Result<crate::simulation::Run, Failure> {
    RUNNING.set(Some(seed));
    let result = panic::catch_unwind(|| simulate(seed));
    RUNNING.set(None);
    let message = match result {
        Ok(Ok(run)) => return Ok(run),
        Ok(Err(breach)) => breach.0.trim_end().to_owned(),
        Err(panic) => {
            let text = panic.downcast_ref::<String>().map(String::as_str);
            format!("panic: {}", text.or(panic.downcast_ref().copied()).unwrap_or_default())
        }
    };
    Err(Failure { seed, message })
}
