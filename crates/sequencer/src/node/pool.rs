//! Adaptive offloading: a pool of threads to which the event loop's connections move while it is busy.
//! Those are the other replicas' and the mediator's, since the rest have [threads of their own](super::io_threads).
//!
//! Passing a message to another thread costs a wake-up, which is dearer than encrypting and sending
//! it. So connections run on the loop's own thread for as long as that keeps up. A loop that is merely
//! busy still does: more shares each turn, and so each message costs less. Work that takes
//! milliseconds at once, such as a handshake or an upload, always runs in the pool.

use std::future::poll_fn;
use std::num::NonZero;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::Poll;
use std::time::{Duration, Instant};

use base::NodeError;
use tokio::runtime::{Builder, Handle, Runtime};
use tokio_util::task::AbortOnDropHandle;

use super::metrics::METRICS;

const MAX_THREADS: usize = 4;
const MAX_BLOCKING_THREADS: usize = 32;
/// Only a thread that is stuck in a call to the system takes so long to end.
const STOP_WITHIN: Duration = Duration::from_millis(500);
const JUDGE_EVERY: Duration = Duration::from_millis(200);
/// Connections leave a loop that is busy for this share of its time, in turns that take this long.
/// A trade waits for about ten turns in all.
const BUSY_SHARE: f64 = 0.85;
const LONG_TURN: Duration = Duration::from_millis(1);
/// A heavy log takes long to encrypt and to send, so its connections leave sooner.
const BUSY_SHARE_IF_HEAVY: f64 = 0.5;
/// They come back once the loop and the pool together are less busy than this share of one thread.
const RETURN_BELOW: f64 = 0.45;
/// The pool's own wake-ups can keep it above that. So unless the log is heavy, they come back after this
/// long anyway, to see whether the loop keeps up now.
const RETRY_AFTER: Duration = Duration::from_secs(2);

/// Owns the threads, and decides where connections run. Use it on the loop's thread.
pub struct Pool {
    /// Present until it is dropped.
    runtime: Option<Runtime>,
    offloader: Offloader,
    judged_at: Instant,
    /// For how long the loop and the pool had been busy by then.
    busy_for: [Duration; 2],
    turns_since: u32,
    offloaded_at: Option<Instant>,
}

#[derive(Clone)]
pub struct Offloader {
    pub pool: Handle,
    is_offloading: Arc<AtomicBool>,
}

impl Pool {
    pub fn start() -> Result<Self, NodeError> {
        let cores = std::thread::available_parallelism().map_or(1, NonZero::get);
        let runtime = Builder::new_multi_thread()
            .worker_threads((cores - 1).clamp(1, MAX_THREADS))
            .max_blocking_threads(MAX_BLOCKING_THREADS)
            .thread_name("pool")
            .enable_all()
            .build()
            .map_err(super::cannot_start_thread)?;
        let offloader = Offloader { pool: runtime.handle().clone(), is_offloading: Arc::default() };
        let busy_for = [&Handle::current(), &offloader.pool].map(busy_for);
        Ok(Self {
            runtime: Some(runtime),
            offloader,
            judged_at: Instant::now(),
            busy_for,
            turns_since: 0,
            offloaded_at: None,
        })
    }

    /// Waits for the threads, since a connection that has moved to them may have a timer of the loop's runtime.
    pub async fn stop(mut self) {
        let Some(runtime) = self.runtime.take() else { return };
        let _ = tokio::task::spawn_blocking(|| runtime.shutdown_timeout(STOP_WITHIN)).await;
    }

    pub fn offloader(&self) -> Offloader {
        self.offloader.clone()
    }

    /// Call it in each of the loop's turns.
    pub fn note_turn(&mut self, now: Instant, is_log_heavy: bool) {
        self.turns_since += 1;
        if now.saturating_duration_since(self.judged_at) >= JUDGE_EVERY {
            self.judge(now, [&Handle::current(), &self.offloader.pool].map(busy_for), is_log_heavy);
        }
    }

    fn judge(&mut self, now: Instant, busy_for: [Duration; 2], is_log_heavy: bool) {
        let elapsed = now - self.judged_at;
        let [own, pool] = [0, 1].map(|it| busy_for[it] - self.busy_for[it]);
        let turns = std::mem::take(&mut self.turns_since);
        (self.judged_at, self.busy_for) = (now, busy_for);
        self.offloaded_at = match self.offloaded_at {
            None if is_log_heavy && own > elapsed.mul_f64(BUSY_SHARE_IF_HEAVY) => Some(now),
            None => (own > elapsed.mul_f64(BUSY_SHARE) && own > LONG_TURN * turns).then_some(now),
            Some(_) if own + pool < elapsed.mul_f64(RETURN_BELOW) => None,
            Some(at) => (is_log_heavy || now < at + RETRY_AFTER).then_some(at),
        };
        self.offloader.is_offloading.store(self.offloaded_at.is_some(), Ordering::Relaxed);
        METRICS.offloading.set(self.offloaded_at.is_some().into());
    }
}

impl Drop for Pool {
    /// A runtime's own drop blocks, which the loop's thread may not.
    fn drop(&mut self) {
        self.runtime.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

fn busy_for(runtime: &Handle) -> Duration {
    let metrics = runtime.metrics();
    (0..metrics.num_workers()).map(|worker| metrics.worker_total_busy_duration(worker)).sum()
}

/// Runs `work` on another runtime. Dropping the result ends it.
pub async fn run_on<T: Send + 'static>(
    runtime: &Handle,
    work: impl Future<Output = T> + Send + 'static,
) -> T {
    match AbortOnDropHandle::new(runtime.spawn(work)).await {
        Ok(output) => output,
        Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
        // That runtime has been shut down, and so the caller is about to be dropped.
        Err(_) => std::future::pending().await,
    }
}

/// Returns `None` if the work is woken when it no longer `belongs_here`.
pub async fn run_while<F: Future>(
    belongs_here: impl Fn() -> bool,
    mut work: Pin<&mut F>,
) -> Option<F::Output> {
    poll_fn(|context| match belongs_here() {
        true => work.as_mut().poll(context).map(Some),
        false => Poll::Ready(None),
    })
    .await
}

impl Offloader {
    /// Runs `work` on the calling thread, or in the pool while the loop is busy. It moves when it is
    /// next woken.
    pub async fn by_load<T: Send + 'static>(
        self,
        work: impl Future<Output = T> + Send + 'static,
    ) -> T {
        let mut work = Box::pin(work);
        loop {
            if let Some(output) = run_while(|| !self.is_on(), work.as_mut()).await {
                return output;
            }
            let offloader = self.clone();
            let away = async move { (run_while(|| offloader.is_on(), work.as_mut()).await, work) };
            match run_on(&self.pool, away).await {
                (Some(output), _) => return output,
                (None, unfinished) => work = unfinished,
            }
        }
    }

    fn is_on(&self) -> bool {
        self.is_offloading.load(Ordering::Relaxed)
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::UnixStream;

    use super::*;

    /// The loop has been busy for this share of the time until the next judgement, in so many turns.
    fn offloads_after(pool: &mut Pool, share: f64, turns: u32, is_log_heavy: bool) -> bool {
        let [own, others] = pool.busy_for;
        pool.turns_since = turns;
        let busy_for = [own + JUDGE_EVERY.mul_f64(share), others];
        pool.judge(pool.judged_at + JUDGE_EVERY, busy_for, is_log_heavy);
        pool.offloader.is_on()
    }

    #[tokio::test]
    async fn a_loop_that_is_busy_with_short_turns_keeps_its_connections_until_the_log_is_heavy() {
        let mut pool = Pool::start().unwrap();
        for _ in 0..3 {
            assert!(!offloads_after(&mut pool, 1.0, 100_000, false));
        }
        assert!(!offloads_after(&mut pool, 0.49, 100_000, true));
        assert!(offloads_after(&mut pool, 0.51, 100_000, true));
    }

    /// A slow machine only makes the turn longer.
    #[tokio::test]
    async fn the_runtime_counts_a_long_turn_of_the_loop() {
        let mut pool = Pool::start().unwrap();
        tokio::task::yield_now().await;
        let before = pool.busy_for[0];
        std::thread::sleep(JUDGE_EVERY);
        tokio::task::yield_now().await;
        pool.note_turn(pool.judged_at + JUDGE_EVERY, false);
        assert!(pool.busy_for[0] >= before + JUDGE_EVERY && pool.offloader.is_on());
    }

    #[tokio::test]
    async fn a_connection_leaves_a_busy_loop_and_comes_back_to_an_idle_one() {
        for is_log_heavy in [false, true] {
            leave_and_come_back(is_log_heavy).await;
        }
    }

    async fn leave_and_come_back(is_log_heavy: bool) {
        let (mut pool, own_thread) = (Pool::start().unwrap(), std::thread::current().id());
        let (mut near, mut far) = UnixStream::pair().unwrap();
        let connection = tokio::spawn(pool.offloader().by_load(async move {
            while far.read_u8().await.is_ok() {
                // It moves when it is next woken, and a quick question may come before it has slept.
                tokio::task::yield_now().await;
                far.write_u8((std::thread::current().id() == own_thread).into()).await.unwrap();
            }
        }));
        let mut is_on_the_loop = async || {
            near.write_u8(0).await.unwrap();
            near.read_u8().await.unwrap() == 1
        };
        assert!(is_on_the_loop().await);
        for (share, stays) in [(0.49, true), (0.86, false), (0.46, false), (0.44, true)] {
            offloads_after(&mut pool, share, 1, is_log_heavy);
            assert_eq!(is_on_the_loop().await, stays, "busy for {share} of its time");
        }
        drop(near);
        connection.await.unwrap();
    }
}
