//! Labels a bucket that an operator has created empty, and finishes that if it was cut short.
//!
//! **Invariant.** A folder that holds any object but a label is never labelled, since it may be an
//! old copy or a part of one. No put is taken between the two labels, so whatever a failure leaves
//! behind is still a folder without such an object.

use std::path::Path;

use shell::objects::{ARCHIVE, BACKUPS, LABEL};
use shell::{Health, ObjectStoreConfig};
use tokio::sync::{RwLock, watch};

use crate::RETRY_INTERVAL;

/// Returns once the folder is there and needs no label. Each put holds `puts` for reading.
pub(crate) async fn label_if_new(
    folder: &Path,
    ledger: &str,
    puts: &RwLock<()>,
    health: &watch::Sender<Health>,
) {
    if !is_new(folder) {
        return;
    }
    let _alone = puts.write().await;
    let (store, before) =
        (ObjectStoreConfig::Directory { path: folder.into() }, health.borrow().clone());
    while is_new(folder) {
        tracing::info!("labelling an empty bucket as the ledger's store");
        if let Err(error) = store.label_afresh(ledger).await {
            health.send_replace(Health::waiting(format!("its new store's label ({error})")));
            tokio::time::sleep(RETRY_INTERVAL).await;
        }
    }
    health.send_replace(before);
}

/// Whether the folder is empty, or holds just what labelling leaves before its end. The backups get
/// their label first and the archive last, and each is written under a draft's name and then renamed.
fn is_new(folder: &Path) -> bool {
    let is_draft = |name: &str| name.strip_prefix(LABEL).is_some_and(|it| it.starts_with('#'));
    let is_absent = |folder: &Path| folder.try_exists().is_ok_and(|exists| !exists);
    let (backups, archive) = (folder.join(BACKUPS), folder.join(ARCHIVE));
    holds_only(folder, |name| name == BACKUPS || name == ARCHIVE)
        && (is_absent(&backups) || holds_only(&backups, |name| name == LABEL || is_draft(name)))
        && (is_absent(&archive) || backups.join(LABEL).exists() && holds_only(&archive, is_draft))
}

fn holds_only(folder: &Path, is_allowed: impl Fn(&str) -> bool) -> bool {
    folder.read_dir().is_ok_and(|mut entries| {
        entries.all(|entry| entry.is_ok_and(|it| is_allowed(&it.file_name().to_string_lossy())))
    })
}
