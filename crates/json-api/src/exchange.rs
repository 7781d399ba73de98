//! An exchange as JSON: a call on each line of the request, and an answer on each line of the response.
//!
//! **Invariant:** unless the response ends with an error, each line that is not blank gets one answer, under its number.
//! A line that cannot be read is answered here, and the others go on.
//!
//! Few HTTP clients read while they send, so the request is taken whole. Its lines are parsed only as the node asks for them.

use std::convert::Infallible;

use api::v1::ExchangeResponse;
use api::v1::exchange_response::Answer;
use axum::body::Body;
use bytes::Bytes;
use futures::stream::{self, Stream, StreamExt};
use ledger::{Code, Problem};
use prost::Message;
use prost_reflect::{DynamicMessage, MessageDescriptor, Value};
use tokio::sync::{mpsc, oneshot};

use crate::call::{framed, parse};
use crate::json;
use crate::upload::Upload;

/// Beyond so many unsent answers to unreadable lines, no more lines are read.
const MAX_UNSENT: usize = 64;
/// Such a line counts against no quota, and its answer may be a hundred times as long.
const MAX_LINES: usize = 50_000;

/// The request's end of the node's stream.
pub struct Lines {
    text: oneshot::Sender<(Bytes, Upload)>,
    refusals: mpsc::Receiver<ExchangeResponse>,
}

/// The body for the node's service. It gives nothing until the lines [begin](Lines::begin).
pub fn calls(descriptor: MessageDescriptor) -> (Body, Lines) {
    let ((text, received), (refuse, refusals)) = (oneshot::channel(), mpsc::channel(MAX_UNSENT));
    let lines = stream::once(received).filter_map(async |it| it.ok()).flat_map(numbered_lines);
    let frames = lines.filter_map(move |(number, line)| {
        let (descriptor, refuse) = (descriptor.clone(), refuse.clone());
        async move {
            let call = parse(line, move |it| numbered(json::read(descriptor, it)?, number)).await;
            let answer = match call.and_then(framed) {
                Ok(frame) => return Some(Ok::<_, Infallible>(frame)),
                Err(problem) => Some(Answer::Problem(problem.into())),
            };
            _ = refuse.send(ExchangeResponse { number, answer, shedding: false }).await;
            None
        }
    });
    (Body::from_stream(frames), Lines { text, refusals })
}

/// The text counts against its caller for as long as the `upload` lives.
fn numbered_lines((mut text, upload): (Bytes, Upload)) -> impl Stream<Item = (u64, Bytes)> {
    let lines = std::iter::from_fn(move || {
        let _counted = &upload;
        let end = text.iter().position(|it| *it == b'\n').map_or(text.len(), |it| it + 1);
        (end > 0).then(|| text.split_to(end))
    });
    stream::iter((1..).zip(lines).filter(|(_, line)| !line.trim_ascii().is_empty()))
}

fn numbered(mut call: DynamicMessage, number: u64) -> Result<Vec<u8>, Problem> {
    if call.has_field_by_name("number") || call.has_field_by_name("cancel") {
        let why = "Over HTTP a call has the number of its line, and is given up by hanging up. Leave out `number` and `cancel`";
        return Err(Problem::new(Code::InvalidRequest, why));
    }
    call.set_field_by_name("number", Value::U64(number));
    Ok(call.encode_to_vec())
}

impl Lines {
    /// Call it once the node has accepted the token. It adds the answers to unreadable lines to the node's own.
    pub async fn begin(
        mut self,
        upload: Upload,
        answers: impl Stream<Item = Result<Bytes, Problem>>,
    ) -> Result<impl Stream<Item = Result<Bytes, Problem>>, Problem> {
        let body = upload.receive().await?;
        // UTF-8 is judged line by line, so that one bad byte costs one call.
        let text = match body.starts_with(b"\xff\xfe") || body.starts_with(b"\xfe\xff") {
            true => String::from(input::decode(&body).map_err(json::unreadable)?).into(),
            false => body,
        };
        if text.split_inclusive(|it| *it == b'\n').nth(MAX_LINES).is_some() {
            return Err(Problem::new(Code::TooLarge, "An exchange has at most 50,000 lines"));
        }
        _ = self.text.send((text, upload));
        let refusals = stream::poll_fn(move |context| self.refusals.poll_recv(context));
        let refusals = refusals.map(|it| Ok(it.encode_to_vec().into()));
        Ok(stream::select(answers, refusals))
    }
}
