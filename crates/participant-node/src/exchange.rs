//! Many calls on one stream. Each has the checks and the place that it would have had alone.
//!
//! While answers cannot be sent no call is read, so a client that does not listen costs no more
//! than the places that it holds, and its budget for unsent answers. When the stream breaks, its calls are dropped.

use std::collections::HashMap;
use std::future::ready;
use std::pin::Pin;
use std::time::Duration;

use access::Unsent;
use api::v1::exchange_request::Call;
use api::v1::exchange_response::Answer;
use api::v1::{ExchangeRequest, ExchangeResponse};
use futures::stream::{BoxStream, StreamExt, try_unfold};
use ledger::{Code, Problem};
use prost::Message;
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{Sleep, sleep};
use tonic::{Status, Streaming};

use crate::call_ages::CallAges;
use crate::metrics::refused;
use crate::pairing::Pairing;
use crate::places::Purpose;
use crate::service::{Caller, Service, admit_outcome};

/// Admission control is told the wait of one call of a stream this often.
const TIME_EVERY: Duration = Duration::from_millis(2);

pub type Answers = BoxStream<'static, Result<ExchangeResponse, Status>>;

/// The answers end once no more calls can come and all have been answered, or else with the token.
pub fn serve(service: Service, opener: Caller, requests: Streaming<ExchangeRequest>) -> Answers {
    let expiry = Box::pin(sleep(opener.claims.time_left()));
    let calls = Calls { ages: CallAges::of(&opener.claims), ..Calls::default() };
    let exchange = Exchange { service, opener, requests, expiry, calls, end: None };
    let answers = try_unfold(Box::new(exchange), async |mut exchange| {
        Ok(exchange.next_answer().await?.map(|answer| (answer, exchange)))
    });
    answers.boxed()
}

struct Exchange {
    service: Service,
    opener: Caller,
    requests: Streaming<ExchangeRequest>,
    expiry: Pin<Box<Sleep>>,
    calls: Calls,
    /// Set once no more calls are read.
    end: Option<Result<(), Status>>,
}

impl Exchange {
    async fn next_answer(&mut self) -> Result<Option<ExchangeResponse>, Status> {
        let Self { service, opener, requests, expiry, calls, end } = self;
        loop {
            if matches!(end, Some(Err(_)))
                && let Some((number, _)) = calls.unanswered.extract_if(|_, _| true).next()
            {
                // The stream's own error would say that the call has changed nothing.
                let what = "The stream's token expired while this call was in progress";
                let problem = Problem::new(Code::Unavailable, what);
                return Ok(Some(answer(service, number, Err(problem))));
            }
            if let Some(end) = end.take_if(|_| calls.tasks.is_empty()) {
                return end.map(|()| None);
            }
            let answer = tokio::select! {
                biased;
                () = &mut *expiry => {
                    match opener.claims.check_live() {
                        Ok(()) => expiry.set(sleep(opener.claims.time_left())),
                        Err(expired) => {
                            calls.tasks = JoinSet::new();
                            *end = Some(Err(api::to_status(expired)));
                        }
                    }
                    None
                }
                Some(done) = calls.tasks.join_next(), if !calls.pairing.is_open() => done.ok().map(|(answer, _)| answer).inspect(|answer| {
                    calls.unanswered.remove(&answer.number);
                }),
                request = requests.message(), if end.is_none() => {
                    match request.map_err(api::explain_status)? {
                        Some(request) => calls.start(service, opener, request)?,
                        None => {
                            *end = Some(Ok(()));
                            None
                        }
                    }
                }
                () = ready(()), if calls.pairing.is_open() => {
                    calls.pairing.close();
                    None
                }
            };
            if answer.is_some() {
                calls.pairing.close();
                return Ok(answer);
            }
        }
    }
}

#[derive(Default)]
struct Calls {
    /// An answer is counted by itself until the stream takes it.
    tasks: JoinSet<(ExchangeResponse, Unsent)>,
    unanswered: HashMap<u64, AbortHandle>,
    pairing: Pairing,
    ages: Option<CallAges>,
    time_next_at: Duration,
}

impl Calls {
    /// Returns the answer, if there is one at once. An error ends the stream.
    fn start(
        &mut self,
        service: &Service,
        opener: &Caller,
        request: ExchangeRequest,
    ) -> Result<Option<ExchangeResponse>, Status> {
        let ExchangeRequest { number, brief, sent_us, patient, .. } = request;
        if let Some(Call::Cancel(_)) = request.call {
            self.unanswered.remove(&number).inspect(|task| task.abort());
            return Ok(None);
        }
        if self.unanswered.contains_key(&number) {
            let what = "Two unanswered calls of an exchange have the same number";
            return Err(api::to_status(Problem::new(Code::InvalidRequest, what)));
        }
        let (claims, account) = (opener.claims.clone(), opener.account.clone());
        let unsent = Unsent::new(account.clone());
        let purpose = match &request.call {
            Some(Call::AmendInstruction(it)) => {
                Purpose::of_amendment(it.hold(), it.settle_by, &it.settle_by_date)
            }
            Some(Call::AmendOffer(it)) => {
                Purpose::of_amendment(it.hold(), it.settle_by, &it.settle_by_date)
            }
            Some(Call::CancelInstruction(_) | Call::CancelOffer(_)) => Purpose::Retraction,
            _ => Purpose::Ordinary,
        };
        let caller = service
            .give_place(claims, account, unsent.clone(), purpose, || request.encoded_len())
            .and_then(|mut it| {
                it.ticket = api::parse_ticket(&request.ticket)?.or(opener.ticket);
                Ok(it)
            });
        let mut caller = match caller {
            Ok(caller) => caller,
            Err(problem) => return Ok(Some(answer(service, number, Err(problem)))),
        };
        (caller.is_patient, caller.is_brief) = (patient, brief);
        let half = request.call.as_ref().and_then(|call| self.pairing.half_for(call, patient));
        let (pool, service) = (service.shared.workers.pool_if_busy(), service.clone());
        let now = service.shared.uptime();
        let ages = self.ages.as_mut().filter(|_| sent_us > 0 && now >= self.time_next_at);
        let made_at = ages.map(|ages| {
            self.time_next_at = now + TIME_EVERY;
            ages.made_at(sent_us, now)
        });
        // The future is large, and spawning would otherwise copy it several times.
        let task = Box::pin(async move {
            made_at.inspect(|it| service.shared.note_call(*it));
            let whole = answer(&service, number, service.take(caller, request.call, half).await);
            match admit_outcome(&unsent, &whole) {
                Ok(()) => (whole, unsent),
                Err(problem) => (answer(&service, number, Err(problem)), unsent),
            }
        });
        let task = match pool {
            Some(pool) => self.tasks.spawn_on(task, pool),
            None => self.tasks.spawn(task),
        };
        self.unanswered.insert(number, task);
        Ok(None)
    }
}

fn answer(service: &Service, number: u64, result: Result<Answer, Problem>) -> ExchangeResponse {
    let shedding = result.is_err() && service.shared.is_shedding();
    let answer = result.unwrap_or_else(|problem| Answer::Problem(refused(problem).into()));
    ExchangeResponse { number, answer: Some(answer), shedding }
}
