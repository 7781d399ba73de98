//! Gives the reader a store to start from, whatever has happened to the disk.
//!
//! **Invariant:** the folder `store` holds the state at some position of the log, or is not there.
//! It holds because a backup is restored in another folder, and takes that name only when it is synced.
//! It may then still lack tables, which it reads from the backup until it has fetched them. Which position does not matter: the reader catches up before it votes or answers, and
//! the sequencer says so if the log no longer goes back that far.

use std::fs::{self, File};
use std::io;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use backup::{AbandonedHistories, BackupError, Damage, Limits, Need, Restored};
use commit::{Keyring, Roster};
use envelope::Keychain;
use ledger::Offset;
use participant::Rewind;
use participant::state::schema::POSITION;
use shell::Alarm;
use store::{Folder, LsmStore, Store, StoreError, lsm};
use stream::{Abandoned, EpochHistory, Event, Position, Start, StreamError};
use tokio_util::sync::CancellationToken;

use crate::backups::{LAST_BACKUP_FILE, VOUCHERS_FILE, limits, open_backup_store, with_keys};
use crate::fetcher::Fetcher;
use crate::reader::Stop;
use crate::shared::Shared;
use crate::threads::block_until;
use crate::{Config, STORE_DIRECTORY, earlier_stores, reserve, store_version};

const RESTORING_DIRECTORY: &str = "restoring";
/// The last store that was found damaged, for whoever wants to know why.
const DAMAGED_DIRECTORY: &str = "damaged";
/// Holds each store of an abandoned history, as evidence, until an operator removes it.
const ABANDONED_DIRECTORY: &str = "abandoned";
const HEAD_PATIENCE: Duration = Duration::from_secs(1);
const POSITION_PATIENCE: Duration = Duration::from_secs(5);

/// What one run of the node has learned about its store and its backups.
#[derive(Default)]
pub struct Findings {
    pub store: Finding,
    pub abandoned: AbandonedHistories,
    /// The store may still lack tables, so damage to it may be damage to its backup.
    pub is_partial: bool,
    /// Until a restore meets no damage, each checks every byte of a backup before it uses any.
    pub distrusts_backups: bool,
    /// The last reader found the disk full.
    pub lacks_room: bool,
}

impl Findings {
    /// The disk has no room beside a store that is to be replaced.
    fn is_crowded(&self) -> bool {
        self.lacks_room && matches!(self.store, Finding::OlderThan(_) | Finding::TooLarge(_))
    }

    fn limits(&self) -> Limits {
        match (self.distrusts_backups, self.is_crowded()) {
            (true, _) => limits().thorough(),
            // The tables follow once that store has gone.
            (false, true) => Limits { eager_bytes: 0, listed_parts: usize::MAX, ..limits() },
            (false, false) => limits(),
        }
    }
}

/// What the last reader learned about the store.
#[derive(Clone, Copy, Default)]
pub enum Finding {
    #[default]
    Nothing,
    Damaged,
    /// The log no longer has this node's envelopes up to here.
    OlderThan(Offset),
    /// It filled the disk while it was being restored. A twin's backup from here on may be smaller.
    TooLarge(Offset),
    /// It has read beyond here, in a history that has been given up.
    Abandoned(Offset),
}

/// Acts on the finding, and clears it once that is done. `None` if it was told to stop. No backup of
/// an abandoned history is restored.
pub fn open_store(
    config: &Config,
    keys: &Keychain,
    findings: &mut Findings,
    shared: &Shared,
    stop: &CancellationToken,
) -> Result<Option<LsmStore>, Stop> {
    let directory = config.data_dir.join(STORE_DIRECTORY);
    let aside = match findings.store {
        Finding::Damaged => Some(config.data_dir.join(DAMAGED_DIRECTORY)),
        Finding::Abandoned(lost_after) => Some(place_for_evidence(&config.data_dir, lost_after)?),
        _ => None,
    };
    if let Finding::Abandoned(lost_after) = findings.store {
        earlier_stores::states(&config.data_dir).retain(|offset| offset <= lost_after.0)?;
    }
    if let Some(aside) = aside {
        replace(&aside, &directory)?;
        if let Finding::Abandoned(lost_after) = findings.store {
            crate::lost_settings::report(&aside, lost_after);
        }
        findings.store = Finding::Nothing;
    }
    if findings.is_crowded() {
        reserve::release(&config.data_dir);
        // No doubtful backup may take its place unchecked, so it is pruned first.
        if findings.distrusts_backups {
            findings.store = Finding::Nothing;
        }
    }
    let needed = match findings.store {
        Finding::OlderThan(through) | Finding::TooLarge(through) => Some(through),
        _ => (!directory.try_exists().map_err(StoreError::unavailable)?).then_some(Offset::ZERO),
    };
    if let Some(at_least) = needed {
        let Some(restored) =
            block_until(stop, restore(config, keys, at_least, findings, shared, stop))
        else {
            return Ok(None);
        };
        restored?;
        findings.store = Finding::Nothing;
    }
    remove_leftovers(&config.data_dir)?;
    let open = || store_version::open(&directory, Arc::new(Fetcher::new(config, keys, stop)));
    let mut store = open()?;
    if findings.lacks_room {
        block_until(stop, give_up_earlier_stores(config, &store)).transpose()?;
    }
    let periods = shared.periods.borrow().clone();
    if std::mem::take(&mut findings.lacks_room)
        && let Some(periods) = periods.filter(|_| store.is_whole())
    {
        let head = block_until(stop, head_of_the_log(config)).flatten().unwrap_or_default();
        if let Err(error) = reserve::make_room(&config.data_dir, store, &periods, head) {
            tracing::debug!(%error, "cannot remove old history");
        }
        // This also removes what a failed attempt has left over.
        store = open()?;
    }
    if let Err(error) = reserve::set_aside(&config.data_dir, &store) {
        tracing::debug!(%error, "cannot set the whole reserve aside");
    }
    Ok(Some(store))
}

fn remove_leftovers(data_dir: &Path) -> Result<(), StoreError> {
    let outdated = fs::read_dir(data_dir.join(earlier_stores::DIRECTORY));
    for entry in outdated.into_iter().flatten().flatten() {
        if earlier_stores::CONTENTS.iter().all(|it| *it != entry.file_name()) {
            fs::remove_file(entry.path()).or_else(|_| remove(&entry.path()))?;
        }
    }
    remove(&data_dir.join(RESTORING_DIRECTORY))
}

/// They keep the tables that pruning would free. But they are all that the node has, unless the log
/// still has the store's own position, and that is beyond them.
async fn give_up_earlier_stores(config: &Config, store: &LsmStore) -> Result<(), StoreError> {
    let Some(position) = position_of(store)? else { return Ok(()) };
    let reached = position.0.offset;
    let asking = tokio::time::timeout(POSITION_PATIENCE, is_on_the_log(config, position));
    match asking.await {
        Ok(Ok(true)) => earlier_stores::states(&config.data_dir).retain(|it| it > reached.0),
        _ => Ok(()),
    }
}

/// `None` unless a sequencer answers soon.
async fn head_of_the_log(config: &Config) -> Option<Offset> {
    let (passes, start) = (link::passes_in(&config.seed), Start::Recent(Duration::ZERO));
    let (_link, mut events) =
        link::connect_near(config.sequencers.clone(), None, &config.tls, passes, start).ok()?;
    let head = async {
        loop {
            if let Event::Head(head) = events.recv().await? {
                return Some(head);
            }
        }
    };
    tokio::time::timeout(HEAD_PATIENCE, head).await.ok()?
}

/// Without a backup it leaves the disk as it is, which will do if the whole log is still there.
async fn restore(
    config: &Config,
    keys: &Keychain,
    at_least: Offset,
    findings: &mut Findings,
    shared: &Shared,
    stop: &CancellationToken,
) -> Result<(), Stop> {
    let away = |why: String| Stop::Wait(format!("the object store with its backups ({why})"));
    let failed = |error| match error {
        BackupError::Objects(error) => away(error.to_string()),
        BackupError::Unreadable(error) => away(error.to_string()),
        BackupError::Version(mismatch) => mismatch.into(),
        BackupError::Store(error) => bad_disk(error),
    };
    let backup_store =
        open_backup_store(config, keys).await.map_err(away)?.without(findings.abandoned.ranges());
    let restoring = config.data_dir.join(RESTORING_DIRECTORY);
    let empty_disk = || {
        shared.report(Offset::ZERO, Some("its backup to be restored"));
        remove(&restoring)?;
        Folder::create(&restoring).map_err(StoreError::unavailable)
    };
    // The hold comes before the choice of a backup, so that no twin can overtake that choice.
    shared.set_need(Need::Backups);
    let limits = findings.limits();
    backup_store.check_version().await.map_err(failed)?;
    shared.renew_hold(&backup_store).await.map_err(failed)?;
    // A node that has nothing to restore, as at its first start, need not ask the log for its keys.
    let has_last_resort = at_least > Offset::ZERO && !findings.abandoned.ranges().is_empty();
    let Restored { backup, damage } = if backup_store.has_backups().await.map_err(failed)?
        || has_last_resort
    {
        let (keyring, listed) = announced_keys(config, keys, shared).await?;
        let backup_store = with_keys(backup_store, &keyring);
        let kept = |name| match fs::read(config.seed.with_file_name(name)) {
            Ok(bytes) => Ok(input::decode_lossy(&bytes).into_owned()),
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(String::new()),
            Err(error) => Err(Stop::Wait(format!("its file {name} to be readable ({error})"))),
        };
        let backup_store =
            backup_store.with_vouchers(&kept(VOUCHERS_FILE)?).having_made(&kept(LAST_BACKUP_FILE)?);
        let found = backup::restore(&backup_store, at_least, limits, empty_disk).await;
        // There is a backup, and they keep all the tables of the store that it replaces.
        if matches!(found, Err(BackupError::Store(StoreError::Full(_)))) {
            earlier_stores::states(&config.data_dir).retain(|_| false).map_err(bad_disk)?;
        }
        let mut found = found.map_err(failed)?;
        // As a last resort, it asks the log about the backups that it has passed over.
        let abandoned = &mut findings.abandoned;
        while found.backup.is_none() && has_last_resort {
            let backup_store =
                backup_store.clone().without(&[abandoned.certain(), &listed].concat());
            let doubted =
                backup::restore_earliest(&backup_store, at_least, limits, empty_disk).await;
            let Restored { backup, damage } = doubted.map_err(failed)?;
            found.damage.extend(damage);
            let Some((disk, offset)) = backup else { break };
            let position = position_on(disk.clone(), Fetcher::new(config, keys, stop));
            match is_on_the_log(config, position.map_err(bad_disk)?).await? {
                true => found.backup = Some((disk, offset)),
                false => abandoned.rule_out(Abandoned::between(
                    Offset(offset.0 - 1),
                    Offset(offset.0.saturating_add(1)),
                )),
            }
        }
        found
    } else {
        Restored { backup: None, damage: Vec::new() }
    };
    for damage in &damage {
        tracing::error!(%damage, "passing over a backup");
    }
    match backup {
        Some((_, offset)) => {
            adopt(config, &restoring)?;
            findings.is_partial = true;
            // If this backup proves older than the log, the next restore meets the damaged one again.
            // That may be a last resort, which this restore has not looked at.
            findings.distrusts_backups &=
                !damage.is_empty() || !findings.abandoned.ranges().is_empty();
            tracing::info!(%offset, "restored a backup");
            Ok(())
        }
        None if matches!(findings.store, Finding::TooLarge(_)) => Ok(()),
        None if at_least == Offset::ZERO => {
            tracing::info!("there is no backup to restore, so the whole log will be read");
            Ok(())
        }
        None => {
            let states = earlier_stores::states(&config.data_dir);
            for &offset in states.numbers().map_err(bad_disk)?.range(at_least.0..).rev() {
                let disk = Arc::new(empty_disk().map_err(bad_disk)?);
                let fetcher = Fetcher::new(config, keys, stop);
                let restored = states.restore(offset, &restoring);
                let position = match restored.and_then(|()| position_on(disk, fetcher)) {
                    Err(StoreError::Damaged(why)) => {
                        tracing::error!(offset, why, "passing over a damaged earlier store");
                        continue;
                    }
                    position => position.map_err(bad_disk)?,
                };
                if is_on_the_log(config, position).await? {
                    tracing::info!(
                        offset,
                        "no backup will do, so it goes back to an earlier store"
                    );
                    return adopt(config, &restoring);
                }
            }
            for (lost_after, evidence) in abandoned_stores(&config.data_dir) {
                match rewind(config, &evidence, at_least..=lost_after, empty_disk).await {
                    Ok(true) => return adopt(config, &restoring),
                    Ok(false) => {}
                    Err(Stop::Store(StoreError::Damaged(why) | StoreError::NotRestored(why))) => {
                        tracing::error!(?evidence, why, "cannot rewind that store");
                    }
                    Err(Stop::Store(error)) => return Err(bad_disk(error)),
                    Err(stop) => return Err(stop),
                }
            }
            let why = damage.into_iter().next().unwrap_or(Damage::NoneReaches(at_least));
            let what = format!("neither the log nor a backup has its envelopes up to {at_least}");
            shared.set_alarm(Alarm::ArchiveGap, Some(what));
            Err(Stop::Stranded(format!(
                "a backup that reaches {at_least}, where the log now begins ({why})"
            )))
        }
    }
}

/// Each with the offset after which its history was given up, latest first.
fn abandoned_stores(data_dir: &Path) -> Vec<(Offset, PathBuf)> {
    let folders = fs::read_dir(data_dir.join(ABANDONED_DIRECTORY)).into_iter().flatten().flatten();
    let mut stores = Vec::from_iter(folders.filter_map(|it| {
        let lost_after = it.file_name().to_str()?.split('-').nth(1)?.parse().ok()?;
        Some((Offset(lost_after), it.path()))
    }));
    stores.sort_by(|a, b| b.cmp(a));
    stores
}

/// Makes a store of how that one stood at its last flush among those offsets, if the log has that position.
async fn rewind(
    config: &Config,
    evidence: &Path,
    offsets: RangeInclusive<Offset>,
    empty_disk: impl Fn() -> Result<Folder, StoreError>,
) -> Result<bool, Stop> {
    let rows = store_version::look_at(evidence)?;
    let rewind = Rewind::plan(&rows, *offsets.end())?;
    let Some(rewind) = rewind.filter(|it| offsets.contains(&it.position.offset)) else {
        return Ok(false);
    };
    if !is_on_the_log(config, (rewind.position, EpochHistory::default())).await? {
        return Ok(false);
    }
    tracing::info!(offset = %rewind.position.offset, "no backup will do, so it rewinds its store");
    let store = LsmStore::open(Arc::new(empty_disk()?), lsm::Limits::default(), None)?;
    rewind.write_to(&store)?;
    Ok(store.sync().map(|()| true)?)
}

/// The old store leaves in one step, as half of one could pass for a store.
fn adopt(config: &Config, folder: &Path) -> Result<(), Stop> {
    let directory = config.data_dir.join(STORE_DIRECTORY);
    let outdated = config.data_dir.join(earlier_stores::DIRECTORY);
    fs::create_dir_all(&outdated).map_err(StoreError::unavailable)?;
    replace(&outdated.join(STORE_DIRECTORY), &directory)?;
    Ok(replace(&directory, folder)?)
}

fn position_on(
    disk: Arc<Folder>,
    fetcher: Fetcher,
) -> Result<(Position, EpochHistory), StoreError> {
    let store = LsmStore::open(disk, lsm::Limits::default(), Some(Arc::new(fetcher)))?;
    position_of(&store)?.ok_or_else(|| StoreError::Damaged("a backup has no position".into()))
}

fn position_of(store: &LsmStore) -> Result<Option<(Position, EpochHistory)>, StoreError> {
    let Some((_, position)) = POSITION.get(&store.synced(), &())? else { return Ok(None) };
    Ok(Some((position, participant::state::schema::read_epochs(&store.synced())?)))
}

/// A sequencer names its head only to a reader whose position the log has.
async fn is_on_the_log(
    config: &Config,
    (position, epochs): (Position, EpochHistory),
) -> Result<bool, Stop> {
    let (passes, start) = (link::passes_in(&config.seed), Start::After(position));
    let (_link, mut driver) =
        link::open(config.sequencers.clone(), None, &config.tls, passes, start)?;
    driver.set_epochs(&epochs);
    loop {
        let event = std::future::poll_fn(|context| {
            let event = driver.poll_event(context);
            driver.flush(context);
            event
        });
        match event.await {
            Event::Head(_) => return Ok(true),
            Event::Broken(StreamError::Abandoned(_) | StreamError::Fork { .. }) => {
                return Ok(false);
            }
            Event::Abandoned(_) | Event::Disconnected => {}
            _ => return Err(Stop::Wait("a sequencer".to_owned())),
        }
    }
}

/// Asks the log which of the node's keys count now. No backup can say, since it may be a forgery from
/// a thief with the old ones. Nor can a seed file of one line, which may be a copy from before a rotation.
/// The answer comes with the offsets that only abandoned histories have used.
async fn announced_keys(
    config: &Config,
    keys: &Keychain,
    shared: &Shared,
) -> Result<(Keyring, Vec<Abandoned>), Stop> {
    let keyring = Keyring::new(config.member, keys.clone());
    shared.report(Offset::ZERO, Some("a sequencer"));
    let (passes, start) = (link::passes_in(&config.seed), Start::Recent(Duration::ZERO));
    let (_link, mut events) =
        link::connect_near(config.sequencers.clone(), None, &config.tls, passes, start)?;
    let (mut roster, mut head, mut offset) = (Roster::default(), Offset::MAX, Offset::ZERO);
    let mut listed = Vec::new();
    while offset < head {
        match events.recv().await {
            Some(Event::Head(confirmed)) => head = confirmed,
            Some(Event::Batch(batch)) => {
                for delivery in &batch.deliveries {
                    if let Some(amended) = roster.amended(delivery, &config.governance)? {
                        roster = amended.roster;
                    }
                }
                offset = batch.through.offset;
            }
            Some(Event::Broken(error @ StreamError::KeysRetired)) => {
                return Err(Stop::Node(error.into()));
            }
            Some(Event::Abandoned(ranges)) => listed = ranges,
            Some(Event::Epochs(_) | Event::Disconnected) => {}
            Some(Event::Broken(_)) | None => return Err(Stop::Wait("a sequencer".to_owned())),
        }
    }
    if !roster.members.contains_key(&config.member) {
        return Ok((keyring, listed));
    }
    // The keys may have been rotated while it waited for the log.
    if link::read_keys(&config.seed)?.iter().len() != keys.iter().len() {
        return Err(Stop::Wait("its seed file to be read again".to_owned()));
    }
    Ok((keyring.with_roster(roster).map_err(|missing| Stop::Node(missing.into()))?, listed))
}

/// A name that no earlier store has taken.
fn place_for_evidence(data_dir: &Path, lost_after: Offset) -> Result<PathBuf, StoreError> {
    let folder = data_dir.join(ABANDONED_DIRECTORY);
    fs::create_dir_all(&folder).map_err(StoreError::unavailable)?;
    let mut names = (1..).map(|number| folder.join(format!("after-{lost_after}-{number}")));
    Ok(names.find(|name| !name.exists()).expect("there is no end of numbers"))
}

/// Durably gives `source` the name `target`, unless there is no `source`.
fn replace(target: &Path, source: &Path) -> Result<(), StoreError> {
    if !source.try_exists().map_err(StoreError::unavailable)? {
        return Ok(());
    }
    remove(target)?;
    fs::rename(source, target).map_err(StoreError::unavailable)?;
    File::open(target.join(".."))
        .and_then(|parent| parent.sync_all())
        .map_err(StoreError::unavailable)
}

fn remove(directory: &Path) -> Result<(), StoreError> {
    match fs::remove_dir_all(directory) {
        Err(error) if error.kind() != io::ErrorKind::NotFound => {
            Err(StoreError::unavailable(error))
        }
        _ => Ok(()),
    }
}

/// What goes wrong in a store that is being restored says nothing about the one in use.
fn bad_disk(error: StoreError) -> Stop {
    match error {
        StoreError::Full(_) => Stop::Store(error),
        _ => Stop::Wait(format!("its disk ({error})")),
    }
}
