//! Sweeps the disk for old history now and then, on a thread of its own.
//!
//! It hands the core one small step at a time, and the core takes at most one with each batch.

use std::num::NonZero;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, SystemTime};

use ledger::Offset;
use parking_lot::Mutex;
use store::{Store, StoreError};
use tokio::sync::Notify;

use crate::{Pruning, State, Sweep};

const ROWS_PER_STEP: NonZero<usize> = NonZero::new(1024).unwrap();
/// History outstays its time by about a quarter of that, or by this if it is less.
const MAX_INTERVAL: Duration = Duration::from_secs(3600);
/// How much must have been removed to be worth a compaction: while more is coming, and after that.
const RECLAIM_BYTES: (u64, u64) = (16 << 20, 1 << 20);

#[derive(Default)]
pub struct Sweeper {
    found: Mutex<Option<Pruning>>,
    taken: Notify,
    /// For the backups to take.
    removed_bytes: AtomicU64,
}

impl Sweeper {
    /// For the core's thread.
    pub fn take(&self) -> Option<Pruning> {
        self.found.lock().take().inspect(|_| self.taken.notify_one())
    }

    /// About how much has left the disk since this was last called.
    pub fn take_removed_bytes(&self) -> u64 {
        self.removed_bytes.swap(0, Relaxed)
    }

    /// Ends only with a failure of the store.
    pub async fn keep_sweeping(
        &self,
        disk: &dyn Store,
        state: &State,
        history: Duration,
    ) -> StoreError {
        let (interval, mut unreclaimed_bytes) = (MAX_INTERVAL.min(history / 4), 0);
        loop {
            // Or nodes that started together would go on sweeping at the same moment.
            tokio::time::sleep(interval.mul_f64(rand::random_range(0.5..1.5))).await;
            if let Err(error) = self.sweep(disk, state, history, &mut unreclaimed_bytes).await {
                return error;
            }
        }
    }

    async fn sweep(
        &self,
        disk: &dyn Store,
        state: &State,
        history: Duration,
        unreclaimed_bytes: &mut u64,
    ) -> Result<(), StoreError> {
        let now = Offset::ZERO.plus(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default());
        let (mut sweep, mut bytes) = (Sweep::begin(&*disk.snapshot(), now, history)?, 0);
        loop {
            // The snapshot is not kept over the wait, or it would keep what is deleted on the disk.
            let Some(found) = sweep.step(&*disk.snapshot(), ROWS_PER_STEP)? else { break };
            if found.bytes() > 0 {
                bytes += found.bytes();
                self.hand_over(found).await;
            }
            tokio::task::yield_now().await;
        }
        if bytes > 0 {
            // The core takes a step only when it has done with the one before.
            self.hand_over(Pruning::default()).await;
            state.flush()?;
            self.removed_bytes.fetch_add(bytes, Relaxed);
            *unreclaimed_bytes += bytes;
        }
        if *unreclaimed_bytes >= if bytes > 0 { RECLAIM_BYTES.0 } else { RECLAIM_BYTES.1 } {
            *unreclaimed_bytes = 0;
            for keys in sweep.emptied() {
                disk.reclaim(keys);
                tokio::task::yield_now().await;
            }
        }
        Ok(())
    }

    async fn hand_over(&self, found: Pruning) {
        *self.found.lock() = Some(found);
        self.taken.notified().await;
    }
}
