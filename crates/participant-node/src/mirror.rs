//! Mirrors the journal of retractions to the object store, so that they outlast the disk as well as the log.
//!
//! No answer shows a revocation or a cancellation until that has been done, unless the object store takes
//! longer than [`PATIENCE`]. A party must be able to protect itself while the store is away.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::OnceLock;
use std::time::{Duration, Instant};

use backup::BackupStore;
use commit::codec::{decode, encode};
use ledger::Offset;
use participant::Retraction;
use store::StoreError;
use tokio::sync::{Notify, watch};

use crate::Config;
use crate::backups::{open_backup_store, with_keys};
use crate::retractions::Journal;
use crate::shared::Serving;

const PATIENCE: Duration = Duration::from_secs(2);
const RETRY_AFTER: Duration = Duration::from_secs(1);
const PRUNE_EVERY: Duration = Duration::from_secs(5);
/// Beyond this many, they are read from the journal again.
const MAX_QUEUED: usize = 16_384;
const MAX_PER_COPY: usize = 128;

type Failure = Box<dyn std::error::Error + Send + Sync>;

#[derive(Default)]
pub struct Mirror {
    progress: watch::Sender<Progress>,
    has_work: Notify,
    /// The head of the log when the node first connected. It reads all that comes later.
    first_head: OnceLock<Offset>,
    /// What the object store had when the node's store was opened, once that is known.
    pub found: OnceLock<Found>,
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
    /// Each with when it was journalled. It leaves once the object store has it.
    queue: Vec<(Retraction, Instant)>,
    has_overflowed: bool,
    /// Since when the object store may lack what an earlier run has journalled, and the store now shows.
    uncompared_since: Option<Instant>,
}

impl Mirror {
    /// Call it with each head of the log, before any batch that follows.
    pub fn on_head(&self, head: Offset) {
        self.first_head.get_or_init(|| head);
    }

    /// Call it for each batch, once the journal has its `retractions`.
    pub fn note(&self, retractions: Vec<Retraction>, through: Offset, is_accounted_for: bool) {
        let has_work = !retractions.is_empty();
        self.progress.send_modify(|progress| {
            if progress.journalled_through == Offset::ZERO {
                progress.uncompared_since = Some(Instant::now());
            }
            progress.journalled_through = through;
            if is_accounted_for {
                progress.accounted_through = through;
            }
            match progress.queue.len() < MAX_QUEUED {
                true => {
                    progress.queue.extend(retractions.into_iter().map(|it| (it, Instant::now())))
                }
                false => progress.has_overflowed |= has_work,
            }
        });
        if has_work {
            self.has_work.notify_one();
        }
    }

    /// Returns once the journal has the retractions up to `offset`, and the object store has them or is late.
    pub async fn until_kept(&self, offset: Offset) {
        let mut progress = self.progress.subscribe();
        let queued = |it: &Progress| it.queue.first().filter(|it| it.0.at <= offset).map(|it| it.1);
        let oldest = |it: &Progress| queued(it).or(it.uncompared_since);
        let journalled = progress.wait_for(|it| it.journalled_through >= offset).await;
        if let Some(since) = journalled.ok().and_then(|it| oldest(&it)) {
            let mirrored = progress.wait_for(|it| oldest(it).is_none());
            let _ = tokio::time::timeout_at((since + PATIENCE).into(), mirrored).await;
        }
    }

    /// The backups report an object store that is away.
    pub async fn keep_mirroring(&self, config: &Config, serving: &Serving) -> Infallible {
        // The journal begins with the first head of the log.
        let _ = self.progress.subscribe().wait_for(|it| it.journalled_through > Offset::ZERO).await;
        loop {
            if let Err(error) = self.mirror(config, serving).await {
                tracing::debug!(%error, "cannot mirror the retractions");
                tokio::time::sleep(RETRY_AFTER).await;
            }
        }
    }

    /// Ends if it has to compare the journal with the object store again.
    async fn mirror(&self, config: &Config, serving: &Serving) -> Result<(), Failure> {
        let keyring = || serving.state.context().keyring.clone();
        let opened = open_backup_store(config, keyring().keychain()).await?;
        let backup_store = || with_keys(opened.clone(), &keyring());
        self.catch_up(&backup_store(), config).await?;
        let mut prune_at = Some(Instant::now() + PRUNE_EVERY);
        while !self.progress.borrow().has_overflowed {
            let queued = Vec::from_iter(self.progress.borrow().queue.iter().map(|it| it.0.clone()));
            if !queued.is_empty() {
                put(&backup_store(), &queued).await?;
                self.progress.send_modify(|it| drop(it.queue.drain(..queued.len())));
                prune_at.get_or_insert(Instant::now() + PRUNE_EVERY);
            }
            if prune_at.is_some_and(|at| at <= Instant::now()) {
                let accounted_through = self.progress.borrow().accounted_through;
                let through = serving.link.archived_through().min(accounted_through);
                let Some(left) = backup_store().prune_retractions(through).await? else { break };
                prune_at = (left > 0).then(|| Instant::now() + PRUNE_EVERY);
            }
            let _ = tokio::time::timeout(PRUNE_EVERY, self.has_work.notified()).await;
        }
        Ok(())
    }

    /// Reads what the object store has, and gives it what it lacks of the journal.
    async fn catch_up(&self, backup_store: &BackupStore, config: &Config) -> Result<(), Failure> {
        let stored = backup_store.read_retractions().await?;
        let copies = stored.copies.iter().filter_map(|it| decode::<Vec<Retraction>>(it).ok());
        let (start, retractions) = (stored.whole_after, BTreeSet::from_iter(copies.flatten()));
        self.found.get_or_init(|| Found { whole_after: start, retractions: retractions.clone() });

        let mut covered = 0;
        self.progress.send_modify(|it| (covered, it.has_overflowed) = (it.queue.len(), false));
        let journal = Journal::new(&config.data_dir);
        let reading = tokio::task::spawn_blocking(move || journal.read_all());
        let (whole_after, journalled) = reading.await??;
        let lacked = journalled.difference(&retractions);
        let lacked = lacked.filter(|it| start.is_none_or(|start| it.at > start));
        put(backup_store, &Vec::from_iter(lacked.cloned())).await?;
        if start.is_none() {
            // Its position will not do: between that and the head may lie a history that it cannot read again.
            let head = *self.first_head.get().expect("a batch follows a head");
            backup_store.start_retractions_after(whole_after.min(head)).await?;
        }
        self.progress.send_modify(|it| {
            it.queue.drain(..covered);
            it.uncompared_since = None;
        });
        Ok(())
    }
}

async fn put(backup_store: &BackupStore, retractions: &[Retraction]) -> Result<(), Failure> {
    for copy in retractions.chunks(MAX_PER_COPY) {
        let latest = copy.iter().map(|it| it.at).max().unwrap_or_default();
        backup_store.put_retractions(latest, &encode(&copy)).await?;
    }
    Ok(())
}
