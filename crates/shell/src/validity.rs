//! Says when a certificate chain is about to stop being accepted.

use std::time::{Duration, SystemTime};

use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use x509_cert::Certificate;
use x509_cert::der::{DateTime, Decode};

/// A bank may need weeks to have a credential renewed.
pub const RENEWAL_NOTICE: Duration = Duration::from_secs(30 * 24 * 3600);

/// Every certificate of a chain is valid between these two times.
#[derive(Clone, Copy)]
pub struct Validity {
    from: DateTime,
    until: DateTime,
}

impl Validity {
    pub(crate) fn of(chain: &[CertificateDer<'_>]) -> Option<Self> {
        let parsed = chain.iter().filter_map(|it| Certificate::from_der(it).ok());
        let periods = Vec::from_iter(parsed.map(|it| it.tbs_certificate.validity));
        Some(Self {
            from: periods.iter().map(|it| it.not_before.to_date_time()).max()?,
            until: periods.iter().map(|it| it.not_after.to_date_time()).min()?,
        })
    }

    /// Returns that of the longest-lived certificate in a file of authorities, since any one may vouch for a node.
    pub fn of_authorities(pem: &str) -> Option<Self> {
        let authorities = CertificateDer::pem_slice_iter(pem.as_bytes()).map_while(Result::ok);
        authorities.filter_map(|it| Self::of(&[it])).max_by_key(|it| it.until)
    }

    /// Returns the rest of a sentence that begins with "the certificate", if an operator should act.
    pub fn warning(self, now: SystemTime) -> Option<String> {
        let Self { from, until } = self;
        match until.to_system_time().duration_since(now) {
            Err(_) => Some(format!("expired at {until}, so clients refuse it")),
            Ok(_) if now < from.to_system_time() => Some(format!("is not valid before {from}")),
            Ok(left) => (left < RENEWAL_NOTICE).then(|| format!("expires at {until}")),
        }
    }
}

#[cfg(test)]
mod tests {
    use rcgen::{CertificateParams, KeyPair, date_time_ymd};

    use super::*;

    #[test]
    fn the_warning_begins_a_month_before_the_first_certificate_of_a_chain_expires() {
        let chain = [(2030, 2040), (2020, 2035)].map(|(from, until)| {
            let mut params = CertificateParams::default();
            (params.not_before, params.not_after) =
                (date_time_ymd(from, 1, 1), date_time_ymd(until, 1, 1));
            params.self_signed(&KeyPair::generate().unwrap()).unwrap().der().clone()
        });
        let on = |year, month, day| {
            Validity::of(&chain).unwrap().warning(date_time_ymd(year, month, day).into())
        };
        assert!(on(2029, 12, 31).unwrap().starts_with("is not valid before 2030"));
        assert_eq!(on(2034, 12, 1), None);
        assert_eq!(on(2034, 12, 3).unwrap(), "expires at 2035-01-01T00:00:00Z");
        assert!(on(2035, 1, 2).unwrap().starts_with("expired"));
    }
}
