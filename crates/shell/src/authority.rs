//! Who a node is: a name in a certificate that the consortium signed, and never an address.

use std::fmt;
use std::fs::OpenOptions;
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use base::{Fingerprint, NodeError};
use rcgen::ExtendedKeyUsagePurpose::{self, ClientAuth, ServerAuth};
use rcgen::{
    BasicConstraints, CertificateParams, DnType, IsCa, Issuer, KeyPair, KeyUsagePurpose,
    PublicKeyData, SignatureAlgorithm,
};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use serde::{Deserialize, Serialize};

use crate::TlsFiles;
use crate::tls::{identity_in, pin_in};

/// Reserved (RFC 2606), so that no real host's name can be taken for an identity.
const DOMAIN: &str = ".harbourline.invalid";
/// Begins a line before a replica's certificate, which readers of PEM pass over (RFC 7468).
const REPLACED: &str = "Replaced key: ";

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Identity {
    Member(u16),
    /// Replicas count from zero.
    Sequencer(u8),
}

impl Identity {
    pub(crate) fn dns_name(self) -> String {
        format!("{self}{DOMAIN}")
    }

    pub(crate) fn from_dns_name(name: &str) -> Option<Self> {
        match name.strip_suffix(DOMAIN)?.split_once('-')? {
            ("member", number) => number.parse().ok().map(Self::Member),
            ("sequencer", number) => number.parse().ok().map(Self::Sequencer),
            _ => None,
        }
    }
}

impl fmt::Display for Identity {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Member(number) => write!(f, "member-{number}"),
            Self::Sequencer(number) => write!(f, "sequencer-{number}"),
        }
    }
}

/// A certificate and its secret key, both PEM.
pub struct Credentials {
    pub certificate: String,
    pub key: String,
}

impl Credentials {
    /// Only the file's owner may read the key.
    pub fn write(&self, certificate: &Path, key: &Path) -> io::Result<()> {
        std::fs::write(certificate, &self.certificate)?;
        let mut options = OpenOptions::new();
        options.write(true).create(true).truncate(true).mode(0o600);
        options.open(key)?.write_all(self.key.as_bytes())
    }
}

static ALGORITHM: &SignatureAlgorithm = &rcgen::PKCS_ECDSA_P384_SHA384;

/// The secret key of a certificate. The authority need not see it.
pub struct TlsKey(KeyPair);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct TlsPublicKey(#[serde(with = "hex")] Vec<u8>);

impl TlsKey {
    pub fn generate() -> Result<Self, NodeError> {
        KeyPair::generate_for(ALGORITHM).map(Self).map_err(cannot_issue)
    }

    pub fn from_pem(pem: &str) -> Result<Self, NodeError> {
        KeyPair::from_pem(pem).map(Self).map_err(cannot_issue)
    }

    pub fn pem(&self) -> String {
        self.0.serialize_pem()
    }

    pub fn public(&self) -> TlsPublicKey {
        TlsPublicKey(self.0.der_bytes().to_vec())
    }
}

impl TlsPublicKey {
    pub fn pin(&self) -> Fingerprint {
        pin(&self.subject_public_key_info())
    }
}

/// Public key pinning (RFC 7469). It covers the key alone, so a certificate can be issued afresh.
pub(crate) fn pin(subject_public_key_info: &[u8]) -> Fingerprint {
    Fingerprint::of("harbourline certificate pin", &subject_public_key_info)
}

impl PublicKeyData for TlsPublicKey {
    fn der_bytes(&self) -> &[u8] {
        &self.0
    }

    fn algorithm(&self) -> &'static SignatureAlgorithm {
        ALGORITHM
    }
}

/// The consortium's certificate authority.
pub struct Authority {
    certificate: String,
    issuer: Issuer<'static, KeyPair>,
}

impl Authority {
    pub fn generate() -> Result<Self, NodeError> {
        let key = KeyPair::generate().map_err(cannot_issue)?;
        let certificate = Self::params().self_signed(&key).map_err(cannot_issue)?.pem();
        Ok(Self { certificate, issuer: Issuer::new(Self::params(), key) })
    }

    /// Whoever has `secret` gets the same authority, and so needs no file for it.
    pub fn derive(secret: &[u8; 32]) -> Result<Self, NodeError> {
        /// What comes before an Ed25519 key in PKCS #8 (RFC 8410).
        const PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";
        let key = KeyPair::try_from([PREFIX, secret].concat()).map_err(cannot_issue)?;
        let certificate = Self::params().self_signed(&key).map_err(cannot_issue)?.pem();
        Ok(Self { certificate, issuer: Issuer::new(Self::params(), key) })
    }

    /// From the files that hold its [credentials](Self::credentials).
    pub fn load(certificate: &Path, key: &Path) -> Result<Self, NodeError> {
        let read = |path: &Path| {
            crate::secret::read_or(path, |error| {
                cannot_issue(format_args!("{}: {error}", path.display()))
            })
        };
        let key = KeyPair::from_pem(&read(key)?).map_err(cannot_issue)?;
        Ok(Self { certificate: read(certificate)?, issuer: Issuer::new(Self::params(), key) })
    }

    fn params() -> CertificateParams {
        let mut params = CertificateParams::default();
        params.distinguished_name.push(DnType::CommonName, "Harbourline consortium");
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        params.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
        params
    }

    /// From now on [its certificate](Self::certificate) has this replica's after it, in place of any
    /// that the replica had. See [`TlsFiles`]. It also lists every key that has been replaced in this way.
    pub fn pin_sequencer(&mut self, certificate: &str) {
        let read = |pem: &str| CertificateDer::from_pem_slice(pem.as_bytes()).ok();
        let (named, pinned) = (|pem| identity_in(&read(pem)?), |pem| pin_in(&read(pem)?));
        let listed = self.certificate.split_inclusive("-----END CERTIFICATE-----").map(str::trim);
        let (mut others, mut replaced) = (String::new(), String::new());
        for pem in listed.filter(|it| !it.is_empty()) {
            if named(pem) != named(certificate) {
                others += &format!("{pem}\n");
                continue;
            }
            let earlier = pem.lines().filter_map(|it| it.strip_prefix(REPLACED).map(str::to_owned));
            let last = pinned(pem).filter(|it| Some(*it) != pinned(certificate));
            let pins = earlier.chain(last.map(|it| it.to_string()));
            replaced.extend(pins.map(|it| format!("{REPLACED}{it}\n")));
        }
        self.certificate = others + &replaced + certificate;
    }

    /// Whether a replica once had this key, and [another has been pinned](Self::pin_sequencer) since.
    pub fn has_replaced(&self, key: &TlsPublicKey) -> bool {
        self.certificate.contains(&format!("{REPLACED}{}", key.pin()))
    }

    /// The certificate (PEM) that every node and client trusts.
    pub fn certificate(&self) -> String {
        self.certificate.clone()
    }

    /// The authority's own certificate and key, for safe keeping away from every node.
    pub fn credentials(&self) -> Credentials {
        Credentials { certificate: self.certificate(), key: self.issuer.key().serialize_pem() }
    }

    pub fn issue(&self, identity: Identity) -> Result<Credentials, NodeError> {
        let key = TlsKey::generate()?;
        Ok(Credentials { certificate: self.certify(identity, &key.public())?, key: key.pem() })
    }

    /// Returns the certificate, as PEM.
    pub fn certify(&self, identity: Identity, key: &TlsPublicKey) -> Result<String, NodeError> {
        let purposes = match identity {
            Identity::Member(_) => vec![ClientAuth],
            Identity::Sequencer(_) => vec![ClientAuth, ServerAuth],
        };
        self.sign(identity.to_string(), vec![identity.dns_name()], purposes, key)
    }

    /// For a participant's public API. It is no use as an [`Identity`]. Members may share a `host`, so
    /// the certificate also has `names` that no other member's has.
    pub fn certify_for_api(
        &self,
        host: &str,
        names: &[String],
        key: &TlsPublicKey,
    ) -> Result<String, NodeError> {
        if host.to_lowercase().contains(DOMAIN) {
            return Err(cannot_issue(format_args!("{host} is reserved for a node's identity")));
        }
        let names = [&[host.to_owned()], names].concat();
        self.sign("Harbourline API".to_owned(), names, vec![ServerAuth], key)
    }

    /// For an API whose clients check this name, and no host.
    pub fn issue_for_api(&self, name: &str) -> Result<Credentials, NodeError> {
        let (key, subject) = (TlsKey::generate()?, "Harbourline API".to_owned());
        let certificate =
            self.sign(subject, vec![name.to_owned()], vec![ServerAuth], &key.public())?;
        Ok(Credentials { certificate, key: key.pem() })
    }

    /// Writes `authority.pem`, `node.pem` and `node.key` into `directory`, creating it if need be.
    pub fn issue_files(&self, identity: Identity, directory: &Path) -> Result<TlsFiles, NodeError> {
        let credentials = self.issue(identity)?;
        let files = TlsFiles {
            authority: directory.join("authority.pem"),
            certificate: directory.join("node.pem"),
            key: directory.join("node.key"),
        };
        std::fs::create_dir_all(directory)
            .and_then(|()| std::fs::write(&files.authority, self.certificate()))
            .and_then(|()| credentials.write(&files.certificate, &files.key))
            .map_err(|error| cannot_issue(format_args!("{}: {error}", directory.display())))?;
        Ok(files)
    }

    fn sign(
        &self,
        subject: String,
        names: Vec<String>,
        purposes: Vec<ExtendedKeyUsagePurpose>,
        key: &TlsPublicKey,
    ) -> Result<String, NodeError> {
        let mut params = CertificateParams::new(names).map_err(cannot_issue)?;
        params.distinguished_name.push(DnType::CommonName, subject);
        params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        params.extended_key_usages = purposes;
        params.use_authority_key_identifier_extension = true;
        Ok(params.signed_by(key, &self.issuer).map_err(cannot_issue)?.pem())
    }
}

fn cannot_issue(cause: impl fmt::Display) -> NodeError {
    let message = format!("cannot issue a certificate ({cause}); check the host names and paths");
    NodeError::permanent("CERTIFICATE_NOT_ISSUED", message)
}
