//! Utilisation sampling: tells when the API's thread is saturated, so that calls queue in front of it.
//!
//! That queue is in sockets and in clients' buffers, where nothing can time it, and the log may be calm
//! meanwhile. But a thread with a standing queue never rests, and the runtime counts that.
//!
//! A thread may also be so full of open calls that it comes to no new one. A *probe*, which is an empty task, shows that.

use std::time::{Duration, Instant};

use futures::FutureExt;
use tokio::runtime::Handle;
use tokio::task::JoinHandle;

const SAMPLE_EVERY: Duration = Duration::from_millis(250);
/// The runtime does not count the time that it spends polling its sockets.
const BUSY_SHARE: f64 = 0.85;
/// A pause of the process, however long, is only one.
const SAMPLES_IN_A_ROW: u32 = 2;
const PROBE_EVERY: Duration = Duration::from_millis(25);

pub struct Saturation {
    api: Handle,
    sampled_at: Instant,
    /// By worker, since one client's exchange is one task.
    busy: Vec<Duration>,
    in_a_row: u32,
    probe: Option<JoinHandle<Duration>>,
    probed_at: Instant,
    last_wait: Duration,
}

impl Saturation {
    pub fn new(api: Handle) -> Self {
        let (now, busy, last_wait) = (Instant::now(), busy_times(&api), Duration::ZERO);
        Self { sampled_at: now, busy, in_a_row: 0, api, probe: None, probed_at: now, last_wait }
    }

    /// How long a task waits for the API's thread. A node that is not busy is not woken to find out.
    pub fn run_queue_wait(&mut self, now: Instant, is_busy: bool) -> Duration {
        if let Some(probe) = self.probe.take_if(|it| it.is_finished()) {
            let waited = tokio::task::unconstrained(probe).now_or_never();
            self.last_wait = waited.and_then(Result::ok).unwrap_or_default();
        }
        if self.probe.is_some() {
            return self.last_wait.max(now - self.probed_at);
        } else if !is_busy {
            self.last_wait = Duration::ZERO;
        } else if now >= self.probed_at + PROBE_EVERY {
            (self.probe, self.probed_at) =
                (Some(self.api.spawn(async move { now.elapsed() })), now);
        }
        self.last_wait
    }

    /// Whether the API or its `pool` of workers is saturated, if a sample was due.
    pub fn sample_if_due(&mut self, now: Instant, pool: Option<&Handle>) -> Option<bool> {
        let elapsed = Some(now - self.sampled_at).filter(|it| *it >= SAMPLE_EVERY)?;
        // The threads of the pool share one queue, so their mean counts.
        let mean = |all: Vec<Duration>| all.iter().sum::<Duration>() / all.len() as u32;
        let busy = busy_times(&self.api).into_iter().chain(pool.map(busy_times).map(mean));
        let before = std::mem::replace(&mut self.busy, busy.collect());
        let limit = elapsed.mul_f64(BUSY_SHARE);
        let is_busy = self.busy.iter().zip(before).any(|(busy, before)| *busy >= before + limit);
        self.in_a_row = if is_busy { self.in_a_row.saturating_add(1) } else { 0 };
        self.sampled_at = now;
        Some(self.in_a_row >= SAMPLES_IN_A_ROW)
    }
}

fn busy_times(runtime: &Handle) -> Vec<Duration> {
    let metrics = runtime.metrics();
    (0..metrics.num_workers()).map(|worker| metrics.worker_total_busy_duration(worker)).collect()
}

#[cfg(test)]
mod tests {
    use tokio::time::{sleep, timeout};

    use super::*;

    #[tokio::test]
    async fn a_thread_that_comes_to_no_new_task_shows_a_growing_wait_until_it_does() {
        let mut saturation = Saturation::new(Handle::current());
        let (began, span) = (Instant::now() + PROBE_EVERY, Duration::from_secs(3600));
        let waits = [0, 1, 2].map(|step| saturation.run_queue_wait(began + step * span, true));
        assert_eq!(waits, [0, 1, 2].map(|step| step * span));
        while !saturation.probe.as_ref().unwrap().is_finished() {
            tokio::task::yield_now().await;
        }
        assert!(saturation.run_queue_wait(began + 3 * span, true) < span);
    }

    #[tokio::test]
    async fn a_thread_that_never_rests_is_saturated_until_it_does() {
        let mut saturation = Saturation::new(Handle::current());
        let samples = async {
            while saturation.sample_if_due(Instant::now(), None) != Some(true) {
                std::thread::sleep(Duration::from_millis(10));
                tokio::task::yield_now().await;
            }
            while saturation.sample_if_due(Instant::now(), None) != Some(false) {
                sleep(SAMPLE_EVERY).await;
            }
        };
        timeout(Duration::from_secs(60), samples).await.unwrap();
    }
}
