//! Decides when staged changes go to the store, and takes them there on a thread of its own.
//!
//! Neither that thread nor the merger's has a timer. The core's loop is awake anyway, and wakes the
//! flusher only when there is something to do. The flusher then wakes the merger. A helper merges the staged layers,
//! which cannot wait for the end of a flush.

use std::sync::Arc;
use std::time::{Duration, Instant};

use ledger::Offset;
use parking_lot::Mutex;
use participant::State;
use store::{LsmStore, Store, StoreError};
use tokio::runtime::Handle;
use tokio::sync::{Notify, Semaphore, oneshot};

use crate::merger::MAX_REST;
use crate::shared::Shared;

const INTERVAL: Duration = Duration::from_secs(1);
/// While the disk has every change. The position still moves, and the merger may have files to remove.
const IDLE_INTERVAL: Duration = Duration::from_secs(5);
/// Most trades must begin and end between two flushes, since the rows that they have only while they are open are
/// then never written. So a node that has staged this much waits as long as an idle one.
const BUSY_BYTES: usize = 256 << 10;
/// It flushes sooner once it has this much.
const DUE_BYTES: usize = 24 << 20;
/// Beyond this the core does the flushing itself, and so goes no faster than its disk.
const MAX_BYTES: usize = 64 << 20;
/// The same holds for the layers that are due to be merged, each of which makes lookups longer.
const MAX_LAYERS_DUE: usize = 256;

pub struct Flusher {
    due: Notify,
    pub has_flushed: Notify,
    /// When the last flush by the clock was asked for, and whether it has yet to begin.
    asked: Mutex<(Instant, bool)>,
    /// The disk has every change up to here. `None` until the merger has looked at a whole store.
    stored_through: Mutex<Option<Offset>>,
    /// The calls that wait for the disk to have what they have seen.
    awaiting_sync: Mutex<Vec<oneshot::Sender<()>>>,
    /// A helper has its one permit while it merges layers.
    merging: Arc<Semaphore>,
}

impl Flusher {
    pub fn new() -> Self {
        let (due, has_flushed, stored_through, awaiting_sync) = Default::default();
        let (asked, merging) = ((Instant::now(), false).into(), Semaphore::new(1).into());
        Self { due, has_flushed, asked, stored_through, awaiting_sync, merging }
    }

    /// Ends only with a failure of the store.
    pub async fn keep_flushing(&self, state: &State, store: &LsmStore) -> StoreError {
        loop {
            self.due.notified().await;
            let is_asked = std::mem::take(&mut self.asked.lock().1);
            let calls = std::mem::take(&mut *self.awaiting_sync.lock());
            if !is_asked && calls.is_empty() && state.unflushed_bytes() < DUE_BYTES {
                continue;
            }
            let (began, syncs) = (Instant::now(), !calls.is_empty());
            if let Err(error) =
                state.flush().and_then(|()| if syncs { store.sync() } else { Ok(()) })
            {
                return error;
            }
            self.has_flushed.notify_one();
            calls.into_iter().for_each(|call| _ = call.send(()));
            if syncs {
                tokio::time::sleep(began.elapsed().min(MAX_REST)).await;
            }
        }
    }

    /// Returns once the disk has all that a snapshot shows now, or `None` if the store fails. One sync serves all that wait.
    pub async fn sync(&self) -> Option<()> {
        let (call, synced) = oneshot::channel();
        self.awaiting_sync.lock().push(call);
        self.due.notify_one();
        synced.await.ok()
    }

    /// For the core's loop, a few times a second, when the core has read as far as `position`.
    pub fn tick(&self, now: Instant, position: Offset, state: &State, shared: &Shared) {
        let is_idle = *self.stored_through.lock() >= Some(state.changed_at());
        if is_idle {
            self.note_stored(position, shared);
        }
        let can_wait = is_idle || state.unflushed_bytes() >= BUSY_BYTES;
        let mut asked = self.asked.lock();
        if now >= asked.0 + if can_wait { IDLE_INTERVAL } else { INTERVAL } {
            *asked = (now, true);
            self.due.notify_one();
        }
    }

    pub fn note_stored(&self, through: Offset, shared: &Shared) {
        let mut stored_through = self.stored_through.lock();
        let through = stored_through.map_or(through, |known| known.max(through));
        *stored_through = Some(through);
        shared.note(|health| health.flushed = through.0);
    }

    /// Whether the core is far from having to do the flushing itself.
    pub fn is_keeping_up(&self, state: &State) -> bool {
        state.unflushed_bytes() < MAX_BYTES / 2
    }

    /// For the core's thread, after each batch.
    pub fn keep_up(
        &self,
        state: &Arc<State>,
        link: &link::Sender,
        helpers: &Handle,
    ) -> Result<(), StoreError> {
        let layers_due = state.layers_due();
        if layers_due > 0
            && let Ok(permit) = self.merging.clone().try_acquire_owned()
        {
            let state = state.clone();
            helpers.spawn_blocking(move || {
                state.merge_layers();
                drop(permit);
            });
        }
        match (state.unflushed_bytes(), layers_due) {
            (..DUE_BYTES, ..MAX_LAYERS_DUE) => {}
            (..MAX_BYTES, ..MAX_LAYERS_DUE) => self.due.notify_one(),
            _ => {
                let began = Instant::now();
                state.flush()?;
                link.waited_for_disk(began.elapsed());
            }
        }
        Ok(())
    }
}
