//! Load-dependent placement: the core's loop runs on the API's thread while the node is quiet, and on
//! a thread of its own otherwise.
//!
//! Waking a thread costs a quiet node more than the trade that it is woken for. On one thread, a call
//! is sent on, and a verdict is applied and answered, in one wake-up each. But clients must never keep
//! the node from voting, nor the core keep the node from answering. So the loop goes back to its own
//! thread when the two are busy or when it expects long work. If the API's thread is stuck, the loop
//! cannot ask to leave, so a watchdog takes it back.

mod watchdog;

use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::time::ClockId;
use tokio::runtime::{Handle, RuntimeFlavor};

use self::watchdog::Watchdog;
use crate::threads::cpu_time;

const JUDGE_EVERY: Duration = Duration::from_millis(50);
/// Longer than the loop ever sleeps, which is 215 ms, and `JUDGE_EVERY` together. And short enough for
/// the node to report before the leader takes it for silent, 400 ms after its last report.
const STUCK_AFTER: Duration = Duration::from_millis(275);
/// One thread does for both while they keep it busy for no more than one part in so many.
const BUSY_ONE_PART_IN: u32 = 2;
/// They may exceed that share by this much, for a burst.
const MAX_EXCESS: Duration = Duration::from_millis(50);
/// What they must then stay below it by, before they share again. That takes six seconds at least.
const PENALTY: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Place {
    OwnThread,
    ApiThread,
}

/// An event loop that can go on from either thread.
pub trait Loop: Send + 'static {
    type Output: Send;

    /// It is called on the new thread, before the first turn there.
    fn move_to(&mut self, place: Place);

    fn turn(&mut self, context: &mut Context, now: Instant) -> Poll<Self::Output>;

    /// False while a turn is likely to take long.
    fn is_light(&self) -> bool;
}

/// Takes turns until the loop ends. The current runtime must be the loop's own, and `api` the API's.
pub async fn run<L: Loop>(event_loop: L, api: Handle) -> L::Output {
    // An operator who has given the API several threads expects it to be busy.
    let may_share = api.runtime_flavor() == RuntimeFlavor::CurrentThread;
    let watchdog = may_share.then(Watchdog::new).and_then(Result::ok).map(Arc::new);
    let load = Load::new([Handle::current(), api.clone()]);
    let mut placed = Placed { event_loop, place: None, load, watchdog, output: None };
    loop {
        poll_fn(|context| placed.turn(Place::OwnThread, context)).await;
        if placed.output.is_none() {
            placed = placed.lend(&api).await;
        }
        if let Some(output) = placed.output {
            return output;
        }
    }
}

struct Placed<L: Loop> {
    event_loop: L,
    place: Option<Place>,
    load: Load,
    /// Without one, the loop stays on its own thread.
    watchdog: Option<Arc<Watchdog>>,
    output: Option<L::Output>,
}

/// The loop, while the API's thread has it. Dropping this drops the loop at once.
struct Loan<L: Loop>(Arc<Mutex<Option<Placed<L>>>>);

impl<L: Loop> Drop for Loan<L> {
    fn drop(&mut self) {
        self.0.lock().take();
    }
}

impl<L: Loop> Placed<L> {
    /// Ready once the loop has ended, or should move.
    fn turn(&mut self, place: Place, context: &mut Context) -> Poll<()> {
        if self.place.replace(place) != Some(place) {
            self.event_loop.move_to(place);
        }
        let now = Instant::now();
        if let Poll::Ready(output) = self.event_loop.turn(context, now) {
            self.output = Some(output);
            return Poll::Ready(());
        }
        let Some(watchdog) = self.watchdog.as_ref().filter(|_| self.load.measure_if_due(now))
        else {
            return Poll::Pending;
        };
        let is_quiet = !self.load.excess.is_high && self.event_loop.is_light();
        let should_share = is_quiet && watchdog.put_off(STUCK_AFTER).is_ok();
        if should_share == (place == Place::ApiThread) { Poll::Pending } else { Poll::Ready(()) }
    }

    async fn lend(self, api: &Handle) -> Self {
        let watchdog = self.watchdog.clone().expect("it has been set");
        let loan = Loan(Arc::new(Mutex::new(Some(self))));
        let lent = loan.0.clone();
        let mut turns = api.spawn(poll_fn(move |context| {
            lent.lock().as_mut().map_or(Poll::Ready(()), |it| it.turn(Place::ApiThread, context))
        }));
        let is_stuck = tokio::select! {
            biased;
            _ = &mut turns => false,
            () = watchdog.expired() => true,
        };
        turns.abort();
        let mut placed = loan.0.lock().take().expect("nobody else takes it");
        if is_stuck {
            placed.load.excess.add(PENALTY, Duration::ZERO);
        }
        placed
    }
}

/// How busy the two threads are. Time in which they had work and did not run counts by three quarters. They may
/// have waited for the disk, where a second thread helps, or for a processor, where it does harm.
struct Load {
    runtimes: [Handle; 2],
    measured_at: Instant,
    busy: Duration,
    running: Duration,
    excess: Excess,
}

impl Load {
    fn new(runtimes: [Handle; 2]) -> Self {
        let (busy, running) = (busy_time(&runtimes), cpu_time(ClockId::ProcessCPUTime));
        Self { runtimes, measured_at: Instant::now(), busy, running, excess: Excess::default() }
    }

    fn measure_if_due(&mut self, now: Instant) -> bool {
        let elapsed = now - self.measured_at;
        if elapsed >= JUDGE_EVERY {
            let (busy, running) = (busy_time(&self.runtimes), cpu_time(ClockId::ProcessCPUTime));
            let (was_busy, ran) = (busy - self.busy, running.saturating_sub(self.running));
            self.excess.add((3 * was_busy + ran.min(was_busy)) / 4, elapsed);
            (self.measured_at, self.busy, self.running) = (now, busy, running);
        }
        elapsed >= JUDGE_EVERY
    }
}

fn busy_time(runtimes: &[Handle]) -> Duration {
    runtimes.iter().map(|runtime| runtime.metrics().worker_total_busy_duration(0)).sum()
}

/// A leaky bucket of the busy time beyond the share that one thread may have.
#[derive(Default)]
struct Excess {
    level: Duration,
    is_high: bool,
}

impl Excess {
    fn add(&mut self, busy: Duration, elapsed: Duration) {
        self.level = (self.level + busy).saturating_sub(elapsed / BUSY_ONE_PART_IN).min(PENALTY);
        if !self.is_high && self.level > MAX_EXCESS {
            (self.level, self.is_high) = (PENALTY, true);
        }
        self.is_high &= !self.level.is_zero();
    }
}

#[cfg(test)]
mod tests;
