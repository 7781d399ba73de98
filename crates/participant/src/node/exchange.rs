//! Many calls on one stream. Each has the checks and the place that it would have had alone.
//!
//! While answers cannot be sent no call is read, so a client that does not listen costs no more
//! than the places that it holds. When the stream breaks, its calls are dropped.

use std::collections::HashMap;
use std::pin::pin;

use api::v1::exchange_request::Call;
use api::v1::exchange_response::Answer;
use api::v1::{ExchangeRequest, ExchangeResponse};
use ledger::{Code, Problem, TradeState, TradeStatus};
use prost::Message;
use tokio::sync::mpsc;
use tokio::task::{AbortHandle, JoinSet};
use tonic::{Status, Streaming};

use super::metrics::refused;
use super::service::{Caller, Service};

/// Enough for the answers that one batch of the log brings to go out in one write.
pub const MAX_UNSENT_ANSWERS: usize = 64;

/// Returns once the client has gone, or no more calls can come and all have been answered.
pub async fn serve(
    service: &Service,
    opener: &Caller,
    mut requests: Streaming<ExchangeRequest>,
    answers: &mpsc::Sender<Result<ExchangeResponse, Status>>,
) -> Result<(), Status> {
    let (claims, mut calls) = (&opener.claims, Calls::default());
    let (mut expiry, mut gone) =
        (pin!(tokio::time::sleep(claims.time_left())), pin!(answers.closed()));
    let mut end = None;
    loop {
        if let Some(end) = end.take_if(|_| calls.tasks.is_empty()) {
            return end;
        }
        let answer = tokio::select! {
            biased;
            Some(done) = calls.tasks.join_next() => done.ok().inspect(|answer| {
                calls.unanswered.remove(&answer.number);
            }),
            request = requests.message(), if end.is_none() => {
                match request {
                    Ok(Some(request)) => calls.start(service, opener, request)?,
                    Ok(None) => {
                        end = Some(Ok(()));
                        None
                    }
                    Err(status) => return Err(api::explain_status(status)),
                }
            }
            () = &mut expiry, if end.is_none() => {
                end = Some(claims.check_live().map_err(api::to_status));
                None
            }
            () = &mut gone => return Ok(()),
        };
        if let Some(answer) = answer
            && answers.send(Ok(answer)).await.is_err()
        {
            return Ok(());
        }
    }
}

#[derive(Default)]
struct Calls {
    tasks: JoinSet<ExchangeResponse>,
    unanswered: HashMap<u64, AbortHandle>,
}

impl Calls {
    /// Returns the answer, if there is one at once. An error ends the stream.
    fn start(
        &mut self,
        service: &Service,
        opener: &Caller,
        request: ExchangeRequest,
    ) -> Result<Option<ExchangeResponse>, Status> {
        let ExchangeRequest { number, brief, .. } = request;
        if let Some(Call::Cancel(_)) = request.call {
            self.unanswered.remove(&number).inspect(|task| task.abort());
            return Ok(None);
        }
        if self.unanswered.contains_key(&number) {
            let what = "Two unanswered calls of an exchange have the same number";
            return Err(api::to_status(Problem::new(Code::InvalidRequest, what)));
        }
        let (claims, account) = (opener.claims.clone(), opener.account.clone());
        let caller = match service.give_place(claims, account, || request.encoded_len()) {
            Ok(caller) => caller,
            Err(problem) => return Ok(Some(answer(number, Err(problem), brief))),
        };
        let service = service.clone();
        let task = async move { answer(number, service.take(caller, request.call).await, brief) };
        self.unanswered.insert(number, self.tasks.spawn(task));
        Ok(None)
    }
}

fn answer(number: u64, result: Result<TradeStatus, Problem>, brief: bool) -> ExchangeResponse {
    let answer = match result {
        Ok(mut status) => {
            if brief && let TradeState::Decided(update) = &mut status.state {
                (update.legs, update.consumed, update.created) = Default::default();
            }
            Answer::Status(status.into())
        }
        Err(problem) => Answer::Problem(refused(problem).into()),
    };
    ExchangeResponse { number, answer: Some(answer) }
}
