//! Who is calling a participant.
//!
//! A bearer token is the node's own ([`api::token`]), or comes from the bank's identity provider.
//! Either way it becomes the same [`Claims`], and the rest of the node cannot tell the difference.
//! A token's header chooses only which of the two checks it meets: each has its own keys and its own
//! pinned algorithms, and they have none in common.

mod config;
mod keys;
mod provider;
mod source;

use std::convert::Infallible;
use std::sync::Arc;
use std::task::{Context, Poll};

use api::token::{Claims, TokenKey};
use futures::future::BoxFuture;
use jsonwebtoken::Algorithm;
use ledger::{Code, Problem};
use tonic::body::Body;
use tonic::codegen::http::header::AUTHORIZATION;
use tonic::codegen::http::{HeaderMap, Request, Response};
use tonic::server::NamedService;
use tower::{Service, ServiceExt};

pub use crate::config::ProviderConfig;
pub use crate::provider::Provider;

/// Lets a call through to a gRPC service only with a good token, and adds its `Arc<Claims>`.
///
/// It does so before the body is read, or a stranger could have the node hold 4 MiB for each call.
#[derive(Clone)]
pub struct Guard<S> {
    service: S,
    issuers: Arc<Issuers>,
    refused: fn(Problem) -> Problem,
}

struct Issuers {
    own: TokenKey,
    provider: Option<Arc<Provider>>,
}

impl<S> Guard<S> {
    /// Each refusal passes through `refused`, to be counted.
    pub fn new(
        service: S,
        own: TokenKey,
        provider: Option<Arc<Provider>>,
        refused: fn(Problem) -> Problem,
    ) -> Self {
        Self { service, issuers: Arc::new(Issuers { own, provider }), refused }
    }
}

impl Issuers {
    async fn authenticate(&self, headers: &HeaderMap) -> Result<Arc<Claims>, Problem> {
        let header = headers.get(AUTHORIZATION).and_then(|value| value.to_str().ok());
        let token = match header.and_then(|header| header.split_once(' ')) {
            Some((scheme, token)) if scheme.eq_ignore_ascii_case("bearer") => token,
            _ => return Err(rejected("The call has no bearer token")),
        };
        if let Some(provider) = &self.provider
            && let Ok(header) = jsonwebtoken::decode_header(token)
            && header.alg != Algorithm::HS256
        {
            return provider.verify(token, &header).await.map(Arc::new);
        }
        self.own.verify(token)
    }
}

impl<S, B> Service<Request<B>> for Guard<S>
where
    S: Service<Request<B>, Response = Response<Body>, Error = Infallible> + Clone + Send + 'static,
    S::Future: Send,
    B: Send + 'static,
{
    type Response = Response<Body>;
    type Error = Infallible;
    type Future = BoxFuture<'static, Result<Response<Body>, Infallible>>;

    fn poll_ready(&mut self, _: &mut Context<'_>) -> Poll<Result<(), Infallible>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, mut request: Request<B>) -> Self::Future {
        let Self { service, issuers, refused } = self.clone();
        Box::pin(async move {
            match issuers.authenticate(request.headers()).await {
                Ok(claims) => request.extensions_mut().insert(claims),
                Err(problem) => return Ok(api::to_status(refused(problem)).into_http()),
            };
            service.oneshot(request).await
        })
    }
}

impl<S: NamedService> NamedService for Guard<S> {
    const NAME: &'static str = S::NAME;
}

fn rejected(why: &str) -> Problem {
    Problem::new(Code::Unauthenticated, why)
}
