//! A request's body, metered as it arrives, so that a caller cannot fill the node's memory with
//! requests that it never finishes.

use futures::StreamExt;
use http_body_util::{BodyStream, StreamBody};
use tonic::body::Body;

use crate::quota::Unfinished;

/// A byte of flags, and four of length.
const GRPC_HEADER_BYTES: usize = 5;

/// A gRPC body is a stream of messages, each of which is let go once it is whole. Any other is kept
/// until it ends. After a refusal the rest passes uncounted, since it is only read to be discarded.
pub fn metered(body: Body, is_grpc: bool, unfinished: Unfinished) -> Body {
    let (mut unfinished, mut message) = (Some(unfinished), Message::default());
    Body::new(StreamBody::new(BodyStream::new(body).map(move |frame| {
        let frame = frame?;
        if let (Some(data), Some(held)) = (frame.data_ref(), &mut unfinished) {
            if is_grpc {
                message.follow_grpc(data)
            } else {
                message.received += data.len()
            }
            if let Err(problem) = held.set(message.received as u64) {
                unfinished = None;
                return Err(api::to_status(problem));
            }
        }
        Ok(frame)
    })))
}

/// The message that is arriving.
#[derive(Default)]
struct Message {
    /// With its header.
    received: usize,
    /// As far as its header has arrived.
    length: usize,
}

impl Message {
    fn follow_grpc(&mut self, mut data: &[u8]) {
        while let Some(byte) = data.first() {
            let taken = if self.received < GRPC_HEADER_BYTES {
                if self.received > 0 {
                    self.length = self.length << 8 | usize::from(*byte);
                }
                1
            } else {
                data.len().min(GRPC_HEADER_BYTES + self.length - self.received)
            };
            (self.received, data) = (self.received + taken, &data[taken..]);
            if self.received == GRPC_HEADER_BYTES + self.length {
                *self = Self::default();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_last_message_is_unfinished_however_the_stream_is_cut() {
        let frame =
            |length: u32| [&[0][..], &length.to_be_bytes(), &vec![1; length as usize]].concat();
        let stream =
            [frame(0), frame(300), frame(0), frame(7), frame(256)[..100].to_vec()].concat();
        for piece in 1..stream.len() {
            let mut message = Message::default();
            stream.chunks(piece).for_each(|data| message.follow_grpc(data));
            assert_eq!(message.received, 100);
        }
    }
}
