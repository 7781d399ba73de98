//! A ballast file, with which a node whose disk is full can still remove its old history.
//!
//! The horizon must be durable before any file goes, and that takes room. So the node sets some aside
//! while it works, and gives it up only for a sweep that runs while the core does not.

use std::fs::{self, File};
use std::io::{self, Write};
use std::num::NonZero;
use std::path::Path;
use std::sync::Arc;
use std::time::SystemTime;

use backup::Periods;
use ledger::Offset;
use participant::state::schema::{PERIODS, POSITION};
use participant::{Sweep, pruned_keys};
use store::{LsmStore, StagedStore, Store, StoreError, Transaction};

const FILE: &str = "reserve";
const LEAST_BYTES: u64 = 1 << 20;
/// The list of a store's tables takes less than one part in this many of it.
const SHARE_OF_STORE: u64 = 1024;
const PIECE_BYTES: usize = 64 << 10;
const ROWS_PER_STEP: NonZero<usize> = NonZero::new(1024).unwrap();
/// So that what one sweep writes fits in the reserve. The next goes on from there.
const MOST_ROWS: usize = 4096;

/// Takes as much of the reserve as there is room for, so that the core cannot have it.
pub fn set_aside(data_dir: &Path, store: &LsmStore) -> io::Result<()> {
    let stored_bytes = store.synced().runs().iter().map(|run| run.bytes()).sum::<u64>();
    let mut file = File::options().create(true).append(true).open(data_dir.join(FILE))?;
    while file.metadata()?.len() < LEAST_BYTES + stored_bytes / SHARE_OF_STORE {
        // A file system may compress anything else to nothing.
        let mut piece = vec![0_u8; PIECE_BYTES];
        rand::fill(&mut piece[..]);
        file.write_all(&piece)?;
    }
    Ok(())
}

pub fn release(data_dir: &Path) {
    _ = fs::remove_file(data_dir.join(FILE));
}

/// Removes what is older than the longest of the `periods` from a store that nothing else is using, and closes it. The store's own
/// position stopped when the disk filled, so the log's `head` tells the time.
pub fn make_room(
    data_dir: &Path,
    store: LsmStore,
    periods: &Periods,
    head: Offset,
) -> Result<(), StoreError> {
    let Some((_, position)) = POSITION.get(&store.synced(), &())? else { return Ok(()) };
    let history = periods.or(PERIODS.get(&store.synced(), &())?.unwrap_or_default()).longest();
    release(data_dir);
    let store = Arc::new(store);
    let state = StagedStore::new(store.clone());
    let now = Offset::ZERO.plus(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default());
    let history = history.saturating_sub(head.min(now).since(position.offset));
    let (mut sweep, mut rows) = (Sweep::begin(&store.synced(), now, history)?, 0);
    while rows < MOST_ROWS
        && let Some(found) = sweep.step(&*store.uncached_snapshot(), ROWS_PER_STEP)?
    {
        if !found.is_empty() {
            rows += found.rows();
            let mut db = Transaction::new(state.snapshot());
            found.carry_out(&mut db)?;
            state.stage(db.into_changes());
        }
    }
    state.flush(|_, _| {})?;
    store.sync()?;
    let needless = pruned_keys(&store.synced()).collect::<Result<Vec<_>, _>>()?;
    // Whole tables go first, which makes room for rewriting the others.
    let free = |step: Result<(), _>| step.and_then(|()| store.remove_needless_tables());
    store.discard_whole_tables(&needless).try_for_each(free)?;
    store.discard(&needless).try_for_each(free)
}
