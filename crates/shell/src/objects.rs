//! How a node reaches its object store. The `objects` crate can be the other end.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use object_store::aws::AmazonS3Builder;
use object_store::local::LocalFileSystem;
use object_store::prefix::PrefixStore;
use object_store::{ObjectStore, RetryConfig};
use serde::{Deserialize, Serialize};

use crate::NodeError;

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
        let text = std::fs::read_to_string(path).map_err(|error| unusable(&error))?;
        let parts = text.trim().split_once(':');
        let (key_id, secret) = parts.ok_or_else(|| unusable(&"it is not KEY_ID:SECRET"))?;
        Ok(Self { key_id: key_id.to_owned(), secret: secret.to_owned() })
    }
}

impl ObjectStoreConfig {
    /// A directory that is not there may be a share that is not mounted. It must not pass for an
    /// empty store, and a put would make it anew in the wrong place.
    pub fn check_present(&self) -> Result<(), String> {
        match self {
            Self::Directory { path } if !path.is_dir() => {
                Err(format!("the directory {} is not there; mount or create it", path.display()))
            }
            _ => Ok(()),
        }
    }

    /// Once a put to the returned store succeeds, the object survives a loss of power.
    pub fn open(&self) -> Result<Arc<dyn ObjectStore>, NodeError> {
        let unusable = |error: &dyn std::error::Error| {
            let message = format!("cannot open the object store ({error}); check its settings");
            NodeError::permanent("OBJECT_STORE_UNUSABLE", message)
        };
        match self {
            Self::Directory { path } => {
                std::fs::create_dir_all(path).map_err(|error| unusable(&error))?;
                let store = LocalFileSystem::new_with_prefix(path).map_err(|e| unusable(&e))?;
                Ok(Arc::new(store.with_fsync(true)))
            }
            Self::S3 { bucket, prefix, region, endpoint, credentials } => {
                // Callers retry for ever, and want to say meanwhile that the store is away.
                let retry_timeout = Duration::from_secs(5);
                let retry = RetryConfig { max_retries: 2, retry_timeout, ..RetryConfig::default() };
                let mut s3 = AmazonS3Builder::from_env().with_bucket_name(bucket).with_retry(retry);
                if let Some(region) = region {
                    s3 = s3.with_region(region);
                }
                if let Some(endpoint) = endpoint {
                    s3 = s3.with_endpoint(endpoint).with_allow_http(endpoint.starts_with("http:"));
                }
                if let Some(path) = credentials {
                    let S3Credentials { key_id, secret } = S3Credentials::load(path)?;
                    s3 = s3.with_access_key_id(key_id).with_secret_access_key(secret);
                }
                let store = s3.build().map_err(|error| unusable(&error))?;
                Ok(Arc::new(PrefixStore::new(store, prefix.as_str())))
            }
        }
    }
}
