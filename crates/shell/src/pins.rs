//! Certificate pinning for the sequencer's replicas, from a file that may be replaced while a node runs.
//!
//! **Invariant.** Once the file has been read without a pin, no byte is read from or written to a peer
//! that showed that key, however long ago its connection was made.

use std::io;
use std::path::{Path, PathBuf};
use std::pin::Pin;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll};

use base::{Fingerprint, NodeError};
use parking_lot::Mutex;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio_rustls::TlsStream;

use crate::Identity;
use crate::tls::{identity_in, pin_in, unusable};

pub(crate) struct Pinned {
    pub replica: Identity,
    pub pin: Fingerprint,
    certificate: CertificateDer<'static>,
}

pub(crate) struct Pins {
    /// Locked while it is read, so that an older reading never replaces a later one.
    file: Mutex<PathBuf>,
    pinned: Mutex<Vec<Pinned>>,
}

impl Pins {
    pub(crate) fn watch(file: &Path, pinned: Vec<Pinned>) -> Result<Arc<Self>, NodeError> {
        let pins = Arc::new(Self { file: file.to_owned().into(), pinned: pinned.into() });
        let watched = Arc::downgrade(&pins);
        crate::keep_polling(move || {
            Weak::upgrade(&watched).inspect(|it| it.read_again()).is_some()
        })?;
        Ok(pins)
    }

    /// A file that is being copied may have lost its pins for a moment, and then those that it last had stand.
    pub(crate) fn read_again(&self) {
        let file = self.file.lock();
        let read = read_authority(&file).map(|(_, pinned)| pinned).unwrap_or_default();
        let mut pinned = self.pinned.lock();
        if read.len() >= pinned.len() {
            *pinned = read;
        }
    }

    pub(crate) fn certificate_of(&self, replica: Identity) -> Option<CertificateDer<'static>> {
        self.pinned.lock().iter().find(|it| it.replica == replica).map(|it| it.certificate.clone())
    }

    /// A member's pin is in the registry, and not here.
    fn check(&self, peer: Identity, pin: Fingerprint) -> io::Result<()> {
        let is_pinned = |all: &[Pinned]| {
            all.is_empty() || all.iter().any(|it| (it.replica, it.pin) == (peer, pin))
        };
        if matches!(peer, Identity::Member(_)) || is_pinned(&self.pinned.lock()) {
            return Ok(());
        }
        let message = format!("this is not the certificate that is pinned for {peer}");
        Err(io::Error::new(io::ErrorKind::PermissionDenied, message))
    }
}

/// The authority's certificate, and those that follow it.
pub(crate) fn read_authority(
    file: &Path,
) -> Result<(CertificateDer<'static>, Vec<Pinned>), NodeError> {
    let pem = input::read_text(file).map_err(unusable(file))?;
    let listed: Result<_, _> = CertificateDer::pem_slice_iter(pem.as_bytes()).collect();
    let mut listed = Vec::into_iter(listed.map_err(unusable(file))?);
    let root = listed.next().ok_or("it has no certificate").map_err(unusable(file))?;
    let pinned = listed
        .map(|it| Some(Pinned { replica: identity_in(&it)?, pin: pin_in(&it)?, certificate: it }));
    Ok((root, pinned.collect::<Option<_>>().ok_or("it pins no node").map_err(unusable(file))?))
}

/// A connection with another node, which fails once that is a replica whose key has been replaced.
pub struct Connection {
    stream: TlsStream<TcpStream>,
    peer: Identity,
    pin: Fingerprint,
    pins: Arc<Pins>,
}

impl Connection {
    pub(crate) fn new(
        stream: TlsStream<TcpStream>,
        peer: Identity,
        pins: Arc<Pins>,
    ) -> io::Result<Self> {
        let certificate = stream.get_ref().1.peer_certificates().and_then(<[_]>::first);
        let pin = certificate.and_then(pin_in).expect("the handshake has verified a certificate");
        pins.check(peer, pin).map(|()| Self { stream, peer, pin, pins })
    }

    /// The pin of the certificate that the other end has shown.
    pub fn pin(&self) -> Fingerprint {
        self.pin
    }

    pub fn socket(&mut self) -> &mut TcpStream {
        self.stream.get_mut().0
    }

    /// From now on the current runtime watches the socket.
    pub fn move_here(&mut self) -> io::Result<()> {
        let twin = socket2::SockRef::from(&*self.socket()).try_clone()?;
        TcpStream::from_std(twin.into()).map(|moved| *self.socket() = moved)
    }

    pub(crate) fn protocol(&self) -> Option<&[u8]> {
        self.stream.get_ref().1.alpn_protocol()
    }

    fn if_pinned(&mut self) -> io::Result<Pin<&mut TlsStream<TcpStream>>> {
        self.pins.check(self.peer, self.pin).map(|()| Pin::new(&mut self.stream))
    }
}

impl AsyncRead for Connection {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        self.if_pinned()?.poll_read(context, buffer)
    }
}

impl AsyncWrite for Connection {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.if_pinned()?.poll_write(context, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.if_pinned()?.poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
