//! What an operator who asked every node's health check during a fault would have been told.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::join_all;
use serde::Serialize;
use tokio::time::{Instant, sleep, timeout_at};

use crate::driver::testbed::Testbed;

/// Seldom enough not to slow the nodes whose speed is being measured.
const INTERVAL: Duration = Duration::from_millis(400);
/// It does not divide a stutter's period, so it meets every part of that.
const LOOK_EVERY: Duration = Duration::from_millis(7);

#[derive(Clone, Debug, Default, Serialize)]
pub struct Probes {
    /// The nodes that never answered. Empty if the fault was too short to ask.
    pub silent: Vec<String>,
    /// All that each node said it was waiting for.
    pub waiting_for: BTreeMap<String, BTreeSet<String>>,
    /// The alarms that each node had, by their codes, with what each last said.
    pub alarms: BTreeMap<String, BTreeMap<String, String>>,
}

impl Probes {
    /// Returns at `end`.
    pub(super) async fn until(testbed: &Testbed, end: Instant) -> Self {
        let is_long_enough = end > Instant::now() + 2 * INTERVAL;
        let watch = async |node| {
            let (mut answers, mut alarms) = (BTreeSet::new(), BTreeMap::new());
            let ask = async {
                loop {
                    sleep(INTERVAL).await;
                    if let Some(health) = testbed.health(node).await {
                        answers.insert(health.waiting_for);
                        alarms.extend(health.alarms);
                    }
                }
            };
            let _ = timeout_at(end, ask).await;
            (testbed.name(node).to_owned(), answers, alarms)
        };
        let mut probes = Self::default();
        for (name, answers, alarms) in
            join_all(testbed.select(|_| true).into_iter().map(watch)).await
        {
            if !alarms.is_empty() {
                probes.alarms.insert(name.clone(), alarms);
            }
            if answers.is_empty() && is_long_enough {
                probes.silent.push(name);
            } else if answers.iter().any(Option::is_some) {
                probes.waiting_for.insert(name, answers.into_iter().flatten().collect());
            }
        }
        probes
    }
}

/// How many times before `end` the kernel showed the process stopped, and then running again.
pub(super) async fn count_freezes(pid: Option<u32>, end: Instant) -> usize {
    let (mut freezes, mut was_running) = (0, true);
    while let Some(pid) = pid.filter(|_| Instant::now() < end) {
        let is_running = cluster::has_running_thread(pid);
        freezes += usize::from(is_running && !was_running);
        was_running = is_running;
        sleep(LOOK_EVERY).await;
    }
    freezes
}
