//! Compaction, on a thread of its own. It also syncs the store when no backup is about to, and reads its tables back.

use std::convert::Infallible;
use std::time::{Duration, Instant};

use ledger::Offset;
use store::{Patrol, Store, StoreError};

use crate::shared::{Serving, Shared};

/// A little less than between two flushes. A store that has not changed since the last look is quiet.
const LOOK_EVERY: Duration = Duration::from_millis(900);
/// The most of the log that a crash makes the node read again, however rare its backups are.
const MAX_UNSYNCED: Duration = Duration::from_secs(15);
/// Between two rounds of reading the tables back. The first is at the start, since most damage comes with a stop.
const PATROL_REST: Duration = Duration::from_secs(3600);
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
    let (mut patrol, mut patrol_at) = (None, Instant::now());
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
            if looked_at >= patrol_at {
                match patrol.get_or_insert_with(|| Patrol::of(store)).step(store) {
                    Ok(true) => (patrol, patrol_at) = (None, looked_at + PATROL_REST),
                    Err(damage @ StoreError::Damaged(_)) => return Err(damage),
                    // What is no damage, such as a lack of descriptors, is tried again.
                    Ok(false) | Err(_) => {}
                }
            }
        }
        let began = Instant::now();
        match store.maintain()? {
            true => tokio::time::sleep(began.elapsed().min(MAX_REST)).await,
            false => serving.flusher.has_flushed.notified().await,
        }
    }
}
