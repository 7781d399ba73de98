//! The copies that format 5 made of what a replica's parties had taken back, for as long as the archive lacked that.
//!
//! `retractions/REPLICA-OFFSET-HASH.vVERSION.copy` has some, of which the latest is at that offset.

use stream::Timestamp;

use crate::{BackupError, BackupStore, names};

const FOLDER: &str = "retractions";

impl BackupStore {
    /// This replica's, without any that is damaged.
    pub async fn read_retractions(&self) -> Result<Vec<Vec<u8>>, BackupError> {
        self.check().await?;
        let (mut copies, prefix) = (Vec::new(), format!("{}-", self.replica));
        for path in self.paths_in(FOLDER).await? {
            let latest = path.filename().and_then(|it| it.strip_prefix(&prefix)?.split('-').next());
            if let Some(latest) = latest.and_then(|it| it.parse().ok()).map(Timestamp)
                && let Some(version) = names::version_of(path.as_ref())
                && let Ok(ciphertext) = self.read(&path, None).await?
            {
                let context = (FOLDER, self.member, self.replica, latest);
                let context =
                    version.marked(&postcard::to_stdvec(&context).expect("a name is plain data"));
                let mut keys = std::iter::once(&self.key).chain(&self.other_keys);
                copies.extend(keys.find_map(|key| key.decrypt(&context, &ciphertext).ok()));
            }
        }
        self.check_label().await?;
        Ok(copies)
    }
}
