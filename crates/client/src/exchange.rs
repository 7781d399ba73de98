//! The streams of a connection on which trades are handed in.
//!
//! A call of its own costs headers, a token, two buffers and several tasks at each end. On a
//! stream it costs its bytes, and calls that are ready together share one write.

mod encoded;
mod linger;
mod throttle;

use std::future::poll_fn;
use std::ops::Range;
use std::sync::Arc;
use std::task::{Poll, Waker};
use std::time::{Duration, Instant};

use api::v1::ExchangeResponse;
use api::v1::exchange_request::Call;
use api::v1::exchange_response::Answer;
use futures::{Stream, StreamExt, stream};
use http::uri::PathAndQuery;
use ledger::{Code, Offset, Problem};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tonic::client::Grpc;
use tonic::transport::Channel;
use tonic::{Request, Status};

pub(crate) use self::encoded::Encoded;
use self::encoded::{ExchangeCodec, Numbered};
use self::linger::{AnswerTime, Lingering};
use self::throttle::Throttle;
use crate::client::Miss;
use crate::problems;

/// As many as a node takes. Further calls wait their turn.
const MAX_CALLS: usize = 32_768;
/// So many calls may be sent together. They wait until there is room for all.
pub(crate) const MAX_TOGETHER: usize = 1024;
/// Answers that have arrived together are handed on together, so that each caller wakes once.
const ANSWERS_AT_ONCE: usize = 64;
const PATH: &str = "/harbourline.v1.Ledger/Exchange";

/// Each lane has a stream of its own, so that no urgent call queues behind a day's instructions.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Lane {
    Urgent,
    CanWait,
}

impl Lane {
    /// An instruction with this much time left can wait.
    const TIME_TO_SPARE: Duration = Duration::from_secs(10);

    pub fn of(call: &Call, now: Offset) -> Self {
        let settle_by = match call {
            Call::Instruct(it) if it.settle_by_date.is_empty() => it.settle_by,
            Call::Coordinate(it) if it.settle_by_date.is_empty() => it.settle_by,
            Call::Instruct(_) | Call::Coordinate(_) => u64::MAX,
            _ => 0,
        };
        if Offset(settle_by).since(now) >= Self::TIME_TO_SPARE {
            Self::CanWait
        } else {
            Self::Urgent
        }
    }
}

/// What one kind of call is answered with.
pub(crate) trait Answered: Sized {
    fn of(answer: Answer) -> Option<Self>;

    /// Its offset, unless it is a trade's outcome, which holds for ever.
    fn open_as_of(&self) -> Option<Offset>;
}

impl Answered for Answer {
    fn of(answer: Answer) -> Option<Self> {
        Some(answer)
    }

    fn open_as_of(&self) -> Option<Offset> {
        match self {
            Self::Status(it) => it.open_as_of(),
            Self::Instruction(it) => it.open_as_of(),
            Self::Offer(it) => it.open_as_of(),
            Self::Problem(_) => None,
        }
    }
}

impl Answered for api::v1::TradeStatus {
    fn of(answer: Answer) -> Option<Self> {
        if let Answer::Status(it) = answer { Some(it) } else { None }
    }

    fn open_as_of(&self) -> Option<Offset> {
        use api::v1::Status::{Pending, Unknown};
        matches!(self.status(), Pending | Unknown).then_some(Offset(self.offset))
    }
}

impl Answered for api::v1::InstructionStatus {
    fn of(answer: Answer) -> Option<Self> {
        if let Answer::Instruction(it) = answer { Some(*it) } else { None }
    }

    fn open_as_of(&self) -> Option<Offset> {
        Some(Offset(self.offset))
    }
}

impl Answered for api::v1::Offer {
    fn of(answer: Answer) -> Option<Self> {
        if let Answer::Offer(it) = answer { Some(*it) } else { None }
    }

    fn open_as_of(&self) -> Option<Offset> {
        Some(Offset(self.offset))
    }
}

/// The stream is closed when this is dropped.
pub(crate) struct Exchange {
    /// It is bounded by `room`.
    bursts: mpsc::UnboundedSender<Burst>,
    room: Arc<Semaphore>,
    state: Arc<Mutex<State>>,
    opened_at: Instant,
}

/// Calls that are given up keep their room until the node can be told.
type Burst = (Vec<Numbered>, Option<OwnedSemaphorePermit>);

#[derive(Default)]
struct State {
    next_number: u64,
    waiting: FxHashMap<u64, Waiting>,
    /// By the number of their first call.
    inboxes: FxHashMap<u64, Inbox>,
    answer_time: Arc<AnswerTime>,
    throttle: Throttle,
    /// Why the stream ended. Once this is set, nobody is waiting.
    end: Option<Miss>,
}

struct Waiting {
    inbox: u64,
    mark: Option<u64>,
}

/// Each answer comes with its call's place among those that were sent together.
pub(crate) type Placed = (usize, Result<Answer, Miss>);

struct Inbox {
    began: Instant,
    answers: Vec<Placed>,
    caller: Option<Waker>,
}

impl Exchange {
    /// `authorized` has the headers for the stream. Calls need not wait for the node to accept it.
    pub fn open(channel: Channel, authorized: Request<()>) -> Self {
        let ((bursts, queue), state) = (mpsc::unbounded_channel(), Arc::<Mutex<State>>::default());
        let sends =
            Lingering::new(queue, state.lock().answer_time.clone(), |it: &Burst| it.0.len())
                .flat_map(|(sends, _room): Burst| stream::iter(sends));
        let mut listener = Listener { state: state.clone(), end: ended() };
        tokio::spawn(async move {
            listener.end = listen(channel, authorized.map(|()| sends), &listener.state).await;
            drop(listener);
        });
        Self { bursts, room: Semaphore::new(MAX_CALLS).into(), state, opened_at: Instant::now() }
    }

    pub fn has_ended(&self) -> bool {
        self.state.lock().end.is_some()
    }

    /// Dropping the future gives the call up at the node too.
    pub async fn call<A: Answered>(self: Arc<Self>, call: &Encoded) -> Result<A, Miss> {
        let answer = self.send([call].into_iter()).await.next().await.pop();
        A::of(answer.expect("it has waited for one").1?).ok_or_else(unknown_answer)
    }

    /// Takes at most [`MAX_TOGETHER`].
    pub async fn send(self: Arc<Self>, calls: impl ExactSizeIterator<Item = &Encoded>) -> Sent {
        let (began, count) = (Instant::now(), calls.len());
        let sent_us = 1 + (began - self.opened_at).as_micros() as u64;
        let room = self.room.clone().acquire_many_owned(count as u32).await;
        let (mut sends, mut answers) = (Vec::with_capacity(count), Vec::new());
        let mut state = self.state.lock();
        let numbers = state.next_number + 1..state.next_number + 1 + count as u64;
        state.next_number += count as u64;
        for ((place, call), number) in calls.enumerate().zip(numbers.clone()) {
            let refusal = state
                .end
                .clone()
                .or_else(|| state.throttle.check(call.mark?, began).err().map(Miss::Final));
            if let Some(miss) = refusal {
                answers.push((place, Err(miss)));
                continue;
            }
            state.waiting.insert(number, Waiting { inbox: numbers.start, mark: call.mark });
            sends.push(Numbered { number, sent_us, bytes: Some(call.bytes.clone()) });
        }
        state.inboxes.insert(numbers.start, Inbox { began, answers, caller: None });
        drop(state);
        // If this fails the stream is ending, and the answers will say why.
        let _ = self.bursts.send((sends, None));
        Sent { exchange: self, numbers, room: room.expect("it is never closed") }
    }
}

/// Calls that were sent together. Dropping it gives up those that have no answer yet, at the node too.
pub(crate) struct Sent {
    exchange: Arc<Exchange>,
    numbers: Range<u64>,
    /// For those whose answers have not been taken.
    room: OwnedSemaphorePermit,
}

impl Sent {
    pub fn is_over(&self) -> bool {
        self.room.num_permits() == 0
    }

    /// Waits for an answer, and returns all that have come.
    pub async fn next(&mut self) -> Vec<Placed> {
        let answers = poll_fn(|context| {
            let mut state = self.exchange.state.lock();
            let inbox = state.inboxes.get_mut(&self.numbers.start).expect("it goes with this");
            if inbox.answers.is_empty() {
                inbox.caller = Some(context.waker().clone());
                return Poll::Pending;
            }
            Poll::Ready(std::mem::take(&mut inbox.answers))
        });
        let answers = answers.await;
        self.room.split(answers.len());
        answers
    }
}

impl Drop for Sent {
    fn drop(&mut self) {
        let mut state = self.exchange.state.lock();
        state.inboxes.remove(&self.numbers.start);
        if self.is_over() {
            return;
        }
        let unanswered = self.numbers.clone().filter(|it| state.waiting.remove(it).is_some());
        let cancels =
            Vec::from_iter(unanswered.map(|number| Numbered { number, sent_us: 0, bytes: None }));
        drop(state);
        let room = self.room.split(cancels.len());
        let _ = self.exchange.bursts.send((cancels, room));
    }
}

impl State {
    /// Returns the caller to wake, unless it has been already.
    fn deliver(&mut self, number: u64, inbox: u64, answer: Result<Answer, Miss>) -> Option<Waker> {
        let Inbox { answers, caller, .. } = self.inboxes.get_mut(&inbox)?;
        answers.push(((number - inbox) as usize, answer));
        caller.take()
    }

    fn hear(&mut self, response: ExchangeResponse, now: Instant) -> Option<Waker> {
        let ExchangeResponse { number, answer, shedding } = response;
        let Waiting { inbox, mark } = self.waiting.remove(&number)?;
        let answer = match answer {
            Some(Answer::Problem(problem)) => Err(match Problem::from(problem) {
                // A level has every node refuse the same trades, so a twin would say the same.
                problem if shedding && problem.code == Code::Overloaded => Miss::Final(problem),
                problem => problem.into(),
            }),
            answer => answer.ok_or_else(unknown_answer),
        };
        match (&answer, mark) {
            (Ok(_), _) => self.answer_time.note(now - self.inboxes.get(&inbox)?.began),
            (Err(Miss::Final(problem)), Some(mark)) if shedding => {
                self.throttle.note(mark, problem, now);
            }
            _ => {}
        }
        self.deliver(number, inbox, answer)
    }
}

/// However its task ends, even with its runtime, no caller is left waiting.
struct Listener {
    state: Arc<Mutex<State>>,
    end: Miss,
}

impl Drop for Listener {
    fn drop(&mut self) {
        let mut state = self.state.lock();
        let waiting = std::mem::take(&mut state.waiting).into_iter();
        let callers = Vec::from_iter(
            waiting
                .filter_map(|(number, it)| state.deliver(number, it.inbox, Err(self.end.clone()))),
        );
        state.end = Some(self.end.clone());
        drop(state);
        callers.into_iter().for_each(Waker::wake);
    }
}

/// Hands each answer to its caller, and returns why the stream ended.
async fn listen(
    channel: Channel,
    request: Request<impl Stream<Item = Numbered> + Send + 'static>,
    state: &Mutex<State>,
) -> Miss {
    let mut grpc = Grpc::new(channel).max_decoding_message_size(api::MAX_RESPONSE_BYTES);
    if let Err(error) = grpc.ready().await {
        return Miss::Broken(problems::unreachable(problems::root_cause(&error)));
    }
    let responses = grpc.streaming(request, PathAndQuery::from_static(PATH), ExchangeCodec).await;
    let mut responses = match responses {
        Ok(responses) => responses.into_inner().ready_chunks(ANSWERS_AT_ONCE),
        // The node has read none of the calls, so its refusal holds for each.
        Err(status) => return status.into(),
    };
    let (mut callers, mut end) = (Vec::new(), None);
    while end.is_none()
        && let Some(arrived) = responses.next().await
    {
        let (mut state, now) = (state.lock(), Instant::now());
        for response in arrived {
            match response {
                Ok(response) => callers.extend(state.hear(response, now)),
                Err(status) => end = Some(broken(&status)),
            }
        }
        drop(state);
        callers.drain(..).for_each(Waker::wake);
    }
    end.unwrap_or_else(ended)
}

pub(crate) fn unknown_answer() -> Miss {
    Miss::Broken(problems::unreachable("its answer is of an unknown kind"))
}

fn ended() -> Miss {
    Miss::Broken(problems::unreachable("it ended the stream"))
}

/// Whatever the reason, the calls under way may have taken effect, and must not be told otherwise.
fn broken(status: &Status) -> Miss {
    Miss::Broken(problems::unreachable(problems::cause(status)))
}
