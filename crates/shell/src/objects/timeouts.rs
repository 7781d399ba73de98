//! Idle timeouts for requests to a bucket, which give up on a silent server and not on a slow line.
//!
//! The HTTP client's own timer runs from the start of a request until the answer begins, and so through
//! the whole of an upload. An upload therefore goes by a client that has none. The kernel ends its
//! connection once the server has taken no byte for 30 s (`TCP_USER_TIMEOUT`, which the client sets),
//! and a deadline that grows with its size covers a server that takes everything and never answers.

use std::time::Duration;

use async_trait::async_trait;
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
    ReqwestConnector,
};

use super::read::execute_strictly;

const PATIENCE: Duration = Duration::from_secs(30);
/// An upload that is slower than this is given up.
const LEAST_BYTES_PER_S: usize = 8 << 10;

#[derive(Debug)]
pub struct IdleTimeouts;

impl HttpConnector for IdleTimeouts {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let options = options.clone().with_timeout_disabled();
        let connect = |options| ReqwestConnector::default().connect(&options);
        Ok(HttpClient::new(Clients {
            uploads: connect(options.clone().with_read_timeout_disabled())?,
            others: connect(options.with_read_timeout(PATIENCE))?,
        }))
    }
}

#[derive(Debug)]
struct Clients {
    uploads: HttpClient,
    others: HttpClient,
}

#[async_trait]
impl HttpService for Clients {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let allowance_s = request.body().content_length() / LEAST_BYTES_PER_S;
        if allowance_s == 0 {
            return execute_strictly(&self.others, request).await;
        }
        let exchange = async {
            let (answer, body) = self.uploads.execute(request).await?.into_parts();
            Ok(HttpResponse::from_parts(answer, body.bytes().await?.into()))
        };
        let deadline = PATIENCE + Duration::from_secs(allowance_s as u64);
        let answer = tokio::time::timeout(deadline, exchange).await;
        answer.map_err(|elapsed| HttpError::new(HttpErrorKind::Timeout, elapsed))?
    }
}
