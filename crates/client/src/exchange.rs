//! The one stream of a connection on which trades are handed in.
//!
//! A call of its own costs headers, a token, two buffers and several tasks at each end. On a
//! stream it costs its bytes, and calls that are ready together share one write.

use std::collections::HashMap;
use std::sync::Arc;

use api::v1::exchange_request::{Call, Cancel};
use api::v1::exchange_response::Answer;
use api::v1::ledger_client::LedgerClient;
use api::v1::{ExchangeRequest, ExchangeResponse, TradeStatus};
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};
use tokio_stream::wrappers::ReceiverStream;
use tonic::transport::Channel;
use tonic::{Request, Status};

use crate::client::Miss;
use crate::problems;

/// As many as a node takes. Further calls wait their turn.
const MAX_CALLS: usize = 32_768;

type Answered = Result<TradeStatus, Miss>;

/// The stream is closed when this is dropped.
pub(crate) struct Exchange {
    requests: mpsc::Sender<ExchangeRequest>,
    state: Arc<Mutex<State>>,
}

#[derive(Default)]
struct State {
    last_number: u64,
    waiting: HashMap<u64, oneshot::Sender<Answered>>,
    /// Why the stream ended. Once this is set, nobody is waiting.
    end: Option<Miss>,
}

impl Exchange {
    /// `authorized` has the headers for the stream. Calls need not wait for the node to accept it.
    pub fn open(stub: LedgerClient<Channel>, authorized: Request<()>) -> Self {
        // Each call also holds room for its own cancellation.
        let (requests, queue) = mpsc::channel(2 * MAX_CALLS);
        let request = authorized.map(|()| ReceiverStream::new(queue));
        let state = Arc::<Mutex<State>>::default();
        let mut listener = Listener { state: state.clone(), end: ended() };
        tokio::spawn(async move {
            listener.end = listen(stub, request, &listener.state).await;
            drop(listener);
        });
        Self { requests, state }
    }

    pub fn has_ended(&self) -> bool {
        self.state.lock().end.is_some()
    }

    /// Dropping the future gives the call up at the node too.
    pub async fn call(&self, request: ExchangeRequest) -> Answered {
        let room = self.requests.reserve_many(2).await;
        let (caller, answer) = oneshot::channel();
        let number = {
            let mut state = self.state.lock();
            if let Some(end) = &state.end {
                return Err(end.clone());
            }
            state.last_number += 1;
            let number = state.last_number;
            state.waiting.insert(number, caller);
            number
        };
        // Without room the stream is ending, and the answer will say why.
        let mut room = room.into_iter().flatten();
        if let Some(room) = room.next() {
            room.send(ExchangeRequest { number, ..request });
        }
        let _unanswered = Unanswered { state: &self.state, number, room: room.next() };
        answer.await.unwrap_or_else(|_| Err(ended()))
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
        for (_, caller) in state.waiting.drain() {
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
            room.send(ExchangeRequest { number, call, brief: false });
        }
    }
}

/// Hands each answer to its caller, and returns why the stream ended.
async fn listen(
    mut stub: LedgerClient<Channel>,
    request: Request<ReceiverStream<ExchangeRequest>>,
    state: &Mutex<State>,
) -> Miss {
    let mut answers = match stub.exchange(request).await {
        Ok(answers) => answers.into_inner(),
        // The node has read none of the calls, so its refusal holds for each.
        Err(status) => return status.into(),
    };
    loop {
        let ExchangeResponse { number, answer } = match answers.message().await {
            Ok(Some(answer)) => answer,
            Ok(None) => return ended(),
            Err(status) => return broken(&status),
        };
        let answer = match answer {
            Some(Answer::Status(status)) => Ok(status),
            Some(Answer::Problem(problem)) => Err(ledger::Problem::from(problem).into()),
            None => Err(Miss::Broken(problems::unreachable("its answer is of an unknown kind"))),
        };
        if let Some(caller) = state.lock().waiting.remove(&number) {
            let _ = caller.send(answer);
        }
    }
}

fn ended() -> Miss {
    Miss::Broken(problems::unreachable("it ended the stream"))
}

/// Whatever the reason, the calls under way may have taken effect, and must not be told otherwise.
fn broken(status: &Status) -> Miss {
    Miss::Broken(problems::unreachable(problems::cause(status)))
}
