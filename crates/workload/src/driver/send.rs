//! Handing in one trade, and again under the same id and expiry until it has an answer.

use std::time::Instant;

use client::{Order, Wait};
use futures::future::{OptionFuture, join, join_all};
use ledger::{Code, Controls, Coordination, Instruction, Offset, Problem, Term};
use tokio::time::{sleep, sleep_until, timeout_at};

use super::context::{Context, Delays};
use super::play::TRADE_LIFETIME;
use super::scribe::Note;
use super::told::Told;
use crate::check::{Answer, Request, Said};
use crate::trace::{Leg, PartyId, Priority, Trade, TradeIndex};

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
    /// When the submitter makes its calls, if that is after the other sides.
    pub submit_at: Option<Instant>,
}

impl Sending<'_> {
    /// One of the trace's trades. No node is handed a leg that does not concern it.
    ///
    /// It makes only this process's calls, and returns `None` if the submitter's is not among them.
    pub async fn traded(self, trade: &Trade) -> Option<Sent> {
        let names = &self.context.names;
        let legs = |wanted: &dyn Fn(&Leg) -> bool| {
            trade.legs.iter().filter(|leg| wanted(leg)).map(|leg| names.leg(leg, 1)).collect()
        };
        if !trade.blind {
            let whole = ledger::Trade { key: names.key(trade), legs: legs(&|_| true) };
            return Some(
                self.sealed_with(trade.submitter, whole, trade.controls.net_funding).await,
            );
        }

        let (sides, client) = (trade.sides(), |party| &self.context.host(party).any.client);
        let term = trade
            .settle_by_ms
            .map_or(Term::Once(self.expires_at), |_| Term::SettleBy(self.expires_at));
        let controls = Controls {
            settle_from: trade.settle_from(self.expires_at.0).map(Offset),
            priority: match trade.controls.priority {
                Some(Priority::High) => ledger::Priority::High,
                Some(Priority::Normal) => ledger::Priority::Normal,
                None => ledger::Priority::Unspecified,
                Some(Priority::Low) => ledger::Priority::Low,
            },
            net_funding: trade.controls.net_funding,
            netting: trade.controls.netting,
            ..Controls::default()
        };
        let take_part = async |side: PartyId, request: Request, wait: Wait| {
            if let Some(moment) = self.submit_at.filter(|_| side == trade.submitter) {
                sleep_until(moment.into()).await;
            }
            let client = client(side);
            if trade.controls.offers {
                let offer = names.offer(trade, side, self.expires_at, controls);
                self.until_answered(side, request, wait, || client.make_offer(&offer, wait)).await
            } else if request == Request::Instruct {
                let legs = legs(&|leg| leg.from == side || leg.to == side);
                // Legs that do not all pass through the submitter may fall into groups, which only `sides` ties.
                let is_star =
                    trade.legs.iter().all(|leg| [leg.from, leg.to].contains(&trade.submitter));
                let sides = (!is_star).then(|| sides.iter().map(|&it| names.party(it)).collect());
                let instruction =
                    Instruction { party: names.party(side), key: names.key(trade), legs, sides };
                let send = || client.instruct_with(&instruction, term, controls, wait);
                self.until_answered(side, request, wait, send).await
            } else {
                let sides = sides.iter().map(|&side| names.party(side)).collect();
                let coordination = Coordination { key: names.key(trade), sides };
                let send = || client.coordinate_with(&coordination, term, controls.netting, wait);
                self.until_answered(side, request, wait, send).await
            }
        };
        let instruct = async |&side: &PartyId| {
            // Otherwise the coordinator would give the reason, and it knows only that time ran out.
            if let Sent::Failed(Problem { code, .. }) =
                take_part(side, Request::Instruct, Wait::No).await
                && matches!(code, Code::Overloaded | Code::OverloadedUntilDeadline)
                && term.retries()
            {
                self.context.note_reason(self.trade, code);
            }
        };
        // The receiver's offer also coordinates.
        let instructs = |&&side: &&PartyId| {
            self.context.acts_for(side) && !(trade.controls.offers && side == trade.submitter)
        };
        let instructions = join_all(sides.iter().filter(instructs).map(instruct));
        // No call stays open for a distant deadline. The streams show a commit, and the close asks after the rest.
        let is_distant = |it: f64| it - trade.at_ms > TRADE_LIFETIME.as_secs_f64() * 1e3;
        let wait =
            if trade.settle_by_ms.is_some_and(is_distant) { Wait::No } else { Wait::ForOutcome };
        let coordination = || take_part(trade.submitter, Request::Submit, wait);
        let coordination = self.context.acts_for(trade.submitter).then(coordination);
        join(instructions, OptionFuture::from(coordination)).await.1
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
        self.until_answered(submitter, Request::Submit, Wait::ForOutcome, send).await
    }

    async fn until_answered<A: Into<Told>, F>(
        self,
        party: PartyId,
        request: Request,
        wait: Wait,
        send: impl Fn() -> F,
    ) -> Sent
    where
        F: Future<Output = Result<A, Problem>>,
    {
        let (mut delays, mut may_be_out) = (Delays::default(), false);
        loop {
            let can_wait =
                self.deadline.is_some_and(|it| it >= Instant::now() + stream::TIME_TO_SPARE);
            let Ok(turn) = timeout_at(self.until.into(), self.context.turn(party, can_wait)).await
            else {
                return gave_up(may_be_out, Code::Unavailable.into());
            };
            let began = Instant::now();
            // On the heap, so that a send which waits or sleeps does not hold the room for a call.
            let answer = timeout_at(self.until.into(), Box::pin(send())).await;
            drop(turn);
            let answer = answer.unwrap_or_else(|_| Err(Code::Unavailable.into())).map(A::into);
            may_be_out |=
                note(self.context, self.trade, party, (request, self.expires_at), began, &answer)
                    != Said::TurnedAway;
            let problem = match answer {
                Ok(told) if told.is_final() => {
                    return told.failure.map_or(Sent::Committed, |code| Sent::Failed(code.into()));
                }
                // It has been answered once it was in the log, and the nodes see to the rest.
                Ok(_) if matches!(wait, Wait::No) => return Sent::Unknown,
                Ok(_) => Code::Unavailable.into(),
                Err(problem) => problem,
            };
            let delay = delays.next(problem.retry_after);
            let deadline = self.deadline.filter(|_| problem.code == Code::Overloaded);
            let until = deadline.map_or(self.until, |it| it.min(self.until));
            if !problem.retryable() || Instant::now() + delay >= until {
                return gave_up(may_be_out, problem);
            }
            sleep(delay).await;
        }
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
    began: Instant,
    answer: &Result<Told, Problem>,
) -> Said {
    if let Err(problem) = answer {
        context.note_error(problem);
    }
    let offset = answer.as_ref().ok().and_then(|told| told.offset);
    let call = context.call(&context.host(party).any, began, offset);
    let said = match answer {
        Ok(told) => told.said,
        Err(Problem { code: Code::Unavailable | Code::Internal, .. }) => Said::Lost,
        Err(_) => Said::TurnedAway,
    };
    let until = Some(until.0);
    context.scribe.note(Note::Answer(Answer { trade, party, request, until, call, said }));
    said
}
