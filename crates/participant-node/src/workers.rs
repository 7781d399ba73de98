//! Load-dependent offloading: the API's thread does a call's work itself while the node is quiet, and
//! gives it to a pool of worker threads once it is busy. It then keeps only the connections.
//!
//! Waking a worker costs more than a quiet node's call does, so the pool is not even started until it is needed.

use std::num::NonZero;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use futures::FutureExt;
use futures::future::Either;
use parking_lot::Mutex;
use rustix::time::ClockId;
use tokio::runtime::{Builder, Handle, Runtime, RuntimeFlavor};
use tokio_util::task::AbortOnDropHandle;

use crate::metrics::METRICS;
use crate::threads::cpu_time;

const MAX_THREADS: usize = 4;
const JUDGE_EVERY: Duration = Duration::from_millis(100);
/// The pool is used while the API takes this share of a core. The same work costs a quarter more there, so it
/// comes back only once it has fallen by that much. It is less than the share at which a thread is [saturated](crate::saturation).
const BUSY_SHARE: f64 = 0.7;

pub struct Workers {
    /// This is the API's own runtime, if the operator has given that several threads.
    given: Option<Handle>,
    /// It holds `None` if the threads could not be started.
    pool: OnceLock<Option<Runtime>>,
    load: Mutex<Load>,
    /// An exchange is one task, which can be full although most of the pool is idle.
    has_full_exchange: AtomicBool,
}

struct Load {
    measured_at: Instant,
    spent: Duration,
    is_high: bool,
}

impl Workers {
    /// Call it on the API's runtime.
    pub fn new() -> Self {
        let has_threads = |api: &Handle| api.runtime_flavor() == RuntimeFlavor::MultiThread;
        let spent = cpu_time(ClockId::ThreadCPUTime);
        let load = Load { measured_at: Instant::now(), spent, is_high: false }.into();
        Self {
            given: Handle::try_current().ok().filter(has_threads),
            pool: OnceLock::new(),
            load,
            has_full_exchange: false.into(),
        }
    }

    /// Call it on the API's thread. Dropping the future gives the work up, wherever it runs.
    pub fn run<F>(&self, work: F) -> impl Future<Output = F::Output> + use<F>
    where
        F: Future<Output: Send> + Send + 'static,
    {
        let Some(pool) = self.pool_if_busy() else { return Either::Left(work) };
        Either::Right(AbortOnDropHandle::new(pool.spawn(work)).then(async |done| match done {
            Ok(output) => output,
            // A panic ends the process, so the pool has stopped because the node is stopping.
            Err(_) => std::future::pending().await,
        }))
    }

    /// Call it on the API's thread too.
    fn pool_if_busy(&self) -> Option<&Handle> {
        if self.given.is_some() {
            return self.given.as_ref();
        }
        let (now, mut load) = (Instant::now(), self.load.lock());
        let elapsed = now - load.measured_at;
        if elapsed >= JUDGE_EVERY {
            let spent = cpu_time(ClockId::ThreadCPUTime) + self.busy_time();
            let is_high = spent.saturating_sub(load.spent) > elapsed.mul_f64(BUSY_SHARE);
            *load = Load { measured_at: now, spent, is_high };
            METRICS.api_uses_workers.set(is_high.into());
        }
        load.is_high.then(|| self.pool.get_or_init(start_pool))?.as_ref().map(Runtime::handle)
    }

    /// Returns the pool once it has been started.
    pub fn pool(&self) -> Option<&Handle> {
        self.pool.get()?.as_ref().map(Runtime::handle)
    }

    pub fn note_full_exchange(&self) {
        self.has_full_exchange.store(true, Ordering::Relaxed);
    }

    /// Whether one has been noted since the last call.
    pub fn take_full_exchange(&self) -> bool {
        self.has_full_exchange.swap(false, Ordering::Relaxed)
    }

    fn busy_time(&self) -> Duration {
        let Some(pool) = self.pool() else { return Duration::ZERO };
        let metrics = pool.metrics();
        (0..metrics.num_workers()).map(|it| metrics.worker_total_busy_duration(it)).sum()
    }
}

impl Drop for Workers {
    fn drop(&mut self) {
        self.pool.take().flatten().into_iter().for_each(Runtime::shutdown_background);
    }
}

fn start_pool() -> Option<Runtime> {
    let cores = std::thread::available_parallelism().map_or(1, NonZero::get);
    let mut builder = Builder::new_multi_thread();
    builder.worker_threads((cores / 2).clamp(1, MAX_THREADS)).max_blocking_threads(MAX_THREADS);
    let pool = builder.thread_name("api-worker").enable_time().build();
    pool.inspect_err(|error| tracing::warn!(%error, "cannot start the API's workers")).ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn work_leaves_the_thread_only_while_that_is_busy() {
        let (workers, here) = (Workers::new(), std::thread::current().id());
        let stays_after_spending = async |share: f64| {
            let began = cpu_time(ClockId::ThreadCPUTime);
            while cpu_time(ClockId::ThreadCPUTime) < began + JUDGE_EVERY.mul_f64(share) {}
            // The time for which the test had no processor does not count.
            workers.load.lock().measured_at = Instant::now() - JUDGE_EVERY;
            workers.run(async { std::thread::current().id() }).await == here
        };
        assert!(stays_after_spending(0.0).await && workers.pool.get().is_none());
        while stays_after_spending(1.0).await {}
        while !stays_after_spending(0.0).await {}
    }
}
