//! Mirrors the journal of retractions to the object store, so that they outlast the disk as well as the log.
//!
//! No answer shows a revocation or a cancellation until that has been done, however long it takes, unless the object
//! store is [away](Debt). A party must be able to protect itself then too. New copies never wait for the reading
//! or the pruning of old ones.

mod lost;

use std::collections::{BTreeSet, VecDeque};
use std::convert::Infallible;
use std::path::Path;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use backup::{BackupStore, RENEW_EVERY};
use commit::codec::{decode, encode};
use futures::{StreamExt, TryStreamExt};
use ledger::Offset;
use parking_lot::Mutex;
use participant::Retraction;
use shell::Alarm;
use store::StoreError;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout, timeout_at};

pub use self::lost::Lost;
use crate::Config;
use crate::backups::{open_backup_store, with_keys};
use crate::retractions::Journal;
use crate::shared::Serving;

/// For an object store that has failed a request.
const PATIENCE: Duration = Duration::from_secs(2);
/// For one that has only not answered yet. A copy takes three requests.
const PATIENCE_WITH_SILENCE: Duration = Duration::from_secs(5);
const RETRY_AFTER: Duration = Duration::from_millis(500);
const UPLOAD_TIMEOUT: Duration = Duration::from_secs(30);
const PRUNE_EVERY: Duration = Duration::from_secs(5);
/// Beyond this many, they are read from the journal again.
const MAX_QUEUED: usize = 16_384;
const MAX_PER_COPY: usize = 128;
const UPLOADS_AT_ONCE: usize = 8;

type Failure = Box<dyn std::error::Error + Send + Sync>;

pub struct Mirror {
    pub journal: Arc<Mutex<Journal>>,
    /// Those that calls have made without the log, until the journal has them.
    unlogged: Arc<Mutex<Vec<Retraction>>>,
    /// One call at a time writes all of those.
    turn_to_write: tokio::sync::Mutex<()>,
    progress: watch::Sender<Progress>,
    has_queued: Notify,
    must_compare: Notify,
    /// The twins that have renewed their holds since the core was last told.
    pub busy_twins: Mutex<BTreeSet<u8>>,
    /// How often it has read their holds since then.
    pub looks_at_twins: Mutex<u64>,
    /// The head of the log when the node first connected. It reads all that comes later.
    first_head: OnceLock<Offset>,
    /// What the object store had when the node's store was opened, once that is known.
    pub found: OnceLock<Found>,
    lost: tokio::sync::Mutex<Arc<Lost>>,
}

pub struct Found {
    whole_after: Option<Offset>,
    retractions: BTreeSet<Retraction>,
}

impl Found {
    /// After which offset this and the journal have every retraction between them, and all that they have.
    pub fn with(&self, journal: &Journal) -> Result<(Offset, BTreeSet<Retraction>), StoreError> {
        let (journalled_after, mut all) = journal.read_all()?;
        // The copies begin later than the journal only where one has been pruned or is damaged. A journal
        // that lacks that copy's latest retraction is on an old copy of the disk, and is not whole.
        let is_old = |start| all.iter().all(|it| it.at != start);
        let whole_after = match self.whole_after {
            Some(start) if start <= journalled_after || is_old(start) => start,
            _ => journalled_after,
        };
        all.extend(self.retractions.iter().cloned());
        Ok((whole_after, all))
    }
}

#[derive(Default)]
struct Progress {
    /// The journal has every retraction up to here.
    journalled_through: Offset,
    /// No abandoned history up to here is still open.
    accounted_through: Offset,
    /// Each leaves once the object store has it.
    queue: VecDeque<Retraction>,
    /// How many have left.
    copied: usize,
    /// While the queue has any.
    uncopied: Option<Debt>,
    /// While the object store may lack some that only the journal has: an earlier run's, or those for which the queue had no room.
    uncompared: Option<Debt>,
    /// Since the journal was last read.
    has_overflowed: bool,
}

/// Work that the object store has yet to do. The store counts as away once that has stood still for too long.
#[derive(Clone, Copy)]
struct Debt {
    advanced_at: Instant,
    has_failed: bool,
}

impl Debt {
    fn new() -> Self {
        Self { advanced_at: Instant::now(), has_failed: false }
    }

    fn away_at(self) -> Instant {
        self.advanced_at + if self.has_failed { PATIENCE } else { PATIENCE_WITH_SILENCE }
    }

    fn fail(&mut self, error: &Failure) {
        if !std::mem::replace(&mut self.has_failed, true) {
            let code = Alarm::BackupFailing.code();
            tracing::warn!(code, %error, "revocations and cancellations are not being copied");
        }
    }
}

impl Mirror {
    pub fn new(data_dir: &Path) -> Self {
        Self {
            journal: Arc::new(Journal::new(data_dir).into()),
            unlogged: Arc::default(),
            turn_to_write: Default::default(),
            progress: Default::default(),
            has_queued: Notify::new(),
            must_compare: Notify::new(),
            busy_twins: Mutex::default(),
            looks_at_twins: Mutex::default(),
            first_head: OnceLock::new(),
            found: OnceLock::new(),
            lost: Default::default(),
        }
    }

    /// Call it with each head of the log, before any batch that follows.
    pub fn on_head(&self, head: Offset) -> Result<(), StoreError> {
        self.journal.lock().begin(head)?;
        self.first_head.get_or_init(|| head);
        Ok(())
    }

    /// Call it for each batch, before the store has that.
    pub fn write_ahead(&self, retractions: &[Retraction]) -> Result<(), StoreError> {
        if retractions.is_empty() { Ok(()) } else { self.journal.lock().append(retractions) }
    }

    /// Call it for each batch, once the journal has its `retractions`.
    pub fn note(&self, retractions: Vec<Retraction>, through: Offset, is_accounted_for: bool) {
        self.enqueue(retractions);
        self.progress.send_modify(|progress| {
            if progress.journalled_through == Offset::ZERO {
                progress.uncompared = Some(Debt::new());
            }
            progress.journalled_through = through;
            if is_accounted_for {
                progress.accounted_through = through;
            }
        });
    }

    /// Journals and queues a retraction that no batch has.
    pub async fn add(&self, retraction: Retraction) -> Result<(), StoreError> {
        self.unlogged.lock().push(retraction.clone());
        let _turn = self.turn_to_write.lock().await;
        let (journal, unlogged) = (self.journal.clone(), self.unlogged.clone());
        let writing = tokio::task::spawn_blocking(move || {
            let journal = journal.lock();
            let all = unlogged.lock().clone();
            journal.append(&all).map(|()| drop(unlogged.lock().drain(..all.len())))
        });
        writing.await.map_err(|error| StoreError::Unavailable(error.to_string()))??;
        self.enqueue(vec![retraction]);
        Ok(())
    }

    fn enqueue(&self, retractions: Vec<Retraction>) {
        if retractions.is_empty() {
            return;
        }
        self.progress.send_modify(|progress| {
            if progress.queue.len() < MAX_QUEUED {
                progress.queue.extend(retractions);
                progress.uncopied.get_or_insert_with(Debt::new);
                self.has_queued.notify_one();
            } else {
                progress.has_overflowed = true;
                progress.uncompared.get_or_insert_with(Debt::new);
                self.must_compare.notify_one();
            }
        });
    }

    /// Returns once the journal has the retractions up to `offset`, and the object store has them or is away.
    pub async fn until_kept(&self, offset: Offset) {
        let mut progress = self.progress.subscribe();
        let due = (progress.wait_for(|it| it.journalled_through >= offset).await)
            .map(|it| it.copied + it.queue.len())
            .expect("`self` holds the sender");
        let away_at = |it: &Progress| {
            let debts = it.uncopied.filter(|_| it.copied < due).into_iter().chain(it.uncompared);
            debts.map(Debt::away_at).max().filter(|at| Instant::now() < *at)
        };
        loop {
            let Some(at) = away_at(&progress.borrow_and_update()) else { return };
            let _ = timeout_at(at, progress.changed()).await;
        }
    }

    pub async fn keep_mirroring(&self, config: &Config, serving: &Serving) -> Infallible {
        // The journal begins with the first head of the log.
        let _ = self.progress.subscribe().wait_for(|it| it.journalled_through > Offset::ZERO).await;
        let keyring = || serving.state.context().keyring.clone();
        let open = || async {
            let opened = open_backup_store(config, keyring().keychain()).await?;
            opened.check_version().await?;
            Ok::<_, Failure>(opened)
        };
        let opened = loop {
            match open().await {
                Ok(opened) => break opened,
                Err(error) => self.progress.send_modify(|it| {
                    it.uncopied.iter_mut().chain(&mut it.uncompared).for_each(|it| it.fail(&error));
                }),
            }
            sleep(RETRY_AFTER).await;
        };
        self.note_comparing();
        self.mirror(|| with_keys(opened.clone(), &keyring()), || serving.link.archived_through())
            .await
    }

    async fn mirror(
        &self,
        backup_store: impl Fn() -> BackupStore,
        archived_through: impl Fn() -> Offset,
    ) -> Infallible {
        let copying = async {
            loop {
                self.has_queued.notified().await;
                while let Err(error) = self.copy_queue(&backup_store()).await {
                    self.progress
                        .send_modify(|it| it.uncopied.iter_mut().for_each(|it| it.fail(&error)));
                    // The store that comes back may be another.
                    self.must_compare.notify_one();
                    sleep(RETRY_AFTER).await;
                }
            }
        };
        let tending = async {
            loop {
                if let Err(error) = self.tend(&backup_store, &archived_through).await {
                    self.progress
                        .send_modify(|it| it.uncompared.iter_mut().for_each(|it| it.fail(&error)));
                    sleep(RETRY_AFTER).await;
                }
            }
        };
        let watching = self.watch_twins(&backup_store);
        tokio::select! { never = copying => never, never = tending => never, never = watching => never }
    }

    /// A twin that is restoring or replaying can give no account in the log yet, but it renews its hold.
    async fn watch_twins(&self, backup_store: impl Fn() -> BackupStore) -> Infallible {
        let mut seen = None;
        loop {
            sleep(RENEW_EVERY).await;
            let is_waiting = |it: &Progress| it.accounted_through < it.journalled_through;
            if !is_waiting(&self.progress.borrow()) {
                seen = None;
            } else if let Ok(renewals) = backup_store().renewals_of_twins().await
                && let Some(before) = seen.replace(renewals.clone())
            {
                self.busy_twins.lock().extend(renewals.difference(&before).map(|(twin, _)| twin));
                *self.looks_at_twins.lock() += 1;
            }
        }
    }

    async fn copy_queue(&self, backup_store: &BackupStore) -> Result<(), Failure> {
        let queued = Vec::from(self.progress.borrow().queue.clone());
        let on_copy = |count| {
            self.progress.send_modify(|it| {
                it.queue.drain(..count);
                it.copied += count;
                it.uncopied = (!it.queue.is_empty()).then(Debt::new);
            });
        };
        put(backup_store, &queued, on_copy).await
    }

    /// Compares the journal with the object store, and then prunes that until it has to compare them again.
    async fn tend(
        &self,
        backup_store: impl Fn() -> BackupStore,
        archived_through: impl Fn() -> Offset,
    ) -> Result<(), Failure> {
        self.catch_up(&backup_store()).await?;
        let pruning = async {
            loop {
                sleep(PRUNE_EVERY).await;
                let through = archived_through().min(self.progress.borrow().accounted_through);
                // It looks even if no copy is left, since a store that has been replaced lacks the start.
                if backup_store().prune_retractions(through).await?.is_none() {
                    return Ok(());
                }
            }
        };
        tokio::select! { ended = pruning => ended, () = self.must_compare.notified() => Ok(()) }
    }

    /// Reads what the object store has, and gives it what it lacks of the journal.
    async fn catch_up(&self, backup_store: &BackupStore) -> Result<(), Failure> {
        let stored = backup_store.read_retractions(|| self.note_comparing()).await?;
        let copies = stored.copies.iter().filter_map(|it| decode::<Vec<Retraction>>(it).ok());
        let (start, retractions) = (stored.whole_after, BTreeSet::from_iter(copies.flatten()));
        self.found.get_or_init(|| Found { whole_after: start, retractions: retractions.clone() });

        self.progress.send_modify(|it| it.has_overflowed = false);
        let journal = self.journal.clone();
        let reading = tokio::task::spawn_blocking(move || journal.lock().read_all());
        let (whole_after, journalled) = reading.await??;
        let lacked = journalled.difference(&retractions);
        let lacked = lacked.filter(|it| start.is_none_or(|start| it.at > start));
        let renew = |it: &mut Progress| it.uncompared = it.uncompared.map(|_| Debt::new());
        let lacked = Vec::from_iter(lacked.cloned());
        put(backup_store, &lacked, |_| self.progress.send_modify(renew)).await?;
        if start.is_none() {
            // Its position will not do: between that and the head may lie a history that it cannot read again.
            let head = *self.first_head.get().expect("a batch follows a head");
            backup_store.start_retractions_after(whole_after.min(head)).await?;
        }
        self.progress.send_modify(|it| it.uncompared = it.has_overflowed.then(Debt::new));
        Ok(())
    }

    /// Reading does not count after a failure, or a store that is full would be waited for without end.
    fn note_comparing(&self) {
        self.progress.send_modify(|it| {
            it.uncompared = it.uncompared.map(|it| if it.has_failed { it } else { Debt::new() });
        });
    }
}

/// Tells `on_copy` how many more have been stored, in their order.
async fn put(
    backup_store: &BackupStore,
    retractions: &[Retraction],
    on_copy: impl Fn(usize),
) -> Result<(), Failure> {
    let uploads = Vec::from_iter(retractions.chunks(MAX_PER_COPY).map(|copy| async move {
        let latest = copy.iter().map(|it| it.at).max().unwrap_or_default();
        timeout(UPLOAD_TIMEOUT, backup_store.put_retractions(latest, &encode(&copy))).await??;
        Ok(copy.len())
    }));
    futures::stream::iter(uploads).buffered(UPLOADS_AT_ONCE).map_ok(on_copy).try_collect().await
}

#[cfg(test)]
mod tests;
