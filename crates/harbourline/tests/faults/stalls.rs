//! Times the sequencers' health checks from outside, to tell when they all stall.
//!
//! A replica raises its alarm only if it is twice as slow as its peers. Whether it was cannot be
//! left to its own detector to say, as that is what is being tested.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::Path;
use std::time::{Duration, SystemTime};

use cluster::{Cluster, Role};
use futures::future::join_all;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

const ASK_EVERY: Duration = Duration::from_millis(10);
/// A stutter stalls its replica for 70 ms, which is too little beside peers that stall for this long.
/// So is a slow link's delay, as a round trip between peers meets stalls at both ends and at the relay.
const STALL: Duration = Duration::from_millis(30);
/// The replicas compare their worst figures of each such round.
const ROUND: Duration = Duration::from_millis(100);

/// By sequencer, when it left a health check unanswered for [`STALL`] or longer.
#[derive(Default)]
pub struct Stalls(BTreeMap<String, Vec<Range<SystemTime>>>);

impl Stalls {
    /// Watches the cluster that `work` starts in `dir`.
    pub fn during<T>(dir: &Path, work: impl FnOnce() -> T) -> (T, Self) {
        let stop = CancellationToken::new();
        std::thread::scope(|threads| {
            let watcher = threads.spawn(|| watch(dir, &stop));
            let stop_even_if_it_panics = stop.clone().drop_guard();
            let result = work();
            drop(stop_even_if_it_panics);
            (result, watcher.join().expect("watching does not panic"))
        })
    }

    /// In what share of the rounds of that time a sequencer other than `node` stalled.
    pub fn share_beside(&self, node: &str, began: SystemTime, lasted: Duration) -> f64 {
        let of_peers = self.0.iter().filter(|(name, _)| *name != node).flat_map(|(_, it)| it);
        let rounds = lasted.div_duration_f64(ROUND) as u32;
        let stalled = (0..rounds).map(|round| began + ROUND * round).filter(|start| {
            of_peers.clone().any(|stall| stall.start < *start + ROUND && *start < stall.end)
        });
        stalled.count() as f64 / f64::from(rounds)
    }
}

#[tokio::main(flavor = "current_thread")]
async fn watch(dir: &Path, stop: &CancellationToken) -> Stalls {
    while !stop.is_cancelled() {
        if let Ok(cluster) = Cluster::load(dir) {
            let sequencers = cluster.nodes_with(Role::Sequencer);
            let watches = sequencers
                .map(async |node| (node.name.clone(), stalls_of(&node.health, stop).await));
            return Stalls(join_all(watches).await.into_iter().collect());
        }
        sleep(ASK_EVERY).await;
    }
    Stalls::default()
}

async fn stalls_of(health: &str, stop: &CancellationToken) -> Vec<Range<SystemTime>> {
    let mut stalls = Vec::new();
    while !stop.is_cancelled() {
        let asked_at = SystemTime::now();
        let has_answered = shell::health::probe(health).await.is_ok();
        let now = SystemTime::now();
        stalls.extend((has_answered && now >= asked_at + STALL).then_some(asked_at..now));
        sleep(ASK_EVERY).await;
    }
    stalls
}
