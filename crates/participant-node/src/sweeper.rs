//! Sweeps the disk for old history now and then, on a thread of its own.
//!
//! It hands the core one small step at a time, and the core takes at most one with each batch.
//!
//! It removes only what none of the member's replicas keeps, since a twin may have to restore this
//! one's backup. The node still answers by its own period. The twins' periods are recorded in the store,
//! since an object store that has been replaced says nothing of a twin that is down.

use std::convert::Infallible;
use std::num::NonZero;
use std::time::{Duration, Instant, SystemTime};

use backup::Periods;
use ledger::Offset;
use parking_lot::Mutex;
use participant::state::schema::{PERIODS, POSITION};
use participant::{Pruning, State, Sweep, pruned_keys};
use store::{LsmStore, Store, StoreError};
use tokio::sync::Notify;

use crate::Config;
use crate::backups::open_with_seed_file;
use crate::merger::MAX_REST;
use crate::shared::Shared;

const ROWS_PER_STEP: NonZero<usize> = NonZero::new(1024).unwrap();
/// There are two for each account, so this bounds the memory of a node that has millions.
const RANGES_AT_ONCE: usize = 32_768;
/// History outstays its time by about a quarter of that, or by this if it is less.
const MAX_INTERVAL: Duration = Duration::from_secs(3600);
const COMPARE_EVERY: Duration = Duration::from_secs(60);
const COMPARE_AGAIN_AFTER: Duration = Duration::from_secs(1);

/// Tells the replica's twins how much history it keeps, and learns how much they do.
pub async fn keep_comparing_periods(config: &Config, shared: &Shared) -> Infallible {
    let (mut backup_store, mut periods) = (None, Periods::default());
    loop {
        if backup_store.is_none() {
            backup_store = open_with_seed_file(config).await;
        }
        let mut pause = COMPARE_AGAIN_AFTER;
        // The restore and the backups report an object store that is away.
        if let Some(backup_store) = &backup_store
            && backup_store
                .exchange_periods(&mut periods, config.history_seconds.get())
                .await
                .is_ok()
        {
            shared.periods.send_if_modified(|told| told.replace(periods.clone()) != *told);
            pause = COMPARE_EVERY.min(config.history() / 4);
        }
        tokio::time::sleep(pause).await;
    }
}

#[derive(Default)]
pub struct Sweeper {
    found: Mutex<Option<Pruning>>,
    taken: Notify,
    own_horizon: Mutex<Offset>,
}

impl Sweeper {
    /// For the core's thread.
    pub fn take(&self) -> Option<Pruning> {
        self.found.lock().take().inspect(|_| self.taken.notify_one())
    }

    /// What is no later than this is on the disk only for a twin's sake, if at all.
    pub fn own_horizon(&self) -> Offset {
        *self.own_horizon.lock()
    }

    /// Ends only with a failure of the store.
    pub async fn keep_sweeping(
        &self,
        disk: &LsmStore,
        state: &State,
        history: Duration,
        shared: &Shared,
    ) -> StoreError {
        let Err(error) = self.sweep_now_and_then(disk, state, history, shared).await;
        error
    }

    async fn sweep_now_and_then(
        &self,
        disk: &LsmStore,
        state: &State,
        history: Duration,
        shared: &Shared,
    ) -> Result<Infallible, StoreError> {
        let (interval, mut told) = (MAX_INTERVAL.min(history / 4), shared.periods.subscribe());
        loop {
            // Or nodes that started together would go on sweeping at the same moment.
            let due_at = Instant::now() + interval.mul_f64(rand::random_range(0.5..1.5));
            let longest = loop {
                let periods = told.borrow_and_update().clone();
                let longest = self.record(periods, state).await?;
                if tokio::time::timeout_at(due_at.into(), told.changed()).await.is_err() {
                    break longest;
                }
            };
            let read =
                POSITION.get(&*disk.snapshot(), &())?.map_or(Offset::ZERO, |(_, it)| it.offset);
            let now = Offset::ZERO.plus(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default());
            let now = shared.cursors.begin_sweep(now.min(read), shared.is_serving());
            self.sweep(disk, state, now, history, longest).await?;
        }
    }

    /// Adds what the object store has told to what the store knew, and returns the longest period.
    async fn record(
        &self,
        told: Option<Periods>,
        state: &State,
    ) -> Result<Option<Duration>, StoreError> {
        let Some(told) = told else { return Ok(None) };
        let known = PERIODS.get(&*state.snapshot(), &())?.unwrap_or_default();
        let periods = told.or(known.clone());
        let longest = periods.longest();
        if periods != known {
            self.hand_over(Pruning::of_periods(periods)).await;
            self.hand_over(Pruning::default()).await;
        }
        Ok(Some(longest))
    }

    async fn sweep(
        &self,
        disk: &LsmStore,
        state: &State,
        now: Offset,
        history: Duration,
        longest: Option<Duration>,
    ) -> Result<(), StoreError> {
        if longest != Some(history) {
            let horizon = Sweep::begin(&*disk.snapshot(), now, history)?.horizon();
            let mut own = self.own_horizon.lock();
            *own = horizon.max(*own);
        }
        let Some(longest) = longest else { return Ok(()) };
        let mut sweep = Sweep::begin(&*disk.snapshot(), now, longest)?;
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
