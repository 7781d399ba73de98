//! The threads that do the members' sockets, encryption and encoding, so that the event loop does none of it.
//!
//! The *intake* thread reads connections, and gives the loop all that it has read at once. It then sleeps for a
//! moment, as a network card coalesces its interrupts. So under load the members' packets wake nobody, and the
//! loop has few turns. A *delivery* thread writes to readers, and never sleeps while it has anything to write.
//! Each connection keeps to one thread, so that a thread is woken once for an entry.

use std::hash::BuildHasher;
use std::num::NonZero;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use base::NodeError;
use rustc_hash::FxBuildHasher;
use tokio::runtime::{Builder, Handle};
use tokio::sync::mpsc;
use tokio_util::sync::{CancellationToken, DropGuard};

use super::cannot_start_thread;
use super::members::FromMember;
use crate::ConnectionId;

/// A machine with so many cores has a second delivery thread.
const CORES_FOR_TWO: usize = 6;
/// A connection waits its turn when this many reads have yet to reach the loop.
const BUNDLE_CAPACITY: usize = 256;

/// The threads end when this is dropped.
pub struct IoThreads {
    pub intake: Handle,
    /// The connections of the intake thread tell the loop everything through this queue, also once they have moved.
    pub inputs: mpsc::Sender<FromMember>,
    delivery: Vec<Handle>,
    period_us: Arc<AtomicU64>,
    _stop: DropGuard,
}

impl IoThreads {
    pub fn start(to_loop: &mpsc::Sender<FromMember>) -> Result<Self, NodeError> {
        let cores = std::thread::available_parallelism().map_or(1, NonZero::get);
        let stop = CancellationToken::new();
        let _stop = stop.clone().drop_guard();
        let delivery = (0..=u8::from(cores >= CORES_FOR_TWO))
            .map(|_| start_thread("delivery", stop.clone()))
            .collect::<Result<_, _>>()?;
        let (intake, period_us) = (start_thread("intake", stop)?, Arc::<AtomicU64>::default());
        let (inputs, arrived) = mpsc::channel(BUNDLE_CAPACITY);
        intake.spawn(forward(arrived, to_loop.clone(), period_us.clone()));
        Ok(Self { intake, inputs, delivery, period_us, _stop })
    }

    /// Sets how far apart the intake thread's bundles are.
    pub fn set_period(&self, period: Duration) {
        self.period_us.store(period.as_micros() as u64, Ordering::Relaxed);
    }

    /// The number is hashed, since members open their connections in pairs.
    pub fn delivery(&self, connection: ConnectionId) -> &Handle {
        &self.delivery[FxBuildHasher.hash_one(connection) as usize % self.delivery.len()]
    }
}

fn start_thread(name: &str, stop: CancellationToken) -> Result<Handle, NodeError> {
    let runtime =
        Builder::new_current_thread().enable_all().build().map_err(cannot_start_thread)?;
    let (handle, thread) =
        (runtime.handle().clone(), std::thread::Builder::new().name(name.into()));
    thread.spawn(move || runtime.block_on(stop.cancelled())).map_err(cannot_start_thread)?;
    Ok(handle)
}

/// As a task, this has its turn after all the connections that were ready with the first.
async fn forward(
    mut arrived: mpsc::Receiver<FromMember>,
    to_loop: mpsc::Sender<FromMember>,
    period_us: Arc<AtomicU64>,
) {
    let (mut bundle, origin) = (Vec::new(), Instant::now());
    while let count @ 1.. = arrived.recv_many(&mut bundle, BUNDLE_CAPACITY).await
        && let Ok(places) = to_loop.reserve_many(count).await
    {
        let has_more = count == BUNDLE_CAPACITY || bundle.iter().any(FromMember::is_full);
        places.zip(bundle.drain(..)).for_each(|(place, input)| place.send(input));
        let period_us = period_us.load(Ordering::Relaxed);
        if !has_more && period_us > 0 {
            let passed_us = origin.elapsed().as_micros() as u64 % period_us;
            // It blocks the thread on purpose, since a runtime that waits is woken by every packet.
            std::thread::sleep(Duration::from_micros(period_us - passed_us));
            // The delivery threads may have filled the queue meanwhile, and the sockets must be read first.
            tokio::task::yield_now().await;
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    /// Bug 1430. Another thread adds an input each time that the last has been forwarded.
    #[tokio::test]
    async fn the_intake_thread_never_sleeps_twice_without_a_turn_for_its_sockets() {
        let ((inputs, arrived), (to_loop, mut forwarded)) = (mpsc::channel(8), mpsc::channel(8));
        inputs.try_send(FromMember::Disconnected(ConnectionId(0))).ok().unwrap();
        let other = std::thread::spawn(move || {
            let all = std::iter::from_fn(|| forwarded.blocking_recv()).take(5);
            Vec::from_iter(all.map(|input| inputs.try_send(input).is_ok())).len()
        });
        forward(arrived, to_loop, Arc::new(50_000.into())).now_or_never();
        assert_eq!(other.join().unwrap(), 1);
    }
}
