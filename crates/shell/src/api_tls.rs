//! TLS for a participant's public API, whose callers bring a token rather than a certificate.

use std::convert::Infallible;
use std::future::ready;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use futures::stream::{self, Stream, StreamExt};
use rustls::ServerConfig;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio::net::TcpListener;
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::server::TlsStream;

use crate::secret::Secret;
use crate::{Connection, NodeError, Reception};

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);

/// Connections that have yet to show a good token. Further callers wait in the listener's backlog.
const MAX_STRANGERS: usize = 1024;

/// Offers HTTP/1.1 as well as HTTP/2, which a gRPC server's own TLS does not.
pub struct ApiTls(TlsAcceptor);

impl ApiTls {
    /// Both files are PEM. The first may hold a chain.
    pub fn load(certificate: &Path, key: &Path) -> Result<Self, NodeError> {
        let chain = CertificateDer::pem_file_iter(certificate).and_then(Iterator::collect);
        let chain = chain.map_err(|error| NodeError::bad_key_file(certificate, error))?;
        let secret = PrivateKeyDer::from_pem_slice(Secret::read(key)?.text.as_bytes());
        let secret = secret.map_err(|error| NodeError::bad_key_file(key, error))?;
        let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
        let mut config = ServerConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()
            .and_then(|builder| builder.with_no_client_auth().with_single_cert(chain, secret))
            .map_err(|error| NodeError::bad_key_file(certificate, error))?;
        config.alpn_protocols = vec![b"h2".into(), b"http/1.1".into()];
        Ok(Self(Arc::new(config).into()))
    }

    /// The connections whose handshakes succeed, without end. A slow one holds up no other.
    pub fn connections(
        self,
        listener: TcpListener,
    ) -> impl Stream<Item = Result<TlsStream<Connection>, Infallible>> {
        let reception = Reception::new(listener, MAX_STRANGERS);
        let sockets = stream::unfold(reception, async |mut it| Some((it.accept().await, it)));
        let shake_hands = move |socket| {
            let handshake = timeout(HANDSHAKE_TIMEOUT, self.0.accept(socket));
            async move { handshake.await.ok()?.ok() }
        };
        // The reception bounds them, and must be asked for the next in order to make room for it.
        sockets.map(shake_hands).buffer_unordered(usize::MAX).filter_map(ready).map(Ok)
    }
}
