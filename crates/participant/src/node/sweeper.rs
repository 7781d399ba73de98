//! Sweeps the disk for old history now and then, on a thread of its own.
//!
//! It hands the core one small step at a time, and the core takes at most one with each batch.

use std::num::NonZero;
use std::time::{Duration, Instant, SystemTime};

use ledger::Offset;
use parking_lot::Mutex;
use store::{LsmStore, Store, StoreError};
use tokio::sync::Notify;

use super::merger::MAX_REST;
use crate::{Pruning, State, Sweep, pruned_keys};

const ROWS_PER_STEP: NonZero<usize> = NonZero::new(1024).unwrap();
/// There are two for each account, so this bounds the memory of a node that has millions.
const RANGES_AT_ONCE: usize = 32_768;
/// History outstays its time by about a quarter of that, or by this if it is less.
const MAX_INTERVAL: Duration = Duration::from_secs(3600);

#[derive(Default)]
pub struct Sweeper {
    found: Mutex<Option<Pruning>>,
    taken: Notify,
}

impl Sweeper {
    /// For the core's thread.
    pub fn take(&self) -> Option<Pruning> {
        self.found.lock().take().inspect(|_| self.taken.notify_one())
    }

    /// Ends only with a failure of the store.
    pub async fn keep_sweeping(
        &self,
        disk: &LsmStore,
        state: &State,
        history: Duration,
    ) -> StoreError {
        let interval = MAX_INTERVAL.min(history / 4);
        loop {
            // Or nodes that started together would go on sweeping at the same moment.
            tokio::time::sleep(interval.mul_f64(rand::random_range(0.5..1.5))).await;
            if let Err(error) = self.sweep(disk, state, history).await {
                return error;
            }
        }
    }

    async fn sweep(
        &self,
        disk: &LsmStore,
        state: &State,
        history: Duration,
    ) -> Result<(), StoreError> {
        let now = Offset::ZERO.plus(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default());
        let mut sweep = Sweep::begin(&*disk.snapshot(), now, history)?;
        let mut has_pruned = false;
        loop {
            // The snapshot is not kept over the wait, or it would keep what is deleted on the disk.
            let Some(found) = sweep.step(&*disk.uncached_snapshot(), ROWS_PER_STEP)? else { break };
            if !found.is_empty() {
                has_pruned = true;
                self.hand_over(found).await;
            }
            tokio::task::yield_now().await;
        }
        if has_pruned {
            // The core takes a step only when it has done with the one before.
            self.hand_over(Pruning::default()).await;
            state.flush()?;
            disk.sync()?;
        }
        let synced = disk.synced();
        let mut ranges = pruned_keys(&synced);
        loop {
            let needless = ranges.by_ref().take(RANGES_AT_ONCE).collect::<Result<Vec<_>, _>>()?;
            if needless.is_empty() {
                return Ok(());
            }
            let mut began = Instant::now();
            for step in disk.discard(&needless) {
                step?;
                tokio::time::sleep(began.elapsed().min(MAX_REST)).await;
                began = Instant::now();
            }
        }
    }

    async fn hand_over(&self, found: Pruning) {
        *self.found.lock() = Some(found);
        self.taken.notified().await;
    }
}
