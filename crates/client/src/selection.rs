//! Latency-aware replica selection: a client that is in use probes all of its participant's replicas,
//! and leaves the current one when the next is much quicker.
//!
//! Replicas are compared with each other and never with a fixed limit, so when all are slow the
//! client stays. It does not move back until the new one is the slower in turn.

use std::collections::VecDeque;
use std::sync::Weak;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, sleep, timeout};

use crate::Client;
use crate::client::Shared;

/// Drawn afresh each time, or a node that stalls at regular intervals could always be probed between them.
const PROBE_AFTER_MS: std::ops::Range<u64> = 10..70;
const PROBE_TIMEOUT: Duration = Duration::from_millis(250);
/// What a probe counts for if it fails or times out. It is much worse than a replica that is merely busy.
const SLOWEST: Duration = Duration::from_secs(1);
const SAMPLES: usize = 16;
/// A replica is left if it is slower than twice the next, and by this much more.
const MARGIN: Duration = Duration::from_millis(10);
/// It is left after only so many probes in a row if it is slower by this much more.
const SUDDEN: (usize, Duration) = (2, Duration::from_millis(50));
/// Probing stops this long after the client last heard from a node, and looks again as often.
const IDLE_AFTER: Duration = Duration::from_secs(1);

/// The latest delays of one replica.
#[derive(Clone, Default)]
struct Delays(VecDeque<Duration>);

impl Delays {
    fn add(&mut self, delay: Duration) {
        self.0.push_front(delay);
        self.0.truncate(SAMPLES);
    }

    /// A single stall does not show in it, and a node that stalls half of the time does.
    fn upper_quartile(&self) -> Option<Duration> {
        let mut sorted = Vec::from_iter(self.0.iter().copied());
        sorted.sort_unstable();
        (sorted.len() == SAMPLES).then(|| sorted[SAMPLES * 3 / 4])
    }

    fn is_much_worse_than(&self, other: &Self) -> bool {
        let both = self.upper_quartile().zip(other.upper_quartile());
        let latest = self.0.iter().zip(&other.0);
        both.is_some_and(|(own, other)| own >= 2 * other + MARGIN)
            || latest.take_while(|(own, other)| **own >= 2 * **other + SUDDEN.1).count() >= SUDDEN.0
    }
}

/// Ends when the last handle on the client has gone.
pub(crate) async fn keep_selecting(shared: Weak<Shared>, replica_count: usize) {
    let mut delays = vec![Delays::default(); replica_count];
    let mut last_use = (ledger::Offset::ZERO, None);
    while let Some(client) = shared.upgrade().map(Client::from_shared) {
        if client.highest_offset() > last_use.0 {
            last_use = (client.highest_offset(), Some(Instant::now()));
        }
        if last_use.1.is_none_or(|at| at.elapsed() >= IDLE_AFTER) {
            delays.fill(Delays::default());
            drop(client);
            sleep(IDLE_AFTER).await;
            continue;
        }
        let probes = (0..replica_count).map(|replica| probe(&client, replica));
        delays.iter_mut().zip(join_all(probes).await).for_each(|(it, delay)| it.add(delay));
        let turn = client.turn();
        let [current, next] = [turn, turn + 1].map(|turn| &delays[turn % replica_count]);
        if current.is_much_worse_than(next) {
            tracing::info!(replica = turn % replica_count, "leaving a replica that is slow");
            client.leave_slow_replica(turn);
            // Older probes would send the client straight back.
            delays.fill(Delays::default());
        }
        drop(client);
        sleep(Duration::from_millis(rand::random_range(PROBE_AFTER_MS))).await;
    }
}

/// The time that the replica takes to answer, plus how far it is behind the log.
async fn probe(client: &Client, replica: usize) -> Duration {
    let began = Instant::now();
    let lag = timeout(PROBE_TIMEOUT, client.lag_of(replica)).await.ok().flatten();
    lag.map_or(SLOWEST, |lag| (began.elapsed() + lag).min(SLOWEST))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn delays(pattern_ms: &[u64]) -> Delays {
        let mut delays = Delays::default();
        pattern_ms.iter().cycle().take(40).for_each(|ms| delays.add(Duration::from_millis(*ms)));
        delays
    }

    #[test]
    fn only_a_replica_that_is_often_much_slower_than_the_next_is_left() {
        let well = delays(&[2, 3, 4]);
        assert!(delays(&[35]).is_much_worse_than(&well));
        assert!(delays(&[2, 30, 3, 45]).is_much_worse_than(&well));
        assert!(!delays(&[2, 2, 2, 2, 2, 2, 2, 250]).is_much_worse_than(&well));
        assert!(delays(&[[2; 38].as_slice(), &[80, 120]].concat()).is_much_worse_than(&well));
        assert!(!delays(&[150]).is_much_worse_than(&delays(&[90])));
        assert!(!delays(&[250]).is_much_worse_than(&Delays::default()));
    }
}
