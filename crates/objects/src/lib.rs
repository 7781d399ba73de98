//! A folder served as an S3 bucket, for a consortium that has no object store of its own.
//!
//! **Invariant.** An object whose put was answered survives a loss of power, and no object is ever
//! seen in part: it is synced, renamed into place, and its folder synced, before the answer. The log
//! is pruned on the strength of that answer.
//!
//! It keeps one copy, on one disk. If the bucket's folder is gone, it waits, since an empty bucket
//! would tell a restoring node that it has no backup. An operator who creates the folder, empty, says
//! that the old one is lost for good, and the server then labels it as the ledger's new store.

mod bucket;
mod metrics;
mod quota;

use std::path::{Path, PathBuf};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use hyper_util::rt::{TokioExecutor, TokioIo};
use hyper_util::server::conn::auto::Builder;
use hyper_util::service::TowerToHyperService;
use s3s::auth::SimpleAuth;
use s3s::config::{S3Config, StaticConfigProvider};
use s3s::service::{S3Service, S3ServiceBuilder};
use serde::{Deserialize, Serialize};
use shell::objects::ARCHIVE;
use shell::{DataDir, Health, NodeError, ObjectStoreConfig, Reception, S3Credentials};
use tokio::net::TcpListener;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;
use tower::ServiceExt;

use self::bucket::Bucket;
use self::quota::{FolderQuota, Limit};

/// The only bucket, and the name of its folder in the data directory.
pub const BUCKET: &str = "ledger";
/// Connections that have yet to make a call that a tenant has signed.
const MAX_STRANGERS: usize = 1024;
/// S3 allows a quarter of an hour. Here one wrong clock, this server's, would then stop all backups.
/// A request that is played again does little harm, as a name is never used for other contents.
const MAX_CLOCK_ERROR_S: u32 = 24 * 3600;
const RETRY_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    pub listen: String,
    pub data_dir: PathBuf,
    /// What the store's labels call this ledger.
    /// A file from before versions lacks it, and must load so that its data can be refused by name.
    #[serde(default)]
    pub ledger: String,
    #[serde(rename = "tenant", default)]
    pub tenants: Vec<Tenant>,
}

/// Whoever holds these credentials may use this folder of the bucket, and sees nothing else of it.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Tenant {
    pub credentials: PathBuf,
    pub folder: String,
    /// How much the folder may hold. Of tenants that share one, the first that gives a figure decides.
    /// By default it is twice what is free on the disk, and for the archive there is no bound.
    pub quota_bytes: Option<u64>,
}

/// Serves until `shutdown`. There is nothing to flush.
pub async fn run(
    config: Config,
    health: watch::Sender<Health>,
    shutdown: CancellationToken,
) -> Result<(), NodeError> {
    LazyLock::force(&metrics::METRICS);
    let serve = async {
        let data_dir = DataDir::lock(&config.data_dir)?;
        let folder = data_dir.path().join(BUCKET);
        wait_for(&folder, &health).await;
        label_if_empty(&folder, &config.ledger).await?;
        let store = ObjectStoreConfig::Directory { path: folder.clone() };
        store.remove_unfinished_uploads("");
        let service = service(store.open()?, &folder, &config.tenants)?;
        let listener = shell::listen(&config.listen)?;
        health.send_replace(Health { ready: true, ..Health::default() });
        let watch = async {
            loop {
                tokio::time::sleep(RETRY_INTERVAL).await;
                label_if_empty(&folder, &config.ledger).await?;
            }
        };
        tokio::select! { ended = accept(listener, service) => ended, ended = watch => ended }
    };
    shutdown.run_until_cancelled(serve).await.unwrap_or(Ok(()))
}

async fn wait_for(folder: &Path, health: &watch::Sender<Health>) {
    while !folder.is_dir() {
        health.send_replace(Health::waiting(format!(
            "its folder {} (put it back, or create it if the objects are lost for good)",
            folder.display()
        )));
        tokio::time::sleep(RETRY_INTERVAL).await;
    }
}

async fn label_if_empty(folder: &Path, ledger: &str) -> Result<(), NodeError> {
    if !folder.read_dir().is_ok_and(|mut entries| entries.next().is_none()) {
        return Ok(());
    }
    tracing::info!("labelling an empty bucket as the ledger's store");
    ObjectStoreConfig::Directory { path: folder.to_owned() }.label_afresh(ledger).await
}

fn service(
    store: Arc<dyn object_store::ObjectStore>,
    root: &Path,
    tenants: &[Tenant],
) -> Result<S3Service, NodeError> {
    let (mut bucket, mut auth) = (Bucket::new(store), SimpleAuth::new());
    for tenant in tenants {
        let S3Credentials { key_id, secret } = S3Credentials::load(&tenant.credentials)?;
        let mut sharing = tenants.iter().filter(|other| other.folder == tenant.folder);
        let limit = match sharing.find_map(|other| other.quota_bytes) {
            Some(bytes) => Limit::Bytes(bytes),
            // Members' quotas bound its growth, and to refuse it would halt the ledger.
            None if tenant.folder == ARCHIVE => Limit::None,
            None => Limit::ShareOfFreeSpace,
        };
        let quota = FolderQuota::new(root.join(&tenant.folder), limit);
        bucket.admit(key_id.clone(), &tenant.folder, quota);
        auth.register(key_id, secret.into());
    }
    let mut service = S3ServiceBuilder::new(bucket);
    service.set_auth(auth);
    let mut settings = S3Config::default();
    settings.presigned_url_max_skew_time_secs = MAX_CLOCK_ERROR_S;
    // No node uploads by form, and such a file would be held in memory whole.
    settings.post_object_max_file_size = 0;
    service.set_config(Arc::new(StaticConfigProvider::new(Arc::new(settings))));
    Ok(service.build())
}

async fn accept(listener: TcpListener, service: S3Service) -> Result<(), NodeError> {
    let (mut reception, mut connections) =
        (Reception::new(listener, MAX_STRANGERS), JoinSet::new());
    loop {
        let connection = reception.accept().await;
        let visit = connection.visit();
        let service = service.clone().map_request(move |mut request: http::Request<_>| {
            request.extensions_mut().insert(visit.clone());
            request
        });
        while connections.try_join_next().is_some() {}
        connections.spawn(async move {
            let (http, service) =
                (Builder::new(TokioExecutor::new()), TowerToHyperService::new(service));
            if let Err(error) = http.serve_connection(TokioIo::new(connection), service).await {
                tracing::debug!(%error, "a connection ended");
            }
        });
    }
}
