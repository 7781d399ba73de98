//! The shell of the calls that wait for the log: it supplies the clock, the link and the waiting.

use std::sync::Arc;
use std::time::Duration;

use access::Account;
use api::ReadAt;
use futures::future::{BoxFuture, OptionFuture};
use ledger::{Code, Offset, Problem};
use participant::{
    CallError, Command, LedgerSnapshot, Node, PendingCommand, Poll, ReadBarrier, out_of_touch,
};
use stream::{AdmissionError, Class, DedupKey, MemberId, Submission, Touch, Work};
use tokio::time::{sleep, timeout};

use crate::metrics::count_stop;
use crate::service::Caller;
use crate::shared::{Shared, View, not_ready};
use crate::shared_barriers::{Barriers, Passing, stopping};

/// A read's barrier has this long to pass as new work.
const HURRY_AFTER: Duration = Duration::from_millis(250);
/// The leader answers with a status, and sends several a second.
const LOOK_FOR_ANSWER_EVERY: Duration = Duration::from_millis(10);
const HURRY_FOR: Duration = Duration::from_secs(20);

/// The node as one caller's command sees it. What the command sends counts against that caller's quota.
pub struct Metered<'a> {
    pub shared: &'a Shared,
    /// Without one, each question goes to the latest snapshot.
    view: Option<&'a View<'a>>,
    /// The node's own barriers have none.
    caller: Option<&'a Caller>,
    /// Without this, the command sends its own barriers.
    barrier: Option<SharedBarrier>,
}

#[derive(Default)]
struct SharedBarrier {
    /// The class that the command has asked for.
    wanted: Option<Class>,
    has_passed: bool,
}

impl<'a> Metered<'a> {
    pub fn over((shared, view): (&'a Shared, Option<&'a View<'a>>), caller: &'a Caller) -> Self {
        Self { shared, view, caller: Some(caller), barrier: None }
    }

    /// It does not check the caller's ticket.
    pub fn look<T>(
        &self,
        question: impl FnOnce(&LedgerSnapshot) -> Result<T, CallError>,
    ) -> Result<T, Problem> {
        match self.view {
            Some(view) => view.ask(question),
            None => self.shared.ask(question),
        }
    }
}

impl Node for Metered<'_> {
    fn ask<T>(
        &mut self,
        question: impl FnOnce(&LedgerSnapshot) -> Result<T, CallError>,
    ) -> Result<T, Problem> {
        self.look(|snapshot| {
            self.caller.map_or(Ok(()), |it| snapshot.context().check_ticket(it.ticket))?;
            question(snapshot)
        })
    }

    fn touch(&mut self) -> Touch {
        self.shared.touch()
    }

    fn admit(&mut self, submission: &Submission, work: Work) -> Result<(), AdmissionError> {
        self.shared.admit(submission, work).inspect_err(count_stop)
    }

    fn hears(&mut self, members: &[MemberId]) -> Result<(), AdmissionError> {
        self.shared.hears(members).inspect_err(count_stop)
    }

    fn is_sending(&mut self, tag: DedupKey) -> bool {
        self.shared.is_sending(tag)
    }

    fn shared_barrier(&mut self, class: Class) -> Option<bool> {
        let barrier = self.barrier.as_mut()?;
        barrier.wanted = Some(class);
        Some(barrier.has_passed)
    }

    fn send(&mut self, submission: Submission) -> Result<(), Problem> {
        let bytes = submission.quota_bytes();
        self.shared
            .send(submission)
            .inspect(|()| self.caller.iter().for_each(|it| it.account.count_sent(bytes)))
    }
}

impl Shared {
    /// Polls a command until it has its answer.
    pub async fn run<C: Command>(
        self: &Arc<Self>,
        caller: &Caller,
        command: C,
    ) -> Result<C::Answer, Problem> {
        self.drive_for(Some(caller), &mut PendingCommand::new(command, self.uptime())).await
    }

    async fn drive_for<C: Command>(
        self: &Arc<Self>,
        caller: Option<&Caller>,
        command: &mut PendingCommand<C>,
    ) -> Result<C::Answer, Problem> {
        let (mut barrier, mut has_passed) = (None, false);
        let listener = self.signals.listen(vec![command.topic()]);
        loop {
            let (patience, wanted) = {
                let barrier = Some(SharedBarrier { wanted: None, has_passed });
                let mut node = Metered { shared: self, view: None, caller, barrier };
                match command.poll(&mut node, self.uptime(), &mut rand::rng())? {
                    Poll::Ready(answer) => return Ok(answer),
                    Poll::Pending(patience) => (patience, node.barrier.and_then(|it| it.wanted)),
                }
            };
            if barrier.is_none() && !has_passed {
                barrier = wanted.map(|class| self.pass_barrier(class));
            }
            tokio::select! {
                _ = timeout(patience, listener.wait()) => {}
                Some(passed) = OptionFuture::from(barrier.as_mut()) => {
                    // The command may have sent something, so no other code would be true.
                    let what = "The node could not catch up with the log";
                    passed.map_err(|_| Problem::new(Code::Unavailable, what))?;
                    (barrier, has_passed) = (None, true);
                }
            }
        }
    }

    /// Returns once the node has read all that was sequenced before this began.
    ///
    /// No overload holds that up, since a hold may be waiting for it. If a barrier is refused or kept waiting as new
    /// work, the leader is asked how far the log has come. That takes longer, but none of the log's room. Over the
    /// member's quota a read waits its turn.
    pub async fn catch_up(self: &Arc<Self>) -> Result<(), Problem> {
        let mut ordinary = self.pass_barrier(Class::NewWork);
        let is_refused = loop {
            match (timeout(HURRY_AFTER, &mut ordinary).await, self.is_over_quota()) {
                (Ok(Err(problem)), false) if problem.code != Code::NotReady => break true,
                (Ok(passed), _) => return passed,
                (Err(_), false) => break false,
                (Err(_), true) => {}
            }
        };
        let hurried = self.barriers.hurried.join(self.clone().reach_leaders_present());
        tokio::select! {
            Ok(()) = ordinary, if !is_refused => Ok(()),
            passed = hurried => passed,
        }
    }

    async fn reach_leaders_present(self: Arc<Self>) -> Result<(), Problem> {
        let (serving, began) = (self.serving()?, self.uptime());
        if !serving.link.reaches_leader() {
            return Err(out_of_touch());
        }
        let question = serving.link.ask_for_present();
        while serving.link.touch() != Touch::Lost && self.uptime() < began + HURRY_FOR {
            if let Some(present) = serving.link.present(question) {
                return self.reach(present).await;
            }
            sleep(LOOK_FOR_ANSWER_EVERY).await;
        }
        Err(out_of_touch())
    }

    fn pass_barrier(self: &Arc<Self>, class: Class) -> Passing {
        let Barriers { ordinary, urgent, .. } = &self.barriers;
        let barriers = if class == Class::Urgent { urgent } else { ordinary };
        barriers.join(self.clone().pass_own_barrier(class))
    }

    /// It is boxed, since the calls that wait for it are driven as it is.
    fn pass_own_barrier(self: Arc<Self>, class: Class) -> BoxFuture<'static, Result<(), Problem>> {
        Box::pin(async move {
            let barrier = ReadBarrier::default().of_class(class);
            let mut barrier = PendingCommand::new(barrier, self.uptime());
            // The store may be a batch ahead of the offset that the node has reported.
            self.reach(self.drive_for(None, &mut barrier).await?).await
        })
    }

    /// For the problem of a call that began with a directory of this size. A replica that lags may not have
    /// read of a name or of the caller's ticket yet, so it catches up before it says that there is none.
    pub async fn confirm(
        self: &Arc<Self>,
        problem: Problem,
        directory_size: usize,
        caller: &Caller,
    ) -> Problem {
        let ticket = caller.ticket;
        let has_changed = || match problem.code {
            Code::LogResumed => self.ask(|it| Ok(it.context().ticket() == ticket)).unwrap_or(true),
            _ => self.directory_size() != directory_size,
        };
        let may_lag = matches!(
            problem.code,
            Code::UnknownParty | Code::UnknownInstrument | Code::UnknownAccount
        ) || problem.code == Code::LogResumed && ticket.is_some();
        if !may_lag {
            return problem;
        }
        match Box::pin(self.catch_up()).await {
            Ok(()) if has_changed() => not_ready("a change to the registry"),
            Ok(()) => problem,
            Err(problem) => problem,
        }
    }

    /// Waits for the moment that a read names, and does the read where it may take its time.
    pub async fn read<T: Send + 'static>(
        self: &Arc<Self>,
        account: &Account,
        at: ReadAt,
        read: impl FnOnce(&LedgerSnapshot, Offset) -> Result<T, CallError> + Send + 'static,
    ) -> Result<(Offset, T), Problem> {
        let earliest = match at {
            ReadAt::Latest => Offset::ZERO,
            ReadAt::AtLeast(offset) | ReadAt::Exactly(offset) => offset,
        };
        self.reach(earliest).await?;
        let (shared, turn) = (self.clone(), account.turn_to_read().await);
        let reading = tokio::task::spawn_blocking(move || {
            let answer = shared.ask(|snapshot| {
                let at = if at == ReadAt::Exactly(earliest) { earliest } else { snapshot.offset() };
                Ok((at, read(snapshot, at)?))
            });
            (answer, turn)
        });
        reading.await.map_err(|_| stopping())?.0
    }
}
