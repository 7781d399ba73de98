//! Credentials from a file, which is read again so that a renewed key needs no restart.

use std::fmt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use async_trait::async_trait;
use base::NodeError;
use object_store::CredentialProvider;
use object_store::aws::AwsCredential;
use parking_lot::Mutex;

use super::S3Credentials;
use super::listing::unblock;

const LOOK_EVERY: Duration = Duration::from_secs(1);

pub struct KeyFile {
    path: PathBuf,
    last: Mutex<Reading>,
}

#[derive(Clone)]
struct Reading {
    at: Instant,
    /// The hash of the file. A wrapped key is unwrapped again only if this changes.
    digest: Option<blake3::Hash>,
    credential: Arc<AwsCredential>,
}

impl Reading {
    fn of(path: &Path) -> Result<Self, NodeError> {
        let digest = digest_of(path);
        let S3Credentials { key_id, secret } = S3Credentials::load(path)?;
        let credential = AwsCredential { key_id, secret_key: secret, token: None }.into();
        Ok(Self { at: Instant::now(), digest, credential })
    }
}

fn digest_of(path: &Path) -> Option<blake3::Hash> {
    std::fs::read(path).ok().map(|bytes| blake3::hash(&bytes))
}

impl KeyFile {
    pub fn open(path: &Path) -> Result<Self, NodeError> {
        Ok(Self { path: path.to_owned(), last: Reading::of(path)?.into() })
    }

    /// The key that the file last held.
    pub fn current(&self) -> Arc<AwsCredential> {
        self.last.lock().credential.clone()
    }

    /// Returns the last reading to the one caller whose turn it is to look at the file.
    fn take_turn(&self) -> Option<Reading> {
        let mut last = self.last.lock();
        (last.at.elapsed() >= LOOK_EVERY).then(|| {
            last.at = Instant::now();
            last.clone()
        })
    }
}

#[async_trait]
impl CredentialProvider for KeyFile {
    type Credential = AwsCredential;

    /// A file that cannot be used may be halfway through its renewal, so the last key stays meanwhile.
    async fn get_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
        if let Some(last) = self.take_turn() {
            let path = self.path.clone();
            let renew = move || Ok((digest_of(&path) != last.digest).then(|| Reading::of(&path)));
            match unblock(renew).await? {
                Some(Ok(renewed)) => *self.last.lock() = renewed,
                Some(Err(error)) => tracing::warn!(%error, "keeping the object store's last key"),
                None => {}
            }
        }
        Ok(self.current())
    }
}

impl fmt::Debug for KeyFile {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("KeyFile").field(&self.path).finish()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn the_last_key_stays_while_the_file_is_half_written() {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, "first:secret").unwrap();
        let key_file = KeyFile::open(file.path()).unwrap();
        for (text, key_id) in [("", "first"), ("seco", "first"), ("second:secret", "second")] {
            std::fs::write(&file, text).unwrap();
            key_file.last.lock().at -= LOOK_EVERY;
            assert_eq!(key_file.get_credential().await.unwrap().key_id, key_id);
        }
    }
}
