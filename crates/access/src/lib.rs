//! Who is calling a participant.
//!
//! A bearer token is the node's own ([`api::token`]), or comes from the bank's identity provider.
//! Either way it becomes the same [`Claims`], and the rest of the node cannot tell the difference.
//! A token's header chooses only which of the two checks it meets: each has its own keys and its own
//! pinned algorithms, and they have none in common.

mod config;
mod connection;
mod keys;
mod metered;
mod provider;
mod quota;
mod revoked;
mod source;
mod unsent;

use std::convert::Infallible;
use std::future::{Ready, ready};
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use api::token::{Claims, TokenKey};
use api::v1::ledger_server::SERVICE_NAME;
use futures::future::{BoxFuture, Either};
use jsonwebtoken::Algorithm;
use ledger::{Code, Problem};
use shell::Visit;
use tonic::body::Body;
use tonic::codegen::http::header::AUTHORIZATION;
use tonic::codegen::http::{HeaderMap, Request, Response};
use tonic::server::NamedService;
use tonic::transport::server::TlsConnectInfo;
use tower::{Service, ServiceExt};

pub use crate::config::ProviderConfig;
pub use crate::keys::KeySet;
use crate::metered::metered;
pub use crate::provider::Provider;
pub use crate::quota::{Account, Accounts, TokenQuota};
pub use crate::revoked::{REVOKED_TOKENS_FILE, follow_revocations};
pub use crate::unsent::Unsent;

/// About what a request, and each of its headers, can make the node hold if its answer is never read.
const REQUEST_BYTES: usize = 32 << 10;
const HEADER_BYTES: usize = 256;
/// A stream of reflection keeps up to this many copies of the API's definition, which no body shows.
const REFLECTION_COPIES: usize = 4;
/// About what it takes of the thread to check a token's signature, and to refuse the call.
const REQUEST_WORK: Duration = Duration::from_micros(300);

/// Looks at the token of every request to a port, and refuses none: that is for a [`Guard`].
///
/// It tells the port's [reception](shell::Reception) which connections are a stranger's. To each
/// request it adds the caller's [`Account`], against which it meters the body, and counts the answer
/// as [`Unsent`]. Without a token, that is the last caller that had one on that connection, since that
/// is what keeps the reception from counting it.
#[derive(Clone)]
pub struct Identify<S> {
    service: S,
    issuers: Arc<Issuers>,
    accounts: Arc<Accounts>,
}

/// Lets a call through to a gRPC service only with a good token, and adds its `Arc<Claims>`.
///
/// It does so before the body is read, or a stranger could have the node hold 4 MiB for each call.
#[derive(Clone)]
pub struct Guard<S> {
    service: S,
    refused: fn(Problem) -> Problem,
}

pub struct Issuers {
    pub own: TokenKey,
    pub provider: Option<Arc<Provider>>,
}

/// What [`Identify`] leaves in a request for the [`Guard`].
type Identified = Result<Arc<Claims>, Problem>;

impl<S> Identify<S> {
    pub fn new(service: S, issuers: Arc<Issuers>, accounts: Arc<Accounts>) -> Self {
        Self { service, issuers, accounts }
    }
}

impl<S> Guard<S> {
    /// Each refusal passes through `refused`, to be counted.
    pub fn new(service: S, refused: fn(Problem) -> Problem) -> Self {
        Self { service, refused }
    }
}

impl Issuers {
    async fn authenticate(&self, headers: &HeaderMap) -> Identified {
        let header = headers.get(AUTHORIZATION).and_then(|value| value.to_str().ok());
        let token = match header.and_then(|header| header.split_once(' ')) {
            Some((scheme, token)) if scheme.eq_ignore_ascii_case("bearer") => token,
            _ => return Err(rejected("The call has no bearer token")),
        };
        if let Some(provider) = &self.provider
            && let Ok(header) = jsonwebtoken::decode_header(token)
            && header.alg != Algorithm::HS256
        {
            let claims =
                self.own.revocations().watch(token, provider.verify(token, &header).await?);
            return claims.check_live().map(|()| Arc::new(claims));
        }
        self.own.verify(token)
    }
}

impl<S> Service<Request<Body>> for Identify<S>
where
    S: Service<Request<Body>, Response = Response<Body>, Future: Send> + Clone + Send + 'static,
{
    type Response = S::Response;
    type Error = S::Error;
    type Future = BoxFuture<'static, Result<S::Response, S::Error>>;

    fn poll_ready(&mut self, _: &mut Context<'_>) -> Poll<Result<(), S::Error>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, mut request: Request<Body>) -> Self::Future {
        let Self { service, issuers, accounts } = self.clone();
        Box::pin(async move {
            let connection = request.extensions().get::<TlsConnectInfo<Arc<Visit>>>();
            let visit = connection.expect("it came through the port's reception").get_ref().clone();
            let is_reflection = request.uri().path().starts_with("/grpc.reflection.");
            let copies = if is_reflection { REFLECTION_COPIES } else { 0 };
            let hidden_bytes = copies * api::v1::FILE_DESCRIPTOR_SET.len();
            // These two count only while the connection is a stranger's.
            let _ =
                visit.charge(REQUEST_BYTES + HEADER_BYTES * request.headers().len() + hidden_bytes);
            let identified = match visit.take_turn(REQUEST_WORK).await {
                Ok(()) => issuers.authenticate(request.headers()).await,
                Err(_) => Err(Problem::new(Code::Unavailable, "The connection is being closed")),
            };
            request.headers_mut().remove(AUTHORIZATION);
            let (account, token_use) = match &identified {
                Ok(claims) => connection::caller(&visit, &accounts, claims),
                Err(_) => connection::stranger(&visit),
            };
            let is_grpc = is_grpc(&request);
            let mut request = metered(request, is_grpc, &account);
            request.extensions_mut().insert(account.clone());
            let unsent = Unsent::of_call(account, token_use, !is_grpc);
            if is_reflection {
                unsent.hold(hidden_bytes, &visit);
            }
            request.extensions_mut().insert(unsent.clone());
            request.extensions_mut().insert(identified);
            Ok(unsent.count(service.oneshot(request).await?, visit))
        })
    }
}

impl<S, B> Service<Request<B>> for Guard<S>
where
    S: Service<Request<B>, Response = Response<Body>, Error = Infallible>,
{
    type Response = Response<Body>;
    type Error = Infallible;
    type Future = Either<S::Future, Ready<Result<Response<Body>, Infallible>>>;

    fn poll_ready(&mut self, context: &mut Context<'_>) -> Poll<Result<(), Infallible>> {
        self.service.poll_ready(context)
    }

    fn call(&mut self, mut request: Request<B>) -> Self::Future {
        let identified = request.extensions_mut().remove::<Identified>();
        match identified.expect("every request has been identified") {
            Ok(claims) => {
                request.extensions_mut().insert(claims);
                Either::Left(self.service.call(request))
            }
            Err(problem) => {
                Either::Right(ready(Ok(api::to_status((self.refused)(problem)).into_http())))
            }
        }
    }
}

impl<S: NamedService> NamedService for Guard<S> {
    const NAME: &'static str = S::NAME;
}

/// By its path, which decides how its body is read, whatever its headers say.
fn is_grpc<B>(request: &Request<B>) -> bool {
    request.uri().path().strip_prefix('/').is_some_and(|it| it.starts_with(SERVICE_NAME))
}

fn rejected(why: &str) -> Problem {
    Problem::new(Code::Unauthenticated, why)
}
