//! Mutual TLS 1.3 between members and sequencer replicas.
//!
//! The authority's word is not enough to be anybody. A node pins the sequencers' certificates in its
//! own files, and a replica holds each member's [pin](Connection::pin) against the registry.
//!
//! Both ends agree on the format version in the handshake, by ALPN, so it costs no round trip. Each
//! offers `harbourline/N` for every version that it speaks, newest first, and then plain `harbourline`.
//! Ends that have only the last in common write their newest versions to each other, and hang up.
//!
//! A caller's first message also has a [knock](crate::knock), by which a replica tells it from a flood.

use std::fmt::Display;
use std::io;
use std::mem::MaybeUninit;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use crate::version_alarm::RaiseAlarm;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use rustls::server::danger::ClientCertVerifier;
use rustls::server::{Acceptor, WebPkiClientVerifier};
use rustls::sign::CertifiedKey;
use rustls::version::TLS13;
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::{LazyConfigAcceptor, StartHandshake, TlsConnector, TlsStream};

use crate::Identity;
pub use crate::knock::Knock;
use crate::knock::Knocker;
pub use crate::pins::Connection;
use crate::pins::{Pins, read_authority};
use base::version::{Mismatch, Version};
use base::{Fingerprint, NodeError};

const ANY_VERSION: &str = "harbourline";

/// PEM files.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TlsFiles {
    /// The authority's certificate, and after it each sequencer replica's. If there are any of those,
    /// nobody else passes for a replica.
    pub authority: PathBuf,
    pub certificate: PathBuf,
    /// It may hold several, of which the certificate's is used.
    pub key: PathBuf,
}

/// A node's identity, ready to dial and to accept with.
#[derive(Clone)]
pub struct Tls {
    identity: Identity,
    versions: RangeInclusive<Version>,
    sequencers: Arc<Pins>,
    knocker: Option<Arc<Knocker>>,
    /// A replica offers this as a protocol too, and nobody chooses it.
    replicas_tag: Option<blake3::Hash>,
    connector: TlsConnector,
    server: Arc<ServerConfig>,
    verifier: Arc<dyn ClientCertVerifier>,
}

/// A connection whose caller has sent its first message.
pub struct Hello {
    handshake: StartHandshake<TcpStream>,
}

impl Hello {
    fn protocols(&self) -> impl Iterator<Item = &[u8]> {
        self.handshake.client_hello().alpn().into_iter().flatten()
    }

    /// For [`Tls::check_knock`].
    pub fn knock(&self) -> Knock {
        Knock::among(self.protocols())
    }

    /// It asks the kernel, since the runtime may not have looked yet.
    pub fn has_hung_up(&self) -> bool {
        match socket2::SockRef::from(&self.handshake.io).peek(&mut [MaybeUninit::uninit()]) {
            Ok(count) => count == 0,
            Err(error) => error.kind() == io::ErrorKind::ConnectionReset,
        }
    }
}

impl Tls {
    pub fn load(files: &TlsFiles) -> Result<Self, NodeError> {
        Self::load_as(files, Version::on_links())
    }

    /// Speaks as a build of these versions would.
    pub fn load_as(files: &TlsFiles, versions: RangeInclusive<Version>) -> Result<Self, NodeError> {
        let TlsFiles { authority, certificate, key } = files;
        let mut roots = RootCertStore::empty();
        let (root, pinned) = read_authority(authority)?;
        roots.add(root).map_err(unusable(authority))?;
        let roots = Arc::new(roots);
        let own = input::read_text(certificate).map_err(unusable(certificate))?;
        let own = CertificateDer::from_pem_slice(own.as_bytes()).map_err(unusable(certificate))?;
        let identity =
            identity_in(&own).ok_or("it names no node").map_err(unusable(certificate))?;
        let secret = crate::secret::read_or(key, unusable(key))?;
        let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
        let secret = PrivateKeyDer::pem_slice_iter(secret.as_bytes()).flatten().find(|it| {
            CertifiedKey::from_der(vec![own.clone()], it.clone_key(), &provider).is_ok()
        });
        let secret = secret.ok_or("it has no key for the certificate").map_err(unusable(key))?;

        let verifier = WebPkiClientVerifier::builder_with_provider(roots.clone(), provider.clone());
        let verifier = verifier.build().map_err(unusable(authority))?;
        let client = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&TLS13])
            .and_then(|builder| {
                let builder = builder.with_root_certificates(roots);
                builder.with_client_auth_cert(vec![own.clone()], secret.clone_key())
            })
            .map_err(unusable(key))?;
        let knocker = Knocker::new(&own, &secret);
        let mut server = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&TLS13])
            .and_then(|builder| {
                builder
                    .with_client_cert_verifier(verifier.clone())
                    .with_single_cert(vec![own], secret)
            })
            .map_err(unusable(key))?;
        // Without resumption, every connection proves its certificate afresh.
        server.send_tls13_tickets = 0;
        let numbers = (versions.start().0..=versions.end().0).rev();
        let names = numbers.map(|number| format!("{ANY_VERSION}/{number}").into());
        server.alpn_protocols = names.chain([ANY_VERSION.into()]).collect();
        let (connector, server) = (Arc::new(client).into(), Arc::new(server));
        let (sequencers, knocker) = (Pins::watch(authority, pinned)?, knocker.map(Arc::new));
        Ok(Self {
            identity,
            versions,
            sequencers,
            knocker,
            replicas_tag: None,
            connector,
            server,
            verifier,
        })
    }

    /// For a replica, with a secret that all replicas share and that serves nothing else.
    pub fn with_replicas_tag(self, tag: [u8; 32]) -> Self {
        Self { replicas_tag: Some(tag.into()), ..self }
    }

    /// It costs next to nothing. It proves no identity, since whoever can read the replicas' traffic can copy the tag.
    pub fn has_replicas_tag(&self, hello: &Hello) -> bool {
        self.replicas_tag.is_some_and(|tag| hello.protocols().any(|it| tag == *it))
    }

    pub fn identity(&self) -> Identity {
        self.identity
    }

    /// Fails unless whoever answers at `address` proves to be `peer`, and shares a version with this end.
    pub async fn connect(&self, address: &str, peer: Identity) -> io::Result<Connection> {
        let socket = crate::net::connect(address).await?;
        let name = ServerName::try_from(peer.dns_name()).map_err(io::Error::other)?;
        let knock = self.knocker.as_ref().zip(self.sequencers.certificate_of(peer));
        let knock = knock.and_then(|(knocker, replica)| knocker.make(&replica));
        let mut protocols =
            [self.server.alpn_protocols.clone(), knock.unwrap_or_default()].concat();
        protocols.extend(self.replicas_tag.map(|tag| tag.as_bytes().to_vec()));
        let stream = self.connector.with_alpn(protocols).connect(name, socket).await?;
        self.agree(peer, stream.into()).await
    }

    /// Fails unless the caller proves an identity that the authority issued, and shares a version with this end.
    pub async fn accept(&self, socket: TcpStream) -> io::Result<(Identity, Connection)> {
        self.answer(self.hear(socket).await?).await
    }

    /// The first half of [`accept`](Self::accept), which needs no round trip.
    pub async fn hear(&self, socket: TcpStream) -> io::Result<Hello> {
        socket.set_nodelay(true)?;
        Ok(Hello { handshake: LazyConfigAcceptor::new(Acceptor::default(), socket).await? })
    }

    /// The pin of the certificate that made it. That proves nothing, since a knock can be copied.
    /// It costs about as much as the whole handshake.
    pub fn check_knock(&self, knock: &Knock) -> Option<Fingerprint> {
        pin_in(&self.knocker.as_ref()?.check(knock, &*self.verifier)?)
    }

    /// The second half.
    pub async fn answer(&self, hello: Hello) -> io::Result<(Identity, Connection)> {
        let connection = hello.handshake.into_stream(self.server.clone()).await?;
        let certificate = connection.get_ref().1.peer_certificates().and_then(<[_]>::first);
        let identity = certificate.and_then(identity_in).ok_or(io::ErrorKind::PermissionDenied)?;
        Ok((identity, self.agree(identity, connection.into()).await?))
    }

    /// It comes after the certificates, so that no stranger can raise the alarm.
    async fn agree(&self, peer: Identity, stream: TlsStream<TcpStream>) -> io::Result<Connection> {
        if matches!(peer, Identity::Sequencer(_)) {
            self.sequencers.read_again();
        }
        let mut connection = Connection::new(stream, peer, self.sequencers.clone())?;
        let found = match connection.protocol() {
            None => None,
            Some(_) if connection.version().is_some() => return Ok(connection),
            Some(_) => {
                let mut mark = self.versions.end().mark();
                connection.write_all(&mark).await?;
                connection.flush().await?;
                connection.read_exact(&mut mark).await?;
                Version::split(&mark).0
            }
        };
        let (what, readable) = (format!("the link with {peer}"), self.versions.clone());
        Mismatch { what, found, readable }.raise_alarm();
        Err(io::Error::other("the other end has another format version"))
    }
}

impl Connection {
    /// The newest version that both ends speak. Every connection that [`Tls`] returns has one.
    pub fn version(&self) -> Option<Version> {
        let name = str::from_utf8(self.protocol()?).ok()?;
        name.strip_prefix(ANY_VERSION)?.strip_prefix('/')?.parse().ok().map(Version)
    }
}

/// What a file of the kind of [`TlsFiles::authority`] pins for that replica.
pub fn pinned_in(file: &Path, replica: Identity) -> Result<Option<Fingerprint>, NodeError> {
    Ok(read_authority(file)?.1.into_iter().find(|it| it.replica == replica).map(|it| it.pin))
}

pub(crate) fn pin_in(certificate: &CertificateDer<'_>) -> Option<Fingerprint> {
    let certificate = webpki::EndEntityCert::try_from(certificate).ok()?;
    Some(crate::authority::pin(&certificate.subject_public_key_info()))
}

pub(crate) fn identity_in(certificate: &CertificateDer<'_>) -> Option<Identity> {
    let certificate = webpki::EndEntityCert::try_from(certificate).ok()?;
    certificate.valid_dns_names().find_map(Identity::from_dns_name)
}

pub(crate) fn unusable<E: Display>(path: &Path) -> impl FnOnce(E) -> NodeError {
    move |error| {
        let path = path.display();
        let message = format!("cannot use {path} ({error}); give the PEM file made for this node");
        NodeError::permanent("BAD_TLS_FILES", message)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Authority;

    /// `signer` vouches for the node, which trusts `trusted`.
    fn node(signer: &Authority, trusted: &Authority, identity: Identity) -> Tls {
        let directory = tempfile::tempdir().unwrap();
        let files = signer.issue_files(identity, directory.path()).unwrap();
        std::fs::write(&files.authority, trusted.certificate()).unwrap();
        Tls::load(&files).unwrap()
    }

    async fn meet(server: &Tls, client: &Tls, expected: Identity) -> Option<Identity> {
        let listener = crate::listen("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let accept = async { server.accept(listener.accept().await?.0).await };
        let (accepted, dialled) = tokio::join!(accept, client.connect(&address, expected));
        dialled.and(accepted).ok().map(|(identity, _)| identity)
    }

    #[tokio::test]
    async fn each_side_is_who_the_authority_says_or_nobody() {
        let (ours, theirs) = (Authority::generate().unwrap(), Authority::generate().unwrap());
        let (replica, member) = (Identity::Sequencer(0), Identity::Member(7));
        let (server, client) = (node(&ours, &ours, replica), node(&ours, &ours, member));
        assert_eq!(meet(&server, &client, replica).await, Some(member));
        assert_eq!(meet(&server, &client, Identity::Sequencer(1)).await, None);
        assert_eq!(meet(&server, &node(&theirs, &ours, member), replica).await, None);
        assert_eq!(meet(&client, &client, member).await, None);
    }

    #[tokio::test]
    async fn two_ends_use_the_newest_version_that_both_speak() {
        let (authority, folder) = (Authority::generate().unwrap(), tempfile::tempdir().unwrap());
        let speaking = |identity: Identity, newest| {
            let files = authority
                .issue_files(identity, &folder.path().join(format!("{identity}-{newest}")));
            Tls::load_as(&files.unwrap(), Version(5)..=Version(newest)).unwrap()
        };
        let servers = [5, 6].map(|newest| (newest, speaking(Identity::Sequencer(0), newest)));
        let clients = [5, 6].map(|newest| (newest, speaking(Identity::Member(7), newest)));
        let listener = crate::listen("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap().to_string();
        for (ours, server) in &servers {
            for (theirs, client) in &clients {
                let accept = async { server.accept(listener.accept().await?.0).await };
                let (accepted, dialled) =
                    tokio::join!(accept, client.connect(&address, server.identity()));
                let agreed = [accepted.unwrap().1.version(), dialled.unwrap().version()];
                assert_eq!(agreed, [Some(Version(*ours.min(theirs))); 2]);
            }
        }
    }

    /// Any stranger can get a replica's certificate, by beginning a handshake with it.
    #[test]
    fn a_knock_takes_a_certificate_of_the_authority_and_its_key() {
        let (ours, theirs) = (Authority::generate().unwrap(), Authority::generate().unwrap());
        let folder = tempfile::tempdir().unwrap();
        let files = ours.issue_files(Identity::Sequencer(0), folder.path()).unwrap();
        let server = Tls::load(&files).unwrap();
        let pinned = CertificateDer::from_pem_file(&files.certificate).unwrap();
        let [member, stranger] = [&ours, &theirs].map(|signer| {
            let directory = tempfile::tempdir().unwrap();
            let files = signer.issue_files(Identity::Member(7), directory.path()).unwrap();
            let key = PrivateKeyDer::from_pem_file(&files.key).unwrap();
            (CertificateDer::from_pem_file(&files.certificate).unwrap(), key)
        });
        let knocks = [(&member, &member), (&member, &stranger), (&stranger, &stranger)];
        let heard = knocks.map(|((certificate, _), (_, key))| {
            let protocols = Knocker::new(certificate, key).unwrap().make(&pinned).unwrap();
            server.check_knock(&Knock::among(protocols.iter().map(Vec::as_slice))).is_some()
        });
        assert_eq!(heard, [true, false, false]);
    }

    /// The files of a replica, and of two members that pin it.
    fn pinned(authority: &mut Authority, folder: &Path) -> [TlsFiles; 3] {
        [Identity::Sequencer(0), Identity::Member(7), Identity::Member(1000)].map(|identity| {
            let files =
                authority.issue_files(identity, &folder.join(identity.to_string())).unwrap();
            if identity == Identity::Sequencer(0) {
                authority.pin_sequencer(&std::fs::read_to_string(&files.certificate).unwrap());
            }
            files
        })
    }

    /// Bug 740. The thief is the one who answers, and has the connection from before the replacement.
    #[tokio::test]
    async fn a_connection_ends_once_its_replicas_key_has_been_replaced() {
        let (mut authority, folder) =
            (Authority::generate().unwrap(), tempfile::tempdir().unwrap());
        let [stolen, member, _] = pinned(&mut authority, folder.path());
        let [thief, caller] = [&stolen, &member].map(|files| Tls::load(files).unwrap());
        let listener = crate::listen("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let accept = async { thief.accept(listener.accept().await?.0).await };
        let (accepted, dialled) = tokio::join!(accept, caller.connect(&address, thief.identity()));
        let (mut thiefs, mut callers) = (accepted.unwrap().1, dialled.unwrap());
        drop(caller);
        let mut is_heard = async || {
            thiefs.write_u8(1).await.and(thiefs.flush().await).unwrap();
            callers.read_u8().await.is_ok()
        };
        assert!(is_heard().await);

        authority.pin_sequencer(&authority.issue(thief.identity()).unwrap().certificate);
        std::fs::write(&member.authority, authority.certificate()).unwrap();
        let began = std::time::Instant::now();
        while is_heard().await {
            assert!(began.elapsed().as_secs() < 30, "the thief is still heard");
            tokio::time::sleep(std::time::Duration::from_millis(10)).await;
        }
        assert!(callers.write_u8(1).await.is_err());
    }

    /// Bug 742. Two knocks of one node have no more in common than two of different nodes.
    #[tokio::test]
    async fn a_first_message_does_not_show_who_is_calling() {
        let (mut authority, folder) =
            (Authority::generate().unwrap(), tempfile::tempdir().unwrap());
        let [replica, short, long] =
            pinned(&mut authority, folder.path()).map(|files| Tls::load(&files).unwrap());
        let listener = crate::listen("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let mut offers = Vec::new();
        for caller in [&short, &short, &long] {
            let hear = async {
                let hello = replica.hear(listener.accept().await.unwrap().0).await.unwrap();
                assert!(replica.check_knock(&hello.knock()).is_some());
                Vec::from_iter(hello.handshake.client_hello().alpn().unwrap().map(<[u8]>::to_vec))
            };
            offers.push(tokio::join!(hear, caller.connect(&address, replica.identity())).0);
        }
        let lengths = |offer: &[Vec<u8>]| Vec::from_iter(offer.iter().map(Vec::len));
        let shares_a_stretch =
            |a: &[u8], b: &[u8]| a.windows(24).any(|it| b.windows(24).any(|other| it == other));
        for other in &offers[1..] {
            assert!(!offers[0].iter().any(|a| other.iter().any(|b| shares_a_stretch(a, b))));
            assert_eq!(lengths(&offers[0]), lengths(other));
        }
    }

    #[test]
    fn an_api_certificate_cannot_name_a_node() {
        let (name, key) = (Identity::Sequencer(0).dns_name(), crate::TlsKey::generate().unwrap());
        assert!(Authority::generate().unwrap().certify_for_api(&name, &[], &key.public()).is_err());
    }
}
