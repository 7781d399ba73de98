//! Read barriers that calls share, one at a time, so that no number of calls can flood the log.
//!
//! **Invariant: a call gets a barrier that is sent after it asked, and waits for no other call.** All who share one
//! are woken together. If they left one by one, each hold of a crowd would take a revision and wake all the others.

use std::sync::Arc;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use ledger::{Code, Problem};
use parking_lot::Mutex;

pub type Passing = Shared<BoxFuture<'static, Result<(), Problem>>>;

#[derive(Default)]
pub struct Barriers {
    pub ordinary: Arc<SharedBarriers>,
    /// For the calls that hold or cancel.
    pub urgent: Arc<SharedBarriers>,
    /// For the reads whose ordinary barrier is held up.
    pub hurried: Arc<SharedBarriers>,
}

#[derive(Default)]
pub struct SharedBarriers {
    /// The one that has yet to be sent.
    next: Mutex<Option<Passing>>,
    /// Held by the one that is on its way.
    turn: tokio::sync::Mutex<()>,
}

impl SharedBarriers {
    /// Joins the next barrier. If there is none yet, `pass` becomes it, and outlives its callers.
    pub fn join(
        self: &Arc<Self>,
        pass: impl Future<Output = Result<(), Problem>> + Send + 'static,
    ) -> Passing {
        let begin = || {
            let barriers = self.clone();
            let passing = tokio::spawn(async move {
                let _turn = barriers.turn.lock().await;
                barriers.next.lock().take();
                pass.await
            });
            passing.map(|passed| passed.map_err(|_| stopping())?).boxed().shared()
        };
        self.next.lock().get_or_insert_with(begin).clone()
    }
}

pub fn stopping() -> Problem {
    Problem::new(Code::Unavailable, "The node is stopping")
}

#[cfg(test)]
mod tests {
    use std::future::ready;

    use tokio::sync::oneshot;

    use super::*;

    #[tokio::test]
    async fn a_call_shares_the_next_barrier_and_waits_for_no_call_ahead_of_it() {
        let barriers = Arc::<SharedBarriers>::default();
        let ((send, sent), (pass, passed)) = (oneshot::channel(), oneshot::channel());
        let first = barriers.join(async move {
            send.send(()).unwrap();
            passed.await.unwrap()
        });
        sent.await.unwrap();
        let mut ahead = barriers.join(ready(Err(stopping())));
        let behind = barriers.join(ready(Ok(())));
        tokio::task::yield_now().await;
        assert_eq!((&mut ahead).now_or_never(), None);
        pass.send(Ok(())).unwrap();
        assert_eq!(first.await, Ok(()));
        assert_eq!(behind.await, Err(stopping()));
        assert_eq!(ahead.now_or_never(), Some(Err(stopping())));
    }
}
