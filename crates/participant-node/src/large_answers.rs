//! Keeps the work on a large answer off the API's thread, which a quiet node's link and core share.
//!
//! A few calls answer in one piece. To encode a million names, and to free them, takes some hundred milliseconds.

use std::time::Duration;

use futures::{StreamExt, stream};
use http_body_util::{BodyStream, StreamBody};
use ledger::{Code, Problem};
use prost::Message;
use tokio::task::spawn_blocking;
use tonic::Status;
use tonic::body::Body;
use tonic::codegen::http::Response;

/// An answer of this size takes a few milliseconds.
pub const LARGE_BYTES: usize = 1 << 20;
/// No answer that is made in less time takes long to measure.
const SLOW: Duration = Duration::from_millis(100);

/// A response with this extension has one message, which is large.
#[derive(Clone, Copy)]
pub struct Large;

/// Returns the answer with its length, for which each of its entries must be visited.
pub async fn measured<M: Message + 'static>(
    answer: M,
    took: Duration,
) -> Result<(usize, M), Problem> {
    let measure = || (answer.encoded_len(), answer);
    if took < SLOW {
        return Ok(measure());
    }
    spawn_blocking(measure).await.map_err(|_| Code::Unavailable.into())
}

/// The message is encoded and dropped by whichever thread polls the body.
pub fn encode_elsewhere(response: Response<Body>) -> Response<Body> {
    if response.extensions().get::<Large>().is_none() {
        return response;
    }
    response.map(|body| {
        let encoding = spawn_blocking(|| {
            Vec::from_iter(futures::executor::block_on_stream(BodyStream::new(body)))
        });
        let frames = stream::once(encoding).flat_map(|frames| {
            stream::iter(
                frames.unwrap_or_else(|_| vec![Err(Status::unavailable("The node is stopping"))]),
            )
        });
        Body::new(StreamBody::new(frames))
    })
}

#[cfg(test)]
mod tests {
    use std::thread;

    use http_body_util::{BodyExt, Full};
    use prost::bytes::Bytes;

    use super::*;

    #[tokio::test]
    async fn a_large_answer_arrives_whole_and_is_not_encoded_on_the_callers_thread() {
        let here = thread::current().id();
        let body = Full::new(Bytes::from("names")).map_frame(move |frame| {
            assert_ne!(thread::current().id(), here);
            frame
        });
        let response = Response::builder().extension(Large).body(Body::new(body)).unwrap();
        assert_eq!(encode_elsewhere(response).collect().await.unwrap().to_bytes(), "names");
    }
}
