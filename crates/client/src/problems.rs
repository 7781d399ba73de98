//! The failures that arise in the client itself.

use std::error::Error;
use std::fmt::Display;
use std::io;

use ledger::{Code, Problem};
use tonic::Status;

pub(crate) fn unreachable(why: impl Display) -> Problem {
    Problem::new(Code::Unavailable, format!("The node did not answer: {why}"))
}

pub(crate) fn cannot_dial(address: &str, error: &io::Error) -> Problem {
    Problem::new(Code::Unavailable, format!("Cannot reach {address}: {}", root_cause(error)))
}

pub(crate) fn bad_profile(why: impl Display) -> Problem {
    Problem::new(Code::InvalidProfile, format!("The profile is not usable: {why}"))
}

/// The outer layers say little more than "transport error".
pub(crate) fn root_cause(error: &(dyn Error + 'static)) -> String {
    let causes = std::iter::successors(Some(error), |&error| error.source());
    causes.last().unwrap_or(error).to_string()
}

/// For a status without a problem, which comes from gRPC itself and not from the ledger.
pub(crate) fn of_transport(status: &Status) -> Problem {
    match status.code() {
        tonic::Code::OutOfRange => Problem::new(Code::TooLarge, "A message is over gRPC's limit"),
        // A proxy says this while it lacks a route, and the certificate has shown that the profile is right.
        tonic::Code::Unimplemented => {
            unreachable("its endpoint has no route for this call, or is of an earlier release")
        }
        _ => unreachable(cause(status)),
    }
}

pub(crate) fn cause(status: &Status) -> String {
    status.source().map_or_else(|| status.message().into(), root_cause)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_proxy_that_lacks_a_route_is_waited_out() {
        assert_eq!(of_transport(&Status::unimplemented("")).code, Code::Unavailable);
    }
}
