//! A [`Problem`] as a gRPC status, and back.

use std::time::Duration;

use ledger::{Code, Deadline, Offset, Problem};
use prost::Message;
use tonic::Status;
use tonic::codegen::http;
use tonic::metadata::MetadataValue;

use crate::v1;

/// Holds an encoded [`v1::Problem`].
pub const PROBLEM_TRAILER: &str = "harbourline-problem-bin";

/// The status's message starts with the stable code, for callers that cannot read the trailer.
pub fn to_status(problem: Problem) -> Status {
    let mut status = Status::new(grpc_code(problem.code), problem.to_string());
    let encoded = v1::Problem::from(problem).encode_to_vec();
    status.metadata_mut().insert_bin(PROBLEM_TRAILER, MetadataValue::from_bytes(&encoded));
    status
}

/// `None` if the status is no node's answer, but comes from the connection.
pub fn to_problem(status: &Status) -> Option<Problem> {
    let encoded = status.metadata().get_bin(PROBLEM_TRAILER)?.to_bytes().ok()?;
    Some(v1::Problem::decode(encoded).ok()?.into())
}

/// A server passes each response through this. A request that is too large or does not decode
/// never reaches the node's own code, and gRPC's answer to it would have no stable code.
pub fn explain_refusal<B: Default>(response: http::Response<B>) -> http::Response<B> {
    match Status::from_header_map(response.headers()).as_ref().and_then(unexplained) {
        Some(problem) => to_status(problem).into_http(),
        None => response,
    }
}

/// As [`explain_refusal`], for a message in the middle of a stream.
pub fn explain_status(status: Status) -> Status {
    unexplained(&status).map_or(status, to_status)
}

fn unexplained(status: &Status) -> Option<Problem> {
    match status.code() {
        _ if to_problem(status).is_some() => None,
        tonic::Code::OutOfRange => Some(request_too_large()),
        tonic::Code::Internal => Some(Problem::new(
            Code::InvalidRequest,
            "The request is not the message that this call takes",
        )),
        _ => None,
    }
}

pub fn request_too_large() -> Problem {
    Problem::new(Code::TooLarge, "A request has at most 4 MiB")
}

/// Only a problem that a retry can cure gets one of the last three.
fn grpc_code(code: Code) -> tonic::Code {
    use tonic::Code as Grpc;
    match code {
        Code::InvalidName | Code::InvalidAmount | Code::InvalidTime | Code::InvalidRequest => {
            Grpc::InvalidArgument
        }
        Code::TooLarge | Code::HistoryPruned | Code::OffsetAbandoned => Grpc::OutOfRange,
        Code::UnknownParty
        | Code::UnknownInstrument
        | Code::UnknownInstruction
        | Code::UnknownAccount
        | Code::UnknownEvent
        | Code::UnknownOffer => Grpc::NotFound,
        Code::Unauthenticated => Grpc::Unauthenticated,
        Code::PermissionDenied | Code::NotIssuer => Grpc::PermissionDenied,
        Code::IdConflict => Grpc::AlreadyExists,
        _ if !code.retryable() => Grpc::FailedPrecondition,
        Code::Overloaded | Code::QuotaExceeded => Grpc::ResourceExhausted,
        Code::Internal => Grpc::Internal,
        _ => Grpc::Unavailable,
    }
}

impl From<Problem> for v1::Problem {
    fn from(problem: Problem) -> Self {
        let delay_ms = problem.retry_after.map_or(0, |delay| delay.as_micros().div_ceil(1000));
        Self {
            code: problem.code.as_str().into(),
            retryable: problem.retryable(),
            message: problem.message,
            retry_after_ms: delay_ms.try_into().unwrap_or(u32::MAX),
            earliest_offset: problem.earliest_offset.unwrap_or_default().0,
            standing_deadline: problem
                .standing_deadline
                .map(|it| v1::Deadline { at: it.at.0, given_at: it.given_at.0 }),
        }
    }
}

impl From<v1::Problem> for Problem {
    /// A code from a newer node keeps its name in the message, and whether a retry can help.
    fn from(problem: v1::Problem) -> Self {
        let v1::Problem { code, message, retryable, retry_after_ms, earliest_offset, .. } = problem;
        let standing_deadline = problem
            .standing_deadline
            .map(|it| Deadline { at: Offset(it.at), given_at: Offset(it.given_at) });
        let earliest_offset = (earliest_offset > 0).then_some(Offset(earliest_offset));
        let retry_after =
            (retry_after_ms > 0).then(|| Duration::from_millis(retry_after_ms.into()));
        let (code, message) = match code.parse() {
            Ok(code) => (code, message),
            Err(_) if retryable => (Code::Internal, format!("{code}: {message}")),
            Err(_) => (Code::InvalidRequest, format!("{code}: {message}")),
        };
        Self { code, message, retry_after, earliest_offset, standing_deadline }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_problem_survives_the_trip_through_a_status() {
        for code in Code::ALL {
            let problem = Problem::new(*code, "It failed").retry_after(Duration::from_millis(20));
            assert_eq!(to_problem(&to_status(problem.clone())), Some(problem));
        }
    }

    #[test]
    fn a_newer_nodes_code_keeps_whether_a_retry_can_help() {
        for retryable in [true, false] {
            let newer = v1::Problem { code: "NEWER".into(), retryable, ..v1::Problem::default() };
            let problem = Problem::from(newer);
            assert_eq!(problem.retryable(), retryable);
            assert!(problem.message.contains("NEWER"));
        }
    }
}
