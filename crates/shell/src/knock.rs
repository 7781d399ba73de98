//! Proof in a handshake's first message that its caller is a node, as in single-packet authorisation.
//!
//! A knock is the caller's certificate, and a signature by its key, among the protocols that it offers
//! (ALPN). It only earns a place that strangers cannot take, and the handshake still proves who is
//! calling. So it need not be fresh: whoever can copy one is on that node's path, and can crowd out
//! only that node.

use rustls::pki_types::{CertificateDer, UnixTime};
use rustls::server::danger::ClientCertVerifier;
use rustls::sign::SigningKey;
use rustls::{Error, SignatureScheme};

/// No handshake signs this, since those of TLS 1.3 begin with spaces.
const SIGNED: &[u8] = b"harbourline knock";
const PREFIX: &[u8] = b"knock:";
/// A protocol's name has at most 255 bytes.
const PIECE_BYTES: usize = 240;

/// The names of protocols that carry it. There are none for a key of a kind that we never issue.
pub(crate) fn make(own: &CertificateDer<'_>, key: &dyn SigningKey) -> Result<Vec<Vec<u8>>, Error> {
    let signer = key.choose_scheme(&[SignatureScheme::ECDSA_NISTP384_SHA384]);
    let Some(signer) = signer else { return Ok(Vec::new()) };
    let knock = postcard::to_allocvec(&(own.as_ref(), signer.sign(SIGNED)?));
    let knock = knock.expect("bytes always encode");
    Ok(knock.chunks(PIECE_BYTES).map(|piece| [PREFIX, piece].concat()).collect())
}

/// Returns the certificate, if the authority issued it and its key made the knock.
pub(crate) fn check<'a>(
    protocols: impl Iterator<Item = &'a [u8]>,
    verifier: &dyn ClientCertVerifier,
) -> Option<CertificateDer<'static>> {
    let knock = Vec::from_iter(protocols.filter_map(|it| it.strip_prefix(PREFIX))).concat();
    let (certificate, signature): (&[u8], &[u8]) = postcard::from_bytes(&knock).ok()?;
    let certificate = CertificateDer::from(certificate);
    verifier.verify_client_cert(&certificate, &[], UnixTime::now()).ok()?;
    let parsed = webpki::EndEntityCert::try_from(&certificate).ok()?;
    parsed.verify_signature(webpki::aws_lc_rs::ECDSA_P384_SHA384, SIGNED, signature).ok()?;
    Some(certificate.clone().into_owned())
}
