//! One HTTP request as a gRPC call, and its answer or its stream of answers as JSON.

use std::convert::Infallible;
use std::time::Duration;

use axum::body::Body;
use axum::extract::Request;
use axum::http::header::{ACCEPT, CONTENT_TYPE};
use axum::http::{HeaderName, Method, Uri};
use axum::response::{IntoResponse, Response};
use bytes::{Buf, BufMut, Bytes};
use futures::stream::{self, Stream, StreamExt, TryStreamExt};
use http_body_util::{BodyExt, BodyStream};
use ledger::{Code, Problem};
use prost::Message;
use prost_reflect::MessageDescriptor;
use tokio::sync::{Mutex, Semaphore};
use tonic::Status;
use tower::{Service, ServiceExt};

use crate::route::Route;
use crate::transcode::Lists;
use crate::upload::Upload;
use crate::{JSON, JSON_LINES, exchange, json, problem, transcode};

/// Unless this header says otherwise, nginx holds a quiet stream back until it has filled a buffer.
const PROXY_BUFFERING: HeaderName = HeaderName::from_static("x-accel-buffering");

/// A client that accepts just this gets [`Lists::Columns`].
const JSON_COLUMNS: &str = "application/vnd.harbourline.columns+json";

/// A stream that fails this soon, and before its first line, fails with an HTTP status.
const FIRST_LINE_WAIT: Duration = Duration::from_secs(1);

/// gRPC puts a flag and a length before each message.
const FRAME_HEADER_BYTES: usize = 5;

/// A larger message is converted on another thread, lest it hold up the node's other calls.
const SMALL_BYTES: usize = 16 << 10;

/// Large requests are parsed one at a time, since each can take several times its size in memory.
static PARSING: Mutex<()> = Mutex::const_new(());

/// The same goes for large answers, of which a few are converted at once.
static WRITING: Semaphore = Semaphore::const_new(4);

pub async fn forward<S>(
    ledger: S,
    route: &'static Route,
    mut request: Request<Upload>,
) -> Result<Response, Problem>
where
    S: Service<Request, Error = Infallible, Response: IntoResponse>,
{
    let mut call = Request::post(route.grpc_path()).header(CONTENT_TYPE, "application/grpc");
    if let Some(ticket) = request.headers().get(api::TICKET_HEADER) {
        call = call.header(api::TICKET_HEADER, ticket);
    }
    let wants_columns = request.headers().get(ACCEPT).is_some_and(|it| it == JSON_COLUMNS);
    let (lists, content_type) =
        if wants_columns { (Lists::Columns, JSON_COLUMNS) } else { (Lists::Rows, JSON) };
    // They say who is calling.
    let extensions = std::mem::take(request.extensions_mut());
    let upload = request.body().clone();
    // Either way, nothing is read before the token is checked.
    let (body, exchange) = if route.call.is_client_streaming() {
        check_has_no_query(request.uri())?;
        let (body, lines) = exchange::calls(route.call.input());
        (body, Some(lines))
    } else {
        let frame = async move { frame(route, request).await.map_err(api::to_status) };
        (Body::from_stream(stream::once(frame)), None)
    };
    let mut call = call.body(body).expect("its parts are valid");
    *call.extensions_mut() = extensions;
    let Ok(response) = ledger.oneshot(call).await;
    let (head, body) = response.into_response().into_parts();
    if let Some(status) = Status::from_header_map(&head.headers) {
        return Err(explain(status));
    }

    if !route.call.is_server_streaming() {
        let line = line(route.call.output(), sole_answer(body).await?, lists).await?;
        return Ok(([(CONTENT_TYPE, content_type)], line).into_response());
    }
    let answers = match exchange {
        Some(lines) => lines.begin(upload, answers(body)).await?.boxed(),
        None => answers(body).boxed(),
    };
    // Nothing is fetched until the line before has been taken, so a slow reader costs no memory.
    let lines = answers.and_then(move |it| line(route.call.output(), it, lists));
    let mut lines = Box::pin(lines.peekable());
    if let Ok(Some(Err(problem))) =
        tokio::time::timeout(FIRST_LINE_WAIT, lines.as_mut().peek()).await
    {
        return Err(problem.clone());
    }
    let lines = stream::unfold(Some(lines), async |lines| {
        let mut lines = lines?;
        Some(match lines.next().await? {
            Ok(line) => (Ok::<_, Infallible>(line), Some(lines)),
            Err(problem) => (Ok([problem::to_json(problem), b"\n".into()].concat()), None),
        })
    });
    let headers = [(CONTENT_TYPE, JSON_LINES), (PROXY_BUFFERING, "no")];
    Ok((headers, Body::from_stream(lines)).into_response())
}

async fn frame(route: &Route, request: Request<Upload>) -> Result<Vec<u8>, Problem> {
    let (descriptor, (head, body)) = (route.call.input(), request.into_parts());
    if head.method == Method::GET {
        let query = head.uri.query().unwrap_or_default();
        return framed(json::read_query(descriptor, query)?.encode_to_vec());
    }
    check_has_no_query(&head.uri)?;
    let encode = |body: &[u8]| Ok(json::read(descriptor, body)?.encode_to_vec());
    framed(parse(body.receive().await?, encode).await?)
}

fn check_has_no_query(uri: &Uri) -> Result<(), Problem> {
    let what = "A POST has its fields in the body, and none in the query";
    uri.query().map_or(Ok(()), |_| Err(Problem::new(Code::InvalidRequest, what)))
}

pub async fn parse(
    text: Bytes,
    encode: impl FnOnce(&[u8]) -> Result<Vec<u8>, Problem> + Send + 'static,
) -> Result<Vec<u8>, Problem> {
    let turn = if text.len() > SMALL_BYTES { Some(PARSING.lock().await) } else { None };
    convert(text, move |text| {
        let _until_it_is_done = turn;
        encode(text)
    })
    .await
}

/// A message as gRPC frames it: a byte that says it is not compressed, its length, and itself.
pub fn framed(message: Vec<u8>) -> Result<Vec<u8>, Problem> {
    let mut frame = vec![0];
    frame.put_u32(message.len().try_into().map_err(|_| api::request_too_large())?);
    frame.extend(message);
    Ok(frame)
}

/// Takes the message out of its frame without a copy, which for a large one would hold up other calls.
async fn sole_answer(body: Body) -> Result<Bytes, Problem> {
    let whole = body.collect().await.map_err(|it| explain(Status::from_error(it.into_inner())))?;
    let status = whole.trailers().and_then(Status::from_header_map);
    if let Some(failure) = status.filter(|it| it.code() != tonic::Code::Ok) {
        return Err(explain(failure));
    }
    take_message(&mut whole.to_bytes())
}

async fn line(
    descriptor: MessageDescriptor,
    answer: Bytes,
    lists: Lists,
) -> Result<Vec<u8>, Problem> {
    let turn = if answer.len() > SMALL_BYTES { Some(WRITING.acquire().await) } else { None };
    convert(answer, move |encoded| {
        let _until_it_is_done = turn;
        let mut line = transcode::to_json(&descriptor, encoded, lists).ok_or(Code::Internal)?;
        line.push(b'\n');
        // A slow reader is charged for its length, and not for its capacity.
        line.shrink_to_fit();
        Ok(line)
    })
    .await
}

async fn convert(
    input: Bytes,
    conversion: impl FnOnce(&[u8]) -> Result<Vec<u8>, Problem> + Send + 'static,
) -> Result<Vec<u8>, Problem> {
    if input.len() <= SMALL_BYTES {
        return conversion(&input);
    }
    let converting = tokio::task::spawn_blocking(move || conversion(&input));
    converting.await.map_err(|_| Problem::new(Code::Unavailable, "The node is stopping"))?
}

fn explain(status: Status) -> Problem {
    api::to_problem(&api::explain_status(status)).unwrap_or_else(|| Code::Internal.into())
}

/// Each piece of the body is of whole messages, so no buffer is needed.
fn answers(body: Body) -> impl Stream<Item = Result<Bytes, Problem>> {
    let pieces = BodyStream::new(body).map(|piece| {
        let piece = piece.map_err(|it| explain(Status::from_error(it.into_inner())))?;
        let end = piece.trailers_ref().and_then(Status::from_header_map);
        if let Some(failure) = end.filter(|it| it.code() != tonic::Code::Ok) {
            return Err(explain(failure));
        }
        let mut piece = piece.into_data().unwrap_or_default();
        Ok(stream::iter(std::iter::from_fn(move || {
            (!piece.is_empty()).then(|| take_message(&mut piece))
        })))
    });
    pieces.try_flatten()
}

fn take_message(frames: &mut Bytes) -> Result<Bytes, Problem> {
    let whole = std::mem::take(frames);
    let (header, rest) = whole.split_at_checked(FRAME_HEADER_BYTES).ok_or(Code::Internal)?;
    let length = (&header[1..]).get_u32() as usize;
    let (message, rest) = rest.split_at_checked(length).ok_or(Code::Internal)?;
    *frames = whole.slice_ref(rest);
    Ok(whole.slice_ref(message))
}
