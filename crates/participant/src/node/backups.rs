//! Takes backups, on a thread of its own, and tells the sequencer how far they reach.
//!
//! An object store that is away stops nothing here. The log keeps whatever no backup covers, and it
//! is the sequencer that refuses new work if it runs out of room for that.

use std::num::NonZero;
use std::time::{Duration, Instant};

use backup::{Advanced, BackupError, Limits, Vault, Writer};
use commit::Keyring;
use envelope::Keychain;
use serde::{Deserialize, Serialize};
use shell::{Alarm, ObjectStoreConfig};
use store::{Store, StoreError};

use super::Config;
use super::metrics::METRICS;
use super::shared::{Serving, Shared};

/// An object store that hangs takes minutes to fail a call.
const STALLED_AFTER: Duration = Duration::from_secs(10);

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BackupConfig {
    /// Which of the member's replicas this is. No two may have the same number.
    pub replica: u8,
    /// How much of the log a lost disk has to read again.
    pub interval_ms: NonZero<u32>,
    /// The same place for all of the member's replicas, since a backup by one lets the log be
    /// pruned for all.
    pub store: ObjectStoreConfig,
}

impl BackupConfig {
    pub const DEFAULT_INTERVAL_MS: NonZero<u32> = NonZero::new(10_000).unwrap();
}

/// The error says why the object store cannot be used at present.
pub fn open_vault(config: &Config, keys: &Keychain) -> Result<Vault, String> {
    let BackupConfig { store, replica, .. } = &config.backup;
    store.check_present()?;
    let objects = store.open().map_err(|error| error.message)?;
    Ok(Vault::new(objects, config.member, *replica, keys.first()).with_keys(keys, keys.first()))
}

/// Ends only with a failure of the node's own store.
pub async fn keep_backing_up(
    config: &Config,
    disk: &dyn Store,
    serving: &Serving,
    shared: &Shared,
) -> StoreError {
    let interval = Duration::from_millis(config.backup.interval_ms.get().into());
    let mut taker = Taker { config, vault: None, writer: Writer::new(Limits::default()) };
    // Or nodes that started together would go on taking their backups at the same moment.
    let mut pause = interval.mul_f64(rand::random());
    let warn = |what| shared.set_alarm(Alarm::BackupFailing, what);
    shared.note(|health| _ = health.backed_up_at.get_or_insert(Instant::now()));
    loop {
        // The kernel would take up to a minute, all of which a loss of power would have to replay.
        if let Err(error) = serving.state.flush().and_then(|()| disk.sync()) {
            return error;
        }
        taker.writer.note_removed(serving.sweeper.take_removed_bytes());
        let keyring = serving.context.read().keyring.clone();
        let (began, mut step) = (Instant::now(), std::pin::pin!(taker.advance(disk, &keyring)));
        let advanced = match tokio::time::timeout(STALLED_AFTER, &mut step).await {
            Ok(advanced) => advanced,
            Err(_) => {
                warn(Some("backups are stalled, as the object store does not answer".to_owned()));
                step.await
            }
        };
        METRICS.backup.observe(began.elapsed().as_secs_f64());
        match advanced {
            Err(error) => return error,
            // An object store that never makes us wait must not keep us from being stopped.
            Ok(Ok(Advanced::Partly)) => {
                tokio::task::yield_now().await;
                continue;
            }
            Ok(Ok(Advanced::Found(damage))) => {
                warn(Some(format!("{damage}; a full backup is being taken")));
            }
            Ok(Ok(Advanced::BackedUp(through))) => {
                serving.link.backed_up(through);
                shared.note(|health| {
                    (health.backed_up, health.backed_up_at) = (through.0, Some(Instant::now()));
                });
                warn(None);
            }
            Ok(Err(why)) => warn(Some(format!("backups are not being taken ({why})"))),
        }
        tokio::time::sleep(std::mem::replace(&mut pause, interval)).await;
    }
}

struct Taker<'a> {
    config: &'a Config,
    /// Opened when it first can be, so that a node can start while its object store is away.
    vault: Option<Vault>,
    writer: Writer,
}

impl Taker<'_> {
    async fn advance(
        &mut self,
        store: &dyn Store,
        keyring: &Keyring,
    ) -> Result<Result<Advanced, String>, StoreError> {
        let vault = match &self.vault {
            Some(vault) => self.config.backup.store.check_present().map(|()| vault.clone()),
            None => open_vault(self.config, keyring.keychain()),
        };
        let vault = match vault {
            Ok(vault) => self.vault.insert(vault.with_keys(keyring.keychain(), keyring.secret())),
            Err(why) => return self.writer.wait(store).map(|()| Err(why)),
        };
        match self.writer.advance(vault, store).await {
            Ok(advanced) => Ok(Ok(advanced)),
            Err(BackupError::Objects(error)) => Ok(Err(error.to_string())),
            Err(BackupError::Version(mismatch)) => {
                mismatch.raise_alarm();
                Ok(Err(mismatch.to_string()))
            }
            Err(BackupError::Store(error)) => Err(error),
        }
    }
}
