//! How replicas that keep different periods of history agree on what their backups hold.
//!
//! Any replica may have to restore a twin's backup, so each keeps the longest of the member's periods
//! on its disk. It says what its own is with an empty object, `periods/REPLICA-SECONDS`, which stays
//! while the replica is down. The object store may be replaced meanwhile, so the caller keeps what it
//! learns here in its own store, and with that in its backups.

use std::collections::BTreeMap;
use std::time::Duration;

use object_store::path::Path;
use serde::{Deserialize, Serialize};

use crate::{BackupError, BackupStore};

const PERIODS: &str = "periods";

/// The period of each of a member's replicas, in seconds, as it was last seen.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Periods(BTreeMap<u8, u32>);

impl Periods {
    pub fn longest(&self) -> Duration {
        Duration::from_secs(self.0.values().copied().max().unwrap_or_default().into())
    }

    /// These, and those of `earlier` for the replicas of which these say nothing.
    pub fn or(&self, mut earlier: Self) -> Self {
        earlier.0.extend(&self.0);
        earlier
    }

    /// Publishes the replica's own period, and learns its twins'. A twin's still counts once its
    /// object has gone, since the store may have been replaced while that twin was down.
    pub async fn exchange(
        &mut self,
        backup_store: &BackupStore,
        own: u32,
    ) -> Result<(), BackupError> {
        backup_store.check().await?;
        let paths = backup_store.paths_in(PERIODS).await?;
        backup_store.check_label().await?;
        let path_of = |seconds| {
            backup_store.folder(PERIODS).join(format!("{}-{seconds}", backup_store.replica))
        };
        if !paths.contains(&path_of(own)) {
            backup_store.check_version().await?;
            backup_store.touch(&path_of(own)).await?;
        }
        let mut listed = BTreeMap::from([(backup_store.replica, own)]);
        for (replica, seconds) in paths.iter().filter_map(parse) {
            if replica != backup_store.replica {
                let longest = listed.entry(replica).or_default();
                *longest = seconds.max(*longest);
            } else if seconds != own {
                backup_store.remove(&path_of(seconds)).await?;
            }
        }
        self.0.extend(listed);
        Ok(())
    }
}

fn parse(path: &Path) -> Option<(u8, u32)> {
    let (replica, seconds) = path.filename()?.split_once('-')?;
    Some((replica.parse().ok()?, seconds.parse().ok()?))
}
