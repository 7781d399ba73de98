//! The kernel's own record of when it kept a node from the processor.
//!
//! A flood makes a node work. It does not make a thread that is ready wait for tenths of a second at
//! a stretch, which takes a machine with many times more work than cores. Where the kernel keeps no
//! such record, no node counts as starved.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use crate::support::TestCluster;

/// An envelope and the report of having read it pass four threads or more, and a member is silent
/// after 0.4 s.
const STARVED_FROM: Duration = Duration::from_millis(100);
const LOOK_EVERY: Duration = Duration::from_millis(100);

pub struct Starvation(Arc<Mutex<Threads>>);

#[derive(Default)]
struct Threads {
    pids: Vec<u32>,
    /// By thread, how long it has waited for a processor in all, and how many turns it has had.
    waits: BTreeMap<PathBuf, (Duration, u32)>,
    starved_at: Option<Instant>,
}

impl Starvation {
    /// Watches the nodes that are running, until it is dropped.
    pub fn watch(market: &TestCluster) -> Self {
        let pids = market.cluster().nodes.iter().filter_map(|node| market.nodes.pid(&node.name));
        let threads = Arc::new(Mutex::new(Threads { pids: pids.collect(), ..Threads::default() }));
        let watched = Arc::downgrade(&threads);
        std::thread::spawn(move || {
            while let Some(threads) = watched.upgrade() {
                threads.lock().unwrap().look();
                std::thread::sleep(LOOK_EVERY);
            }
        });
        Self(threads)
    }

    pub fn was_seen_since(&self, start: Instant) -> bool {
        let mut threads = self.0.lock().unwrap();
        threads.look();
        threads.starved_at >= Some(start)
    }
}

impl Threads {
    fn look(&mut self) {
        let folders = self.pids.iter().flat_map(|pid| fs::read_dir(format!("/proc/{pid}/task")));
        for thread in folders.flatten().flatten().map(|entry| entry.path()) {
            let Some((waited, turns)) = waits_of(&thread) else { continue };
            if let Some((waited_before, turns_before)) = self.waits.insert(thread, (waited, turns))
                && waited.saturating_sub(waited_before)
                    >= STARVED_FROM * turns.saturating_sub(turns_before).max(1)
            {
                self.starved_at = Some(Instant::now());
            }
        }
    }
}

fn waits_of(thread: &Path) -> Option<(Duration, u32)> {
    let text = fs::read_to_string(thread.join("schedstat")).ok()?;
    let [_ran_ns, waited_ns, turns] = Vec::from_iter(text.split_whitespace())[..] else {
        return None;
    };
    Some((Duration::from_nanos(waited_ns.parse().ok()?), turns.parse().ok()?))
}
