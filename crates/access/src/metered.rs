//! A request's body, metered as it arrives, so that a caller cannot fill the node's memory with
//! requests that it never finishes, or that the node cannot take because their answers are not read.
//!
//! **Invariant:** all that the node holds of a request is counted against its caller. It holds because
//! a task takes each body out of the connection at once, whether or not the call is reading. Bytes
//! that waited in a window of HTTP/2 would be seen by no budget.

use std::collections::VecDeque;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use bytes::{Bytes, BytesMut};
use http_body::{Body as _, Frame};
use http_body_util::BodyExt;
use parking_lot::Mutex;
use tokio::task::AbortHandle;
use tonic::Status;
use tonic::body::Body;
use tonic::codegen::http::Request;

use crate::quota::{Account, Unfinished};

/// A byte of flags, and four of length.
const GRPC_HEADER_BYTES: usize = 5;
/// About what a request takes while its body is open, and each of its headers, apart from their text.
const OPEN_REQUEST_BYTES: usize = 4 << 10;
const HEADER_BYTES: usize = 128;
/// Smaller frames are joined, up to this. All are copied, since a frame keeps the whole buffer that it was read into.
const PIECE_BYTES: usize = 16 << 10;

/// A gRPC body is a stream of messages, whose reader keeps a buffer as large as the largest so far.
/// Any other is kept until it ends.
pub(crate) fn metered(request: Request<Body>, is_grpc: bool, account: &Account) -> Request<Body> {
    if request.body().is_end_stream() {
        return request;
    }
    let Some(unfinished) = account.begin_request() else { return request };
    let headers = request.headers().iter();
    let headers = headers.map(|(name, value)| HEADER_BYTES + name.as_str().len() + value.len());
    let target = request.uri().path_and_query().map_or(0, |it| it.as_str().len());
    let head_bytes = OPEN_REQUEST_BYTES + target + headers.sum::<usize>();
    let (pieces, queued_bytes, message, failure, reader) = Default::default();
    let (is_refused, has_ended) = (false, false);
    let mut inbox = Inbox {
        unfinished,
        is_grpc,
        head_bytes,
        pieces,
        queued_bytes,
        message,
        failure,
        is_refused,
        has_ended,
        reader,
    };
    inbox.count();
    let inbox = Arc::new(Mutex::new(inbox));
    request.map(|body| {
        let receiver = tokio::spawn(receive(body, inbox.clone())).abort_handle();
        Body::new(Metered { inbox, receiver })
    })
}

struct Inbox {
    unfinished: Unfinished,
    is_grpc: bool,
    head_bytes: usize,
    pieces: VecDeque<BytesMut>,
    queued_bytes: usize,
    /// As far as the call has read.
    message: Message,
    /// What the call is told once it has read the pieces.
    failure: Option<Status>,
    is_refused: bool,
    has_ended: bool,
    reader: Option<Waker>,
}

impl Inbox {
    fn count(&mut self) {
        let held = self.head_bytes + self.queued_bytes + self.message.largest;
        if let Err(problem) = self.unfinished.set(held as u64) {
            (self.pieces, self.queued_bytes) = (VecDeque::new(), 0);
            (self.failure, self.is_refused) = (Some(api::to_status(problem)), true);
            // It shrinks or stays, and so cannot fail.
            let _ = self.unfinished.set((self.head_bytes + self.message.largest) as u64);
        }
    }

    fn add(&mut self, data: &[u8]) {
        match self.pieces.back_mut() {
            Some(last) if last.len() + data.len() <= PIECE_BYTES => last.extend_from_slice(data),
            _ => self.pieces.push_back(data.into()),
        }
        self.queued_bytes += data.len();
        self.count();
    }

    fn take(&mut self) -> Option<Bytes> {
        let piece = self.pieces.pop_front()?.freeze();
        self.queued_bytes -= piece.len();
        if self.is_grpc {
            self.message.follow_grpc(&piece);
        } else {
            self.message.largest += piece.len();
        }
        self.count();
        Some(piece)
    }
}

/// After a refusal the rest of a body that is not gRPC is discarded, so that its sender gets to read the answer.
async fn receive(mut body: Body, inbox: Arc<Mutex<Inbox>>) {
    loop {
        let frame = body.frame().await;
        let mut inbox = inbox.lock();
        match frame.map(|frame| frame.map(Frame::into_data)) {
            Some(Ok(Ok(data))) if !inbox.is_refused && !data.is_empty() => inbox.add(&data),
            Some(Ok(_)) => {}
            Some(Err(status)) => {
                inbox.failure.get_or_insert(status);
                inbox.has_ended = true;
            }
            None => inbox.has_ended = true,
        }
        inbox.has_ended |= inbox.is_refused && inbox.is_grpc;
        if let Some(reader) = inbox.reader.take() {
            reader.wake();
        }
        if inbox.has_ended {
            return;
        }
    }
}

struct Metered {
    inbox: Arc<Mutex<Inbox>>,
    receiver: AbortHandle,
}

impl http_body::Body for Metered {
    type Data = Bytes;
    type Error = Status;

    fn poll_frame(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Status>>> {
        let mut inbox = self.inbox.lock();
        let next = inbox.take().map(|piece| Ok(Frame::data(piece)));
        let next = next.or_else(|| inbox.failure.take().map(Err));
        if next.is_none() && !inbox.has_ended {
            inbox.reader = Some(context.waker().clone());
            return Poll::Pending;
        }
        Poll::Ready(next)
    }
}

impl Drop for Metered {
    fn drop(&mut self) {
        self.receiver.abort();
    }
}

/// The message that is arriving.
#[derive(Default)]
struct Message {
    /// With its header.
    received: usize,
    /// As far as its header has arrived.
    length: usize,
    /// The most that has been received of this one or any before it.
    largest: usize,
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
            self.largest = self.largest.max(self.received);
            if self.received == GRPC_HEADER_BYTES + self.length {
                (self.received, self.length) = (0, 0);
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
            assert_eq!((message.received, message.largest), (100, 305));
        }
    }
}
