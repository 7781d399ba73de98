//! Gives each message of a stream a frame of its own, which is freed once it is written.
//!
//! tonic encodes a stream into one buffer, which stays as large as the largest message.

use std::sync::Arc;

use futures::stream::{self, BoxStream, StreamExt};
use http_body::Frame;
use http_body_util::StreamBody;
use parking_lot::Mutex;
use prost::Message;
use prost::bytes::{BufMut, Bytes};
use tonic::body::Body;
use tonic::codegen::http;
use tonic::{Response, Status};

type Messages<M> = BoxStream<'static, Result<M, Status>>;

/// It travels past tonic's encoder as an extension.
#[derive(Clone)]
struct Frames(Arc<Mutex<Body>>);

/// Takes the messages out of a response. [`restore`] puts them back.
pub fn divert<M: Message + 'static>(mut response: Response<Messages<M>>) -> Response<Messages<M>> {
    let messages = std::mem::replace(response.get_mut(), stream::empty().boxed());
    let frames = stream::unfold(Some(messages), |messages| async {
        let mut messages = messages?;
        Some(match messages.next().await.unwrap_or_else(|| Err(Status::ok(""))) {
            Ok(message) => (Ok(Frame::data(framed(&message))), Some(messages)),
            Err(end) => {
                let mut trailers = http::HeaderMap::new();
                (end.add_header(&mut trailers).map(|()| Frame::trailers(trailers)), None)
            }
        })
    });
    response
        .extensions_mut()
        .insert(Frames(Arc::new(Body::new(StreamBody::new(frames.fuse())).into())));
    response
}

pub fn restore(mut response: http::Response<Body>) -> http::Response<Body> {
    if let Some(Frames(body)) = response.extensions_mut().remove() {
        *response.body_mut() = std::mem::take(&mut *body.lock());
    }
    response
}

/// A byte that says it is not compressed, its length, and itself.
fn framed(message: &impl Message) -> Bytes {
    let length = message.encoded_len();
    let mut frame = Vec::with_capacity(5 + length);
    frame.put_u8(0);
    frame.put_u32(length.try_into().expect("a batch is far below 4 GiB"));
    message.encode_raw(&mut frame);
    frame.into()
}
