//! Idle timeouts for requests to a bucket, which give up on a silent server and not on a slow line.
//!
//! The HTTP client's own timer runs from the start of a request until the answer begins, and so through
//! the whole of an upload. An upload therefore goes by a client that has none. The kernel ends its
//! connection once the server has taken no byte for 30 s (`TCP_USER_TIMEOUT`, which the client sets),
//! and a deadline that grows with its size covers a server that takes everything and never answers.
//! That deadline is shorter once the line has shown itself to be fast, and longer again after each that is missed.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use async_trait::async_trait;
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
    ReqwestConnector,
};

use super::read::execute_strictly;

const PATIENCE: Duration = Duration::from_secs(30);
/// An upload that is slower than this is given up.
const LEAST_BYTES_PER_S: u64 = 8 << 10;
/// One that is faster than this never is.
const AMPLE_BYTES_PER_S: u64 = 256 << 10;
/// An upload may be so many times slower than the fastest so far.
const SLACK: u64 = 8;

#[derive(Debug)]
pub struct IdleTimeouts;

impl HttpConnector for IdleTimeouts {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let options = options.clone().with_timeout_disabled();
        let connect = |options| ReqwestConnector::default().connect(&options);
        Ok(HttpClient::new(Clients {
            uploads: connect(options.clone().with_read_timeout_disabled())?,
            others: connect(options.with_read_timeout(PATIENCE))?,
            demanded: DemandedRate::default(),
        }))
    }
}

#[derive(Debug)]
struct Clients {
    uploads: HttpClient,
    others: HttpClient,
    demanded: DemandedRate,
}

/// How fast an upload must be, in bytes a second.
#[derive(Debug, Default)]
struct DemandedRate(AtomicU64);

impl DemandedRate {
    fn deadline(&self, bytes: u64) -> Duration {
        PATIENCE + Duration::from_secs(bytes / self.0.load(Relaxed).max(LEAST_BYTES_PER_S))
    }

    fn note_success(&self, bytes: u64, took: Duration) {
        let bytes_per_s = (bytes as f64 / took.as_secs_f64()) as u64;
        self.0.fetch_max(AMPLE_BYTES_PER_S.min(bytes_per_s / SLACK), Relaxed);
    }

    fn note_timeout(&self) {
        self.0.store(self.0.load(Relaxed) / SLACK, Relaxed);
    }
}

#[async_trait]
impl HttpService for Clients {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let (bytes, began) = (request.body().content_length() as u64, Instant::now());
        if bytes < LEAST_BYTES_PER_S {
            return execute_strictly(&self.others, request).await;
        }
        let exchange = async {
            let (answer, body) = self.uploads.execute(request).await?.into_parts();
            if answer.status.is_success() {
                self.demanded.note_success(bytes, began.elapsed());
            }
            Ok(HttpResponse::from_parts(answer, body.bytes().await?.into()))
        };
        let answer = tokio::time::timeout(self.demanded.deadline(bytes), exchange).await;
        let answer = answer.inspect_err(|_| self.demanded.note_timeout());
        answer.map_err(|elapsed| HttpError::new(HttpErrorKind::Timeout, elapsed))?
    }
}

#[cfg(test)]
mod tests {
    use object_store::ObjectStoreExt;
    use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};

    use super::*;
    use crate::objects::tests::bucket_on_loopback;

    #[tokio::test]
    async fn an_upload_that_a_fast_line_has_carried_is_not_awaited_for_minutes() {
        const BYTES: usize = 2 << 20;
        let (config, listener, _folder) = bucket_on_loopback().await;
        tokio::spawn(async move {
            let (mut line, mut head) = (BufReader::new(listener.accept().await?.0), String::new());
            while line.read_line(&mut head).await? > "\r\n".len() {}
            line.read_exact(&mut vec![0; BYTES]).await?;
            line.write_all(b"HTTP/1.1 200 OK\r\nETag: \"1\"\r\nContent-Length: 0\r\n\r\n").await?;
            tokio::io::copy(&mut line, &mut tokio::io::sink()).await
        });
        let store = config.open().unwrap();
        let put = async || store.put(&"object".into(), vec![0; BYTES].into()).await;
        put().await.unwrap();
        assert!(tokio::time::timeout(5 * PATIENCE, put()).await.unwrap().is_err());
    }

    #[test]
    fn a_line_that_has_become_slow_soon_gets_all_its_time_again() {
        let (demanded, bytes) = (DemandedRate::default(), 8 << 20);
        let longest = demanded.deadline(bytes);
        demanded.note_success(bytes, Duration::from_secs(1));
        assert_eq!(demanded.deadline(bytes), Duration::from_secs(62));
        (0..2).for_each(|_| demanded.note_timeout());
        assert_eq!(demanded.deadline(bytes), longest);
    }
}
