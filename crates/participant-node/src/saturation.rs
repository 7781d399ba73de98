//! Utilisation sampling: tells when the API's thread is saturated, so that calls queue in front of it.
//!
//! That queue is in sockets and in clients' buffers, where nothing can time it, and the log may be calm
//! meanwhile. But a thread with a standing queue never rests, and the runtime counts that.
//!
//! On a starved machine the thread is not busy, but waits for a processor, and the log stops before anybody
//! has seen a queue. The kernel counts that wait, which tells such a node from one that was paused.

use std::time::{Duration, Instant};

use shell::run_queue_wait;
use tokio::runtime::Handle;

const SAMPLE_EVERY: Duration = Duration::from_millis(250);
/// The runtime does not count the time that it spends polling its sockets.
const BUSY_SHARE: f64 = 0.85;
/// A pause of the process, however long, is only one.
const SAMPLES_IN_A_ROW: u32 = 2;

pub struct Saturation {
    api: Handle,
    sampled_at: Instant,
    /// By worker, since one client's exchange is one task.
    busy: Vec<Duration>,
    busy_times: fn(&Handle) -> Vec<Duration>,
    run_queue_wait: fn() -> Option<Duration>,
    waited: Duration,
    in_a_row: u32,
}

impl Saturation {
    pub fn new(api: Handle) -> Self {
        Self {
            sampled_at: Instant::now(),
            busy: busy_times(&api),
            busy_times,
            run_queue_wait,
            waited: run_queue_wait().unwrap_or_default(),
            in_a_row: 0,
            api,
        }
    }

    /// Whether the API or its `pool` of workers is saturated, if a sample was due. Starvation counts only
    /// while the node's new work `is_stuck`, since otherwise the leader sees the queues.
    pub fn sample_if_due(
        &mut self,
        now: Instant,
        pool: Option<&Handle>,
        is_stuck: impl FnOnce() -> bool,
    ) -> Option<bool> {
        let elapsed = Some(now - self.sampled_at).filter(|it| *it >= SAMPLE_EVERY)?;
        // The threads of the pool share one queue, so their mean counts.
        let mean = |all: Vec<Duration>| all.iter().sum::<Duration>() / all.len() as u32;
        let busy =
            (self.busy_times)(&self.api).into_iter().chain(pool.map(self.busy_times).map(mean));
        let before = std::mem::replace(&mut self.busy, busy.collect());
        let limit = elapsed.mul_f64(BUSY_SHARE);
        let is_busy = self.busy.iter().zip(before).any(|(busy, before)| *busy >= before + limit);
        let waited =
            std::mem::replace(&mut self.waited, (self.run_queue_wait)().unwrap_or_default());
        let is_starved =
            is_stuck() && shell::is_starved(self.waited.saturating_sub(waited), elapsed);
        self.in_a_row = if is_busy || is_starved { self.in_a_row.saturating_add(1) } else { 0 };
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
    use super::*;

    #[tokio::test]
    async fn a_thread_that_never_rests_is_saturated_until_it_does() {
        let busy_times = |_: &Handle| vec![SAMPLE_EVERY];
        let mut it = Saturation { busy_times, ..Saturation::new(Handle::current()) };
        let samples = [0.0, 0.14, 0.0, 0.16, 0.0].map(|resting| {
            it.busy = vec![SAMPLE_EVERY.mul_f64(resting)];
            it.sample_if_due(it.sampled_at + SAMPLE_EVERY, None, || false)
        });
        assert_eq!(samples, [false, true, true, false, false].map(Some));
    }

    /// A slow machine only makes the thread busy for longer.
    #[tokio::test]
    async fn the_runtime_counts_the_time_for_which_its_thread_does_not_rest() {
        let (mut it, mut is_saturated) = (Saturation::new(Handle::current()), None);
        for _ in 0..SAMPLES_IN_A_ROW {
            tokio::task::yield_now().await;
            std::thread::sleep(SAMPLE_EVERY);
            tokio::task::yield_now().await;
            is_saturated = it.sample_if_due(it.sampled_at + SAMPLE_EVERY, None, || false);
        }
        assert_eq!(is_saturated, Some(true));
    }

    /// Bug 941.
    #[tokio::test]
    async fn an_idle_thread_is_saturated_if_it_waits_for_a_processor_while_its_work_is_stuck() {
        let starved: fn() -> _ = || Some(SAMPLE_EVERY / 4);
        let paused: fn() -> _ = || Some(Duration::ZERO);
        for (run_queue_wait, is_stuck, is_saturated) in
            [(starved, true, true), (starved, false, false), (paused, true, false)]
        {
            let busy_times = |_: &Handle| vec![Duration::ZERO];
            let mut it =
                Saturation { busy_times, run_queue_wait, ..Saturation::new(Handle::current()) };
            let samples = [(); 2].map(|()| {
                it.waited = Duration::ZERO;
                it.sample_if_due(it.sampled_at + SAMPLE_EVERY, None, || is_stuck)
            });
            assert_eq!(samples, [Some(false), Some(is_saturated)]);
        }
    }
}
