//! The API's one port: gRPC, and the same calls as JSON, and the console, over TLS.

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use access::{Accounts, Guard, Identify, Issuers, Provider};
use api::token::TokenKey;
use api::v1::ledger_server::LedgerServer;
use base::NodeError;
use shell::secret::Secret;
use shell::{Alarm, ApiTls, Health, Validity};
use tokio::net::TcpListener;
use tokio::sync::watch;
use tonic::service::{LayerExt, Routes};
use tonic::transport::Server;
use tonic_health::ServingStatus;
use tonic_health::server::HealthReporter;
use tower::layer::layer_fn;
use tower::util::MapResponseLayer;

use crate::ApiConfig;
use crate::certificates::from_seeds;
use crate::deadlines::Deadlines;
use crate::large_answers::encode_elsewhere;
use crate::metrics::refused;
use crate::places::COMMON_PLACES;
use crate::service::Service;
use crate::shared::Shared;

/// A client that has not answered a ping for this long is gone, and its streams are dropped.
const KEEPALIVE: Duration = Duration::from_secs(30);

/// `h2` hangs up once small requests that are not yet read, at 256 bytes each, fill half of this.
/// Its default allows only 2,000 of them. This allows one for every call that may be in progress.
const CONNECTION_WINDOW_BYTES: u32 = 4 * 256 * COMMON_PLACES as u32;
/// One stream carries all of a bank's trades, and a busy client is slow to see that the window has opened.
const STREAM_WINDOW_BYTES: u32 = 4 << 20;

/// For health and reflection, which ask for no token.
const MAX_OPEN_REQUEST_BYTES: usize = 4 << 10;

const CERTIFICATE_CHECK_INTERVAL: Duration = Duration::from_secs(5);

pub async fn serve(
    config: &ApiConfig,
    seed_file: &Path,
    listener: TcpListener,
    shared: Arc<Shared>,
) -> Result<(), NodeError> {
    let tokens = Secret::read(&config.token_key)?.text.parse::<TokenKey>();
    let tokens = tokens.map_err(|error| NodeError::bad_key_file(&config.token_key, error))?;
    let accounts = Arc::new(Accounts::new(config.quota, config.all_parties_quota));
    let revocations = access::follow_revocations(&config.token_key, &accounts)?;
    let tokens = tokens.heeding(revocations);
    let provider = config.identity_provider.clone().map(|config| Provider::new(*config));
    let provider = provider.transpose()?.map(Arc::new);
    if let Some(provider) = provider.clone() {
        let shared = shared.clone();
        let report = move |what| shared.set_alarm(Alarm::IdentityProviderFailing, what);
        tokio::spawn(async move { provider.keep_fresh(report).await });
    }
    let tls = ApiTls::load_with(&config.certificate, &config.key, from_seeds(seed_file))?;
    if let Some(validity) = tls.validity {
        tokio::spawn(watch_certificate(validity, shared.clone()));
    }
    let (reporter, health) = tonic_health::server::health_reporter();
    tokio::spawn(report_health(reporter, shared.health()));
    let reflection = || {
        tonic_reflection::server::Builder::configure()
            .register_encoded_file_descriptor_set(api::v1::FILE_DESCRIPTOR_SET)
            .register_encoded_file_descriptor_set(tonic_health::pb::FILE_DESCRIPTOR_SET)
    };
    let v1 = reflection().build_v1().expect("the descriptors are compiled in");
    let v1alpha = reflection().build_v1alpha().expect("the descriptors are compiled in");
    let ledger =
        LedgerServer::new(Service::new(shared)).max_decoding_message_size(api::MAX_REQUEST_BYTES);
    let ledger = MapResponseLayer::new(encode_elsewhere).named_layer(ledger);
    let ledger = MapResponseLayer::new(crate::unbuffered::restore).named_layer(ledger);
    let ledger = Guard::new(ledger, refused);
    let issuers = Arc::new(Issuers { own: tokens, provider });

    // A gRPC call is routed by its service's name, and never meets the gateway.
    let web = json_api::router(ledger.clone()).merge(console::routes(&[]));

    Server::builder()
        .accept_http1(true)
        .http2_max_header_list_size(api::MAX_HEADER_BYTES)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
        .initial_stream_window_size(STREAM_WINDOW_BYTES)
        .max_concurrent_streams(COMMON_PLACES as u32)
        // After a stall, the calls that a client has given up meanwhile arrive all at once.
        .http2_max_pending_accept_reset_streams(Some(COMMON_PLACES))
        .http2_keepalive_interval(Some(KEEPALIVE))
        .http2_keepalive_timeout(Some(KEEPALIVE))
        .layer(layer_fn(Deadlines))
        .layer(MapResponseLayer::new(api::explain_refusal))
        .layer(layer_fn(move |routes| Identify::new(routes, issuers.clone(), accounts.clone())))
        .add_routes(Routes::from(web))
        .add_service(ledger)
        .add_service(health.max_decoding_message_size(MAX_OPEN_REQUEST_BYTES))
        .add_service(v1.max_decoding_message_size(MAX_OPEN_REQUEST_BYTES))
        .add_service(v1alpha.max_decoding_message_size(MAX_OPEN_REQUEST_BYTES))
        .serve_with_incoming(tls.connections(listener))
        .await
        .map_err(|error| NodeError::transient("API_FAILED", format!("{error}; restart the node")))
}

async fn watch_certificate(validity: Validity, shared: Arc<Shared>) {
    loop {
        let what =
            validity.warning(SystemTime::now()).map(|it| format!("its API's certificate {it}"));
        shared.set_alarm(Alarm::CertificateExpiring, what);
        tokio::time::sleep(CERTIFICATE_CHECK_INTERVAL).await;
    }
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
