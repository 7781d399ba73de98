//! Many calls on one stream. Each has the checks and the place that it would have had alone.
//!
//! A task of its own reads the calls, and keeps them in one [table](table). So they go on although their client does
//! not listen. While answers cannot be sent no call is read, so such a client costs no more than the places that
//! it holds, and its budget for unsent answers. When the stream breaks, its calls are dropped.

mod order;
mod table;

use std::future::poll_fn;
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use api::v1::{ExchangeRequest, ExchangeResponse};
use futures::FutureExt;
use futures::stream::{self, BoxStream, StreamExt};
use tokio::sync::mpsc;
use tokio::time::{Sleep, sleep};
use tokio_util::sync::PollSender;
use tokio_util::task::AbortOnDropHandle;
use tonic::{Status, Streaming};

use self::table::{Answered, Table};
use crate::call_ages::CallAges;
use crate::service::{Caller, Service};

/// Admission control is told the wait of one call of a stream this often.
const TIME_EVERY: Duration = Duration::from_millis(2);
/// One turn reads no more calls than this, and then lets the thread's other tasks have theirs.
const CALLS_PER_TURN: usize = 128;
/// An exchange is full if it has left calls unread in every turn for this long.
const FULL_AFTER: Duration = Duration::from_millis(500);
/// It asks this often whether it should run on the API's thread or on a worker.
const PLACE_EVERY: Duration = Duration::from_millis(100);

pub type Answers = BoxStream<'static, Result<ExchangeResponse, Status>>;

/// The answers end once no more calls can come and all have been answered, or else with the token.
pub fn serve(service: Service, opener: Caller, requests: Streaming<ExchangeRequest>) -> Answers {
    let (outlet, mut batches) = mpsc::channel(1);
    let shared = service.shared.clone();
    let mut exchange = Box::new(Exchange {
        expiry: Box::pin(sleep(opener.claims.time_left())),
        ages: CallAges::of(&opener.claims),
        time_next_at: Duration::ZERO,
        behind_since: None,
        table: Table::new(service, opener),
        requests,
        outlet: PollSender::new(outlet),
        end: None,
    });
    let task = AbortOnDropHandle::new(tokio::spawn(async move {
        loop {
            exchange = match shared.workers.run(exchange.go_on()).await {
                Ok(exchange) => exchange,
                Err(end) => return end,
            };
        }
    }));
    // An answer is counted by itself until the stream takes it.
    let answers = stream::poll_fn(move |context| batches.poll_recv(context));
    let answers = answers.flat_map(stream::iter).map(|(answer, _unsent)| Ok(answer));
    answers.chain(task.into_stream().filter_map(async |end| end.ok()?.err().map(Err))).boxed()
}

struct Exchange {
    table: Table,
    requests: Streaming<ExchangeRequest>,
    outlet: PollSender<Vec<Answered>>,
    expiry: Pin<Box<Sleep>>,
    ages: Option<CallAges>,
    time_next_at: Duration,
    /// Since then it has not read all the calls that had arrived.
    behind_since: Option<Duration>,
    /// Set once no more calls are read.
    end: Option<End>,
}

type End = Result<(), Status>;

impl Exchange {
    /// Takes turns until it is time to choose a thread again, or until the stream's end.
    async fn go_on(mut self: Box<Self>) -> Result<Box<Self>, End> {
        let until = self.table.uptime() + PLACE_EVERY;
        loop {
            poll_fn(|context| self.turn(until, context)).await?;
            if until <= self.table.uptime() {
                return Ok(self);
            }
            tokio::task::yield_now().await;
        }
    }

    /// It is pending only if it has nothing more to do, and may stay on this thread.
    fn turn(&mut self, until: Duration, context: &mut Context) -> Poll<Result<(), End>> {
        self.check_token(context);
        let has_more = self.hand_over(context) && self.read(context).map_err(Err)?;
        self.note_backlog(has_more);
        let has_more = self.table.go_on(context) || has_more;
        self.hand_over(context);
        match self.end.take_if(|_| self.table.is_empty()) {
            Some(end) => Poll::Ready(Err(end)),
            None if has_more || until <= self.table.uptime() => Poll::Ready(Ok(())),
            None => Poll::Pending,
        }
    }

    fn check_token(&mut self, context: &mut Context) {
        while !matches!(self.end, Some(Err(_))) && self.expiry.poll_unpin(context).is_ready() {
            let claims = &self.table.opener.claims;
            match claims.check_live() {
                Ok(()) => self.expiry.set(sleep(claims.time_left())),
                Err(expired) => {
                    self.table.give_all_up();
                    self.end = Some(Err(api::to_status(expired)));
                }
            }
        }
    }

    /// Returns whether the stream has taken all answers.
    fn hand_over(&mut self, context: &mut Context) -> bool {
        if !self.table.answers.is_empty() && self.outlet.poll_reserve(context).is_ready() {
            // If the stream has gone, this task is about to be dropped.
            let _ = self.outlet.send_item(std::mem::take(&mut self.table.answers));
        }
        self.table.answers.is_empty()
    }

    /// Returns whether more calls may have arrived. An error ends the stream.
    fn read(&mut self, context: &mut Context) -> Result<bool, Status> {
        let mut batch = Vec::new();
        while self.end.is_none() && batch.len() < CALLS_PER_TURN {
            match self.requests.poll_next_unpin(context) {
                Poll::Ready(Some(request)) => batch.push(request.map_err(api::explain_status)?),
                Poll::Ready(None) => self.end = Some(Ok(())),
                Poll::Pending => break,
            }
        }
        let is_full = batch.len() == CALLS_PER_TURN;
        batch.first().inspect(|it| self.note_age(it.sent_us, is_full));
        self.table.take(batch).map_err(api::to_status)?;
        Ok(is_full)
    }

    fn note_backlog(&mut self, is_behind: bool) {
        let now = self.table.uptime();
        self.behind_since = is_behind.then(|| self.behind_since.unwrap_or(now));
        if self.behind_since.is_some_and(|since| since + FULL_AFTER <= now) {
            self.table.service.shared.workers.note_full_exchange();
        }
    }

    fn note_age(&mut self, sent_us: u64, has_unread: bool) {
        let now = self.table.uptime();
        if let Some(ages) = self.ages.as_mut().filter(|_| sent_us > 0 && now >= self.time_next_at) {
            self.time_next_at = now + TIME_EVERY;
            self.table.service.shared.note_call(ages.made_at(sent_us, now), has_unread);
        }
    }
}
