//! How far the node had read when it last told a client anything.
//!
//! **Invariant: no client is told of a change until a synced file has a position at or beyond it.** The store is synced
//! only about once a second. Without this, a node that was killed or lost power would vouch for old disks of the sequencers, which
//! lack a commit that it had reported.
//!
//! One sync serves all the answers that are waiting, and none is made while nobody asks. The core never waits for it.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{SyncSender, sync_channel};

use ledger::Offset;
use link::Slots;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use store::StoreError;
use stream::{EpochHistory, Position};
use tokio::sync::watch;

use crate::threads::named;

const FILE: &str = "told";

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
    last_sync: watch::Sender<Result<(), StoreError>>,
}

impl Told {
    pub fn new() -> Self {
        let (file, read, wanted, synced) = Default::default();
        let last_sync = watch::Sender::new(Ok(()));
        let inner = Arc::new(Inner { file, read, wanted, synced, last_sync });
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
    fn sync(&self) {
        let mut file = self.file.lock();
        let (synced, mark) = (self.synced.load(Ordering::Acquire), self.read.lock().clone());
        let reached = mark.position.offset.0;
        let is_due = synced < self.wanted.load(Ordering::Acquire).min(reached);
        if let Some(file) = file.as_mut().filter(|_| is_due) {
            let saved = file.save(&mark).map(|()| self.synced.store(reached, Ordering::Release));
            _ = self.last_sync.send_replace(saved.map_err(StoreError::unavailable));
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
    async fn a_node_that_has_just_synced_tells_nothing_newer_until_it_has_synced_again() {
        let folder = tempfile::tempdir().unwrap();
        let told = Told::new();
        told.open(folder.path(), at(10)).unwrap();
        for offset in 11..100 {
            told.has_read(at(offset).position);
            told.cover(Offset(offset)).await.unwrap();
            assert_eq!(told.inner.synced.load(Ordering::Acquire), offset);
        }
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
