//! A call's gRPC deadline. Left to itself, the server would answer it with `CANCELLED`, which says
//! that nothing will settle, although what the call has sent may still take effect.

use std::task::{Context, Poll};
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, Either};
use ledger::{Code, Problem};
use tokio::time::timeout;
use tonic::codegen::http::{Request, Response};
use tower::Service;

/// The server's own timer cannot be turned off, so this one must go off first.
const HEAD_START: Duration = Duration::from_millis(2);

#[derive(Clone)]
pub struct Deadlines<S>(pub S);

impl<S, Q, B> Service<Request<Q>> for Deadlines<S>
where
    S: Service<Request<Q>, Response = Response<B>>,
    S::Future: Send + 'static,
    B: Default,
{
    type Response = Response<B>;
    type Error = S::Error;
    type Future = Either<S::Future, BoxFuture<'static, Result<Response<B>, S::Error>>>;

    fn poll_ready(&mut self, context: &mut Context) -> Poll<Result<(), S::Error>> {
        self.0.poll_ready(context)
    }

    fn call(&mut self, request: Request<Q>) -> Self::Future {
        let given = request.headers().get("grpc-timeout").and_then(|it| parse(it.to_str().ok()?));
        let Some(given) = given else { return Either::Left(self.0.call(request)) };
        let answer = timeout(given.saturating_sub(HEAD_START), self.0.call(request));
        Either::Right(answer.map(|it| it.unwrap_or_else(|_| Ok(has_passed()))).boxed())
    }
}

fn has_passed<B: Default>() -> Response<B> {
    api::to_status(Problem::new(Code::Unavailable, "The call's deadline has passed")).into_http()
}

fn parse(text: &str) -> Option<Duration> {
    let (count, unit) = text.split_at_checked(text.len().checked_sub(1)?)?;
    let unit = match unit {
        "H" => Duration::from_secs(3600),
        "M" => Duration::from_secs(60),
        "S" => Duration::from_secs(1),
        "m" => Duration::from_millis(1),
        "u" => Duration::from_micros(1),
        "n" => Duration::from_nanos(1),
        _ => return None,
    };
    unit.checked_mul(count.parse().ok()?)
}

#[cfg(test)]
mod tests {
    use std::convert::Infallible;
    use std::future::pending;

    use super::*;

    #[tokio::test]
    async fn a_call_whose_deadline_passes_is_told_that_its_outcome_is_open() {
        let never = tower::service_fn(|_| pending::<Result<Response<()>, Infallible>>());
        let request = Request::builder().header("grpc-timeout", "5m").body(()).unwrap();
        let answer = Deadlines(never).call(request).await.unwrap();
        let status = tonic::Status::from_header_map(answer.headers()).unwrap();
        assert_eq!(status.code(), tonic::Code::Unavailable);
        assert_eq!(api::to_problem(&status).unwrap().code, Code::Unavailable);
    }
}
