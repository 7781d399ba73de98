//! The streams of a connection on which trades are handed in.
//!
//! A call of its own costs headers, a token, two buffers and several tasks at each end. On a
//! stream it costs its bytes, and calls that are ready together share one write.

mod linger;
mod throttle;

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use api::v1::exchange_request::{Call, Cancel};
use api::v1::exchange_response::Answer;
use api::v1::ledger_client::LedgerClient;
use api::v1::{ExchangeRequest, ExchangeResponse};
use ledger::{Code, Offset, Problem};
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};
use tonic::transport::Channel;
use tonic::{Request, Status};

use self::linger::{AnswerTime, Lingering};
use self::throttle::Throttle;
use crate::client::Miss;
use crate::problems;

/// As many as a node takes. Further calls wait their turn.
const MAX_CALLS: usize = 32_768;

/// Each lane has a stream of its own, so that no urgent call queues behind a day's instructions.
#[derive(Clone, Copy)]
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
    requests: mpsc::Sender<ExchangeRequest>,
    state: Arc<Mutex<State>>,
    opened_at: Instant,
}

#[derive(Default)]
struct State {
    last_number: u64,
    waiting: HashMap<u64, Waiting>,
    answer_time: Arc<AnswerTime>,
    throttle: Throttle,
    /// Why the stream ended. Once this is set, nobody is waiting.
    end: Option<Miss>,
}

struct Waiting {
    caller: oneshot::Sender<Result<Answer, Miss>>,
    began: Instant,
    mark: Option<u64>,
}

impl Exchange {
    /// `authorized` has the headers for the stream. Calls need not wait for the node to accept it.
    pub fn open(stub: LedgerClient<Channel>, authorized: Request<()>) -> Self {
        // Each call also holds room for its own cancellation.
        let (requests, queue) = mpsc::channel(2 * MAX_CALLS);
        let state = Arc::<Mutex<State>>::default();
        let request = authorized.map(|()| Lingering::new(queue, state.lock().answer_time.clone()));
        let mut listener = Listener { state: state.clone(), end: ended() };
        tokio::spawn(async move {
            listener.end = listen(stub, request, &listener.state).await;
            drop(listener);
        });
        Self { requests, state, opened_at: Instant::now() }
    }

    pub fn has_ended(&self) -> bool {
        self.state.lock().end.is_some()
    }

    /// Dropping the future gives the call up at the node too.
    pub async fn call<A: Answered>(&self, request: &ExchangeRequest) -> Result<A, Miss> {
        let began = Instant::now();
        let sent_us = 1 + (began - self.opened_at).as_micros() as u64;
        let room = self.requests.reserve_many(2).await;
        let (caller, answer) = oneshot::channel();
        let number = {
            let mut state = self.state.lock();
            if let Some(end) = &state.end {
                return Err(end.clone());
            }
            let mark = request.call.as_ref().and_then(|call| state.throttle.mark(call));
            mark.map_or(Ok(()), |mark| state.throttle.check(mark, began)).map_err(Miss::Final)?;
            state.last_number += 1;
            let number = state.last_number;
            state.waiting.insert(number, Waiting { caller, began, mark });
            number
        };
        // Without room the stream is ending, and the answer will say why.
        let mut room = room.into_iter().flatten();
        if let Some(room) = room.next() {
            room.send(ExchangeRequest { number, sent_us, ..request.clone() });
        }
        let _unanswered = Unanswered { state: &self.state, number, room: room.next() };
        A::of(answer.await.map_err(|_| ended())??).ok_or_else(unknown_answer)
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
        for (_, Waiting { caller, .. }) in state.waiting.drain() {
            let _ = caller.send(Err(self.end.clone()));
        }
        state.end = Some(self.end.clone());
    }
}

struct Unanswered<'a> {
    state: &'a Mutex<State>,
    number: u64,
    room: Option<mpsc::Permit<'a, ExchangeRequest>>,
}

impl Drop for Unanswered<'_> {
    fn drop(&mut self) {
        let (number, call) = (self.number, Some(Call::Cancel(Cancel {})));
        let was_waiting = self.state.lock().waiting.remove(&number).is_some();
        if was_waiting && let Some(room) = self.room.take() {
            room.send(ExchangeRequest { number, call, brief: false, ..Default::default() });
        }
    }
}

/// Hands each answer to its caller, and returns why the stream ended.
async fn listen(
    mut stub: LedgerClient<Channel>,
    request: Request<Lingering<ExchangeRequest>>,
    state: &Mutex<State>,
) -> Miss {
    let mut answers = match stub.exchange(request).await {
        Ok(answers) => answers.into_inner(),
        // The node has read none of the calls, so its refusal holds for each.
        Err(status) => return status.into(),
    };
    loop {
        let ExchangeResponse { number, answer, shedding } = match answers.message().await {
            Ok(Some(answer)) => answer,
            Ok(None) => return ended(),
            Err(status) => return broken(&status),
        };
        let answer = match answer {
            Some(Answer::Problem(problem)) => Err(match Problem::from(problem) {
                // A level has every node refuse the same trades, so a twin would say the same.
                problem if shedding && problem.code == Code::Overloaded => Miss::Final(problem),
                problem => problem.into(),
            }),
            answer => answer.ok_or_else(unknown_answer),
        };
        let mut state = state.lock();
        let Some(Waiting { caller, began, mark }) = state.waiting.remove(&number) else { continue };
        match (&answer, mark) {
            (Ok(_), _) => state.answer_time.note(began.elapsed()),
            (Err(Miss::Final(problem)), Some(mark)) if shedding => {
                state.throttle.note(mark, problem, Instant::now());
            }
            _ => {}
        }
        drop(state);
        let _ = caller.send(answer);
    }
}

fn unknown_answer() -> Miss {
    Miss::Broken(problems::unreachable("its answer is of an unknown kind"))
}

fn ended() -> Miss {
    Miss::Broken(problems::unreachable("it ended the stream"))
}

/// Whatever the reason, the calls under way may have taken effect, and must not be told otherwise.
fn broken(status: &Status) -> Miss {
    Miss::Broken(problems::unreachable(problems::cause(status)))
}
