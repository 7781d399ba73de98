//! A request's body, which is kept only if the call asks for it.

use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use bytes::Bytes;
use http_body_util::{BodyExt, LengthLimitError, Limited};
use ledger::{Code, Problem};
use tokio::sync::Mutex;
use tokio::time::timeout;

const RECEIVE_TIMEOUT: Duration = Duration::from_secs(30);
const DISCARD_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone)]
pub struct Upload(Arc<Mutex<Body>>);

impl Upload {
    pub fn new(body: Body) -> Self {
        Self(Arc::new(Mutex::new(body)))
    }

    pub async fn receive(&self) -> Result<Bytes, Problem> {
        let mut body = self.0.lock().await;
        let whole = Limited::new(&mut *body, api::MAX_REQUEST_BYTES).collect();
        let late = || Problem::new(Code::Unavailable, "The request's body did not arrive in time");
        match timeout(RECEIVE_TIMEOUT, whole).await {
            Ok(Ok(body)) => Ok(body.to_bytes()),
            Ok(Err(error)) if error.is::<LengthLimitError>() => Err(api::request_too_large()),
            // The node may have cut the body short itself, for its caller's quota.
            Ok(Err(error)) => {
                Err(api::to_problem(&tonic::Status::from_error(error)).unwrap_or_else(late))
            }
            Err(_) => Err(late()),
        }
    }

    /// To answer a caller that is still sending resets its stream, and `curl` then loses the answer.
    pub async fn discard_rest(&self) {
        let mut body = self.0.lock().await;
        let mut rest = Limited::new(&mut *body, 2 * api::MAX_REQUEST_BYTES);
        let discard = async { while let Some(Ok(_)) = rest.frame().await {} };
        let _ = timeout(DISCARD_TIMEOUT, discard).await;
    }
}
