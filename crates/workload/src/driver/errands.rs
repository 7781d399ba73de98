//! The calls of instructed trades. Those that fall due together go to each node as one list.
//!
//! Each side's call is independent of the others'. One whose first answer is not its last goes on alone.

use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::{Duration, Instant};

use client::{Client, Prepared, Wait};
use futures::StreamExt;
use ledger::{Code, Controls, Coordination, Instruction, Offset, Problem, Term};
use rustc_hash::FxHashMap;
use tokio::time::{sleep, sleep_until, timeout_at};

use super::context::Context;
use super::play::{OpenSend, TRADE_LIFETIME};
use super::send::{Sending, Sent, Tries};
use super::told::Told;
use crate::check::Request;
use crate::trace::{ParticipantId, PartyId, Priority, Trade};

/// One party's call about one trade.
struct Errand {
    send: Arc<OpenSend>,
    party: PartyId,
    request: Request,
}

/// The errands of each list have one node, one kind of [turn](Context::turn), and one millisecond if they are to be made later.
#[derive(Default)]
pub struct Lists(FxHashMap<(ParticipantId, bool, Option<u64>), Vec<Errand>>);

impl Lists {
    /// Only this process's calls. No node is handed a leg that does not concern it.
    pub fn add(&mut self, send: OpenSend, now: Instant) {
        let send = Arc::new(send);
        let (context, trade) = (send.context(), &send.due.trade);
        let sides = trade.instructing_sides().map(|it| (it, Request::Instruct));
        for (party, request) in sides.chain([(trade.submitter, Request::Submit)]) {
            if context.acts_for(party) {
                let late_ms = trade.controls.submit_at_ms.filter(|_| party == trade.submitter);
                let host = context.trace.world[party].participant;
                let list = (host, send.sending().can_wait(now), late_ms.map(|it| it.ceil() as u64));
                self.0.entry(list).or_default().push(Errand { send: send.clone(), party, request });
            }
        }
    }

    pub fn spawn(self) {
        for ((_, can_wait, late_ms), errands) in self.0 {
            tokio::spawn(async move {
                if let Some(ms) = late_ms {
                    let start = errands[0].send.start.moment;
                    Box::pin(sleep_until((start + Duration::from_millis(ms)).into())).await;
                }
                run_together(errands, can_wait).await;
            });
        }
    }
}

async fn run_together(errands: Vec<Errand>, can_wait: bool) {
    let (first, party) = (errands[0].send.clone(), errands[0].party);
    let (context, until) =
        (first.context(), errands.iter().map(|it| it.send.sending().until).min());
    let (Some(mut turns), Some(until)) = (context.turns_now(party, can_wait, errands.len()), until)
    else {
        return errands.into_iter().for_each(|it| it.go_on_alone(Tries::default(), Duration::ZERO));
    };
    let began = Instant::now();
    let (mut calls, mut open) =
        (Vec::with_capacity(errands.len()), Vec::with_capacity(errands.len()));
    for errand in errands {
        match errand.call() {
            Ok(call) => {
                calls.push(call);
                open.push(Some(errand));
            }
            Err(problem) => errand.hear_first((began, began), Err(problem)),
        }
    }
    let mut answers = context.host(party).any.client.send_all(calls);
    let all_answered = async {
        while let Some(arrived) = answers.next().await {
            let ended = Instant::now();
            turns.iter_mut().for_each(|it| drop(it.split(arrived.len())));
            for (place, answer) in arrived {
                let errand = open[place].take().expect("a call has one answer");
                errand.hear_first((began, ended), answer.map(Told::from));
            }
        }
    };
    let _ = timeout_at(until.into(), all_answered).await;
    drop(answers);
    for errand in open.into_iter().flatten() {
        errand.hear_first((began, Instant::now()), Err(Code::Unavailable.into()));
    }
}

impl Errand {
    /// No call stays open for a distant deadline. The streams show a commit, and the close asks after the rest.
    fn wait(&self) -> Wait {
        let trade = &self.send.due.trade;
        let is_distant = |it: f64| it - trade.at_ms > TRADE_LIFETIME.as_secs_f64() * 1e3;
        let waits = self.request == Request::Submit && !trade.settle_by_ms.is_some_and(is_distant);
        if waits { Wait::ForOutcome } else { Wait::No }
    }

    fn call(&self) -> Result<Prepared, Problem> {
        let (Context { names, .. }, trade) = (self.send.context(), &self.send.due.trade);
        let (party, end, wait) = (self.party, self.send.sending().expires_at, self.wait());
        let term = trade.settle_by_ms.map_or(Term::Once(end), |_| Term::SettleBy(end));
        let controls = controls_of(trade, end);
        if trade.controls.offers {
            return Ok(Prepared::offer(&names.offer(trade, party, end, controls), wait));
        }
        let (key, sides) =
            (names.key(trade), || trade.sides().into_iter().map(|it| names.party(it)));
        if self.request == Request::Submit {
            let controls = Controls { netting: controls.netting, ..Controls::default() };
            let coordination = Coordination { key, sides: sides().collect() };
            return Ok(Prepared::coordination(&coordination, term, controls, wait));
        }
        let legs = trade.legs.iter().filter(|leg| leg.from == party || leg.to == party);
        // Legs that do not all pass through the submitter may fall into groups, which only `sides` ties.
        let is_star = trade.legs.iter().all(|leg| [leg.from, leg.to].contains(&trade.submitter));
        let instruction = Instruction {
            party: names.party(party),
            key,
            legs: legs.map(|leg| names.leg(leg, 1)).collect(),
            sides: (!is_star).then(|| sides().collect()),
        };
        Prepared::instruction(&instruction, term, controls, wait)
    }

    fn hear_first(self, span: (Instant, Instant), answer: Result<Told, Problem>) {
        let (sending, mut tries) = (self.send.sending(), Tries::default());
        match sending.hear((self.party, self.request, self.wait()), &mut tries, span, answer) {
            ControlFlow::Break(sent) => self.conclude(sent),
            ControlFlow::Continue(delay) => self.go_on_alone(tries, delay),
        }
    }

    fn go_on_alone(self, tries: Tries, delay: Duration) {
        tokio::spawn(async move {
            if !delay.is_zero() {
                sleep(delay).await;
            }
            let sending: Sending = self.send.sending();
            let client = &sending.context.host(self.party).any.client;
            let (call, send) =
                ((self.party, self.request, self.wait()), || self.send_alone(client));
            self.conclude(sending.until_answered(call, tries, send).await);
        });
    }

    async fn send_alone(&self, client: &Client) -> Result<Told, Problem> {
        let answer = client.send_all([self.call()?]).next().await.and_then(|mut it| it.pop());
        answer.expect("a call has an answer").1.map(Told::from)
    }

    fn conclude(&self, sent: Sent) {
        let (context, due) = (self.send.context(), &self.send.due);
        match sent {
            sent if self.request == Request::Submit => self.send.conclude(sent),
            // Otherwise the coordinator would give the reason, and it knows only that time ran out.
            Sent::Failed(Problem {
                code: code @ (Code::Overloaded | Code::OverloadedUntilDeadline),
                ..
            }) if due.trade.settle_by_ms.is_some() => {
                context.note_reason(due.index, code);
            }
            _ => {}
        }
    }
}

fn controls_of(trade: &Trade, settle_by: Offset) -> Controls {
    Controls {
        settle_from: trade.settle_from(settle_by.0).map(Offset),
        priority: match trade.controls.priority {
            Some(Priority::High) => ledger::Priority::High,
            Some(Priority::Normal) => ledger::Priority::Normal,
            None => ledger::Priority::Unspecified,
            Some(Priority::Low) => ledger::Priority::Low,
        },
        net_funding: trade.controls.net_funding,
        netting: trade.controls.netting,
        ..Controls::default()
    }
}
