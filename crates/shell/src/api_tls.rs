//! TLS for a participant's public API, whose callers bring a token rather than a certificate.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::future::ready;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use base::NodeError;
use futures::stream::{self, Stream, StreamExt};
use parking_lot::Mutex;
use rustls::ServerConfig;
use rustls::crypto::CryptoProvider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::{ClientHello, ResolvesServerCert};
use rustls::sign::CertifiedKey;
use tokio::net::TcpListener;
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::server::TlsStream;

use crate::coalesced::Coalesced;
use crate::secret::Secret;
use crate::{Connection, Credentials, Reception, Validity};

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// About what one takes of the thread.
const HANDSHAKE_WORK: Duration = Duration::from_micros(400);

/// Connections that have yet to show a good token. Further callers wait in the listener's backlog.
const MAX_STRANGERS: usize = 1024;

/// Offers HTTP/1.1 as well as HTTP/2, which a gRPC server's own TLS does not.
pub struct ApiTls {
    acceptor: TlsAcceptor,
    /// It is that of the chain in the certificate's file.
    pub validity: Option<Validity>,
}

/// Chooses a certificate by the name that the caller asks for (SNI).
struct Certificates<F> {
    usual: Arc<CertifiedKey>,
    issue: F,
    issued: Mutex<BTreeMap<String, Arc<CertifiedKey>>>,
    provider: Arc<CryptoProvider>,
}

impl<F: Fn(&str) -> Option<Credentials>> Certificates<F> {
    fn named(&self, name: &str) -> Option<Arc<CertifiedKey>> {
        let mut issued = self.issued.lock();
        if !issued.contains_key(name) {
            let Credentials { certificate, key } = (self.issue)(name)?;
            let chain = vec![CertificateDer::from_pem_slice(certificate.as_bytes()).ok()?];
            let secret = PrivateKeyDer::from_pem_slice(key.as_bytes()).ok()?;
            let certified = CertifiedKey::from_der(chain, secret, &self.provider).ok()?;
            issued.insert(name.to_owned(), certified.into());
        }
        issued.get(name).cloned()
    }
}

impl<F: Fn(&str) -> Option<Credentials> + Send + Sync> ResolvesServerCert for Certificates<F> {
    fn resolve(&self, hello: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        hello.server_name().and_then(|name| self.named(name)).or_else(|| Some(self.usual.clone()))
    }
}

impl<F> std::fmt::Debug for Certificates<F> {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Certificates").finish_non_exhaustive()
    }
}

impl ApiTls {
    /// Both files are PEM. The first may hold a chain.
    pub fn load(certificate: &Path, key: &Path) -> Result<Self, NodeError> {
        Self::load_with(certificate, key, |_| None)
    }

    /// A caller that asks for a name for which `issue` has credentials is shown those. They are kept, so
    /// it must have them for only a few names.
    pub fn load_with(
        certificate: &Path,
        key: &Path,
        issue: impl Fn(&str) -> Option<Credentials> + Send + Sync + 'static,
    ) -> Result<Self, NodeError> {
        let pem = input::read_text(certificate);
        let pem = pem.map_err(|error| NodeError::bad_key_file(certificate, error))?;
        let chain: Result<Vec<_>, _> = CertificateDer::pem_slice_iter(pem.as_bytes()).collect();
        let chain = chain.map_err(|error| NodeError::bad_key_file(certificate, error))?;
        let validity = Validity::of(&chain);
        let secret = PrivateKeyDer::from_pem_slice(Secret::read(key)?.text.as_bytes());
        let secret = secret.map_err(|error| NodeError::bad_key_file(key, error))?;
        let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
        let unusable = |error| NodeError::bad_key_file(certificate, error);
        let usual = CertifiedKey::from_der(chain, secret, &provider).map_err(unusable)?.into();
        let mut config = ServerConfig::builder_with_provider(provider.clone())
            .with_safe_default_protocol_versions()
            .map_err(unusable)?
            .with_no_client_auth()
            .with_cert_resolver(Arc::new(Certificates {
                usual,
                issue,
                issued: Mutex::default(),
                provider,
            }));
        config.alpn_protocols = vec![b"h2".into(), b"http/1.1".into()];
        Ok(Self { acceptor: Arc::new(config).into(), validity })
    }

    /// The connections whose handshakes succeed, without end. A slow one holds up no other.
    pub fn connections(
        self,
        listener: TcpListener,
    ) -> impl Stream<Item = Result<Coalesced<TlsStream<Connection>>, Infallible>> {
        let reception = Reception::new(listener, MAX_STRANGERS).paced(HANDSHAKE_WORK);
        let sockets = stream::unfold(reception, async |mut it| Some((it.accept().await, it)));
        let shake_hands = move |socket| {
            let handshake = timeout(HANDSHAKE_TIMEOUT, self.acceptor.accept(socket));
            async move {
                let stream = handshake.await.ok()?.ok()?;
                let is_http2 = stream.get_ref().1.alpn_protocol() == Some(b"h2");
                Some(Coalesced::new(stream, is_http2))
            }
        };
        // The reception bounds them, and must be asked for the next in order to make room for it.
        sockets.map(shake_hands).buffer_unordered(usize::MAX).filter_map(ready).map(Ok)
    }
}
