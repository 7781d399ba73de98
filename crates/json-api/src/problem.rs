//! A [`Problem`] as an HTTP answer: `{"error": {"code": ..., "message": ..., "retryable": ...}}`.

use axum::http::header::{ALLOW, CONTENT_TYPE, RETRY_AFTER, WWW_AUTHENTICATE};
use axum::http::{HeaderValue, StatusCode};
use axum::response::{IntoResponse, Response};
use ledger::{Code, Problem};
use prost_reflect::MessageDescriptor;

use crate::route::DEFINITION;
use crate::{JSON, json};

pub fn descriptor() -> MessageDescriptor {
    DEFINITION.get_message_by_name("harbourline.v1.Problem").expect("the definition has it")
}

pub fn to_json(problem: Problem) -> Vec<u8> {
    let message = api::v1::Problem::from(problem);
    [br#"{"error":"#, json::to_json(&message).as_slice(), b"}"].concat()
}

pub fn respond(problem: Problem) -> Response {
    respond_as(http_status(problem.code), problem)
}

pub fn respond_as(status: StatusCode, problem: Problem) -> Response {
    let retry_after_s = problem.retry_after.map(|delay| delay.as_secs_f64().ceil() as u64);
    let body = [to_json(problem), b"\n".into()].concat();
    let mut response = (status, [(CONTENT_TYPE, JSON)], body).into_response();
    let headers = response.headers_mut();
    headers.extend(retry_after_s.map(|seconds| (RETRY_AFTER, seconds.into())));
    if status == StatusCode::UNAUTHORIZED {
        headers.insert(WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
    }
    response
}

pub fn wrong_method(allowed: &'static str) -> Response {
    let problem = Problem::new(Code::InvalidRequest, format!("This call takes only {allowed}"));
    ([(ALLOW, allowed)], respond_as(StatusCode::METHOD_NOT_ALLOWED, problem)).into_response()
}

/// 429 and the 500s are exactly the problems that a retry can cure.
fn http_status(code: Code) -> StatusCode {
    use tonic::Code as Grpc;
    match api::to_status(code.into()).code() {
        Grpc::InvalidArgument => StatusCode::BAD_REQUEST,
        Grpc::Unauthenticated => StatusCode::UNAUTHORIZED,
        Grpc::PermissionDenied => StatusCode::FORBIDDEN,
        Grpc::NotFound => StatusCode::NOT_FOUND,
        Grpc::AlreadyExists => StatusCode::CONFLICT,
        Grpc::OutOfRange if matches!(code, Code::HistoryPruned | Code::OffsetAbandoned) => {
            StatusCode::GONE
        }
        Grpc::OutOfRange => StatusCode::PAYLOAD_TOO_LARGE,
        Grpc::ResourceExhausted => StatusCode::TOO_MANY_REQUESTS,
        Grpc::Internal => StatusCode::INTERNAL_SERVER_ERROR,
        Grpc::Unavailable => StatusCode::SERVICE_UNAVAILABLE,
        _ => StatusCode::UNPROCESSABLE_ENTITY,
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn the_status_alone_says_whether_to_retry() {
        for code in Code::ALL {
            let status = http_status(*code);
            let invites_retry = status.is_server_error() || status == StatusCode::TOO_MANY_REQUESTS;
            assert_eq!(invites_retry, code.retryable(), "{code}");
        }
    }

    #[test]
    fn a_delay_is_never_rounded_down_to_none() {
        let problem = Problem::from(Code::Overloaded).retry_after(Duration::from_millis(20));
        assert_eq!(respond(problem).headers()[RETRY_AFTER], "1");
    }
}
