//! Reads the journal of [`Retraction`]s that format 5 has left on the disk and in the object store, for the upgrade.

use std::io::ErrorKind;
use std::sync::Arc;
use std::time::Duration;

use commit::Keyring;
use commit::codec::decode;
use ledger::Offset;
use participant::Retraction;

use crate::Config;
use crate::backups::{open_backup_store, with_keys};

/// These have one on each line, in hexadecimal. Every line ends in a checksum.
const FILES: [&str; 2] = ["retractions.old", "retractions"];
const RETRY_AFTER: Duration = Duration::from_secs(1);

pub async fn read(config: Config, keyring: Arc<Keyring>) -> Vec<Retraction> {
    loop {
        match try_to_read(&config, &keyring).await {
            Ok(all) => return all,
            Err(why) => tracing::warn!(why, "earlier offers wait for the journal of retractions"),
        }
        tokio::time::sleep(RETRY_AFTER).await;
    }
}

async fn try_to_read(config: &Config, keyring: &Keyring) -> Result<Vec<Retraction>, String> {
    let backups = with_keys(open_backup_store(config, keyring.keychain()).await?, keyring);
    let copies = backups.read_retractions().await.map_err(|error| error.to_string())?;
    let copied = copies.iter().filter_map(|it| decode::<Vec<Retraction>>(it).ok());
    let mut all = Vec::from_iter(copied.flatten());
    for file in FILES.map(|it| config.data_dir.join(it)) {
        match std::fs::read(&file) {
            Ok(bytes) => all.extend(String::from_utf8_lossy(&bytes).lines().filter_map(entry)),
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            Err(error) => return Err(format!("{}: {error}", file.display())),
        }
    }
    Ok(all)
}

fn entry(line: &str) -> Option<Retraction> {
    let (text, checksum) = line.rsplit_once(' ')?;
    let bytes = hex::decode(text).ok()?;
    let is_sound = blake3::hash(text.as_bytes()).to_hex()[..16] == *checksum;
    decode::<(Retraction, Offset)>(&bytes).ok().filter(|_| is_sound).map(|it| it.0)
}
