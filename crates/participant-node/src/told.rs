//! How far the node had read when it last told a client anything.
//!
//! **Invariant: no client is told of a change until a file has a position at or beyond it.** The store is synced
//! only about once a second. Without this, a node that was killed would vouch for old disks of the sequencers, which
//! lack a commit that it had reported.
//!
//! A quiet node syncs first. One that has lately synced only writes first, which outlasts a kill, and syncs every
//! [`BUSY_FOR`]. If a sync is slow, it goes on so for twice that time, and then waits. The core never waits for either.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{SyncSender, sync_channel};
use std::time::{Duration, Instant};

use ledger::Offset;
use link::Slots;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use store::StoreError;
use stream::{EpochHistory, Position};
use tokio::sync::watch;

use crate::threads::named;

const FILE: &str = "told";
const BUSY_FOR: Duration = Duration::from_millis(50);

/// What a member shows to the sequencers as a witness.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Mark {
    pub position: Position,
    pub epochs: EpochHistory,
}

pub struct Told {
    inner: Arc<Inner>,
    /// The thread that syncs ends with this.
    due: SyncSender<()>,
}

struct Inner {
    file: Mutex<Option<Slots<Mark>>>,
    read: Mutex<Mark>,
    /// The latest change that an answer may be waiting to tell.
    wanted: AtomicU64,
    synced: AtomicU64,
    written: AtomicU64,
    last_sync_at: Mutex<Option<Instant>>,
    last_sync: watch::Sender<Result<(), StoreError>>,
}

impl Told {
    pub fn new() -> Self {
        let (file, read, wanted, synced, written, last_sync_at) = Default::default();
        let last_sync = watch::Sender::new(Ok(()));
        let inner =
            Arc::new(Inner { file, read, wanted, synced, written, last_sync_at, last_sync });
        let ((due, wakings), syncer) = (sync_channel(1), inner.clone());
        let thread = named("told").spawn(move || wakings.iter().for_each(|()| syncer.sync()));
        thread.expect("a node can have a few threads");
        Self { inner, due }
    }

    /// For each opening of the store, which is at `stored`. Returns the mark that the node must show
    /// first, if it had told more than the store has.
    pub fn open(&self, data_dir: &Path, stored: Mark) -> Result<Option<Mark>, StoreError> {
        let mut file = self.inner.file.lock();
        let (slots, told) =
            Slots::<Mark>::open(&data_dir.join(FILE)).map_err(StoreError::unavailable)?;
        let ahead = told.filter(|it| it.position.offset > stored.position.offset);
        let mark = ahead.clone().unwrap_or(stored);
        self.inner.synced.store(mark.position.offset.0, Ordering::Release);
        self.inner.written.store(mark.position.offset.0, Ordering::Release);
        self.inner.wanted.store(0, Ordering::Release);
        (*file, *self.inner.read.lock()) = (Some(slots), mark);
        Ok(ahead)
    }

    /// What it had told is of a history that has been given up.
    pub fn forget(&self) -> Result<(), StoreError> {
        let mut file = self.inner.file.lock();
        file.as_mut()
            .map_or(Ok(()), |it| it.save(&Mark::default()))
            .map_err(StoreError::unavailable)
    }

    /// Before the core is given the batch that ends there.
    pub fn has_read(&self, position: Position) {
        let mut read = self.inner.read.lock();
        read.position = read.position.max(position);
    }

    pub fn set_epochs(&self, epochs: EpochHistory) {
        self.inner.read.lock().epochs = epochs;
    }

    pub fn want(&self, changed_at: Offset) {
        self.inner.wanted.fetch_max(changed_at.0, Ordering::AcqRel);
    }

    pub fn wanted(&self) -> Offset {
        Offset(self.inner.wanted.load(Ordering::Acquire))
    }

    /// Returns once a client may be told of all changes up to there.
    pub async fn cover(&self, changed_at: Offset) -> Result<(), StoreError> {
        let is_covered = || changed_at.0 <= self.inner.synced.load(Ordering::Acquire);
        if is_covered() {
            return Ok(());
        } else if self.inner.is_busy() {
            self.want(changed_at);
            let _ = self.due.try_send(());
            let is_written = changed_at.0 <= self.inner.written.load(Ordering::Acquire);
            return if is_written {
                Ok(())
            } else {
                self.inner.write().map_err(StoreError::unavailable)
            };
        }
        let mut syncs = self.inner.last_sync.subscribe();
        while !is_covered() {
            self.want(changed_at);
            // If this fails, the thread has yet to take an earlier waking.
            let _ = self.due.try_send(());
            syncs.changed().await.expect("the sender is in `self`");
            syncs.borrow_and_update().clone()?;
        }
        Ok(())
    }
}

impl Inner {
    fn is_busy(&self) -> bool {
        self.last_sync_at.lock().is_some_and(|at| at.elapsed() < 2 * BUSY_FOR)
    }

    fn write(&self) -> std::io::Result<()> {
        let (mut file, mark) = (self.file.lock(), self.read.lock().clone());
        file.as_mut().map_or(Ok(()), |it| it.write(&mark))?;
        self.written.fetch_max(mark.position.offset.0, Ordering::AcqRel);
        Ok(())
    }

    fn sync(&self) {
        let reached = self.read.lock().position.offset.0;
        if self.synced.load(Ordering::Acquire) < self.wanted.load(Ordering::Acquire).min(reached) {
            let began = Instant::now();
            let saved = self.write().and_then(|()| {
                let file = self.file.lock().as_mut().map(Slots::turn);
                file.map_or(Ok(()), |it| it.sync_data())
            });
            let saved = saved.map(|()| self.synced.store(reached, Ordering::Release));
            *self.last_sync_at.lock() = saved.is_ok().then_some(began);
            _ = self.last_sync.send_replace(saved.map_err(StoreError::unavailable));
            std::thread::sleep(BUSY_FOR.saturating_sub(began.elapsed()));
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    fn at(offset: u64) -> Mark {
        let position = Position { offset: Offset(offset), ..Position::default() };
        Mark { position, epochs: EpochHistory::default() }
    }

    #[tokio::test]
    async fn a_busy_node_writes_before_it_tells_and_syncs_unasked() {
        let folder = tempfile::tempdir().unwrap();
        let told = Told::new();
        told.open(folder.path(), at(10)).unwrap();
        let mut syncs = told.inner.last_sync.subscribe();
        *told.inner.last_sync_at.lock() = Some(Instant::now() + Duration::from_secs(3600));
        told.has_read(at(20).position);
        assert!(matches!(told.cover(Offset(20)).now_or_never(), Some(Ok(()))));
        assert_eq!(Told::new().open(folder.path(), at(10)).unwrap(), Some(at(20)));
        syncs.changed().await.unwrap();
        assert_eq!(told.inner.synced.load(Ordering::Acquire), 20);
    }

    #[tokio::test]
    async fn a_node_that_is_killed_shows_what_it_had_told_until_that_is_given_up() {
        let folder = tempfile::tempdir().unwrap();
        let restart = |stored| Told::new().open(folder.path(), at(stored)).unwrap();
        let told = Told::new();
        assert_eq!(told.open(folder.path(), at(10)).unwrap(), None);
        told.has_read(at(20).position);
        assert!(told.cover(Offset(10)).now_or_never().is_some());
        assert_eq!(restart(10), None, "nothing new had been told");

        told.cover(Offset(15)).await.unwrap();
        assert_eq!(restart(10), Some(at(20)));
        assert_eq!(restart(20), None);
        told.forget().unwrap();
        assert_eq!(restart(10), None);
    }
}
