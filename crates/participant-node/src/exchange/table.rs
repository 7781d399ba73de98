//! The unanswered calls of one exchange.
//!
//! All [orders](Order) that have arrived, been touched or run out of patience are polled in one turn, over one
//! snapshot. They share one timer, one bell and one wait for the [`told`](crate::told) file. Any other call
//! is rare, or has much to open, and gets a task of its own.
//!
//! A coordinator's instruction takes its coordination to the log if the two arrive together. Each is checked and
//! admitted as if it had come alone. The coordination then *rides* until the instruction has been answered, and goes
//! on as a repeat would. So it sends its own notice if it finds that the log lacks it. If the instruction has found it
//! filed, and it waits for the outcome, it is first polled when that comes.

use std::collections::BTreeSet;
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use access::Unsent;
use api::v1::exchange_request::Call;
use api::v1::exchange_response::Answer;
use api::v1::{ExchangeRequest, ExchangeResponse};
use futures::future::{self, BoxFuture, OptionFuture};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use hashbrown::HashMap;
use ledger::{Code, Offset, Problem, TradeKey};
use participant::{Node, PendingCommand, Rider, SubmitCommand};
use prost::Message;
use tokio::task::{self, JoinSet};
use tokio::time::{Sleep, sleep_until};
use tokio_util::sync::CancellationToken;

use super::order::{Order, Running};
use crate::calls::Metered;
use crate::deferred_calls::Admitted;
use crate::metrics::refused;
use crate::places::Purpose;
use crate::service::{Caller, Service, admit_outcome};
use crate::shared::{Shared, View};
use crate::signals::{TopicHash, Watcher};

/// The last call of a read may have been parted from its partner by the end of a packet.
const WAIT_FOR_PARTNER: Duration = Duration::from_millis(2);

pub type Answered = (ExchangeResponse, Unsent);

pub struct Table {
    pub service: Service,
    pub opener: Caller,
    /// For the stream to take.
    pub answers: Vec<Answered>,
    calls: HashMap<Number, Unanswered>,
    serials: u64,
    looks: u64,
    /// Only a client that sends partners together has one waited for.
    has_paired: bool,
    /// It goes on alone at that uptime.
    lone: Option<(Duration, Group)>,
    /// What has been admitted and has yet to begin.
    admitted: Vec<Group>,
    /// The calls to poll in this turn.
    due: Vec<Number>,
    /// When each of the others is to be polled at the latest, by the node's uptime.
    patience: BTreeSet<(Duration, Number)>,
    timer: Option<Pin<Box<Sleep>>>,
    watcher: Watcher,
    waits: FuturesUnordered<BoxFuture<'static, Event>>,
    tasks: JoinSet<(Id, Answered)>,
    /// It opens at the end of the turn, so that no amendment or cancellation overtakes an order that came before it.
    gate: Option<CancellationToken>,
}

/// The client's name for a call.
type Number = u64;
/// A client may use a number again as soon as it has given that call up, so each call has a serial too.
type Id = (Number, u64);
/// An order, and a coordination that is to ride on it. Either may have been given up.
type Group = (Option<Box<Entrant>>, Option<Box<Entrant>>);
/// An order that admission control is holding, which it can be taken out of.
type Held = future::Abortable<BoxFuture<'static, Box<Entrant>>>;

struct Unanswered {
    serial: u64,
    state: State,
}

enum State {
    /// It has a handle only while it is [held](Held).
    Admitting(Option<future::AbortHandle>),
    Begun(Box<Begun>),
    InTask(task::AbortHandle),
}

impl State {
    fn end(self) -> Option<Box<Begun>> {
        match self {
            Self::Admitting(handle) => handle?.abort(),
            Self::InTask(handle) => handle.abort(),
            Self::Begun(begun) => return Some(begun),
        }
        None
    }
}

/// An order that has yet to begin.
struct Entrant {
    id: Id,
    order: Order,
    terms: Terms,
    admitted: Result<Admitted, Problem>,
}

/// Whether an order would ride, and what its partner must share with it: the id and the settle-by time. Each waits
/// for as long as the other is held, so they must be equally patient too.
type PartnerTerms<'a> = (bool, (&'a TradeKey, Offset, bool));

impl Entrant {
    fn as_partner(&self) -> Option<PartnerTerms<'_>> {
        let (rides, key, settle_by) = self.order.as_trade()?.as_partner()?;
        Some((rides, (key, settle_by, self.terms.caller.is_patient)))
    }
}

struct Terms {
    caller: Caller,
    /// See [`Shared::confirm`].
    directory_size: usize,
}

struct Begun {
    command: Running,
    terms: Terms,
    topic: TopicHash,
    /// It has none while it rides.
    poll_by: Option<Duration>,
    /// The number of the last look in which it was polled. Another poll over the same snapshot would find nothing new.
    polled_in: u64,
    rider: Option<Id>,
    _admitted: Admitted,
}

enum Event {
    Admitted(Group),
    Told(Vec<Answered>),
}

impl Table {
    pub fn new(service: Service, opener: Caller) -> Self {
        let (answers, calls, serials, admitted, due, patience, timer, waits, tasks) =
            Default::default();
        let watcher = service.shared.signals.watcher();
        Self {
            service,
            opener,
            answers,
            calls,
            serials,
            looks: 0,
            has_paired: false,
            gate: None,
            lone: None,
            admitted,
            due,
            patience,
            timer,
            watcher,
            waits,
            tasks,
        }
    }

    pub fn uptime(&self) -> Duration {
        self.service.shared.uptime()
    }

    pub fn is_empty(&self) -> bool {
        self.calls.is_empty() && self.waits.is_empty() && self.answers.is_empty()
    }

    /// Takes calls that have arrived together. An error ends the stream.
    pub fn take(&mut self, requests: Vec<ExchangeRequest>) -> Result<(), Problem> {
        if requests.is_empty() {
            return Ok(());
        }
        let directory_size = self.service.shared.directory_size();
        let mut groups = Vec::from_iter(self.lone.take().map(|(_, group)| group));
        let held = groups.len();
        groups.reserve(requests.len());
        for request in requests {
            let number = request.number;
            if let Some(Call::Cancel(_)) = request.call {
                self.give_up(number);
                continue;
            } else if self.calls.contains_key(&number) {
                let what = "Two unanswered calls of an exchange have the same number";
                return Err(Problem::new(Code::InvalidRequest, what));
            }
            self.serials += 1;
            let id = (number, self.serials);
            let mut terms = match self.caller_of(&request) {
                Ok(caller) => Terms { caller, directory_size },
                Err(problem) => {
                    self.refuse(number, problem);
                    continue;
                }
            };
            let state = match Order::parse(&self.service.shared, &mut terms.caller, request.call) {
                Ok(Ok(order)) => {
                    let admitted = Ok(Admitted::default());
                    pair(&mut groups, Entrant { id, order, terms, admitted }.into());
                    State::Admitting(None)
                }
                Ok(Err(problem)) => {
                    self.fail(number, terms, problem);
                    continue;
                }
                Err(call) => State::InTask(self.spawn(id, terms.caller, *call)),
            };
            self.calls.insert(number, Unanswered { serial: id.1, state });
        }
        self.has_paired |= groups.iter().any(|group| matches!(group, (Some(_), Some(_))));
        let may_wait = self.has_paired && held < groups.len() && self.gate.is_none();
        let lone = groups.pop_if(|group| may_wait && seeker(group).is_some());
        self.lone = lone.map(|group| (self.uptime() + WAIT_FOR_PARTNER, group));
        groups.into_iter().for_each(|it| self.admit(it));
        Ok(())
    }

    fn caller_of(&self, request: &ExchangeRequest) -> Result<Caller, Problem> {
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
        let (claims, account) = (self.opener.claims.clone(), self.opener.account.clone());
        let (unsent, bytes) = (Unsent::new(account.clone()), || request.encoded_len());
        let mut caller = self.service.give_place(claims, account, unsent, purpose, bytes)?;
        caller.ticket = api::parse_ticket(&request.ticket)?.or(self.opener.ticket);
        (caller.is_patient, caller.is_brief) = (request.patient, request.brief);
        Ok(caller)
    }

    fn spawn(&mut self, id: Id, caller: Caller, call: Option<Call>) -> task::AbortHandle {
        let (service, unsent) = (self.service.clone(), caller.unsent.clone());
        let is_trade = matches!(call, Some(Call::Submit(_) | Call::SubmitSealed(_)));
        let gate = (!is_trade).then(|| self.gate.get_or_insert_default().clone().cancelled_owned());
        // The future is large, and spawning would otherwise copy it several times.
        self.tasks.spawn(Box::pin(async move {
            OptionFuture::from(gate).await;
            let result = service.take(caller, call).await;
            (id, answer(&service.shared, id.0, result, unsent))
        }))
    }

    fn admit(&mut self, (first, rider): Group) {
        match [first, rider].map(|it| self.try_to_admit(it)) {
            [Ok(first), Ok(rider)] => self.admitted.push((first, rider)),
            both => {
                let [first, rider] = both.map(async |it| match it {
                    Ok(decided) => decided,
                    Err(held) => held.await.ok(),
                });
                self.waits.push(future::join(first, rider).map(Event::Admitted).boxed());
            }
        }
    }

    /// Nearly every order is let in or refused at once.
    fn try_to_admit(&mut self, it: Option<Box<Entrant>>) -> Result<Option<Box<Entrant>>, Held> {
        let Some(mut it) = it.filter(|it| self.has(it.id)) else { return Ok(None) };
        let (number, shared) = (it.id.0, self.service.shared.clone());
        let mut admitting = Box::pin(async move {
            it.admitted = it.order.admit(&shared, &it.terms.caller).await;
            it
        }) as BoxFuture<_>;
        (&mut admitting).now_or_never().map(Some).ok_or_else(|| {
            let (held, handle) = future::abortable(admitting);
            self.calls.entry(number).and_modify(|it| it.state = State::Admitting(Some(handle)));
            held
        })
    }

    /// Leaves only those that have been let in, and have not been given up since.
    fn take_admitted(&mut self) -> Vec<Group> {
        let mut admitted = std::mem::take(&mut self.admitted);
        for place in admitted.iter_mut().flat_map(|(first, rider)| [first, rider]) {
            place.take_if(|it| !self.has(it.id));
            if let Some(refused) = place.take_if(|it| it.admitted.is_err())
                && let Entrant { id, terms, admitted: Err(problem), .. } = *refused
            {
                self.calls.remove(&id.0);
                self.fail(id.0, terms, problem);
            }
        }
        admitted.retain(|it| !matches!(it, (None, None)));
        admitted
    }

    /// Does all that can be done now. Returns whether that has left more to do.
    pub fn go_on(&mut self, context: &mut Context) -> bool {
        let now = self.uptime();
        if let Some((_, group)) = self.lone.take_if(|(until, _)| *until <= now) {
            self.admit(group);
        }
        self.hear(context);
        let admitted = self.take_admitted();
        // It listens first and looks second, so that nothing can happen unnoticed in between.
        let entrants = admitted.iter().flat_map(|(first, rider)| [first, rider]).flatten();
        self.watcher.watch(entrants.map(|it| (it.order.topic(), it.id.0)));
        self.watcher.take_touched(context, &mut self.due);
        self.due.extend(self.patience.range(..=(now, Number::MAX)).map(|it| it.1));
        if !(admitted.is_empty() && self.due.is_empty()) {
            let shared = self.service.shared.clone();
            let done = shared.with_view(|view| self.look(admitted, (&shared, view.ok()), now));
            self.tell(done);
        }
        self.hear(context);
        self.watcher.flush();
        self.gate.take().inspect(|it| it.cancel());
        self.set_timer(context) || !self.admitted.is_empty()
    }

    /// Returns whether it has run out already.
    fn set_timer(&mut self, context: &mut Context) -> bool {
        let lone = self.lone.as_ref().map(|it| it.0);
        let Some(first) = self.patience.first().map(|it| it.0).into_iter().chain(lone).min() else {
            self.timer = None;
            return false;
        };
        let at = self.service.shared.moment(first).into();
        let timer = self.timer.get_or_insert_with(|| Box::pin(sleep_until(at)));
        timer.as_mut().reset(at);
        timer.poll_unpin(context).is_ready()
    }

    fn hear(&mut self, context: &mut Context) {
        while let Poll::Ready(Some(event)) = self.waits.poll_next_unpin(context) {
            match event {
                Event::Admitted(group) => self.admitted.push(group),
                Event::Told(answers) if self.answers.is_empty() => self.answers = answers,
                Event::Told(answers) => self.answers.extend(answers),
            }
        }
        while let Poll::Ready(Some(done)) = self.tasks.poll_join_next(context) {
            if let Some((id, answer)) = done.ok().filter(|(id, _)| self.has(*id)) {
                self.calls.remove(&id.0);
                self.answers.push(answer);
            }
        }
    }

    fn has(&self, (number, serial): Id) -> bool {
        self.calls.get(&number).is_some_and(|it| it.serial == serial)
    }

    /// Returns the calls that have succeeded.
    fn look(&mut self, admitted: Vec<Group>, at: At, now: Duration) -> Vec<Done> {
        self.looks += 1;
        self.due.sort_unstable();
        for (first, coordination) in admitted {
            let coordination = coordination.and_then(|it| self.begin(*it, None, at, now));
            let rider = coordination.and_then(|it| self.offer_ride(it, at));
            let rides = rider.is_some();
            let carrier = first.and_then(|it| self.begin(*it, rider, at, now));
            match carrier.filter(|_| rides).and_then(|it| self.begun(it.0)) {
                Some(carrier) => carrier.rider = coordination,
                None => coordination.into_iter().for_each(|it| self.wake(it.0, now)),
            }
            carrier.into_iter().for_each(|it| self.wake(it.0, now));
        }
        let (mut done, mut next) = (Vec::with_capacity(self.due.len()), 0);
        // A call that ends may add its rider.
        while let Some(&number) = self.due.get(next) {
            done.extend(self.poll(number, at, now));
            next += 1;
        }
        self.due.clear();
        done
    }

    /// Makes its command, which is not polled until it is [woken](Self::wake).
    fn begin(
        &mut self,
        Entrant { id, order, terms, admitted }: Entrant,
        rider: Option<Rider>,
        at: At,
        now: Duration,
    ) -> Option<Id> {
        let (topic, caller) = (self.watcher.hash(&order.topic()), &terms.caller);
        // It may have waited for its partner.
        let admitted = admitted.and_then(|it| caller.claims.check_live().map(|()| it));
        let node = (&Metered::over(at, caller), caller);
        match admitted.and_then(|it| Ok((order.begin(node, rider, now)?, it))) {
            Ok((command, _admitted)) => {
                let (poll_by, rider) = (None, None);
                let begun =
                    Begun { command, terms, topic, poll_by, polled_in: 0, rider, _admitted };
                self.calls.get_mut(&id.0)?.state = State::Begun(begun.into());
                Some(id)
            }
            Err(problem) => {
                self.calls.remove(&id.0);
                self.watcher.unwatch(topic, id.0);
                self.fail(id.0, terms, problem);
                None
            }
        }
    }

    fn offer_ride(&mut self, coordination: Id, at: At) -> Option<Rider> {
        let Begun { command, terms, .. } = self.begun(coordination.0)?;
        // An instruction that takes it along has only its own ticket checked.
        Metered::over(at, &terms.caller).ask(|_| Ok(())).ok()?;
        command.as_trade()?.as_rider()
    }

    fn begun(&mut self, number: Number) -> Option<&mut Begun> {
        if let State::Begun(it) = &mut self.calls.get_mut(&number)?.state { Some(it) } else { None }
    }

    fn wake(&mut self, number: Number, now: Duration) {
        self.begun(number).into_iter().for_each(|it| it.poll_by = Some(now));
        self.due.push(number);
    }

    fn poll(&mut self, number: Number, at: At, now: Duration) -> Option<Done> {
        let look = self.looks;
        let Begun { command, terms: Terms { caller, .. }, poll_by, polled_in, .. } =
            self.begun(number)?;
        let before = poll_by.filter(|_| *polled_in < look)?;
        *polled_in = look;
        let result = match command.poll(&mut Metered::over(at, caller), caller, now) {
            Ok(participant::Poll::Pending(patience)) => {
                *poll_by = Some(now + patience);
                self.patience.remove(&(before, number));
                self.patience.insert((now + patience, number));
                return None;
            }
            Ok(participant::Poll::Ready(answer)) => Ok(answer),
            Err(problem) => Err(problem),
        };
        let terms = self.give_up(number)?;
        match result {
            Ok(answer) => return Some((number, answer, terms.caller)),
            Err(problem) => self.fail(number, terms, problem),
        }
        None
    }

    /// Takes a call out of the table, and returns its terms if it had begun.
    fn give_up(&mut self, number: Number) -> Option<Terms> {
        let mut begun = self.calls.remove(&number)?.state.end()?;
        self.watcher.unwatch(begun.topic, number);
        begun.poll_by.map(|it| self.patience.remove(&(it, number)));
        if let Some((rider, _)) = begun.rider.filter(|it| self.has(*it)) {
            self.release(rider, begun.command.as_trade()?);
        }
        Some(begun.terms)
    }

    /// If a rider has not gone out, its token must have outlasted the wait.
    fn release(&mut self, rider: Number, carrier: &PendingCommand<SubmitCommand>) -> Option<()> {
        let (now, look) = (self.uptime(), self.looks);
        let Begun { command, terms, poll_by, polled_in, .. } = self.begun(rider)?;
        if carrier.has_sent_rider() {
            let patience = command.as_trade()?.was_carried(carrier);
            if !patience.is_zero() {
                // Its carrier has read all that this look has to show.
                (*poll_by, *polled_in) = (Some(now + patience), look);
                self.patience.insert((now + patience, rider));
                return Some(());
            }
        } else if let Err(problem) = terms.caller.claims.check_live() {
            return self.give_up(rider).map(|terms| self.fail(rider, terms, problem));
        }
        self.wake(rider, Duration::ZERO);
        Some(())
    }

    /// For a stream whose token has expired. Its own error would say that these calls have changed nothing.
    pub fn give_all_up(&mut self) {
        let what = "The stream's token expired while this call was in progress";
        for number in self.abandon() {
            self.refuse(number, Problem::new(Code::Unavailable, what));
        }
    }

    fn abandon(&mut self) -> Vec<Number> {
        let numbers = Vec::from_iter(self.calls.keys().copied());
        for &number in &numbers {
            self.begun(number).into_iter().for_each(|it| it.rider = None);
            self.give_up(number);
        }
        numbers
    }

    fn refuse(&mut self, number: Number, problem: Problem) {
        let unsent = Unsent::new(self.opener.account.clone());
        self.answers.push(answer(&self.service.shared, number, Err(problem), unsent));
    }

    fn fail(&mut self, number: Number, Terms { caller, directory_size }: Terms, problem: Problem) {
        let shared = self.service.shared.clone();
        self.waits.push(Box::pin(async move {
            let problem = shared.confirm(problem, directory_size, &caller).await;
            let told = shared.tell(Err(problem)).await;
            Event::Told(vec![answer(&shared, number, told, caller.unsent.clone())])
        }));
    }

    fn tell(&mut self, done: Vec<Done>) {
        if done.is_empty() {
            return;
        }
        let shared = self.service.shared.clone();
        self.waits.push(Box::pin(async move {
            let told = shared.tell(Ok(())).await;
            let each = |(number, it, caller): Done| {
                answer(&shared, number, told.clone().map(|()| it), caller.unsent)
            };
            Event::Told(done.into_iter().map(each).collect())
        }));
    }
}

impl Drop for Table {
    fn drop(&mut self) {
        self.abandon();
        self.watcher.flush();
    }
}

type At<'a> = (&'a Shared, Option<&'a View<'a>>);

type Done = (Number, Answer, Caller);

/// The terms of a group that lacks a partner.
fn seeker(group: &Group) -> Option<PartnerTerms<'_>> {
    match group {
        (Some(it), None) | (None, Some(it)) => it.as_partner(),
        _ => None,
    }
}

/// Adds an order to the group of its partner, or else to a new one.
fn pair(groups: &mut Vec<Group>, new: Box<Entrant>) {
    let Some((rides, own)) = new.as_partner() else { return groups.push((Some(new), None)) };
    let partner = groups.iter_mut().rev().find(|group| seeker(group) == Some((!rides, own)));
    match (partner, rides) {
        (Some(group), true) => group.1 = Some(new),
        (Some(group), false) => group.0 = Some(new),
        (None, true) => groups.push((None, Some(new))),
        (None, false) => groups.push((Some(new), None)),
    }
}

fn answer(
    shared: &Shared,
    number: Number,
    result: Result<Answer, Problem>,
    unsent: Unsent,
) -> Answered {
    let respond = |result: Result<Answer, Problem>| {
        let shedding = result.is_err() && shared.is_shedding();
        let answer = result.unwrap_or_else(|problem| Answer::Problem(refused(problem).into()));
        ExchangeResponse { number, answer: Some(answer), shedding }
    };
    let whole = respond(result);
    (
        admit_outcome(&unsent, &whole).map_or_else(|problem| respond(Err(problem)), |()| whole),
        unsent,
    )
}

#[cfg(test)]
mod tests;
