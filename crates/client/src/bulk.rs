//! Many calls at once, under one timer.
//!
//! A call of its own costs a timer, a task's wake-up and several allocations, which is more than its bytes do. Calls that
//! go together share those. Only their first try is shared: one that needs another goes on just as a call of its own would.

use std::pin::Pin;
use std::sync::Arc;

use api::v1::exchange_request::Call;
use api::v1::exchange_response::Answer;
use bytes::BytesMut;
use futures::future::BoxFuture;
use futures::stream::{self, FuturesUnordered};
use futures::{Stream, StreamExt};
use ledger::{
    Controls, Coordination, Instruction, Offer, OfferStatus, Offset, Problem, Term, TradeKey,
    TradeStatus,
};
use tokio::time::{Sleep, sleep_until};

use crate::client::{Miss, Try, USUAL_CALL_BYTES, is_behind};
use crate::doubt::Doubt;
use crate::exchange::{Encoded, Lane, MAX_TOGETHER, Placed, Sent};
use crate::replica::Connection;
use crate::{Client, Wait, offers, problems, trades};

/// A call for [`Client::send_all`].
#[derive(Clone, Debug)]
pub struct Prepared {
    call: Call,
    subject: Subject,
}

/// What an error must name. An offer's needs nothing.
type Subject = Option<(TradeKey, Term)>;

/// The answer to a [`Prepared`] call.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Standing {
    Trade(TradeStatus),
    Offer(Box<OfferStatus>),
}

/// With the call's place in the list.
pub type Answered = (usize, Result<Standing, Problem>);

impl Prepared {
    /// As [`Client::instruct_with`].
    pub fn instruction(
        instruction: &Instruction,
        term: Term,
        controls: Controls,
        wait: Wait,
    ) -> Result<Self, Problem> {
        controls.check(term)?;
        let call = trades::instruct_call(instruction, term, controls, wait)?;
        Ok(Self { call, subject: Some((instruction.key.clone(), term)) })
    }

    /// As [`Client::coordinate_under`]. Put it just after the coordinator's own instruction.
    pub fn coordination(
        coordination: &Coordination,
        term: Term,
        controls: Controls,
        wait: Wait,
    ) -> Self {
        let call = trades::coordinate_call(coordination, term, controls, wait);
        Self { call, subject: Some((coordination.key.clone(), term)) }
    }

    /// As [`Client::make_offer`].
    pub fn offer(offer: &Offer, wait: Wait) -> Self {
        Self { call: offers::make_offer_call(offer, wait), subject: None }
    }
}

impl Client {
    /// Makes all of these calls, for much less than each would cost alone. Each gets the one answer that it would have
    /// got alone, as soon as that comes, and all that have come are given together. The timeout counts from now.
    ///
    /// Nothing is sent until the stream is polled, and dropping it gives up the calls that have no answer yet.
    pub fn send_all(
        &self,
        calls: impl IntoIterator<Item = Prepared>,
    ) -> Pin<Box<dyn Stream<Item = Vec<Answered>> + Send + '_>> {
        let calls = calls.into_iter();
        let count = calls.size_hint().0.min(MAX_TOGETHER);
        let mut buffer = BytesMut::with_capacity(count * USUAL_CALL_BYTES);
        let (mut groups, mut refused) = (Vec::<Group>::new(), Vec::new());
        for (place, Prepared { call, subject }) in calls.enumerate() {
            let call = match self.encode(call, &mut buffer) {
                Ok(call) => call,
                Err(problem) => {
                    refused.push((place, Err(problem)));
                    continue;
                }
            };
            let way = (call.lane, self.slot_of(&call));
            let open = groups.iter().rposition(|it| (it.lane, it.first.slot) == way);
            let open =
                open.filter(|it| groups[*it].members.len() < MAX_TOGETHER).unwrap_or_else(|| {
                    groups.push(Group::new(self, way));
                    groups.len() - 1
                });
            groups[open].members.push(Some(Member { place, call, subject }));
        }
        let answers = |group| stream::unfold(Box::new(group), Group::next);
        if let ([_], []) = (&groups[..], &refused[..]) {
            return Box::pin(answers(groups.remove(0)));
        }
        let refused = stream::iter(Some(refused).filter(|it| !it.is_empty()));
        Box::pin(refused.chain(stream::select_all(groups.into_iter().map(answers).map(Box::pin))))
    }

    fn conclude(
        &self,
        Member { place, subject, .. }: Member,
        answer: Result<Answer, Problem>,
        doubt: &Doubt,
    ) -> Answered {
        let standing = match (answer, subject) {
            (Ok(Answer::Status(status)), Some(_)) => self.status(status).map(Standing::Trade),
            (Ok(Answer::Offer(offer)), None) => {
                self.accept_offer(Ok(*offer), doubt).map(|it| Standing::Offer(it.into()))
            }
            (Ok(_), _) => Err(problems::unreachable("its answer is of another kind")),
            (Err(last), Some((key, term))) => Err(doubt.explain_order(last, &key, term)),
            (Err(last), None) => Err(offers::explain(last, doubt)),
        };
        (place, standing)
    }
}

struct Member {
    place: usize,
    call: Encoded,
    subject: Subject,
}

/// Calls that take one stream.
struct Group<'a> {
    client: &'a Client,
    lane: Lane,
    first: Try,
    floor: Offset,
    /// Each is taken once its first try is over.
    members: Vec<Option<Member>>,
    stage: Stage,
    retries: FuturesUnordered<BoxFuture<'a, Answered>>,
}

enum Stage {
    Unsent,
    Sent(Sent, Arc<Connection>, Pin<Box<Sleep>>),
    Over,
}

impl<'a> Group<'a> {
    fn new(client: &'a Client, (lane, slot): (Lane, usize)) -> Self {
        let (first, floor) = (client.first_try(slot), client.highest_offset());
        let (members, retries) = Default::default();
        Self { client, lane, first, floor, members, stage: Stage::Unsent, retries }
    }

    async fn next(mut self: Box<Self>) -> Option<(Vec<Answered>, Box<Self>)> {
        let mut answers = Vec::new();
        while answers.is_empty() {
            match &mut self.stage {
                Stage::Unsent => self.send(&mut answers).await,
                Stage::Sent(sent, connection, timer) => tokio::select! {
                    biased;
                    arrived = sent.next() => {
                        let connection = connection.clone();
                        if sent.is_over() {
                            self.stage = Stage::Over;
                        }
                        answers.extend(arrived.into_iter().filter_map(|it| self.hear(it, &connection)));
                    }
                    Some(answer) = self.retries.next() => answers.push(answer),
                    () = timer => self.time_out(&mut answers),
                },
                Stage::Over => answers.push(self.retries.next().await?),
            }
        }
        Some((answers, self))
    }

    async fn send(&mut self, answers: &mut Vec<Answered>) {
        let (client, lane, Try { turn, slot, deadline, .. }) =
            (self.client, self.lane, &self.first);
        let calls = self.members.iter().map(Member::call_of);
        let sending = async {
            let connection = client.replica_in(*turn).connection(*slot).await?;
            let exchange = connection.exchange(lane, || client.authorized(()));
            Ok::<_, Problem>((exchange.send(calls).await, connection))
        };
        let mut timer = Box::pin(sleep_until((*deadline).into()));
        let sent = tokio::select! {
            biased;
            sent = sending => Some(sent),
            () = &mut timer => None,
        };
        match sent {
            Some(Ok((sent, connection))) => self.stage = Stage::Sent(sent, connection, timer),
            Some(Err(problem)) => {
                self.stage = Stage::Over;
                for member in std::mem::take(&mut self.members).into_iter().flatten() {
                    self.retry(member, Some(Miss::CannotServe(problem.clone())), Doubt::default());
                }
            }
            None => self.time_out(answers),
        }
    }

    /// `None` if that call is tried again.
    fn hear(&mut self, (place, answer): Placed, connection: &Arc<Connection>) -> Option<Answered> {
        let (member, doubt) = (self.members[place].take()?, Doubt::default());
        let client = self.client;
        match answer.map_err(|it| client.note_miss(it, (self.first.turn, connection), &doubt)) {
            Ok(answer) if is_behind(&answer, self.floor) => self.retry(member, None, doubt),
            Ok(answer) => return Some(client.conclude(member, Ok(answer), &doubt)),
            Err(Miss::Final(last)) => return Some(client.conclude(member, Err(last), &doubt)),
            Err(miss) => self.retry(member, Some(miss), doubt),
        }
        None
    }

    /// Without a `miss`, its answer was behind.
    fn retry(&mut self, member: Member, miss: Option<Miss>, doubt: Doubt) {
        let (client, floor, first) = (self.client, self.floor, Try { miss, ..self.first });
        self.retries.push(Box::pin(async move {
            let answer = async {
                let next = match first.miss {
                    Some(_) => first,
                    None => client.try_after_catching_up(&member.call, &doubt).await?,
                };
                client.hand_in_from(next, floor, &member.call, &doubt).await
            };
            let answer = answer.await;
            client.conclude(member, answer, &doubt)
        }));
    }

    fn time_out(&mut self, answers: &mut Vec<Answered>) {
        self.stage = Stage::Over;
        for member in std::mem::take(&mut self.members).into_iter().flatten() {
            let doubt = Doubt::default();
            let problem = self.client.time_out(self.first.turn, &doubt);
            answers.push(self.client.conclude(member, Err(problem), &doubt));
        }
    }
}

impl Member {
    fn call_of(member: &Option<Self>) -> &Encoded {
        &member.as_ref().expect("none has been tried").call
    }
}
