//! The gRPC API as JSON over HTTP.
//!
//! The gateway knows no call by name but `Exchange`, and decides nothing. It turns a request into the gRPC call
//! that the definition in `proto/` describes, hands that to the node's own gRPC service, token and
//! all, and turns the answer back. So both APIs have one implementation and one check of tokens, and
//! a new call is served, and listed in `/openapi.json`, as soon as it is defined.
//!
//! The definition is parsed at the first request, so a node that gets none pays nothing.

mod call;
mod exchange;
mod json;
mod openapi;
mod problem;
mod route;
mod transcode;
mod upload;

use std::convert::Infallible;
use std::sync::LazyLock;

use axum::Router;
use axum::extract::Request;
use axum::http::header::{CACHE_CONTROL, CONTENT_TYPE, X_CONTENT_TYPE_OPTIONS};
use axum::http::{HeaderValue, StatusCode};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use ledger::{Code, Problem};
use tower::Service;

pub use crate::json::{Mismatch, from_json, from_query, from_value, to_json};
pub use crate::problem::respond;
use crate::route::Route;
use crate::upload::Upload;

const JSON: &str = "application/json";

/// One JSON value on each line.
const JSON_LINES: &str = "application/x-ndjson";

/// Made once, since anybody may ask for it.
static DESCRIPTION: LazyLock<String> = LazyLock::new(|| openapi::document().to_string());

/// Serves `/openapi.json` and each call of `ledger`, and answers any path that nothing else claims.
///
/// `ledger` must check a call's token before it reads the body.
pub fn router<S>(ledger: S) -> Router
where
    S: Service<Request, Error = Infallible> + Clone + Send + Sync + 'static,
    S::Response: IntoResponse,
    S::Future: Send,
{
    let describe = async || ([(CONTENT_TYPE, JSON)], DESCRIPTION.as_str());
    Router::new().route("/openapi.json", get(describe)).fallback(async |request: Request| {
        let content_type = request.headers().get(CONTENT_TYPE);
        if content_type.is_some_and(|it| it.as_bytes().starts_with(b"application/grpc")) {
            return tonic::Status::unimplemented("").into_http();
        }
        let request = request.map(Upload::new);
        let upload = request.body().clone();
        let mut response = answer(ledger, request).await;
        upload.discard_rest().await;
        let headers = response.headers_mut();
        headers.insert(CACHE_CONTROL, HeaderValue::from_static("no-store"));
        headers.insert(X_CONTENT_TYPE_OPTIONS, HeaderValue::from_static("nosniff"));
        response
    })
}

async fn answer<S>(ledger: S, request: Request<Upload>) -> Response
where
    S: Service<Request, Error = Infallible, Response: IntoResponse>,
{
    let Some(route) = Route::at(request.uri().path()) else {
        let unknown = "No call has this path. /openapi.json lists them all";
        return problem::respond_as(
            StatusCode::NOT_FOUND,
            Problem::new(Code::InvalidRequest, unknown),
        );
    };
    if !route.takes(request.method()) {
        return problem::wrong_method(route.methods());
    }
    call::forward(ledger, route, request).await.unwrap_or_else(problem::respond)
}
