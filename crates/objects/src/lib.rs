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
mod labelling;
mod listing;
mod metrics;
mod quota;
mod screen;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use base::NodeError;
use bytes::Bytes;
use hyper_util::rt::{TokioExecutor, TokioIo};
use hyper_util::server::conn::auto::Builder;
use hyper_util::service::TowerToHyperService;
use s3s::auth::SimpleAuth;
use s3s::config::{S3Config, StaticConfigProvider};
use s3s::service::{S3Service, S3ServiceBuilder};
use s3s::{Body, HttpError, HttpRequest, HttpResponse, S3Error, S3ErrorCode};
use serde::{Deserialize, Serialize};
use shell::objects::{ARCHIVE, Challenge, ProofKey};
use shell::{DataDir, Health, ObjectStoreConfig, Reception, S3Credentials};
use tokio::net::TcpListener;
use tokio::sync::{RwLock, watch};
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;

use self::bucket::Bucket;
use self::labelling::label_if_new;
use self::quota::{FolderQuota, Limit, Unsent};

/// The only bucket, and the name of its folder in the data directory.
pub const BUCKET: &str = "ledger";
/// Connections that have yet to make a call that a tenant has signed.
const MAX_STRANGERS: usize = 1024;
/// S3 allows a quarter of an hour. Here one wrong clock, this server's, would then stop all backups.
/// A request that is played again does little harm: a name is never used for other contents, and a
/// node's deletion takes nothing that was stored after it.
const MAX_CLOCK_ERROR_S: u32 = 24 * 3600;
/// A deletion is held whole before it is carried out. This is enough for S3's thousand names.
const MAX_DELETION_BYTES: usize = 256 << 10;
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
        let puts = Arc::new(RwLock::new(()));
        label_if_new(&folder, &config.ledger, &puts, &health).await;
        let store = ObjectStoreConfig::Directory { path: folder.clone() };
        store.remove_unfinished_uploads("");
        let bucket = Bucket::new(store.open()?, folder.clone(), puts.clone());
        let service = Arc::new(Service::new(bucket, &folder, &config.tenants)?);
        let listener = shell::listen(&config.listen)?;
        health.send_replace(Health { ready: true, ..Health::default() });
        let watch = async {
            loop {
                tokio::time::sleep(RETRY_INTERVAL).await;
                label_if_new(&folder, &config.ledger, &puts, &health).await;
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

struct Service {
    s3: S3Service,
    /// By key id.
    proof_keys: BTreeMap<String, ProofKey>,
}

impl Service {
    fn new(mut bucket: Bucket, root: &Path, tenants: &[Tenant]) -> Result<Self, NodeError> {
        let (mut auth, mut proof_keys) = (SimpleAuth::new(), BTreeMap::new());
        for tenant in tenants {
            let S3Credentials { key_id, secret } = S3Credentials::load(&tenant.credentials)?;
            let mut sharing = tenants.iter().filter(|other| other.folder == tenant.folder);
            let limit = match sharing.find_map(|other| other.quota_bytes) {
                Some(bytes) => Limit::Bytes(bytes),
                // Members' quotas bound its growth, and to refuse it would halt the ledger.
                None if tenant.folder == ARCHIVE => Limit::None,
                None => Limit::ShareOfFreeSpace,
            };
            let quota = FolderQuota::new(root.join(&tenant.folder), limit)
                .beside_archive(root.join(ARCHIVE));
            bucket.admit(key_id.clone(), &tenant.folder, quota);
            proof_keys.insert(key_id.clone(), ProofKey::new(&secret));
            auth.register(key_id, secret.into());
        }
        let mut service = S3ServiceBuilder::new(bucket);
        service.set_auth(auth);
        let mut settings = S3Config::default();
        settings.presigned_url_max_skew_time_secs = MAX_CLOCK_ERROR_S;
        settings.xml_max_body_size = MAX_DELETION_BYTES;
        service.set_config(Arc::new(StaticConfigProvider::new(Arc::new(settings))));
        Ok(Self { s3: service.build(), proof_keys })
    }

    async fn answer(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let (mut request, body) = request.into_parts();
        let challenge = Challenge::of(&request.headers);
        if let Err(why) = screen::screen(&mut request) {
            let refusal = S3Error::with_message(S3ErrorCode::InvalidRequest, why);
            return refusal.to_http_response().map_err(|error| HttpError::new(error.into()));
        }
        let key = screen::key_id(&request).and_then(|key_id| self.proof_keys.get(key_id));
        let answer = self.s3.call(HttpRequest::from_parts(request, body)).await?;
        let (mut answer, mut body) = answer.into_parts();
        let body = body.store_all_limited(usize::MAX).await.map_err(HttpError::new)?;
        if let Some((key, challenge)) = key.zip(challenge) {
            key.prove(&challenge, &mut answer, &body);
        }
        let body = Bytes::from_owner(Counted { body, _unsent: answer.extensions.remove() });
        Ok(HttpResponse::from_parts(answer, body.into()))
    }
}

/// The connection drops it once it is written.
struct Counted {
    body: Bytes,
    _unsent: Option<Unsent>,
}

impl AsRef<[u8]> for Counted {
    fn as_ref(&self) -> &[u8] {
        &self.body
    }
}

async fn accept(listener: TcpListener, service: Arc<Service>) -> Result<(), NodeError> {
    let (mut reception, mut connections) =
        (Reception::new(listener, MAX_STRANGERS), JoinSet::new());
    loop {
        let connection = reception.accept().await;
        let visit = connection.visit();
        let service = service.clone();
        let service = tower::service_fn(move |mut request: http::Request<_>| {
            request.extensions_mut().insert(visit.clone());
            let (service, request) = (service.clone(), request.map(Body::from));
            async move { service.answer(request).await }
        });
        while connections.try_join_next().is_some() {}
        connections.spawn(async move {
            // So a connection has one call at a time, and the bound on connections is one on calls.
            let http = Builder::new(TokioExecutor::new()).http1_only();
            let service = TowerToHyperService::new(service);
            if let Err(error) = http.serve_connection(TokioIo::new(connection), service).await {
                tracing::debug!(%error, "a connection ended");
            }
        });
    }
}
