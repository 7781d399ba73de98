//! Handing in one trade, and again under the same id and expiry until it has an answer.

use std::ops::ControlFlow;
use std::time::{Duration, Instant};

use client::{Order, Wait};
use ledger::{Code, Offset, Problem};
use tokio::time::{sleep, timeout_at};

use super::context::{Context, Delays};
use super::scribe::Note;
use super::told::Told;
use crate::check::{Answer, Request, Said};
use crate::trace::{PartyId, Trade, TradeIndex};

/// How the sending of a trade ended.
#[derive(Debug)]
pub enum Sent {
    Committed,
    /// Aborted, refused, or turned away each time.
    Failed(Problem),
    /// A send may have gone out, and nobody has said what became of it.
    Unknown,
}

/// The sends of one trade, by all of its parties.
#[derive(Clone, Copy)]
pub struct Sending<'a> {
    pub context: &'a Context,
    pub trade: TradeIndex,
    pub expires_at: Offset,
    /// When to stop resending.
    pub until: Instant,
    /// Its settle-by time, if it has one. A call that overload has turned away until then is given up.
    pub deadline: Option<Instant>,
}

/// What one call's tries have come to so far.
#[derive(Default)]
pub struct Tries {
    delays: Delays,
    may_be_out: bool,
}

impl Sending<'_> {
    /// One of the trace's trades that its submitter hands in whole.
    pub async fn whole(self, trade: &Trade) -> Sent {
        let names = &self.context.names;
        let legs = trade.legs.iter().map(|leg| names.leg(leg, 1)).collect();
        let whole = ledger::Trade { key: names.key(trade), legs };
        self.sealed_with(trade.submitter, whole, trade.controls.net_funding).await
    }

    pub async fn sealed(self, submitter: PartyId, trade: ledger::Trade) -> Sent {
        self.sealed_with(submitter, trade, false).await
    }

    /// Seals once, however often it has to send, unless keys are rotated meanwhile.
    async fn sealed_with(
        self,
        submitter: PartyId,
        trade: ledger::Trade,
        net_funding: bool,
    ) -> Sent {
        let client = &self.context.host(submitter).any.client;
        let once = tokio::sync::OnceCell::new();
        let send = || async {
            let sealed = once
                .get_or_try_init(|| client.seal_with(&trade, self.expires_at, net_funding))
                .await?;
            self.context.auditor.iter().for_each(|it| it.sealed(sealed));
            match client.send_sealed(&trade.key.submitter, sealed.clone(), Wait::ForOutcome).await {
                Err(Problem { code: Code::StaleRegistry, .. }) => {
                    // This is rare, so it must not add to the size of every call.
                    Box::pin(async {
                        let order = Order::Sealed(trade.clone());
                        let order = if net_funding { Order::net_funded(order) } else { order };
                        client.send(&order, self.expires_at, Wait::ForOutcome).await
                    })
                    .await
                }
                answer => answer,
            }
        };
        let call = (submitter, Request::Submit, Wait::ForOutcome);
        self.until_answered(call, Tries::default(), send).await
    }

    pub fn can_wait(&self, now: Instant) -> bool {
        self.deadline.is_some_and(|it| it >= now + stream::TIME_TO_SPARE)
    }

    pub async fn until_answered<A: Into<Told>, F>(
        self,
        call @ (party, ..): (PartyId, Request, Wait),
        mut tries: Tries,
        send: impl Fn() -> F,
    ) -> Sent
    where
        F: Future<Output = Result<A, Problem>>,
    {
        loop {
            let turn = self.context.turn(party, self.can_wait(Instant::now()));
            let Ok(turn) = timeout_at(self.until.into(), turn).await else {
                return gave_up(tries.may_be_out, Code::Unavailable.into());
            };
            let began = Instant::now();
            // On the heap, so that a send which waits or sleeps does not hold the room for a call.
            let answer = timeout_at(self.until.into(), Box::pin(send())).await;
            drop(turn);
            let answer = answer.unwrap_or_else(|_| Err(Code::Unavailable.into())).map(A::into);
            match self.hear(call, &mut tries, (began, Instant::now()), answer) {
                ControlFlow::Break(sent) => return sent,
                ControlFlow::Continue(delay) => sleep(delay).await,
            }
        }
    }

    /// Notes the answer to a try, with when that began and ended. Returns the call's end, or else the delay before its next try.
    pub fn hear(
        &self,
        (party, request, wait): (PartyId, Request, Wait),
        tries: &mut Tries,
        span @ (_, now): (Instant, Instant),
        answer: Result<Told, Problem>,
    ) -> ControlFlow<Sent, Duration> {
        let said = note(self.context, self.trade, party, (request, self.expires_at), span, &answer);
        tries.may_be_out |= said != Said::TurnedAway;
        let problem = match answer {
            Ok(told) if told.is_final() => {
                let failure = told.failure.map(|code| Sent::Failed(code.into()));
                return ControlFlow::Break(failure.unwrap_or(Sent::Committed));
            }
            // It has been answered once it was in the log, and the nodes see to the rest.
            Ok(_) if matches!(wait, Wait::No) => return ControlFlow::Break(Sent::Unknown),
            Ok(_) => Code::Unavailable.into(),
            Err(problem) => problem,
        };
        let delay = tries.delays.next(problem.retry_after);
        let deadline = self.deadline.filter(|_| problem.code == Code::Overloaded);
        let until = deadline.map_or(self.until, |it| it.min(self.until));
        if !problem.retryable() || now + delay >= until {
            return ControlFlow::Break(gave_up(tries.may_be_out, problem));
        }
        ControlFlow::Continue(delay)
    }
}

fn gave_up(may_be_out: bool, problem: Problem) -> Sent {
    if may_be_out { Sent::Unknown } else { Sent::Failed(problem) }
}

/// Tells the checker what a call that has just ended said about a trade.
pub fn note(
    context: &Context,
    trade: TradeIndex,
    party: PartyId,
    (request, until): (Request, Offset),
    span: (Instant, Instant),
    answer: &Result<Told, Problem>,
) -> Said {
    if let Err(problem) = answer {
        context.note_error(problem);
    }
    let offset = answer.as_ref().ok().and_then(|told| told.offset);
    let call = context.call_within(&context.host(party).any, span, offset);
    let said = match answer {
        Ok(told) => told.said,
        Err(Problem { code: Code::Unavailable | Code::Internal, .. }) => Said::Lost,
        Err(_) => Said::TurnedAway,
    };
    let until = Some(until.0);
    context.scribe.note(Note::Answer(Answer { trade, party, request, until, call, said }));
    said
}
