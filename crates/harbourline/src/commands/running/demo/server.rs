//! The demo's console, in plain HTTP on the loopback address, so that no browser warns of a
//! certificate. Any page that the user has open can send requests here, hence the two guards.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use axum::extract::{Request, State};
use axum::http::{HeaderMap, StatusCode, header};
use axum::middleware::{Next, from_fn, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use axum::{Json, Router};
use ledger::{Code, Problem};

use super::forward;
use super::powers::{self, Powers};
use crate::failure::Failure;

/// `start.js` takes the place of a participant's, which asks for a token.
const FILES: &[console::File] =
    console::files!["start.js", "consortium.js", "side-by-side.js", "demo.css"];

pub struct Server {
    /// The token is in its fragment, which a browser sends to nobody.
    pub address: String,
    door: Arc<Door>,
}

struct Door {
    /// Hashes compare in constant time.
    token: blake3::Hash,
    is_open: AtomicBool,
}

impl Server {
    /// Serves the pages at once. The powers wait for [`Self::open`].
    pub fn start(port: u16, powers: Arc<Powers>) -> Result<Self, Failure> {
        let listener = shell::listen(&format!("127.0.0.1:{port}"))
            .map_err(|error| Failure::new(error.code, error.message))?;
        let socket = listener.local_addr().map_err(Failure::no_runtime)?;
        let token = hex::encode(rand::random::<[u8; 16]>());
        let door = Arc::new(Door { token: blake3::hash(token.as_bytes()), is_open: false.into() });

        let routes = Router::new()
            .merge(console::routes(FILES))
            .merge(forward::routes(powers.nodes.cluster())?)
            .merge(powers::routes(powers).route_layer(from_fn_with_state(door.clone(), admit)))
            .layer(from_fn(refuse_other_sites));
        tokio::spawn(axum::serve(listener, routes).into_future());
        Ok(Self { address: format!("http://{socket}/#token={token}"), door })
    }

    pub fn open(&self) {
        self.door.is_open.store(true, Ordering::Relaxed);
    }

    /// Or a node could be started again while the others are being stopped.
    pub fn close(&self) {
        self.door.is_open.store(false, Ordering::Relaxed);
    }
}

async fn admit(State(door): State<Arc<Door>>, request: Request, next: Next) -> Response {
    let token = text(request.headers(), header::AUTHORIZATION);
    let token = token.and_then(|value| value.strip_prefix("Bearer "));
    if token.is_none_or(|token| blake3::hash(token.as_bytes()) != door.token) {
        let message = "This is not the running demo's token. Open the address that it printed.";
        let problem = Problem { message: message.to_owned(), ..Code::Unauthenticated.into() };
        return refusal(StatusCode::UNAUTHORIZED, problem);
    }
    if !door.is_open.load(Ordering::Relaxed) {
        let problem = Problem::new(Code::NotReady, "The demo's nodes are starting or stopping");
        return refusal(StatusCode::SERVICE_UNAVAILABLE, problem);
    }
    ([(header::CACHE_CONTROL, "no-store")], next.run(request).await).into_response()
}

/// Another site's page gives itself away by its `Origin`, or by its `Host` if it has pointed its own
/// name at this machine. Any port will do, since the user may have forwarded it.
async fn refuse_other_sites(request: Request, next: Next) -> Response {
    let host = text(request.headers(), header::HOST).unwrap_or_default();
    let name = host.rsplit_once(':').map_or(host, |(name, _port)| name);
    let origin = request.headers().get(header::ORIGIN);
    if !["127.0.0.1", "localhost", "[::1]"].contains(&name)
        || origin.is_some_and(|origin| *origin != format!("http://{host}"))
    {
        let message = "The demo answers only its own pages. Open the address that it printed.";
        let problem = Problem { message: message.to_owned(), ..Code::PermissionDenied.into() };
        return refusal(StatusCode::FORBIDDEN, problem);
    }
    next.run(request).await
}

fn text(headers: &HeaderMap, name: header::HeaderName) -> Option<&str> {
    headers.get(name)?.to_str().ok()
}

pub fn refusal(status: StatusCode, failure: impl Into<Failure>) -> Response {
    (status, Json(failure.into().json())).into_response()
}
