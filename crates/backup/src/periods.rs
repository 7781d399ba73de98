//! How replicas that keep different periods of history agree on what their backups hold.
//!
//! Any replica may have to restore a twin's backup, so each keeps the longest of the member's periods
//! on its disk. It says what its own is with an empty object, `periods/REPLICA-SECONDS`, which stays
//! while the replica is down. The object store may be replaced meanwhile, so the caller keeps what it
//! learns here in its own store, and with that in its backups.

use std::collections::BTreeMap;

use object_store::path::Path;
use store::progress::Periods;

use crate::{BackupError, BackupStore};

const PERIODS: &str = "periods";

impl BackupStore {
    /// Publishes the replica's own period, and learns its twins'. A twin's still counts once its
    /// object has gone, since the store may have been replaced while that twin was down.
    pub async fn exchange_periods(
        &self,
        periods: &mut Periods,
        own: u32,
    ) -> Result<(), BackupError> {
        self.check().await?;
        let paths = self.paths_in(PERIODS).await?;
        self.check_label().await?;
        let path_of = |seconds| self.folder(PERIODS).join(format!("{}-{seconds}", self.replica));
        if !paths.contains(&path_of(own)) {
            self.check_version().await?;
            self.touch(&path_of(own)).await?;
        }
        let mut listed = BTreeMap::from([(self.replica, own)]);
        for (replica, seconds) in paths.iter().filter_map(parse) {
            if replica != self.replica {
                let longest = listed.entry(replica).or_default();
                *longest = seconds.max(*longest);
            } else if seconds != own {
                self.remove(&path_of(seconds)).await?;
            }
        }
        periods.0.extend(listed);
        Ok(())
    }
}

fn parse(path: &Path) -> Option<(u8, u32)> {
    let (replica, seconds) = path.filename()?.split_once('-')?;
    Some((replica.parse().ok()?, seconds.parse().ok()?))
}
