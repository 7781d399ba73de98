//! What an operator who asked every node's health check during a fault would have been told.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::join_all;
use serde::Serialize;
use tokio::time::{Instant, sleep, timeout_at};

use crate::driver::testbed::Testbed;

/// Seldom enough not to slow the nodes whose speed is being measured.
const INTERVAL: Duration = Duration::from_millis(400);

#[derive(Clone, Debug, Default, Serialize)]
pub struct Probes {
    /// The nodes that never answered. Empty if the fault was too short to ask.
    pub silent: Vec<String>,
    /// All that each node said it was waiting for.
    pub waiting_for: BTreeMap<String, BTreeSet<String>>,
}

impl Probes {
    /// Returns at `end`.
    pub(super) async fn until(testbed: &Testbed, end: Instant) -> Self {
        let is_long_enough = end > Instant::now() + 2 * INTERVAL;
        let watch = async |node| {
            let mut answers = BTreeSet::new();
            let ask = async {
                loop {
                    sleep(INTERVAL).await;
                    answers.extend(testbed.health(node).await.map(|health| health.waiting_for));
                }
            };
            let _ = timeout_at(end, ask).await;
            (testbed.name(node).to_owned(), answers)
        };
        let mut probes = Self::default();
        for (name, answers) in join_all(testbed.select(|_| true).into_iter().map(watch)).await {
            if answers.is_empty() && is_long_enough {
                probes.silent.push(name);
            } else if answers.iter().any(Option::is_some) {
                probes.waiting_for.insert(name, answers.into_iter().flatten().collect());
            }
        }
        probes
    }
}
