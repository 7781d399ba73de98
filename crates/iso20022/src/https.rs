//! The inbox and the outbox over HTTPS. The node itself judges each caller's token, as it does for its API.

use std::collections::BinaryHeap;
use std::convert::Infallible;
use std::ffi::OsString;
use std::io::{self, ErrorKind};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use axum::body::Body;
use axum::extract::{FromRequestParts, Path, RawPathParams, Request, State};
use axum::http::StatusCode;
use axum::http::header::{AUTHORIZATION, CONTENT_TYPE};
use axum::http::request::Parts;
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Json, Router};
use base::NodeError;
use ledger::{Code, Party, Problem};
use shell::{ApiTls, Visit};
use tokio::sync::watch;

use crate::folder::Folder;
use crate::read::{MAX_MESSAGE_BYTES, Unreadable};
use crate::session::{MAX_BACKLOG, Session};
use crate::state::{Incoming, StatementOrder};
use crate::{GatewayError, blocking};

const NAMES_PER_LISTING: usize = 10_000;
/// Beyond so many tasks that have not been begun, only holds and cancellations are accepted.
const BUSY_BACKLOG: u64 = 16_384;

pub struct Https {
    pub listen: String,
    pub certificate: PathBuf,
    pub key: PathBuf,
}

/// It is `None` until the gateway has first reached its node.
type Sessions = watch::Receiver<Option<Arc<Session>>>;

struct Refusal(Problem);

impl<E: Into<GatewayError>> From<E> for Refusal {
    fn from(error: E) -> Self {
        Self(match error.into() {
            GatewayError::Node(problem) => problem,
            error => Problem::new(Code::Internal, format!("The gateway has failed: {error}")),
        })
    }
}

impl IntoResponse for Refusal {
    fn into_response(self) -> Response {
        json_api::respond(self.0)
    }
}

/// A call whose token may read the path's party, and for any method but GET may act for it.
struct Caller {
    session: Arc<Session>,
    party: Party,
}

impl FromRequestParts<Sessions> for Caller {
    type Rejection = Refusal;

    async fn from_request_parts(parts: &mut Parts, sessions: &Sessions) -> Result<Self, Refusal> {
        Self::check(parts, sessions, false).await
    }
}

impl Caller {
    /// The node counts the check of the token with holds if the call `withholds`.
    async fn check(
        parts: &mut Parts,
        sessions: &Sessions,
        withholds: bool,
    ) -> Result<Self, Refusal> {
        let header =
            parts.headers.get(AUTHORIZATION).and_then(|it| it.to_str().ok()?.split_once(' '));
        let token = header.filter(|it| it.0.eq_ignore_ascii_case("bearer"));
        let (_, token) = token.ok_or(Problem::from(Code::Unauthenticated))?;
        let session = sessions.borrow().clone().ok_or(Problem::from(Code::NotReady))?;
        let checker = &session.token_checker;
        let checker = if withholds { checker.before_change() } else { checker.clone() };
        let access = checker.access_of(token).await?;
        parts.extensions.get::<Arc<Visit>>().inspect(|it| it.showed_credentials());

        let path = RawPathParams::from_request_parts(parts, sessions).await;
        let party: Party = path.iter().flatten().next().unwrap_or_default().1.parse()?;
        let allowed = if parts.method.is_safe() { access.read } else { access.act };
        if !allowed.contains(&party) {
            return Err(Refusal(Code::PermissionDenied.into()));
        }
        if !session.gateway.serves(&party) {
            return Err(Refusal(Problem::new(Code::WrongNode, "This gateway is another party's")));
        }
        Ok(Self { session, party })
    }

    async fn accept(&self, mut message: Incoming) -> Result<Response, Refusal> {
        let most = if message.withholds { MAX_BACKLOG } else { BUSY_BACKLOG };
        if self.session.backlog() >= most {
            let retry_after = Some(Duration::from_secs(1));
            return Err(Refusal(Problem { retry_after, ..Code::Overloaded.into() }));
        }
        let (came_at, may_undo) = (SystemTime::now(), message.may_undo);
        (message.party, message.came_at) = (Some(self.party.clone()), Some(came_at));
        message.is_posted = true;
        // It takes its place before anything waits for the log, or a later hold would get ahead of it.
        let tasks = self.session.state.change(move |tables| tables.accept(message)).await?;
        if may_undo {
            // The message is accepted, and its tasks try again if this fails.
            _ = self.session.time_arrival(tasks, came_at).await;
        }
        Ok(StatusCode::ACCEPTED.into_response())
    }

    async fn in_outbox<T: Send + 'static>(
        self,
        work: impl FnOnce(Folder) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        blocking(move || work(self.session.gateway.outbox(Some(&self.party))?)).await
    }
}

fn check_name(name: &str) -> Result<(), Problem> {
    let is_plain = name.bytes().all(|it| it.is_ascii_alphanumeric() || b".-".contains(&it));
    match is_plain && name.ends_with(".xml") && name.len() < 80 {
        true => Ok(()),
        false => Err(Problem::new(Code::InvalidName, "Give a name that the outbox has listed")),
    }
}

fn xml(status: StatusCode, body: impl Into<Body>) -> Response {
    (status, [(CONTENT_TYPE, "application/xml")], body.into()).into_response()
}

async fn receive(State(sessions): State<Sessions>, call: Request) -> Result<Response, Refusal> {
    let (mut parts, body) = call.into_parts();
    // The node says this only of a token that it has accepted, and the message may be one that passes other work.
    let caller = match Caller::check(&mut parts, &sessions, false).await {
        Err(Refusal(it)) if matches!(it.code, Code::QuotaExceeded | Code::Overloaded) => {
            Err(Refusal(it))
        }
        caller => Ok(caller?),
    };
    let bytes = axum::body::to_bytes(body, MAX_MESSAGE_BYTES).await;
    let why = || format!("The body broke off, or has more than {} KiB", MAX_MESSAGE_BYTES >> 10);
    let bytes = bytes.map_err(|_| Unreadable { id: None, why: why() });
    let message = bytes.and_then(|it| Incoming::of_whole(None, &it));
    let caller = match caller {
        Err(_) if message.as_ref().is_ok_and(|it| it.withholds) => {
            Caller::check(&mut parts, &sessions, true).await?
        }
        caller => caller?,
    };
    match message {
        Ok(message) => caller.accept(message).await,
        Err(why) => {
            let receipt = caller.session.refusal(Some(&caller.party), "NONREF", why).await?;
            Ok(xml(StatusCode::BAD_REQUEST, receipt.to_xml(caller.session.gateway.bic.as_ref())))
        }
    }
}

async fn ask_for_statements(
    caller: Caller,
    Path((_, date)): Path<(String, String)>,
) -> Result<Response, Refusal> {
    let order = StatementOrder { party: caller.party, date, asked_at: None };
    caller.session.state.change(move |tables| tables.order(&order)).await?;
    Ok(StatusCode::ACCEPTED.into_response())
}

/// A listing may miss a file that appears meanwhile, and yet show a later one. A second listing finds it.
fn oldest<N: Iterator<Item = io::Result<OsString>>>(
    mut listing: impl FnMut() -> io::Result<N>,
) -> io::Result<Vec<String>> {
    let mut oldest_through = |last: Option<&String>| {
        let mut names = BinaryHeap::new();
        for name in listing()? {
            let name = name?.into_string().ok().filter(|it| it.ends_with(".xml"));
            names.extend(name.filter(|it| last.is_none_or(|last| it <= last)));
            if names.len() > NAMES_PER_LISTING {
                names.pop();
            }
        }
        Ok(names.into_sorted_vec())
    };
    match oldest_through(None)?.last() {
        Some(last) => oldest_through(Some(last)),
        None => Ok(Vec::new()),
    }
}

async fn list(caller: Caller) -> Result<Response, Refusal> {
    let oldest = caller.in_outbox(|folder| oldest(|| folder.names()));
    Ok(Json(serde_json::json!({ "messages": oldest.await? })).into_response())
}

async fn fetch(
    caller: Caller,
    Path((_, name)): Path<(String, String)>,
) -> Result<Response, Refusal> {
    check_name(&name)?;
    match caller.in_outbox(|it| io::read_to_string(it.file(name)?)).await {
        Err(error) if error.kind() == ErrorKind::NotFound => {
            let problem = Problem::new(Code::InvalidName, "The outbox has no such message");
            Ok((StatusCode::NOT_FOUND, Refusal(problem)).into_response())
        }
        bytes => Ok(xml(StatusCode::OK, bytes?)),
    }
}

async fn acknowledge(
    caller: Caller,
    Path((_, name)): Path<(String, String)>,
) -> Result<StatusCode, Refusal> {
    check_name(&name)?;
    match caller.in_outbox(|it| it.remove(name)).await {
        Err(error) if error.kind() != ErrorKind::NotFound => Err(error.into()),
        _ => Ok(StatusCode::NO_CONTENT),
    }
}

impl Https {
    pub(crate) async fn serve(&self, sessions: Sessions) -> Result<Infallible, GatewayError> {
        let tls = ApiTls::load(&self.certificate, &self.key)?;
        let listener = shell::listen(&self.listen)?;
        tracing::info!(address = %listener.local_addr()?, "the gateway serves HTTPS");
        let routes = Router::new()
            .route("/v1/{party}/inbox", post(receive))
            .route("/v1/{party}/statements/{date}", post(ask_for_statements))
            .route("/v1/{party}/outbox", get(list))
            .route("/v1/{party}/outbox/{name}", get(fetch).delete(acknowledge));
        let mut server = tonic::transport::Server::builder()
            .accept_http1(true)
            .http2_max_header_list_size(api::MAX_HEADER_BYTES);
        let routes = server.add_routes(routes.with_state(sessions).into());
        let ended = routes.serve_with_incoming(tls.connections(listener)).await;
        Err(NodeError::transient("API_FAILED", format!("{ended:?}; restart the gateway")).into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_listing_has_no_file_without_all_that_came_before_it() {
        let mut passes =
            [&["3.xml", "1.xml"][..], &["5.xml", "3.xml", "2.xml", "1.xml"]].into_iter();
        let listed = oldest(|| Ok(passes.next().unwrap().iter().map(|it| Ok(it.into()))));
        assert_eq!(listed.unwrap(), ["1.xml", "2.xml", "3.xml"]);
    }
}
