//! Which of the database's failures are final.
//!
//! Only those about who is at either end are: a login that is refused, and a certificate that is not trusted. Any other
//! can come of a restore, a failover or a lack of room, so a feed that has once used the database waits for it to pass.

use std::error::Error as _;

use tokio_postgres::error::{DbError, SqlState};

use crate::FeedError;

/// PgBouncer gives all of its own errors one code, so only their words tell.
const POOLERS_REFUSALS: [&str; 3] = ["authentication failed", "no such user", "login rejected"];

/// The server's detail is left out, since it can quote a row and so a memo.
fn of_server(error: &DbError) -> FeedError {
    let (code, why) = (error.code(), error.message().to_owned());
    let is_poolers_refusal = *code == SqlState::PROTOCOL_VIOLATION
        && POOLERS_REFUSALS.iter().any(|it| why.ends_with(it));
    match code.code().get(..2) {
        Some("28") => FeedError::Refused(why),
        _ if is_poolers_refusal => FeedError::Refused(why),
        Some("08" | "25" | "40" | "53" | "55" | "57" | "58" | "XX") => FeedError::Interrupted(why),
        _ => FeedError::Unfit(why),
    }
}

impl From<tokio_postgres::Error> for FeedError {
    fn from(error: tokio_postgres::Error) -> Self {
        if let Some(error) = error.as_db_error() {
            return of_server(error);
        }
        let cause = error.source();
        let mut why = cause.map_or(error.to_string(), |cause| format!("{error}: {cause}"));
        if why.ends_with("server does not support TLS") {
            // The library says so of any answer but a yes, also of an error.
            why += ", or can take no connection now (`sslmode=disable` would send the trades in the clear)";
        } else if why.contains("UnsupportedCertVersion") {
            why += " (only a certificate of X.509 version 3 can be verified, so issue one with a subjectAltName)";
        } else if why.contains("invalid peer certificate") {
            why += " (--database-authority names the certificate to trust)";
        }
        let io = cause.and_then(|cause| cause.downcast_ref::<std::io::Error>());
        if io.and_then(|io| io.get_ref()).is_some_and(|it| it.is::<rustls::Error>()) {
            Self::Refused(why)
        } else if error.is_closed() || io.is_some() {
            Self::Interrupted(why)
        } else {
            Self::Unfit(why)
        }
    }
}
