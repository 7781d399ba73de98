//! Memory accounting for answers, so that a caller cannot fill the node with answers that it never reads.
//!
//! **Invariant:** whatever an answer holds is counted against its caller, from when it is made until
//! the connection has written its last byte. It holds because the count is owned by the answer's body
//! and by every piece that the body has handed on. Headers and trailers own a count too.
//!
//! Beyond its budget a caller is refused large answers. Small ones, refusals among them, still go out,
//! but they take memory too. So at a multiple of the budget, a connection that adds more is closed.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use bytes::Bytes;
use http_body::{Frame, SizeHint};
use ledger::Problem;
use parking_lot::Mutex;
use shell::Visit;
use tonic::body::Body;
use tonic::codegen::http::{HeaderMap, HeaderValue, Response};

use crate::connection::{HeldHeaders, TokenUse};
use crate::quota::Account;

/// About what an open response takes, apart from its bytes. No answer up to this size is refused.
const SMALL_BYTES: usize = 4 << 10;
/// An answer is admitted before it becomes JSON, which is about this many times as long.
const JSON_FACTOR: usize = 4;
/// It leaves room for answers that turn out longer than that.
const BUDGETS_UNTIL_CLOSED: u64 = 4;

/// What one answer, or one stream of answers, makes the node hold.
#[derive(Clone)]
pub struct Unsent(Arc<Count>);

struct Count {
    account: Account,
    token_use: Option<Arc<TokenUse>>,
    is_json: bool,
    bytes: Mutex<Sizes>,
}

#[derive(Default)]
struct Sizes {
    /// Handed to the connection, and not yet written.
    queued: usize,
    /// The most that it has held. Buffers do not shrink, so this is what is counted.
    peak: usize,
    /// Admitted, and not yet handed to the connection.
    made: usize,
    /// Only a stream without buffers has this. It is all that it holds once its pieces are written.
    kept: Option<usize>,
}

impl Unsent {
    pub fn new(account: Account) -> Self {
        Self::of_call(account, None, false)
    }

    pub(crate) fn of_call(
        account: Account,
        token_use: Option<Arc<TokenUse>>,
        is_json: bool,
    ) -> Self {
        Self(Arc::new(Count { account, token_use, is_json, bytes: Mutex::default() }))
    }

    /// Counts a message that has just been made, or refuses it and counts nothing.
    pub fn admit(&self, bytes: usize) -> Result<(), Problem> {
        let is_small = bytes <= SMALL_BYTES;
        let bytes = if self.0.is_json { JSON_FACTOR * bytes } else { bytes };
        if !is_small && bytes > self.0.bytes.lock().peak {
            self.0.account.check_unsent(1)?;
        }
        self.0.bytes.lock().made = bytes;
        self.raise_to(bytes);
        Ok(())
    }

    /// As [`Self::admit`], for the state of a stream whose every message frees its memory once it is written.
    pub fn admit_state(&self, bytes: usize) -> Result<(), Problem> {
        self.admit(bytes)?;
        let mut sizes = self.0.bytes.lock();
        sizes.kept = sizes.kept.max(Some(bytes));
        Ok(())
    }

    /// Returns whether it has grown.
    fn raise_to(&self, bytes: usize) -> bool {
        let mut sizes = self.0.bytes.lock();
        let more = bytes.saturating_sub(sizes.peak);
        sizes.peak += more;
        self.0.account.add_unsent(more as u64);
        more > 0
    }

    /// For what can no longer be refused.
    pub(crate) fn hold(&self, bytes: usize, visit: &Visit) {
        let is_far_over = self.0.account.check_unsent(BUDGETS_UNTIL_CLOSED).is_err();
        if self.raise_to(SMALL_BYTES + bytes) && is_far_over {
            visit.dismiss();
        }
    }

    pub(crate) fn count(self, mut response: Response<Body>, visit: Arc<Visit>) -> Response<Body> {
        self.hold(0, &visit);
        self.count_headers(response.headers_mut(), &visit);
        response.map(|body| Body::new(CountedBody { body, unsent: self, visit }))
    }

    /// They can wait in the connection after the body has gone, so one of their values owns a count.
    /// It is another than the body's, since HTTP/2 keeps a few values for as long as the connection.
    fn count_headers(&self, headers: &mut HeaderMap, visit: &Visit) {
        let Some(value) = headers.values_mut().next() else { return };
        let unsent = Self::new(self.0.account.clone());
        unsent.hold(0, visit);
        let _held = self.0.token_use.as_ref().map(HeldHeaders::of);
        let counted =
            Bytes::from_owner(CountedValue { value: value.clone(), _unsent: unsent, _held });
        *value = HeaderValue::from_maybe_shared(counted).expect("it was a header's value");
    }
}

impl Drop for Count {
    fn drop(&mut self) {
        self.account.remove_unsent(self.bytes.get_mut().peak as u64);
    }
}

struct CountedBody {
    body: Body,
    unsent: Unsent,
    visit: Arc<Visit>,
}

impl http_body::Body for CountedBody {
    type Data = Bytes;
    type Error = tonic::Status;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Self::Error>>> {
        let polled = Pin::new(&mut self.body).poll_frame(context);
        polled.map_ok(|mut frame| {
            if let Some(trailers) = frame.trailers_mut() {
                self.unsent.count_headers(trailers, &self.visit);
            }
            frame.map_data(|bytes| self.queue(bytes))
        })
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}

impl CountedBody {
    fn queue(&self, bytes: Bytes) -> Bytes {
        let mut sizes = self.unsent.0.bytes.lock();
        sizes.queued += bytes.len();
        sizes.made = 0;
        let queued = sizes.queued;
        drop(sizes);
        self.unsent.hold(queued, &self.visit);
        // A stranger has no account, and is counted by the reception.
        let _ = self.visit.charge(bytes.len());
        Bytes::from_owner(Piece { bytes, unsent: self.unsent.clone() })
    }
}

struct CountedValue {
    value: HeaderValue,
    _unsent: Unsent,
    _held: Option<HeldHeaders>,
}

impl AsRef<[u8]> for CountedValue {
    fn as_ref(&self) -> &[u8] {
        self.value.as_bytes()
    }
}

/// The connection drops it once it is written.
struct Piece {
    bytes: Bytes,
    unsent: Unsent,
}

impl AsRef<[u8]> for Piece {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Drop for Piece {
    fn drop(&mut self) {
        let mut sizes = self.unsent.0.bytes.lock();
        sizes.queued -= self.bytes.len();
        if let Some(kept) = sizes.kept {
            let freed = sizes.peak.saturating_sub(SMALL_BYTES + kept + sizes.made + sizes.queued);
            sizes.peak -= freed;
            self.unsent.0.account.remove_unsent(freed as u64);
        }
    }
}
