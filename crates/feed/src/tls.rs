//! TLS to PostgreSQL, as libpq's `ssl*` settings describe it.
//!
//! **Invariant.** Nothing goes to another machine in the clear, or to a server that is not verified, unless `sslmode` says so.
//! In that alone the default differs from libpq's, which is `prefer` for every host.

use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use rustls::version::{TLS12, TLS13};
use rustls::{ClientConfig, SupportedProtocolVersion};
use tokio_postgres::config::{SslMode, SslNegotiation};
use tokio_postgres_rustls::MakeRustlsConnect;

use crate::FeedError;
use crate::conninfo::ConnInfo;
use crate::verifier::{Trust, Verifier, public_key};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Mode {
    Disable,
    Allow,
    Prefer,
    Require,
    VerifyCa,
    VerifyFull,
}

const MODES: [(&str, Mode); 6] = [
    ("disable", Mode::Disable),
    ("allow", Mode::Allow),
    ("prefer", Mode::Prefer),
    ("require", Mode::Require),
    ("verify-ca", Mode::VerifyCa),
    ("verify-full", Mode::VerifyFull),
];

const VERSIONS: [(&str, u8); 4] = [("TLSv1", 0), ("TLSv1.1", 1), ("TLSv1.2", 2), ("TLSv1.3", 3)];

pub struct Tls {
    mode: Option<Mode>,
    pub negotiation: SslNegotiation,
    versions: Vec<&'static SupportedProtocolVersion>,
    sends_name: bool,
    sends_certificate: bool,
    roots: PemFile,
    revocations: PemFile,
    certificate: PemFile,
    key: PemFile,
}

/// A file that a setting names must be there. One in libpq's usual place counts only if it is.
struct PemFile {
    setting: &'static str,
    named: Option<PathBuf>,
    usual: Option<PathBuf>,
}

impl Tls {
    /// An `authority` takes the place of `sslrootcert` and `PGSSLMODE`, and has the server verified in any mode.
    pub fn take_from(
        settings: &mut ConnInfo,
        authority: Option<&Path>,
        home: Option<&Path>,
    ) -> Result<Self, FeedError> {
        let mut file = |setting, usual| PemFile {
            setting,
            named: settings.text(setting).map(PathBuf::from),
            usual: home.map(|it| it.join(".postgresql").join(usual)),
        };
        let (mut roots, revocations) =
            (file("sslrootcert", "root.crt"), file("sslcrl", "root.crl"));
        let (certificate, key) =
            (file("sslcert", "postgresql.crt"), file("sslkey", "postgresql.key"));
        if let Some(authority) = authority {
            (roots.setting, roots.named) = ("--database-authority", Some(authority.into()));
            settings.override_variable("sslmode");
        }

        let older = settings.choice("requiressl", &[("0", None), ("1", Some(Mode::Require))])?;
        let mut mode = settings.choice("sslmode", &MODES)?.max(older.flatten());
        if authority.is_some() || roots.is_system() {
            mode = match mode {
                Some(Mode::Disable) => return Err(conflict("sslmode=disable", roots.setting)),
                Some(Mode::VerifyCa) if !roots.is_system() => mode,
                _ => Some(Mode::VerifyFull),
            };
        }
        let ways = [("postgres", SslNegotiation::Postgres), ("direct", SslNegotiation::Direct)];
        let negotiation = settings.choice("sslnegotiation", &ways)?.unwrap_or_default();
        if negotiation == SslNegotiation::Direct && mode.is_some_and(|it| it < Mode::Require) {
            return Err(conflict("sslnegotiation=direct", "sslmode"));
        }

        let oldest = settings.choice("ssl_min_protocol_version", &VERSIONS)?.unwrap_or(2);
        let newest = settings.choice("ssl_max_protocol_version", &VERSIONS[2..])?.unwrap_or(3);
        if oldest > newest {
            return Err(conflict("ssl_min_protocol_version", "ssl_max_protocol_version"));
        }
        let versions = [(oldest <= 2).then_some(&TLS12), (newest >= 3).then_some(&TLS13)];
        settings.allow_only("sslcompression", &["0"])?;
        Ok(Self {
            mode,
            negotiation,
            versions: versions.into_iter().flatten().collect(),
            sends_name: settings.choice("sslsni", &[("0", false), ("1", true)])?.unwrap_or(true),
            sends_certificate: settings
                .choice("sslcertmode", &[("disable", false), ("allow", true)])?
                .unwrap_or(true),
            roots,
            revocations,
            certificate,
            key,
        })
    }

    fn mode_for(&self, ip: Option<IpAddr>) -> Mode {
        self.mode.unwrap_or(match ip {
            Some(ip) if !ip.to_canonical().is_loopback() => Mode::VerifyFull,
            _ if self.negotiation == SslNegotiation::Direct => Mode::Require,
            _ => Mode::Prefer,
        })
    }

    /// Says how to try a server, and how to try it again if it refuses that. A Unix socket has no `ip`.
    pub fn attempts(&self, ip: Option<IpAddr>) -> (SslMode, Option<SslMode>) {
        match ip.map_or(Mode::Disable, |_| self.mode_for(ip)) {
            Mode::Disable => (SslMode::Disable, None),
            Mode::Allow => (SslMode::Disable, Some(SslMode::Prefer)),
            Mode::Prefer => (SslMode::Prefer, Some(SslMode::Disable)),
            Mode::Require | Mode::VerifyCa | Mode::VerifyFull => (SslMode::Require, None),
        }
    }

    /// It reads the files afresh, so that a renewed certificate needs no restart.
    pub fn connector(&self, ip: Option<IpAddr>) -> Result<MakeRustlsConnect, FeedError> {
        let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
        let mode = self.mode_for(ip);
        let is_used = mode != Mode::Disable;
        let mut trust = None;
        if mode >= Mode::VerifyCa
            || is_used && (self.roots.is_given() || self.revocations.named.is_some())
        {
            let has_no_own =
                self.mode.is_none() && mode == Mode::VerifyFull && !self.roots.is_given();
            let roots = match self.roots.is_system() || has_no_own {
                true => rustls_native_certs::load_native_certs().certs,
                false => self.roots.read()?,
            };
            let revoked =
                if self.revocations.is_given() { self.revocations.read()? } else { Vec::new() };
            let made = Trust::new(roots, revoked, mode == Mode::VerifyFull, &provider);
            trust = Some(made.map_err(|why| {
                FeedError::Refused(format!("`{}` or `sslcrl` is unfit: {why}", self.roots.setting))
            })?);
        }
        let verifier = Verifier { trust, algorithms: provider.signature_verification_algorithms };
        let config = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&self.versions)
            .expect("the provider has them")
            .dangerous()
            .with_custom_certificate_verifier(Arc::new(verifier));
        let mut config = if is_used && self.sends_certificate && self.certificate.is_given() {
            let chain = self.certificate.read::<CertificateDer>()?;
            let key = self.key.read::<PrivateKeyDer>()?.remove(0);
            let key = (provider.key_provider.load_private_key(key))
                .map_err(|why| FeedError::Refused(format!("`sslkey` is unfit: {why}")))?;
            // The same check in rustls would refuse a certificate of version 1.
            if key.public_key() != public_key(&chain[0]).ok() {
                return Err(FeedError::Refused("`sslkey` is not the key of `sslcert`".into()));
            }
            let own = SingleCertAndKey::from(CertifiedKey::new(chain, key));
            config.with_client_cert_resolver(Arc::new(own))
        } else {
            config.with_no_client_auth()
        };
        config.enable_sni = self.sends_name;
        config.alpn_protocols = vec![b"postgresql".into()];
        Ok(MakeRustlsConnect::new(config))
    }
}

impl PemFile {
    fn is_system(&self) -> bool {
        self.named.as_deref() == Some(Path::new("system"))
    }

    fn path(&self) -> Option<&Path> {
        self.named.as_deref().or(self.usual.as_deref().filter(|it| it.exists()))
    }

    fn is_given(&self) -> bool {
        self.path().is_some()
    }

    /// Returns at least one item.
    fn read<T: PemObject>(&self) -> Result<Vec<T>, FeedError> {
        let Some(path) = self.path() else {
            let why = format!("its `sslmode` and other settings for TLS need `{}`", self.setting);
            return Err(FeedError::Refused(why));
        };
        let pem =
            input::read_text(path).map_err(|why| FeedError::bad_file(self.setting, path, why))?;
        let items = T::pem_slice_iter(pem.as_bytes()).collect::<Result<Vec<_>, _>>();
        let unfit =
            || FeedError::bad_file(self.setting, path, "it has no unencrypted PEM of that kind");
        items.ok().filter(|it| !it.is_empty()).ok_or_else(unfit)
    }
}

fn conflict(one: &str, other: &str) -> FeedError {
    FeedError::Refused(format!("`{one}` contradicts `{other}`"))
}
