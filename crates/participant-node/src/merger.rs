//! Compaction, on a thread of its own. It also syncs the store when no backup is about to.

use std::convert::Infallible;
use std::time::{Duration, Instant};

use ledger::Offset;
use store::{Store, StoreError};

use crate::shared::{Serving, Shared};

/// A little less than between two flushes. A store that has not changed since the last look is quiet.
const LOOK_EVERY: Duration = Duration::from_millis(900);
/// The most of the log that a crash makes the node read again, however rare its backups are.
const MAX_UNSYNCED: Duration = Duration::from_secs(15);
/// Bulk writes rest for as long as each took, up to this, which leaves the disk to others in between.
pub const MAX_REST: Duration = Duration::from_millis(50);

/// Ends only with a failure of the store.
pub async fn keep_merging(serving: &Serving, shared: &Shared) -> StoreError {
    let Err(error) = merge(serving, shared).await;
    error
}

async fn merge(serving: &Serving, shared: &Shared) -> Result<Infallible, StoreError> {
    let store = &serving.store;
    let (mut looked_at, mut last_change) = (Instant::now(), Offset::ZERO);
    loop {
        if looked_at.elapsed() >= LOOK_EVERY {
            looked_at = Instant::now();
            let (latest, synced) = (store.snapshot(), backup::reach(&store.synced())?);
            let before = std::mem::replace(&mut last_change, backup::last_change(&*latest)?);
            let (reach, is_stored) = (backup::reach(&*latest)?, last_change <= synced);
            let is_due =
                (last_change == before && !is_stored) || reach.since(synced) > MAX_UNSYNCED;
            if is_due {
                store.sync()?;
            }
            if store.is_whole() {
                let through = if is_due || is_stored { reach } else { synced };
                serving.flusher.note_stored(through, shared);
            }
        }
        let began = Instant::now();
        match store.maintain()? {
            true => tokio::time::sleep(began.elapsed().min(MAX_REST)).await,
            false => serving.flusher.has_flushed.notified().await,
        }
    }
}
