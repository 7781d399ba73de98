//! Proof in a handshake's first message that its caller is a node, as in single-packet authorisation.
//!
//! A knock is the caller's certificate, and a signature by its key, among the protocols that it offers
//! (ALPN). It only earns a place that strangers cannot take, and the handshake still proves who is
//! calling. So it need not be fresh: whoever can copy one is on that node's path, and can crowd out
//! only that node.
//!
//! That message is in the clear. So each knock is padded to one length, and encrypted afresh (HPKE) for
//! the key that is pinned for the replica, and the path learns nothing of who is calling.

use aws_lc_rs::encoding::{AsBigEndian, EcPrivateKeyBin};
use aws_lc_rs::signature::{ECDSA_P384_SHA384_ASN1_SIGNING, EcdsaKeyPair};
use rustls::crypto::aws_lc_rs::hpke::DH_KEM_P384_HKDF_SHA384_AES_256 as HPKE;
use rustls::crypto::hpke::{EncapsulatedSecret, Hpke, HpkePrivateKey, HpkePublicKey};
use rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime};
use rustls::server::danger::ClientCertVerifier;

/// No handshake signs this, since those of TLS 1.3 begin with spaces.
const PURPOSE: &[u8] = b"harbourline knock";
const PREFIX: &[u8] = b"sealed-knock:";
/// A protocol's name has at most 255 bytes.
const PIECE_BYTES: usize = 240;
/// More than any node's certificate and signature.
const PADDED_BYTES: usize = 768;
/// An uncompressed point of P-384, with which a certificate's public key info ends.
const POINT_BYTES: usize = 97;

/// A knock as it arrived, which is empty if the caller made none.
pub struct Knock(Vec<u8>);

impl Knock {
    pub(crate) fn among<'a>(protocols: impl Iterator<Item = &'a [u8]>) -> Self {
        Self(Vec::from_iter(protocols.filter_map(|it| it.strip_prefix(PREFIX))).concat())
    }
}

/// One node's means to knock, and to hear those who knock at its own port.
pub(crate) struct Knocker {
    proof: Vec<u8>,
    secret: HpkePrivateKey,
}

impl Knocker {
    /// `None` for a key of a kind that we never issue.
    pub(crate) fn new(own: &CertificateDer<'_>, key: &PrivateKeyDer<'_>) -> Option<Self> {
        let key =
            EcdsaKeyPair::from_pkcs8(&ECDSA_P384_SHA384_ASN1_SIGNING, key.secret_der()).ok()?;
        let signature = key.sign(&aws_lc_rs::rand::SystemRandom::new(), PURPOSE).ok()?;
        let mut proof = postcard::to_allocvec(&(own.as_ref(), signature.as_ref())).ok()?;
        proof.resize(proof.len().max(PADDED_BYTES), 0);
        let secret: EcPrivateKeyBin = key.private_key().as_be_bytes().ok()?;
        Some(Self { proof, secret: secret.as_ref().to_vec().into() })
    }

    /// The names of protocols that carry a knock for the holder of that certificate.
    pub(crate) fn make(&self, replica: &CertificateDer<'_>) -> Option<Vec<Vec<u8>>> {
        let info = webpki::EndEntityCert::try_from(replica).ok()?.subject_public_key_info();
        let key = HpkePublicKey(info.last_chunk::<POINT_BYTES>()?.to_vec());
        let (encapsulated, ciphertext) = HPKE.seal(PURPOSE, &[], &self.proof, &key).ok()?;
        let knock = [encapsulated.0, ciphertext].concat();
        Some(knock.chunks(PIECE_BYTES).map(|piece| [PREFIX, piece].concat()).collect())
    }

    /// Returns the certificate, if the authority issued it and its key made the knock.
    pub(crate) fn check(
        &self,
        knock: &Knock,
        verifier: &dyn ClientCertVerifier,
    ) -> Option<CertificateDer<'static>> {
        let (encapsulated, ciphertext) = knock.0.split_at_checked(POINT_BYTES)?;
        let encapsulated = EncapsulatedSecret(encapsulated.to_vec());
        let proof = HPKE.open(&encapsulated, PURPOSE, &[], ciphertext, &self.secret).ok()?;
        let (certificate, signature): (&[u8], &[u8]) = postcard::from_bytes(&proof).ok()?;
        let certificate = CertificateDer::from(certificate);
        verifier.verify_client_cert(&certificate, &[], UnixTime::now()).ok()?;
        let parsed = webpki::EndEntityCert::try_from(&certificate).ok()?;
        parsed.verify_signature(webpki::aws_lc_rs::ECDSA_P384_SHA384, PURPOSE, signature).ok()?;
        Some(certificate.clone().into_owned())
    }
}
