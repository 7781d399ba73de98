//! The backup loop's state machine: it drives a [`Writer`], and decides what the sequencer is told.
//!
//! **Invariant.** A promise names a backup that was seen in the ledger's own object store in this
//! very turn, and reaches no further than any twin's hold. Any doubt withdraws it. A store that
//! only refuses to take more casts no doubt on what it has, and pruning is what gives it room again.

use std::time::Duration;

use futures::stream::iter;
use futures::{StreamExt, TryStreamExt};
use shell::objects::Unreadable;
use shell::version_alarm::RaiseAlarm;
use store::{LsmStore, Store, StoreError};
use stream::{Abandoned, Promise, Timestamp};

use crate::anchor::{Anchors, Backup, Inherited};
use crate::names::{Listing, Name};
use crate::retention_pin::Twins;
use crate::{Advanced, BackupError, BackupStore, Damage, Limits, Writer, progress};

/// Thirty renewals, so that a slow object store does not cost a live replica its hold.
pub const HOLD_LAPSES_AFTER: Duration = Duration::from_secs(30);
/// A replica without a backup soon tries again, though never in a tight loop.
const RETRY_AFTER: Duration = Duration::from_secs(1);
const CATALOGS_AT_ONCE: usize = 16;
/// A twin may know of a later end of the archive, so the leader must name the same one again.
const TURNS_BEFORE_THE_ALARM: u32 = 2;

/// What the shell must do after one turn.
#[derive(Debug, PartialEq, Eq)]
pub enum Turn {
    /// Take the next turn at once.
    Again,
    /// Tell the sequencer `promise`. The disk has been synced that far.
    BackedUp { through: Timestamp, promise: Promise },
    /// No new backup could be stored, but the last one stands. Tell the sequencer `promise`, and raise
    /// the alarm with the words `why`.
    Refused { through: Timestamp, promise: Promise, why: String },
    /// Withdraw the promise, and raise the alarm with these words.
    Failed(String),
}

impl Turn {
    /// How long to wait for the next turn, if backups are due every `interval`.
    pub fn pause(&self, interval: Duration) -> Duration {
        match self {
            Self::Again => Duration::ZERO,
            Self::BackedUp { .. } => interval,
            Self::Refused { .. } | Self::Failed(_) => interval.min(RETRY_AFTER),
        }
    }
}

pub struct Keeper {
    writer: Writer,
    twins: Twins,
    lapse: Duration,
    /// `None` until the replica's backups have been listed.
    anchors: Option<Anchors>,
    /// The histories whose backups that listing left out.
    abandoned: Vec<Abandoned>,
    archived_through: Timestamp,
    pruned_through: Timestamp,
    /// The log's time when a leader last named those two, and whether a turn has yet to judge by that.
    leaders_word: (Timestamp, bool),
    /// By how many of those words in a row no backup within the archive has covered what is pruned.
    exposed_turns: u32,
    /// Of the backup that is under way.
    ceiling: Option<Timestamp>,
    /// Whether the object store failed the last turn.
    has_failed: bool,
}

impl Keeper {
    /// A twin's hold lapses once it has gone unrenewed for `lapse`.
    pub fn new(limits: Limits, lapse: Duration) -> Self {
        let mut writer = Writer::new(limits);
        // It has yet to look for holds.
        writer.keeps_old_backups = true;
        Self {
            writer,
            twins: Twins::default(),
            lapse,
            anchors: None,
            abandoned: Vec::new(),
            archived_through: Timestamp::ZERO,
            pruned_through: Timestamp::ZERO,
            leaders_word: Default::default(),
            exposed_turns: 0,
            ceiling: None,
            has_failed: false,
        }
    }

    /// Before each turn: how far the sequencers' archive reaches, and how far it has pruned the member's envelopes, as of `log_time`.
    /// It is only for a node that has caught up, since any other may not know that one of its backups has been
    /// abandoned, and would name that as its anchor.
    pub fn follow_log(
        &mut self,
        archived_through: Timestamp,
        pruned_through: Timestamp,
        log_time: Timestamp,
    ) {
        if log_time > self.leaders_word.0 {
            self.leaders_word = (log_time, true);
        }
        (self.archived_through, self.pruned_through) = (archived_through, pruned_through);
    }

    /// The alarm to raise if the member could not come back after a loss of the sequencers' disks.
    pub fn exposure(&self) -> Option<Damage> {
        let damage = Damage::AnchorMissing(self.pruned_through, self.archived_through);
        (self.exposed_turns >= TURNS_BEFORE_THE_ALARM).then_some(damage)
    }

    /// The node has read to the head of the log, and the backup store of each later turn has the keys that this took.
    pub fn note_caught_up(&mut self) {
        self.writer.exemptions.has_all_keys = true;
    }

    /// Whether the next turn carries on with a backup or a restore, rather than beginning a backup.
    pub fn is_midway(&self) -> bool {
        self.ceiling.is_some()
    }

    /// What has been found since the last call in the anchor, or in a backup that was to be the next. No promise
    /// of the newest backup rests on those.
    pub fn take_older_damage(&mut self) -> Option<Damage> {
        self.anchors.as_mut()?.damage.take()
    }

    /// The same for an object of theirs that could not be read.
    pub fn take_older_unreadable(&mut self) -> Option<Unreadable> {
        self.anchors.as_mut()?.unreadable.take()
    }

    /// `backup_store` is an error while the object store cannot even be opened. `now` never goes back.
    /// A backup of the store as it is now needs the log after `ceiling`, so no more is promised.
    pub async fn take_turn(
        &mut self,
        now: Duration,
        backup_store: Result<&BackupStore, String>,
        store: &LsmStore,
        ceiling: Timestamp,
    ) -> Result<Turn, StoreError> {
        // A backup that takes several turns holds the store as it was at the first.
        let is_midway = self.is_midway();
        let ceiling = self.ceiling.take().unwrap_or(ceiling);
        let failing = |why| format!("backups are not being taken ({why})");
        let why = match backup_store {
            Err(why) => {
                self.twins = Twins::default();
                why
            }
            Ok(backup_store) => {
                match self.try_turn(now, backup_store, store, ceiling, is_midway).await {
                    Ok(turn) => return Ok(turn),
                    Err(BackupError::Store(error)) => return Err(error),
                    Err(error @ (BackupError::Objects(_) | BackupError::Unreadable(_))) => {
                        self.has_failed = true;
                        match self.fall_back(now, backup_store, store).await {
                            Ok(Some((through, promise))) => {
                                let why = failing(error.to_string());
                                return Ok(Turn::Refused { through, promise, why });
                            }
                            Err(BackupError::Store(error)) => return Err(error),
                            Ok(None) | Err(_) => error.to_string(),
                        }
                    }
                    Err(BackupError::Version(mismatch)) => {
                        self.twins = Twins::default();
                        mismatch.raise_alarm();
                        mismatch.to_string()
                    }
                }
            }
        };
        self.has_failed = true;
        self.writer.wait(store)?;
        Ok(Turn::Failed(failing(why)))
    }

    /// If it was an upload that failed, returns how far the last backup reaches, and what may be promised.
    async fn fall_back(
        &mut self,
        now: Duration,
        backup_store: &BackupStore,
        store: &LsmStore,
    ) -> Result<Option<(Timestamp, Promise)>, BackupError> {
        if !std::mem::take(&mut self.writer.is_uploading) {
            return Ok(None);
        }
        let held = self.look_for_holds(now, backup_store).await?;
        let last = self.writer.fall_back(backup_store, store, self.archived_through).await;
        let last = last.inspect_err(|error| self.writer.note_failure(backup_store, error))?;
        Ok(last.map(|(tip, ceiling)| (tip.offset, self.promise(tip, ceiling, held))))
    }

    /// For the newest backup, which has been seen in this turn.
    fn promise(&mut self, name: Name, ceiling: Timestamp, held: Option<Timestamp>) -> Promise {
        let covers = name.offset.min(ceiling);
        let anchors = self.anchors.as_mut().expect("they are listed before the writer advances");
        let anchor = anchors.backed_up(Backup { name, covers }, self.archived_through);
        let covered = held.unwrap_or(covers).min(covers);
        Promise { through: covered, anchor: anchor.min(covered) }
    }

    async fn try_turn(
        &mut self,
        now: Duration,
        backup_store: &BackupStore,
        store: &LsmStore,
        ceiling: Timestamp,
        is_midway: bool,
    ) -> Result<Turn, BackupError> {
        // The writer tidies after a failure, and must know whether a twin needs the old backups.
        if self.has_failed {
            self.look_for_holds(now, backup_store).await?;
            self.has_failed = false;
        }
        let anchors = match &mut self.anchors {
            Some(anchors) if self.abandoned == backup_store.abandoned => anchors,
            outdated => outdated.insert(Anchors::among(own_backups(backup_store, store).await?)),
        };
        self.abandoned.clone_from(&backup_store.abandoned);
        if self.writer.exemptions.has_all_keys {
            anchors.note_caught_up(progress::reach(&*store.snapshot())?);
        }
        if !is_midway {
            let (tip, scrubbed) =
                (progress::tip(store)?, self.writer.runs_in_use(backup_store, store));
            anchors.rule_out(&self.writer.exemptions.doomed);
            anchors.advance(backup_store, self.archived_through, tip, &scrubbed).await?;
            let is_covered =
                anchors.cover(backup_store, self.pruned_through..=self.archived_through).await?;
            let news = std::mem::take(&mut self.leaders_word.1).into();
            self.exposed_turns =
                if is_covered { 0 } else { self.exposed_turns.saturating_add(news) };
        }
        self.writer.exemptions.pinned = anchors.pinned();
        self.writer.exemptions.anchor = anchors.present();
        self.writer.exemptions.inherited = anchors.inherited();
        (self.writer.ceiling, self.writer.anchor) = (ceiling, anchors.covered());
        match self.writer.advance(backup_store, store).await? {
            Advanced::Partly => {
                self.ceiling = Some(ceiling);
                Ok(Turn::Again)
            }
            Advanced::Found(damage) => Ok(Turn::Failed(format!("{damage}; it is being replaced"))),
            Advanced::BackedUp(through) => {
                let held = self.look_for_holds(now, backup_store).await?;
                let tip = progress::tip(store)?.filter(|it| it.replica == backup_store.replica);
                let promise = tip.map(|tip| self.promise(tip, ceiling, held)).unwrap_or_default();
                Ok(Turn::BackedUp { through, promise })
            }
        }
    }

    /// Returns the earliest offset that a twin holds.
    async fn look_for_holds(
        &mut self,
        now: Duration,
        backup_store: &BackupStore,
    ) -> Result<Option<Timestamp>, BackupError> {
        // If this fails, twins cannot renew their holds either, so their ages begin again.
        let mut twins = std::mem::take(&mut self.twins);
        let held = twins.earliest_hold(backup_store, now, self.lapse, self.has_failed).await?;
        // An empty mount point has no holds either.
        backup_store.check_label().await?;
        self.twins = twins;
        self.writer.keeps_old_backups = held == Some(Timestamp::ZERO);
        Ok(held)
    }
}

/// The replica's backups. It reads them up to the one that `store` was last at, since later ones may hold a
/// history that has been given up, or have been passed over by a restore.
async fn own_backups(
    backup_store: &BackupStore,
    store: &LsmStore,
) -> Result<Inherited, BackupError> {
    let tip = progress::tip(store)?;
    let last = match tip {
        Some(tip) => tip.offset,
        None => progress::reach(&store.synced())?,
    };
    backup_store.check().await?;
    let Listing { catalogs, abandoned, .. } = backup_store.list_without_parts().await?;
    let names = catalogs.into_iter().map(|(name, _)| name);
    let newest = tip.filter(|tip| {
        let mut all = names.clone().chain(abandoned);
        !all.any(|it| it.replica == tip.replica && it.rank() > tip.rank())
    });
    let (own, later): (Vec<_>, Vec<_>) =
        names.filter(|it| it.replica == backup_store.replica).partition(|it| it.offset <= last);
    let later = later.iter().map(|it| it.offset).max().map(|latest| last..=latest);
    let read =
        |name: Name| async move { backup_store.needs(&name).await.map(|needs| (name, needs)) };
    let read: Vec<_> = iter(own).map(read).buffered(CATALOGS_AT_ONCE).try_collect().await?;
    let certain = read.iter().filter(|(name, _)| !backup_store.doubts(name));
    let covered = certain.map(|(_, needs)| needs.anchor).max().unwrap_or(Timestamp::ZERO);
    let backups = read.into_iter().map(|(name, it)| Backup { name, covers: it.ceiling }).collect();
    // An empty mount point has no backups either.
    backup_store.check_label().await?;
    Ok(Inherited { through: last, backups, covered, newest, later })
}
