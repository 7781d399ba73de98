//! Evidence, from the kernel and from a probe of the test's own, that the machine has held a node up.
//!
//! A flood makes a node work. It does not keep a thread that is ready from the processor for tenths
//! of a second, nor hold up a stranger's small write for as long. Where the kernel keeps no record
//! of a thread's waits, none counts as starved.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use crate::support::TestCluster;

/// An envelope and the report of having read it pass four threads or more, and a member is silent
/// after 0.4 s.
const STARVED_FROM: Duration = Duration::from_millis(100);
/// A thread that got a few short turns while it waited this many times as long was starved all the same.
const WAITED_PER_RUN: u32 = 9;
const LOOK_EVERY: Duration = Duration::from_millis(50);

pub struct Starvation(Arc<Mutex<Watch>>);

#[derive(Default)]
struct Watch {
    pids: Vec<u32>,
    /// With `checks/breaches/jitter.c`, a thread that waits for sockets is now and then put to sleep.
    has_jitter: bool,
    threads: BTreeMap<PathBuf, Thread>,
    starved_at: Option<Instant>,
    /// When the probe last began a round, of a pause and a small write.
    probed_at: Option<Instant>,
}

struct Thread {
    times: Times,
    /// When its count of turns was first seen as it is now.
    turned_at: Instant,
    waits_for_sockets: bool,
}

/// In all, since the thread began.
#[derive(Clone, Copy)]
struct Times {
    ran: Duration,
    /// For a processor.
    waited: Duration,
    turns: u32,
}

impl Starvation {
    /// Watches the nodes that are running, until it is dropped.
    pub fn watch(market: &TestCluster) -> Self {
        let pids = market.cluster().nodes.iter().filter_map(|node| market.nodes.pid(&node.name));
        let has_jitter = std::env::var("LD_PRELOAD").is_ok_and(|it| it.contains("jitter"));
        let watch = Watch { pids: pids.collect(), has_jitter, ..Watch::default() };
        let watch = Arc::new(Mutex::new(watch));
        let (watched, probed) = (Arc::downgrade(&watch), Arc::downgrade(&watch));
        std::thread::spawn(move || {
            while let Some(watch) = watched.upgrade() {
                watch.lock().unwrap().look();
                std::thread::sleep(LOOK_EVERY);
            }
        });
        let file = tempfile::tempfile_in(market.dir()).unwrap();
        std::thread::spawn(move || {
            while let Some(watch) = probed.upgrade() {
                watch.lock().unwrap().begin_probe();
                std::thread::sleep(LOOK_EVERY);
                file.write_all_at(&[0], 0).and_then(|()| file.sync_data()).unwrap();
            }
        });
        Self(watch)
    }

    pub fn was_seen_since(&self, start: Instant) -> bool {
        let mut watch = self.0.lock().unwrap();
        watch.judge_probe();
        watch.look();
        watch.starved_at >= Some(start)
    }
}

impl Watch {
    fn begin_probe(&mut self) {
        self.judge_probe();
        self.probed_at = Some(Instant::now());
    }

    /// It is late if the disk has stalled, or the whole machine.
    fn judge_probe(&mut self) {
        if self.probed_at.is_some_and(|at| at.elapsed() >= LOOK_EVERY + STARVED_FROM) {
            self.starved_at = Some(Instant::now());
        }
    }

    fn look(&mut self) {
        let folders = self.pids.iter().flat_map(|pid| fs::read_dir(format!("/proc/{pid}/task")));
        for path in folders.flatten().flatten().map(|entry| entry.path()) {
            let (Some(times), now) = (times_of(&path), Instant::now()) else { continue };
            let place = self.has_jitter.then(|| fs::read_to_string(path.join("wchan")).ok());
            let place = place.flatten().unwrap_or_default();
            let first = Thread { times, turned_at: now, waits_for_sockets: false };
            let thread = self.threads.entry(path).or_insert(first);
            let before = std::mem::replace(&mut thread.times, times);
            if times.turns != before.turns {
                thread.turned_at = now;
            }
            thread.waits_for_sockets |= place.contains("poll");
            let was_put_to_sleep = thread.waits_for_sockets
                && place.contains("nanosleep")
                && now - thread.turned_at >= STARVED_FROM;
            if was_put_to_sleep || times.was_starved_since(before) {
                self.starved_at = Some(now);
            }
        }
    }
}

impl Times {
    fn was_starved_since(self, before: Self) -> bool {
        let waited = self.waited.saturating_sub(before.waited);
        waited >= STARVED_FROM * self.turns.saturating_sub(before.turns).max(1)
            || waited >= STARVED_FROM.max(self.ran.saturating_sub(before.ran) * WAITED_PER_RUN)
    }
}

fn times_of(thread: &Path) -> Option<Times> {
    let text = fs::read_to_string(thread.join("schedstat")).ok()?;
    let [ran_ns, waited_ns, turns] = Vec::from_iter(text.split_whitespace())[..] else {
        return None;
    };
    let [ran, waited] = [ran_ns, waited_ns].map(|it| it.parse().map(Duration::from_nanos).ok());
    Some(Times { ran: ran?, waited: waited?, turns: turns.parse().ok()? })
}
