//! The participant's shell. One thread has the link and the core, another flushes the state, a
//! third takes backups, and the API's tasks take their questions to the desk.

mod backups;
mod calls;
mod exchange;
mod flusher;
mod reader;
mod recovery;
mod service;
mod shared;
mod signals;
mod sweeper;

use std::fs;
use std::num::NonZero;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use api::token::TokenKey;
use api::v1::ledger_server::LedgerServer;
use envelope::PublicKeys;
use serde::{Deserialize, Serialize};
use shell::{DataDir, Health, NodeError, TlsFiles};
use stream::MemberId;
use tokio::net::TcpListener;
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;
use tonic::service::interceptor::InterceptedService;
use tonic::transport::server::TcpIncoming;
use tonic::transport::{Identity, Server, ServerTlsConfig};
use tonic_health::ServingStatus;
use tonic_health::server::HealthReporter;
use tower::util::MapResponseLayer;

pub use self::backups::BackupConfig;
use self::service::Service;
use self::shared::Shared;

pub(crate) const STORE_DIRECTORY: &str = "store";

/// A client that has not answered a ping for this long is gone, and its streams are dropped.
const KEEPALIVE: Duration = Duration::from_secs(30);

/// `h2` hangs up once small requests that are not yet read, at 256 bytes each, fill half of this.
/// Its default allows only 2,000 of them. This allows one for every call that may be in progress.
const CONNECTION_WINDOW_BYTES: u32 = 4 * 256 * service::MAX_WAITING_CALLS as u32;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    pub member: MemberId,
    pub sequencers: Vec<String>,
    /// The replica to read from at first. Without one, it is drawn at random.
    pub nearest_sequencer: Option<u8>,
    pub seed: PathBuf,
    pub data_dir: PathBuf,
    pub tls: TlsFiles,
    pub governance: PublicKeys,
    /// For how long updates, and holdings as of past offsets, can be read. Outcomes stay for ever.
    #[serde(default = "Config::default_history_seconds")]
    pub history_seconds: NonZero<u32>,
    pub api: ApiConfig,
    pub backup: BackupConfig,
}

impl Config {
    /// A week, so that an application that fails before a long weekend can still catch up.
    pub fn default_history_seconds() -> NonZero<u32> {
        NonZero::new(7 * 24 * 3600).expect("it is not zero")
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ApiConfig {
    pub listen: String,
    pub certificate: PathBuf,
    pub key: PathBuf,
    pub token_key: PathBuf,
}

pub async fn run(
    config: Config,
    health: watch::Sender<Health>,
    shutdown: CancellationToken,
) -> Result<(), NodeError> {
    let _lock = DataDir::lock(&config.data_dir)?;
    let listener = shell::listen(&config.api.listen)?;
    let shared = Arc::new(Shared::new(health));
    tokio::select! {
        result = reader::keep_reading(&config, &shared, &shutdown) => result,
        result = serve(&config.api, listener, shared.clone()) => result,
    }
}

async fn serve(
    config: &ApiConfig,
    listener: TcpListener,
    shared: Arc<Shared>,
) -> Result<(), NodeError> {
    let tokens: TokenKey =
        read(&config.token_key)?.parse().map_err(|error| bad_file(&config.token_key, error))?;
    let identity = Identity::from_pem(read(&config.certificate)?, read(&config.key)?);
    let (reporter, health) = tonic_health::server::health_reporter();
    tokio::spawn(report_health(reporter, shared.health()));
    let reflection = || {
        tonic_reflection::server::Builder::configure()
            .register_encoded_file_descriptor_set(api::v1::FILE_DESCRIPTOR_SET)
            .register_encoded_file_descriptor_set(tonic_health::pb::FILE_DESCRIPTOR_SET)
    };
    let ledger =
        LedgerServer::new(Service::new(shared)).max_decoding_message_size(api::MAX_REQUEST_BYTES);
    // Before the body is read, or a stranger could have the node hold 4 MiB for each open call.
    let ledger = InterceptedService::new(ledger, move |mut request: tonic::Request<()>| {
        let claims = tokens.authenticate(request.metadata()).map_err(api::to_status)?;
        request.extensions_mut().insert(claims);
        Ok(request)
    });

    Server::builder()
        .tls_config(ServerTlsConfig::new().identity(identity))
        .map_err(|error| bad_file(&config.certificate, error))?
        .http2_max_header_list_size(api::MAX_HEADER_BYTES)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
        .max_concurrent_streams(service::MAX_WAITING_CALLS as u32)
        .http2_keepalive_interval(Some(KEEPALIVE))
        .http2_keepalive_timeout(Some(KEEPALIVE))
        .layer(MapResponseLayer::new(api::explain_refusal))
        .add_service(ledger)
        .add_service(health)
        .add_service(reflection().build_v1().expect("the descriptors are compiled in"))
        .add_service(reflection().build_v1alpha().expect("the descriptors are compiled in"))
        .serve_with_incoming(TcpIncoming::from(listener).with_nodelay(Some(true)))
        .await
        .map_err(|error| NodeError::transient("API_FAILED", format!("{error}; restart the node")))
}

async fn report_health(reporter: HealthReporter, mut health: watch::Receiver<Health>) {
    loop {
        let ready = health.borrow().ready;
        let status = if ready { ServingStatus::Serving } else { ServingStatus::NotServing };
        for service in ["", api::v1::ledger_server::SERVICE_NAME] {
            reporter.set_service_status(service, status).await;
        }
        if health.wait_for(|health| health.ready != ready).await.is_err() {
            return;
        }
    }
}

fn read(path: &Path) -> Result<String, NodeError> {
    fs::read_to_string(path).map_err(|error| bad_file(path, error))
}

fn bad_file(path: &Path, error: impl std::fmt::Display) -> NodeError {
    let message = format!("cannot use {} ({error}); restore it from `init`'s", path.display());
    NodeError::permanent("BAD_KEY_FILE", message)
}
