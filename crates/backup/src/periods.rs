//! How replicas that keep different periods of history agree on what their backups hold.
//!
//! Any replica may have to restore a twin's backup, so each keeps the longest of the member's periods
//! on its disk. It says what its own is with an empty object, `periods/REPLICA-SECONDS`, which stays
//! while the replica is down.

use std::collections::BTreeMap;

use object_store::path::Path;

use crate::{BackupError, Vault};

const PERIODS: &str = "periods";

/// What one run of a replica has seen of its twins' periods, in seconds.
#[derive(Default)]
pub struct Periods(BTreeMap<u8, u32>);

impl Periods {
    /// Publishes the replica's own period, and returns the longest. A twin's still counts once its
    /// object has gone, since the store may have been replaced while that twin was down.
    pub async fn exchange(&mut self, vault: &Vault, own: u32) -> Result<u32, BackupError> {
        vault.check().await?;
        let paths = vault.paths_in(PERIODS).await?;
        vault.check_label().await?;
        let path_of = |seconds| vault.folder(PERIODS).join(format!("{}-{seconds}", vault.replica));
        if !paths.contains(&path_of(own)) {
            vault.check_version().await?;
            vault.touch(&path_of(own)).await?;
        }
        let mut listed = BTreeMap::new();
        for (replica, seconds) in paths.iter().filter_map(parse) {
            if replica != vault.replica {
                let longest = listed.entry(replica).or_default();
                *longest = seconds.max(*longest);
            } else if seconds != own {
                vault.remove(&path_of(seconds)).await?;
            }
        }
        self.0.extend(listed);
        Ok(self.0.values().copied().fold(own, u32::max))
    }
}

fn parse(path: &Path) -> Option<(u8, u32)> {
    let (replica, seconds) = path.filename()?.split_once('-')?;
    Some((replica.parse().ok()?, seconds.parse().ok()?))
}
