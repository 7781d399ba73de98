//! Replacing the key that authenticates the archive. It is the sequencers' own, so no governor takes part.

use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::time::Duration;

use sequencer::archive::{Key, Rekeyed, rekey};
use shell::Identity;
use shell::secret::Secret;
use shell::tls::Tls;
use tokio::time::timeout;

use crate::files::{self, Readers};
use crate::{ClusterError, NodeFile, RoleConfig};

const HANDSHAKE_PATIENCE: Duration = Duration::from_secs(5);

/// Puts the archive under a new key, and returns the file that then has it. Given an `earlier` key, it
/// puts what is still under that under the present one. It enters the node's folder, as the node does.
pub async fn rekey_archive(
    node_file: &Path,
    earlier: Option<&Path>,
) -> Result<(PathBuf, Rekeyed), ClusterError> {
    let RoleConfig::Sequencer(config) = NodeFile::load(node_file)?.role else {
        return Err(ClusterError::config("that is no sequencer's file. Name one that is."));
    };
    let earlier = earlier.map(files::absolute).transpose()?;
    let folder = files::absolute(node_file)?.with_file_name("");
    std::env::set_current_dir(&folder).map_err(ClusterError::io("enter", &folder))?;
    let (path, ledger) = (&folder.join(&config.archive_key), &config.ledger);
    let (_alone, tls) = (files::lock_folders_of([path])?, Tls::load(&config.tls)?);
    for (replica, address) in (0..).zip(&config.replicas) {
        if is_running(&tls, replica, address).await {
            let message = format!("sequencer-{replica} is running. Stop every sequencer first.");
            return Err(ClusterError::config(message));
        }
    }
    let (store, present) = (config.archive.open_in_background().await?, Key::load(path, ledger)?);
    let failed = |why: String| {
        let message = format!("{why}. Keep the sequencers stopped, and repeat this command.");
        ClusterError::new("ARCHIVE_NOT_REKEYED", message)
    };
    if let Some(earlier) = earlier {
        let rekeyed = rekey(&*store, ledger, &Key::load(&earlier, ledger)?, &present).await;
        return Ok((path.clone(), rekeyed.map_err(failed)?));
    }
    // Both keys are on the disk before any record depends on the new one. Its file is named for the
    // key that it replaces, so one that an earlier replacement has left is never taken for it.
    let [next, retired] = ["after", "retired"]
        .map(|word| path.with_file_name(format!("archive-{word}-{}.key", present.number())));
    let kept = Secret::read(path)?;
    files::replace(&retired, &kept.to_file(), Readers::Owner)?;
    if !next.exists() {
        let secret = Secret { text: format!("{}\n", present.successor().to_file(ledger)), ..kept };
        files::replace(&next, &secret.to_file(), Readers::Owner)?;
    }
    let rekeyed = rekey(&*store, ledger, &present, &Key::load(&next, ledger)?).await;
    let rekeyed = rekeyed.map_err(failed)?;
    files::replace(path, &Secret::read(&next)?.to_file(), Readers::Owner)?;
    fs::remove_file(&next).map_err(ClusterError::io("remove", &next))?;
    Ok((path.clone(), rekeyed))
}

/// A process that has stalled finishes no handshake, but its machine still takes connections for it.
async fn is_running(tls: &Tls, replica: u8, address: &str) -> bool {
    match timeout(HANDSHAKE_PATIENCE, tls.connect(address, Identity::Sequencer(replica))).await {
        // It has shown a certificate of that replica, if not the one that is pinned.
        Ok(Err(error)) => error.kind() == ErrorKind::PermissionDenied,
        Ok(Ok(_)) => true,
        Err(_) => {
            matches!(timeout(HANDSHAKE_PATIENCE, dial::connect(address)).await, Ok(Ok(_)))
        }
    }
}
