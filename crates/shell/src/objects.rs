//! How a node reaches its object store. The `objects` crate can be the other end.

mod barrier;
mod key_file;
mod label;
mod listing;
mod paced;
mod proof;
mod read;
mod timeouts;
mod uploads;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey, Checksum};
use object_store::prefix::PrefixStore;
use object_store::{ObjectStore, RetryConfig};
use serde::{Deserialize, Serialize};

use self::key_file::KeyFile;
pub use self::label::{Guard, LABEL, Label, WrongStore};
pub use self::listing::{Entry, entries};
use self::paced::Paced;
use self::proof::Tenant;
pub use self::proof::{AS_OF, Challenge, ProofKey, made_as_of};
pub use self::read::{Content, Unreadable, read};
use self::timeouts::IdleTimeouts;
use base::NodeError;

/// The two parts of a ledger's store. Each has a [`Label`].
pub const ARCHIVE: &str = "archive";
pub const BACKUPS: &str = "backups";

/// Where backups and old log segments go. It must not share a fate with the node's data directory.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case", deny_unknown_fields)]
pub enum ObjectStoreConfig {
    Directory {
        path: PathBuf,
    },
    S3 {
        bucket: String,
        #[serde(default)]
        prefix: String,
        region: Option<String>,
        /// For a server other than Amazon's.
        endpoint: Option<String>,
        /// A file that holds `KEY_ID:SECRET`. Without one, credentials come from the usual `AWS_*`
        /// environment variables, or from the machine's role.
        credentials: Option<PathBuf>,
        /// The endpoint is an object server, which must prove that each answer is its own.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        proves_answers: bool,
    },
}

pub struct S3Credentials {
    pub key_id: String,
    pub secret: String,
}

impl S3Credentials {
    pub fn load(path: &Path) -> Result<Self, NodeError> {
        let unusable = |why: &dyn std::fmt::Display| {
            let message = format!("cannot use {} ({why}); restore the file", path.display());
            NodeError::permanent("OBJECT_STORE_UNUSABLE", message)
        };
        let text = crate::secret::read_or(path, |error| unusable(&error))?;
        let parts = text.trim().split_once(':');
        let (key_id, secret) = parts.ok_or_else(|| unusable(&"it is not KEY_ID:SECRET"))?;
        Ok(Self { key_id: key_id.to_owned(), secret: secret.to_owned() })
    }
}

impl ObjectStoreConfig {
    /// Of a whole store, the part with this name.
    pub fn part(&self, name: &str) -> Self {
        let mut part = self.clone();
        match &mut part {
            Self::Directory { path } => path.push(name),
            Self::S3 { prefix, .. } => {
                *prefix = format!("{prefix}/{name}").trim_start_matches('/').to_owned();
            }
        }
        part
    }

    /// Of a [part](Self::part), the whole store.
    pub fn whole(&self) -> Self {
        let mut whole = self.clone();
        match &mut whole {
            Self::Directory { path } => _ = path.pop(),
            Self::S3 { prefix, .. } => prefix.truncate(prefix.rfind('/').unwrap_or(0)),
        }
        whole
    }

    /// Begins to remove what crashes have left of uploads into that folder. A bucket keeps none.
    pub fn remove_unfinished_uploads(&self, folder: &str) {
        if let Self::Directory { path } = self {
            uploads::remove_unfinished_uploads(path.join(folder));
        }
    }

    /// Gives a whole store its first labels, where it has none. A directory must have a folder for
    /// backups, as a share that is not mounted would otherwise get them.
    pub async fn label_first(&self, ledger: &str) -> Result<(), NodeError> {
        let store = self.open_in_background().await?;
        if Label::read(&*store, ARCHIVE).await.map_err(unusable)?.is_some() {
            return Ok(());
        }
        self.part(BACKUPS).open_in_background().await?;
        for part in [BACKUPS, ARCHIVE] {
            if Label::read(&*store, part).await.map_err(unusable)?.is_none() {
                Label::first(ledger).write(&*store, part).await.map_err(unusable)?;
            }
        }
        Ok(())
    }

    /// Declares a whole store, as it stands, to be the one that `ledger` uses from now on.
    pub async fn label_afresh(&self, ledger: &str) -> Result<(), NodeError> {
        let store = self.open()?;
        let mut serial = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        for part in [BACKUPS, ARCHIVE] {
            let Some(old) = Label::read(&*store, part).await.map_err(unusable)? else { continue };
            if old.ledger != ledger {
                let message = "the object store belongs to another ledger; give each its own";
                return Err(NodeError::permanent("WRONG_OBJECT_STORE", message));
            }
            serial = serial.max(old.serial.saturating_add(1));
        }
        let label = Label { ledger: ledger.to_owned(), serial };
        for part in [BACKUPS, ARCHIVE] {
            label.write(&*store, part).await.map_err(unusable)?;
        }
        Ok(())
    }

    /// As [`Self::open`], for a node. A share whose server has gone blocks whoever looks at it, so a
    /// thread that nobody joins does the looking.
    pub async fn open_in_background(&self) -> Result<Arc<dyn ObjectStore>, NodeError> {
        let (config, (opened, opening)) = (self.clone(), tokio::sync::oneshot::channel());
        std::thread::Builder::new().spawn(move || opened.send(config.open())).map_err(|error| {
            let message = format!("no thread can open the object store ({error})");
            NodeError::transient("OBJECT_STORE_UNUSABLE", message)
        })?;
        opening.await.expect("a panic ends the process")
    }

    /// Once a put to the returned store succeeds, the object survives a loss of power. It never
    /// creates a directory, since one that is not there may be a share that is not mounted.
    pub fn open(&self) -> Result<Arc<dyn ObjectStore>, NodeError> {
        match self {
            Self::Directory { path } => {
                if !path.is_dir() {
                    let message =
                        format!("the directory {} is not there; mount it", path.display());
                    return Err(NodeError::permanent("OBJECT_STORE_UNUSABLE", message));
                }
                Ok(Arc::new(Paced::new(path).map_err(unusable)?))
            }
            Self::S3 { bucket, prefix, region, endpoint, credentials, proves_answers } => {
                // Callers retry for ever, and want to say meanwhile that the store is away.
                let retry_timeout = Duration::from_secs(5);
                let retry = RetryConfig { max_retries: 2, retry_timeout, ..RetryConfig::default() };
                let mut s3 = AmazonS3Builder::from_env().with_bucket_name(bucket).with_retry(retry);
                s3 = s3.with_http_connector(IdleTimeouts);
                if let Some(region) = region {
                    s3 = s3.with_region(region);
                }
                if let Some(endpoint) = endpoint {
                    // This key outranks the plain endpoint, and so replaces either variable.
                    s3 = s3.with_config(AmazonS3ConfigKey::S3Endpoint, endpoint);
                    s3 = s3.with_allow_http(endpoint.starts_with("http:"));
                }
                if let Some(path) = credentials {
                    let key_file = Arc::new(KeyFile::open(path)?);
                    if *proves_answers {
                        s3 = s3.with_http_connector(Tenant::new(key_file.clone()));
                    }
                    s3 = s3.with_credentials(key_file).with_skip_signature(false);
                }
                if !proves_answers {
                    // A bucket under Object Lock takes no upload without a checksum. And some servers lack
                    // bulk deletion, which gains nothing here, since nodes delete one object at a time.
                    if s3.get_config_value(&AmazonS3ConfigKey::Checksum).is_none() {
                        s3 = s3.with_checksum_algorithm(Checksum::SHA256);
                    }
                    s3 = s3.with_disable_bulk_delete(true);
                }
                let store = s3.build().map_err(unusable)?;
                Ok(Arc::new(PrefixStore::new(store, prefix.as_str())))
            }
        }
    }
}

fn unusable(error: object_store::Error) -> NodeError {
    let message = format!("cannot use the object store ({error}); check its settings");
    NodeError::permanent("OBJECT_STORE_UNUSABLE", message)
}

#[cfg(test)]
mod tests {
    use object_store::ObjectStoreExt;
    use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
    use tokio::net::TcpListener;

    use super::*;

    /// The folder holds the credentials.
    pub async fn bucket_on_loopback() -> (ObjectStoreConfig, TcpListener, tempfile::TempDir) {
        let (folder, listener) = (tempfile::tempdir().unwrap(), TcpListener::bind("127.0.0.1:0"));
        let (credentials, listener) = (folder.path().join("key"), listener.await.unwrap());
        std::fs::write(&credentials, "id:secret").unwrap();
        let config = ObjectStoreConfig::S3 {
            bucket: "ledger".into(),
            prefix: String::new(),
            region: None,
            endpoint: Some(format!("http://{}", listener.local_addr().unwrap())),
            credentials: Some(credentials),
            proves_answers: false,
        };
        (config, listener, folder)
    }

    /// Answers the request, which must have no body, with a success. Returns its head.
    async fn head_of<T>(
        listener: &TcpListener,
        request: impl Future<Output = object_store::Result<T>>,
    ) -> String {
        let serve = async {
            let (line, mut head) = (listener.accept().await.unwrap().0, String::new());
            let mut line = BufReader::new(line);
            while line.read_line(&mut head).await.unwrap() > "\r\n".len() {}
            let answer = b"HTTP/1.1 200 OK\r\nETag: \"1\"\r\nConnection: close\r\n\r\n";
            line.write_all(answer).await.unwrap();
            head
        };
        let (head, outcome) = tokio::join!(serve, request);
        assert!(outcome.is_ok(), "{head}");
        head
    }

    #[tokio::test]
    async fn an_upload_has_the_checksum_that_object_lock_demands() {
        let (config, listener, _folder) = bucket_on_loopback().await;
        let head =
            head_of(&listener, config.open().unwrap().put(&"object".into(), "".into())).await;
        assert!(head.contains("\nx-amz-checksum-"), "{head}");
    }

    #[tokio::test]
    async fn a_deletion_needs_no_bulk_call() {
        let (config, listener, _folder) = bucket_on_loopback().await;
        let head = head_of(&listener, config.open().unwrap().delete(&"object".into())).await;
        assert!(head.starts_with("DELETE /ledger/object "), "{head}");
    }

    #[tokio::test]
    async fn a_renewed_key_is_used_without_a_restart() {
        let (config, listener, folder) = bucket_on_loopback().await;
        let store = config.open().unwrap();
        std::fs::write(folder.path().join("key"), "renewed:secret").unwrap();
        let (object, mut pace) =
            ("object".into(), tokio::time::interval(Duration::from_millis(50)));
        let renewal = async {
            while !head_of(&listener, store.put(&object, "".into())).await.contains("=renewed/") {
                pace.tick().await;
            }
        };
        tokio::time::timeout(Duration::from_secs(30), renewal).await.unwrap();
    }

    #[tokio::test]
    async fn an_upload_that_keeps_moving_may_take_longer_than_a_server_may_be_silent() {
        const SECONDS: usize = 33;
        const BYTES_PER_S: usize = 128 << 10;
        let (config, listener, _folder) = bucket_on_loopback().await;
        tokio::spawn(async move {
            let (mut line, mut head) = (BufReader::new(listener.accept().await?.0), String::new());
            while line.read_line(&mut head).await? > "\r\n".len() {}
            for _ in 0..SECONDS {
                tokio::time::sleep(Duration::from_secs(1)).await;
                line.read_exact(&mut vec![0; BYTES_PER_S]).await?;
            }
            line.write_all(b"HTTP/1.1 200 OK\r\nETag: \"1\"\r\nContent-Length: 0\r\n\r\n").await
        });
        let object = vec![0; SECONDS * BYTES_PER_S];
        config.open().unwrap().put(&"object".into(), object.into()).await.unwrap();
    }
}
