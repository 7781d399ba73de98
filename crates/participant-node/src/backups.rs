//! Takes backups, on a thread of its own, and tells the sequencer how far they reach.
//!
//! An object store that is away stops nothing here. The log keeps whatever no backup covers, and it
//! is the sequencer that refuses new work if it runs out of room for that.

use std::convert::Infallible;
use std::fs::OpenOptions;
use std::io::{self, Write};
use std::num::NonZero;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant, SystemTime};

use backup::{BackupStore, Claimant, HOLD_LAPSES_AFTER, Keeper, Limits, Need, RENEW_EVERY, Turn};
use base::version::Protocol;
use commit::Keyring;
use envelope::{Keychain, SecretKeys};
use participant::{Context, GROWING_TABLES};
use serde::{Deserialize, Serialize};
use shell::{Alarm, ObjectStoreConfig};
use store::{Folder, LsmStore, Store, StoreError};
use stream::Timestamp;

use crate::earlier_stores::EarlierStores;
use crate::merger::MAX_REST;
use crate::metrics::METRICS;
use crate::shared::{Serving, Shared};
use crate::{Config, STORE_DIRECTORY, store_version};

/// An object store that hangs takes minutes to fail a call.
const STALLED_AFTER: Duration = Duration::from_secs(10);
/// The sequencers keep a node's envelopes until it reports its disk, so that cannot be as rare as backups may be.
const MAX_UNREPORTED: Duration = Duration::from_secs(10);
/// A later process under this replica's number has gone if it stores nothing for this long, beyond two intervals.
const SUCCESSOR_GONE_AFTER: Duration = Duration::from_secs(60);
/// Beside the seed file, with the lines from [`voucher_for_last_backup`] for each time that a seed was added.
pub const VOUCHERS_FILE: &str = "vouchers";
/// Beside the seed file too, and so apart from the disk. It names the last backup that the replica has made.
pub const LAST_BACKUP_FILE: &str = "last-backup";

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BackupConfig {
    /// Which of the member's replicas this is. No two may have the same number.
    pub replica: u8,
    /// How much of the log a lost disk has to read again.
    pub interval_ms: NonZero<u32>,
    /// What the object store's label must call this ledger.
    /// A file from before versions lacks it, and must load so that its data can be refused by name.
    #[serde(default)]
    pub ledger: String,
    /// A backup under retired keys that may be restored all the same, as `replica-R/NAME.backup`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub vouch_for: Option<String>,
    /// Whether it writes the name of each backup beside its seed. It is off in a bundle, to which no node writes.
    /// The node then counts any backup that it was restored from as its own.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub records_last_backup: bool,
    /// The same place for all of the member's replicas, since a backup by one lets the log be
    /// pruned for all.
    pub store: ObjectStoreConfig,
}

impl BackupConfig {
    pub const DEFAULT_INTERVAL_MS: NonZero<u32> = NonZero::new(10_000).unwrap();
}

pub fn limits() -> Limits {
    Limits { fetched_last: GROWING_TABLES, ..Limits::default() }
}

/// The error says why the object store cannot be used at present.
pub async fn open_backup_store(config: &Config, keys: &Keychain) -> Result<BackupStore, String> {
    let BackupConfig { store, replica, ledger, .. } = &config.backup;
    let objects = store.open_in_background().await.map_err(|error| error.message)?;
    let backup_store =
        BackupStore::new(objects, config.member, *replica, keys.first()).guarded(ledger);
    let backup_store = if config.backup.records_last_backup {
        backup_store
    } else {
        backup_store.without_record()
    };
    let trusted = config.backup.vouch_for.clone();
    Ok(backup_store.vouching_for(move |name| trusted.as_deref() == Some(name)))
}

pub fn with_keys(backup_store: BackupStore, keyring: &Keyring) -> BackupStore {
    backup_store
        .with_keys(keyring.keychain(), keyring.secret(), keyring.key_epoch())
        .under(keyring.protocol())
}

/// Lets the node's last backup be restored once the `next` keys are announced, although the node may
/// be frozen or down, or cut off from its object store. `None` if its disk names no backup of its own.
pub fn voucher_for_last_backup(data_dir: &Path, next: &SecretKeys) -> Option<String> {
    let disk = Arc::new(Folder::pinning(&data_dir.join(STORE_DIRECTORY)));
    backup::voucher_for_last_backup(&LsmStore::label_on(disk).ok()?, next)
}

/// It is written in place, and always at one length, so that nobody who copies the folder meets a file that vanishes.
fn record_last_backup(config: &Config, record: &str) -> io::Result<()> {
    let path = config.seed.with_file_name(LAST_BACKUP_FILE);
    let mut file = OpenOptions::new().write(true).create(true).truncate(false).open(path)?;
    file.write_all(format!("{record:<127}\n").as_bytes()).and_then(|()| file.sync_data())
}

/// Keys are added to it while the node runs.
struct SeedFile {
    path: PathBuf,
    last_read: Mutex<Option<Keychain>>,
}

impl SeedFile {
    /// Newest first. Every member's first keys are announced, though the node may not have read that yet.
    fn unannounced(&self, keyring: &Keyring) -> Vec<SecretKeys> {
        let mut last_read = self.last_read.lock().expect("a panic ends the node");
        *last_read = link::read_keys(&self.path).ok().or(last_read.take());
        let announced = Vec::from_iter(keyring.roster().keys_ever(keyring.me()));
        let later = last_read.as_ref().unwrap_or(keyring.keychain()).iter().skip(1).rev();
        later.filter(|it| !announced.contains(&&it.public())).cloned().collect()
    }
}

/// For the objects whose names say it all, which need none of the announced keys.
pub async fn open_with_seed_file(config: &Config) -> Option<BackupStore> {
    open_backup_store(config, &link::read_keys(&config.seed).ok()?).await.ok()
}

/// Renews the replica's hold for as long as it needs one. It is a task of its own, since a restore
/// or a replay can keep the other threads busy for longer than a hold lasts.
pub async fn keep_holding(config: &Config, shared: &Shared) -> Infallible {
    let (mut backup_store, mut is_released) = (None, false);
    loop {
        let change = shared.need_has_changed.notified();
        match is_released {
            true => change.await,
            false => _ = tokio::time::timeout(RENEW_EVERY, change).await,
        }
        if backup_store.is_none() {
            backup_store = open_with_seed_file(config).await;
        }
        // The restore and the backups report an object store that is away.
        if let Some(backup_store) = &backup_store {
            let renewed = shared.renew_hold(backup_store).await;
            let renewed =
                renewed.inspect_err(|error| tracing::debug!(%error, "cannot renew the hold"));
            is_released = matches!(renewed, Ok(Need::Nothing));
        }
    }
}

/// Syncs the store, and tells the sequencer how far the disk reaches.
struct DiskReports<'a> {
    serving: &'a Serving,
    earlier: EarlierStores,
    keeps_earlier: bool,
    every: Duration,
    due_at: Instant,
}

impl DiskReports<'_> {
    /// Returns the offset through which the disk has the outcome of every request.
    fn send(&mut self) -> Result<Timestamp, StoreError> {
        // It is read before the flush, so that the disk is at least as late as it is.
        let decided_through = self.serving.state.shown().decided_through;
        self.serving.state.flush()?;
        self.serving.store.sync()?;
        self.keep_earlier_store();
        self.serving.link.synced(decided_through);
        self.due_at = Instant::now() + self.every;
        Ok(decided_through)
    }

    fn keep_earlier_store(&mut self) {
        let Serving { store, link, .. } = self.serving;
        let kept = self.earlier.advance(store, link.archived_through(), &link.log_ends());
        if std::mem::replace(&mut self.keeps_earlier, kept.is_ok())
            && let Err(error) = kept
        {
            tracing::warn!(%error, "earlier states of the store are not being kept");
        }
        link.ask_for_log_ends();
    }

    /// Goes on reporting for as long as `work` takes, which may be for ever.
    async fn during<T>(&mut self, work: impl Future<Output = T>) -> Result<T, StoreError> {
        let mut work = std::pin::pin!(work);
        loop {
            if Instant::now() >= self.due_at {
                self.send()?;
            }
            if let Ok(done) = tokio::time::timeout_at(self.due_at.into(), &mut work).await {
                return Ok(done);
            }
        }
    }
}

/// Ends only with a failure of the node's own store.
pub async fn keep_backing_up(config: &Config, serving: &Serving, shared: &Shared) -> StoreError {
    let Err(error) = back_up(config, serving, shared).await;
    error
}

async fn back_up(
    config: &Config,
    serving: &Serving,
    shared: &Shared,
) -> Result<Infallible, StoreError> {
    let interval = Duration::from_millis(config.backup.interval_ms.get().into());
    let mut reports = DiskReports {
        serving,
        earlier: EarlierStores::open(&config.data_dir),
        keeps_earlier: true,
        every: interval.min(MAX_UNREPORTED),
        due_at: Instant::now(),
    };
    let (mut keeper, started) = (Keeper::new(limits(), HOLD_LAPSES_AFTER), Instant::now());
    let start_us = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64;
    let mut claimant = Claimant::new(start_us, SUCCESSOR_GONE_AFTER + 2 * interval);
    // Opened when it first can be, so that a node can start while its object store is away.
    let mut backup_store = Err(String::new());
    // Or nodes that started together would go on taking their backups at the same moment.
    let mut spread = interval.mul_f64(rand::random());
    let (mut decided_through, mut recorded) = (Timestamp::ZERO, String::new());
    let seed_file = Arc::new(SeedFile { path: config.seed.clone(), last_read: Mutex::default() });
    let mut named = Protocol::OLDEST;
    let warn = |what| shared.set_alarm(Alarm::BackupFailing, what);
    shared.note(|health| _ = health.backed_up_at.get_or_insert(Instant::now()));
    loop {
        if shared.is_serving() {
            keeper.note_caught_up();
            let link = &serving.link;
            keeper.follow_log(link.archived_through(), link.pruned_through(), link.log_time());
        }
        // It is read before the flush, so that the backup is at least as late as it is.
        let Context { keyring, abandoned, .. } = Context::clone(&serving.state.context());
        if !keeper.is_midway() {
            decided_through = reports.send()?;
            if keyring.protocol() > named {
                named = keyring.protocol();
                store_version::name(&config.data_dir.join(STORE_DIRECTORY), named.version())?;
            }
        }
        let step = async {
            if backup_store.is_err() {
                backup_store = open_backup_store(config, keyring.keychain()).await;
            }
            let (seed_file, announced) = (seed_file.clone(), keyring.clone());
            let next_keys = move || seed_file.unannounced(&announced);
            backup_store = (backup_store.clone())
                .map(|it| with_keys(it, &keyring).with_next_keys(next_keys).without(&abandoned));
            let claimed = async {
                let opened = backup_store.as_ref().map_err(Clone::clone)?;
                let admitted = claimant.admit(started.elapsed(), opened).await;
                admitted.map_err(|error| error.to_string())?.map_err(|displaced| {
                    keeper = Keeper::new(limits(), HOLD_LAPSES_AFTER);
                    displaced.to_string()
                })
            };
            let claimed = claimed.await;
            let opened = claimed.as_ref().map_err(Clone::clone);
            keeper.take_turn(started.elapsed(), opened, &serving.store, decided_through).await
        };
        let watched = async {
            let mut step = std::pin::pin!(step);
            if let Ok(turn) = tokio::time::timeout(STALLED_AFTER, &mut step).await {
                return turn;
            }
            warn(Some("backups are stalled, as the object store does not answer".to_owned()));
            step.await
        };
        let began = Instant::now();
        let turn = reports.during(watched).await??;
        METRICS.backup.observe(began.elapsed().as_secs_f64());
        if let Some(damage) = keeper.take_older_damage() {
            tracing::warn!(%damage, "an older backup, which a resumed log may need, is damaged");
        }
        if let Some(error) = keeper.take_older_unreadable() {
            tracing::warn!(%error, "an older backup, which a resumed log may need, cannot be read");
        }
        let made = backup::record_of_last_backup(&serving.store.label());
        if let Some(made) = made.filter(|it| config.backup.records_last_backup && *it != recorded) {
            // The folder may be read-only. A restored store then earns its first voucher with its next backup.
            if let Err(error) = record_last_backup(config, &made) {
                tracing::debug!(%error, "cannot record the last backup beside the seed");
            }
            recorded = made;
        }
        let pause = turn.pause(spread).max(began.elapsed().min(MAX_REST));
        match turn {
            Turn::Again => {}
            Turn::Failed(what) => {
                serving.link.backed_up(Timestamp::ZERO);
                warn(Some(what));
            }
            Turn::Refused { promise, why, .. } => {
                serving.link.backed_up(promise);
                warn(Some(why));
            }
            Turn::BackedUp { through, promise } => {
                serving.link.backed_up(promise);
                shared.note(|health| {
                    (health.backed_up, health.backed_up_at) = (through.0, Some(Instant::now()));
                    health.backup_key_epoch = keyring.key_epoch();
                });
                warn(keeper.exposure().map(|damage| damage.to_string()));
                spread = interval;
            }
        }
        // Until a backup is under the new keys, none can be restored.
        let rest = tokio::time::timeout(pause, serving.has_rotated.notified());
        // After a shorter rest, the next turn reports soon enough.
        let _ = if pause > MAX_UNREPORTED { reports.during(rest).await? } else { rest.await };
    }
}
