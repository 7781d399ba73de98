//! Reads that keep facts about an object apart from failures to learn any.
//!
//! **Invariant.** [`read`] succeeds only with what the store has said of the object: all of the bytes
//! that were asked for, or that there is no such object. Throttling, a refusal, a timeout, a bad sector and
//! a body that breaks off are [`Unreadable`], which holds no bytes that a caller could take for damaged.

use std::ops::Range;

use bytes::Bytes;
use http::{Method, StatusCode};
use object_store::client::{HttpClient, HttpError, HttpRequest, HttpResponse};
use object_store::path::Path;
use object_store::{Error, GetOptions, ObjectStore, ObjectStoreExt};

const CODE: &str = "OBJECT_UNREADABLE";

/// A read has failed. That says nothing about the object, however often it happens.
#[derive(Debug, thiserror::Error)]
#[error("{CODE}: the object {path} cannot be read ({cause})")]
pub struct Unreadable {
    pub path: Path,
    cause: Box<Error>,
}

impl From<Unreadable> for Error {
    fn from(unreadable: Unreadable) -> Self {
        *unreadable.cause
    }
}

/// What an object holds.
pub struct Content {
    /// These are fewer than were asked for only if the object ends sooner.
    pub bytes: Bytes,
    /// The size of the whole object.
    pub size: u64,
}

/// Reads an object, or a range of it. Returns `None` if the store says that it has no such object.
pub async fn read(
    store: &dyn ObjectStore,
    path: &Path,
    range: Option<Range<u64>>,
) -> Result<Option<Content>, Unreadable> {
    let cause = match get(store, path, range.clone()).await {
        Ok(content) => return Ok(Some(content)),
        Err(Error::NotFound { .. }) => return Ok(None),
        Err(cause) => cause.into(),
    };
    // A range beyond the object's end fails as any other read does, so only the size can tell.
    if let Some(range) = range
        && let Ok(size) = store.get(path).await.map(|unread| unread.meta.size)
        && size <= range.start
    {
        return Ok(Some(Content { bytes: Bytes::new(), size }));
    }
    Err(Unreadable { path: path.clone(), cause })
}

async fn get(
    store: &dyn ObjectStore,
    path: &Path,
    range: Option<Range<u64>>,
) -> Result<Content, Error> {
    let answer = store.get_opts(path, GetOptions::new().with_range(range)).await?;
    let (size, announced) = (answer.meta.size, answer.range.end.saturating_sub(answer.range.start));
    let bytes = answer.bytes().await?;
    if bytes.len() as u64 != announced {
        let source = format!("{} bytes came of the {announced} announced", bytes.len()).into();
        return Err(Error::Generic { store: "object", source });
    }
    Ok(Content { bytes, size })
}

/// Makes a request, and turns the answers that the library would take for facts into failures.
///
/// The library takes every 404 for a missing object, although its body may name a missing bucket or a gateway's
/// missing route, or be empty. And it takes any XML with status 200 for a whole listing, although that may be an error.
pub(super) async fn execute_strictly(
    client: &HttpClient,
    request: HttpRequest,
) -> Result<HttpResponse, HttpError> {
    let is_listing = request.uri().query().is_some_and(|it| it.contains("list-type="));
    let is_get = request.method() == Method::GET;
    let answer = client.execute(request).await?;
    let is_genuine = match answer.status() {
        StatusCode::NOT_FOUND if is_get => |body: &str| body.contains("NoSuchKey"),
        StatusCode::NOT_FOUND => |body: &str| body.is_empty() || body.contains("NoSuchKey"),
        status if status.is_success() && is_listing => is_page_of_a_listing,
        _ => return Ok(answer),
    };
    let (mut head, body) = answer.into_parts();
    let body = body.bytes().await?;
    if !is_genuine(&String::from_utf8_lossy(&body)) {
        head.status = StatusCode::BAD_GATEWAY;
    }
    Ok(HttpResponse::from_parts(head, body.into()))
}

/// A page that is not the last must say how to ask for the next.
fn is_page_of_a_listing(body: &str) -> bool {
    body.contains("ListBucketResult")
        && (!body.contains("<IsTruncated>true<") || body.contains("<NextContinuationToken>"))
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};

    use super::*;
    use crate::objects::tests::bucket_on_loopback;

    /// A bucket that gives the first answer to a request for a range, and the second to any other.
    async fn bucket_answering(answer: String, whole: String) -> Arc<dyn ObjectStore> {
        let (config, listener, folder) = bucket_on_loopback().await;
        tokio::spawn(async move {
            let _kept = folder;
            while let Ok((line, _)) = listener.accept().await {
                let (mut line, mut head) = (BufReader::new(line), String::new());
                while line.read_line(&mut head).await.unwrap() > "\r\n".len() {}
                let answer = if head.contains("\nrange:") { &answer } else { &whole };
                line.write_all(answer.as_bytes()).await.unwrap();
            }
        });
        config.open().unwrap()
    }

    /// Reads the second and third byte from a server that gives `answer` to that. Its object has this `size`.
    async fn read_from(answer: String, size: usize) -> Result<Option<Bytes>, Unreadable> {
        let store = bucket_answering(answer, answer_with("200 OK", &"x".repeat(size))).await;
        let content = read(&*store, &"object".into(), Some(1..3)).await?;
        Ok(content.map(|it| it.bytes))
    }

    fn answer_with(status: &str, body: &str) -> String {
        let length = body.len();
        format!("HTTP/1.1 {status}\r\nConnection: close\r\nContent-Length: {length}\r\n\r\n{body}")
    }

    const PARTIAL: &str = "206 Partial Content\r\nContent-Range: bytes 1-2/9";

    #[tokio::test]
    async fn no_failure_passes_for_a_missing_or_a_short_object() {
        let answers = [
            answer_with("503 Slow Down", "<Error><Code>SlowDown</Code></Error>"),
            answer_with("429 Too Many Requests", ""),
            answer_with("403 Forbidden", "<Error><Code>InvalidObjectState</Code></Error>"),
            answer_with("404 Not Found", "<Error><Code>NoSuchBucket</Code></Error>"),
            answer_with("404 Not Found", "<html>The gateway has no such route.</html>"),
            answer_with("404 Not Found", ""),
            answer_with("416 Range Not Satisfiable", ""),
            answer_with(PARTIAL, "x"),
            answer_with(PARTIAL, "xy").replace("xy", "x"),
        ];
        for answer in answers {
            assert!(read_from(answer.clone(), 9).await.is_err(), "{answer}");
        }
    }

    #[tokio::test]
    async fn an_object_that_is_missing_or_short_is_no_failure() {
        let missing = answer_with("404 Not Found", "<Error><Code>NoSuchKey</Code></Error>");
        assert_eq!(read_from(missing, 9).await.unwrap(), None);
        let short = answer_with("416 Range Not Satisfiable", "");
        assert_eq!(read_from(short, 1).await.unwrap().unwrap(), "");
        assert_eq!(read_from(answer_with(PARTIAL, "xy"), 9).await.unwrap().unwrap(), "xy");
    }

    #[tokio::test]
    async fn no_failure_passes_for_an_empty_or_a_short_listing() {
        let list = async |body: &str| {
            let store = bucket_answering(String::new(), answer_with("200 OK", body)).await;
            store.list_with_delimiter(None).await
        };
        let result = |within| format!("<ListBucketResult>{within}</ListBucketResult>");
        assert!(list(&result("<IsTruncated>false</IsTruncated>")).await.is_ok());
        let mut passed = Vec::new();
        for body in [
            "",
            "<Error><Code>SlowDown</Code></Error>",
            "<html><body>The store is being serviced.</body></html>",
            "<ListBucketResult><Name>ledger</Name>",
            &result("<IsTruncated>true</IsTruncated>"),
        ] {
            passed.extend(list(body).await.map(|_| body.to_owned()));
        }
        assert_eq!(passed, [""; 0]);
    }
}
