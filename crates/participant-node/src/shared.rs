//! Where the reader's thread and the API's tasks meet.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use api::token::Claims;
use backup::{BackupError, BackupStore, Holder, Need, Periods};
use ledger::{Code, Comparison, Offset, Party, Problem, Timeline};
use parking_lot::{Mutex, RwLock};
use participant::clock::{LedgerClock, UnbrokenClock};
use participant::{
    CallError, Context, LedgerSnapshot, MAX_STANDSTILL, State, SubmitCommand, out_of_touch, sayable,
};
use shell::{Alarm, Health};
use store::{LsmStore, StoreError};
use stream::{Submission, Touch};
use tokio::runtime::Handle;
use tokio::sync::{Notify, watch};
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

use crate::cursors::Cursors;
use crate::deferred_calls::{Deferred, DeferredCalls, Subject};
use crate::flusher::Flusher;
use crate::metrics::{METRICS, count_stop};
use crate::reconciliation::Reconciliation;
use crate::shared_barriers::Barriers;
use crate::signals::Signals;
use crate::sweeper::Sweeper;
use crate::threads::block_until;
use crate::told::Told;
use crate::workers::Workers;

const NOT_READY_DELAY: Duration = Duration::from_millis(200);
/// A node that is in touch reads a batch at least this often, however quiet it is.
const BETWEEN_BATCHES: Duration = Duration::from_millis(250);
/// A node that has lost touch has been without the log or the leader for at least this long.
const LAG_OUT_OF_TOUCH: Duration = Duration::from_secs(2);
/// A call that waits for an offset asks this often whether the node is in touch.
const LOOK_AGAIN: Duration = Duration::from_millis(250);

pub struct Shared {
    /// `None` unless the node has caught up and its store is sound.
    serving: RwLock<Option<Arc<Serving>>>,
    opening: AtomicU64,
    pub told: Told,
    health: watch::Sender<Health>,
    offset: watch::Sender<Offset>,
    /// What the replica's twins must leave in place for it.
    need: Mutex<Need>,
    holder: tokio::sync::Mutex<Holder>,
    /// It has begun or ceased to need a hold.
    pub need_has_changed: Notify,
    /// What the object store has told this run of the replicas' `history_seconds`, once it has.
    pub periods: watch::Sender<Option<Periods>>,
    /// How much this replica keeps, whatever its twins do.
    pub history: Duration,
    pub signals: Arc<Signals>,
    pub workers: Workers,
    pub cursors: Cursors,
    pub deferred_calls: DeferredCalls,
    pub barriers: Barriers,
    started: Instant,
    clock: Mutex<LedgerClock>,
    unbroken_clock: Mutex<UnbrokenClock>,
}

/// One opening of the store, with its link to the sequencer.
pub struct Serving {
    pub state: Arc<State>,
    pub store: Arc<LsmStore>,
    pub flusher: Flusher,
    pub sweeper: Sweeper,
    pub reconciliation: Reconciliation,
    pub link: link::Sender,
    /// The context has new keys for this member.
    pub has_rotated: Notify,
    /// What a client's read or a backup ran into. The reader deals with it as if it had met it itself.
    pub failure: OnceLock<StoreError>,
    pub stop: CancellationToken,
}

impl Serving {
    /// Spends this thread on work that ends only if the store fails, until it is time to stop.
    pub fn rely_on(&self, runtime: &Handle, work: impl Future<Output = StoreError>) {
        let _runtime = runtime.enter();
        if let Some(error) = block_until(&self.stop, work) {
            self.fail(error);
        }
    }

    /// For all but votes, which the member's quota does not count.
    pub fn send(&self, submission: Submission) -> Result<(), stream::Busy> {
        let bytes = submission.quota_bytes();
        self.link.send(submission).inspect(|()| _ = METRICS.quota_bytes.inc_by(bytes))
    }

    /// For work that would otherwise fetch the whole of a backup block by block.
    pub async fn until_whole(&self) {
        while !self.store.is_whole() {
            tokio::time::sleep(NOT_READY_DELAY).await;
        }
    }

    pub fn fail(&self, error: StoreError) {
        self.failure.get_or_init(|| error);
        self.stop.cancel();
    }

    fn problem_of(&self, error: CallError) -> Problem {
        match error {
            CallError::Problem(problem) => problem,
            CallError::Store(StoreError::NotRestored(why)) => {
                not_ready(&format!("the part of its backup that this call needs ({why})"))
            }
            CallError::Store(error) => {
                self.fail(error);
                not_ready("its store")
            }
        }
    }
}

/// One snapshot of a node that is serving.
pub struct View<'a> {
    serving: &'a Serving,
    snapshot: LedgerSnapshot<'a>,
}

impl View<'_> {
    pub fn ask<T>(
        &self,
        question: impl FnOnce(&LedgerSnapshot) -> Result<T, CallError>,
    ) -> Result<T, Problem> {
        let answer = question(&self.snapshot);
        let checked = self.snapshot.context().check_directory().map_err(CallError::from);
        checked.and(answer).map_err(|error| self.serving.problem_of(error))
    }
}

impl Shared {
    pub fn new(health: watch::Sender<Health>, history: Duration) -> Self {
        let (offset, signals) = (watch::Sender::default(), Arc::default());
        Self {
            serving: RwLock::default(),
            opening: 0.into(),
            told: Told::new(),
            history,
            health,
            offset,
            signals,
            workers: Workers::new(),
            cursors: Cursors::default(),
            deferred_calls: DeferredCalls::default(),
            barriers: Barriers::default(),
            started: Instant::now(),
            clock: Mutex::default(),
            unbroken_clock: Mutex::default(),
            periods: watch::Sender::default(),
            need: Mutex::default(),
            holder: Default::default(),
            need_has_changed: Notify::new(),
        }
    }

    pub fn uptime(&self) -> Duration {
        self.started.elapsed()
    }

    /// The moment of that uptime.
    pub fn moment(&self, uptime: Duration) -> Instant {
        self.started + uptime
    }

    pub fn set_clock(&self, position: Offset, log_time: Offset) {
        self.clock.lock().observe(position, log_time, self.uptime());
        self.unbroken_clock.lock().observe(position.max(log_time), self.uptime());
    }

    /// How far the log has surely come, for a call that has just read a barrier and is at `offset`.
    pub fn now_after_barrier(&self, offset: Offset) -> Offset {
        let (mut clock, uptime) = (self.unbroken_clock.lock(), self.uptime());
        clock.observe(offset, uptime);
        clock.now(uptime)
    }

    /// About what time it is at the sequencer, even if the node has just been paused or is cut off.
    pub fn now(&self) -> Offset {
        self.clock.lock().now(self.uptime())
    }

    /// For a call that gives none.
    pub fn default_expiry(&self) -> Result<Offset, Problem> {
        let (serving, now) = (self.serving()?, self.now());
        let read = self.ask(|snapshot| Ok(snapshot.offset()))?;
        SubmitCommand::default_expiry(read.max(serving.link.log_time()), now)
    }

    pub fn health(&self) -> watch::Receiver<Health> {
        self.health.subscribe()
    }

    /// Every snapshot from now on has this offset.
    pub fn note_reached(&self, offset: Offset) {
        self.offset.send_if_modified(|reached| {
            *reached = offset;
            self.offset.receiver_count() > 0
        });
    }

    pub fn report(&self, offset: Offset, waiting_for: Option<&str>) {
        self.note_reached(offset);
        self.health.send_if_modified(|health| health.set_state(offset.0, waiting_for));
    }

    /// For all of its health but its readiness, which is the only thing that anybody waits on.
    pub fn note(&self, change: impl FnOnce(&mut Health)) {
        self.health.send_if_modified(|health| {
            change(health);
            false
        });
    }

    pub fn set_alarm(&self, alarm: Alarm, what: Option<String>) {
        self.note(|health| health.set_alarm(alarm, what));
    }

    /// Returns the need that the hold now reflects.
    pub async fn renew_hold(&self, backup_store: &BackupStore) -> Result<Need, BackupError> {
        let mut holder = self.holder.lock().await;
        let need = *self.need.lock();
        holder.renew(backup_store, need).await.map(|()| need)
    }

    pub fn set_need(&self, need: Need) {
        let before = std::mem::replace(&mut *self.need.lock(), need);
        if (before == Need::Nothing) != (need == Need::Nothing) {
            self.need_has_changed.notify_one();
        }
    }

    /// This number changes whenever the node begins or ceases to serve.
    pub fn opening(&self) -> u64 {
        self.opening.load(Ordering::Acquire)
    }

    pub fn set_serving(&self, serving: Option<Arc<Serving>>) {
        self.opening.fetch_add(1, Ordering::Release);
        let mut current = self.serving.write();
        if let Some(left) = std::mem::replace(&mut *current, serving) {
            // An answer that was read from it may still be on its way.
            self.told.want(left.state.changed_at());
            drop(current);
            // So that the streams end at once.
            self.signals.beat();
        }
    }

    pub fn is_serving(&self) -> bool {
        self.serving.read().is_some()
    }

    /// A node that is not serving says so when it is [asked](Self::ask).
    pub fn touch(&self) -> Touch {
        self.serving.read().as_ref().map_or(Touch::Close, |serving| serving.link.touch())
    }

    /// Asks a ledger snapshot that reflects everything the node has read so far.
    pub fn ask<T>(
        &self,
        question: impl FnOnce(&LedgerSnapshot) -> Result<T, CallError>,
    ) -> Result<T, Problem> {
        self.with_view(|view| view?.ask(question))
    }

    /// For many questions to one snapshot.
    pub fn with_view<T>(&self, work: impl FnOnce(Result<&View, Problem>) -> T) -> T {
        let serving = match self.serving() {
            Ok(serving) => serving,
            Err(problem) => return work(Err(problem)),
        };
        let (rows, context) = serving.state.view();
        match LedgerSnapshot::new(&*rows, &context) {
            Ok(snapshot) => {
                let snapshot = snapshot.with_horizon(serving.sweeper.own_horizon());
                work(Ok(&View { serving: &serving, snapshot }))
            }
            Err(error) => work(Err(serving.problem_of(error))),
        }
    }

    /// Every answer and every batch of a stream passes through here, after it has been read and before it is [told](Told).
    pub async fn tell<T>(&self, answer: Result<T, Problem>) -> Result<T, Problem> {
        let answer = answer.map_err(|problem| sayable(problem, || self.touch()));
        if answer.as_ref().is_err_and(Problem::retryable) {
            return answer;
        }
        let changed_at = match &*self.serving.read() {
            Some(serving) => serving.state.changed_at(),
            None => self.told.wanted(),
        };
        let Err(error) = self.told.cover(changed_at).await else { return answer };
        let what =
            format!("The answer was dropped, as the node cannot write to its disk ({error})");
        self.serving.read().iter().for_each(|serving| serving.fail(error.clone()));
        Err(Problem::new(Code::Unavailable, what).retry_after(NOT_READY_DELAY))
    }

    pub fn comparisons(&self, party: &Party) -> Result<Vec<Comparison>, Problem> {
        let serving = self.serving()?;
        self.ask(|snapshot| {
            snapshot.check_hosts(party)?;
            Ok(serving.reconciliation.comparisons(party, snapshot.context()))
        })
    }

    pub fn send(&self, submission: Submission) -> Result<(), Problem> {
        let serving = self.serving()?;
        serving.send(submission).map_err(|busy| {
            // Unlike an overload, this is worth taking to the node's other replica.
            if serving.link.touch() != Touch::Close {
                return out_of_touch().retry_after(busy.retry_after);
            }
            let what = "The sequencer cannot take more now, so this send did not go out";
            Problem::new(Code::Overloaded, what).retry_after(busy.retry_after)
        })
    }

    /// A node that is not serving says so when it is asked to [send](Self::send).
    pub fn admit(
        &self,
        submission: &Submission,
        work: stream::Work,
    ) -> Result<(), stream::AdmissionError> {
        self.serving.read().as_ref().map_or(Ok(()), |serving| serving.link.admit(submission, work))
    }

    /// The one place where a call is admitted, before any work is done on it. It refuses the call, or
    /// returns once the call may go on. A call that has no outline is about to fail for another reason.
    /// The call must keep what this returns until it ends.
    pub async fn glance(
        &self,
        (claims, is_patient): (&Claims, bool),
        subject: impl Fn() -> Option<Subject>,
        outline: impl FnOnce(&Context) -> Option<stream::AdmissionRequest>,
    ) -> Result<Option<Arc<Deferred>>, Problem> {
        let Some(mut call) = outline(&self.serving()?.state.context()) else { return Ok(None) };
        let ask = || match self.serving()?.link.glance(&mut call).inspect_err(count_stop) {
            Ok(()) => Ok(None),
            Err(_) if self.touch() == Touch::Lost => Err(out_of_touch()),
            Err(stop) => Ok(Some(stop)),
        };
        self.deferred_calls.hold(is_patient, subject, ask, || claims.check_live()).await
    }

    /// Tells admission control how long a call has waited, which was made at this [uptime](Self::uptime).
    pub fn note_call(&self, made_at: Duration, has_unread: bool) {
        if let Some(serving) = &*self.serving.read() {
            serving.link.note_call_wait(self.uptime().saturating_sub(made_at), has_unread);
        }
    }

    pub fn is_over_quota(&self) -> bool {
        self.serving.read().as_ref().is_some_and(|serving| serving.link.is_over_quota())
    }

    pub fn is_shedding(&self) -> bool {
        self.serving.read().as_ref().is_some_and(|serving| serving.link.shed() > 0)
    }

    pub fn hears(&self, members: &[stream::MemberId]) -> Result<(), stream::AdmissionError> {
        self.serving.read().as_ref().map_or(Ok(()), |serving| serving.link.hears(members))
    }

    pub fn is_sending(&self, tag: stream::DedupKey) -> bool {
        self.serving.read().as_ref().is_some_and(|serving| serving.link.is_sending(tag))
    }

    pub fn is_silent(&self, member: stream::MemberId) -> bool {
        matches!(self.hears(&[member]), Err(stream::AdmissionError::Silent(_)))
            && self.touch() == Touch::Close
    }

    /// A directory only grows, so this tells whether it has changed. Zero unless the node is serving.
    pub fn directory_size(&self) -> usize {
        let serving = self.serving.read();
        let state = serving.as_ref().map(|serving| &serving.state);
        state.map_or(0, |it| it.context().directory.size() + it.shown().accounts_opened)
    }

    /// For the times that a client gives.
    pub fn timeline(&self) -> Result<Timeline, Problem> {
        let founded_at = self.serving()?.state.context().keyring.roster().founded_at;
        Ok(Timeline { founded_at, now: *self.offset.borrow() })
    }

    /// How far behind the log the node is, when it is at `offset`. That grows while it hears nothing.
    /// One that reads on but has lost the leader can make no change, so it counts as behind too.
    pub fn lag(&self, offset: Offset) -> Result<Duration, Problem> {
        let by_the_clock = self.now().since(offset).saturating_sub(BETWEEN_BATCHES);
        let lag = self.serving()?.link.lag(offset).max(by_the_clock);
        Ok(if self.touch() == Touch::Lost { lag.max(LAG_OUT_OF_TOUCH) } else { lag })
    }

    pub fn has_reached(&self, offset: Offset) -> bool {
        *self.offset.borrow() >= offset
    }

    /// Whether some call waits for the node to [reach](Self::reach) an offset.
    pub fn is_awaited(&self) -> bool {
        self.offset.receiver_count() > 0
    }

    /// Returns once the node has read this far. It fails if the offset turns out to have been abandoned, or
    /// if the log stands still here, since the twin may then do better.
    pub async fn reach(&self, offset: Offset) -> Result<(), Problem> {
        self.reach_minimum(offset).await?;
        self.serving()?.state.context().check_not_abandoned(offset)
    }

    /// The same for a call's [`min_offset`](participant::Context::check_minimum).
    pub async fn reach_minimum(&self, offset: Offset) -> Result<(), Problem> {
        let mut offsets = self.offset.subscribe();
        self.serving().map(|serving| {
            if *offsets.borrow() < offset {
                serving.link.wake();
            }
        })?;
        let mut standstill = Duration::ZERO;
        while *offsets.borrow() < offset {
            let before = *offsets.borrow();
            let moved = offsets.wait_for(|reached| *reached != before || *reached >= offset);
            let has_moved = timeout(LOOK_AGAIN, moved).await.is_ok();
            standstill = if has_moved { Duration::ZERO } else { standstill + LOOK_AGAIN };
            if standstill >= MAX_STANDSTILL || !has_moved && self.touch() == Touch::Lost {
                return Err(out_of_touch());
            }
        }
        self.serving()?.state.context().check_minimum(offset)
    }

    pub fn serving(&self) -> Result<Arc<Serving>, Problem> {
        let serving = self.serving.read().clone();
        serving.ok_or_else(|| {
            not_ready(self.health.borrow().waiting_for.as_deref().unwrap_or("the head of the log"))
        })
    }
}

pub fn not_ready(waiting_for: &str) -> Problem {
    let what = format!("The node is waiting for {waiting_for}");
    Problem::new(Code::NotReady, what).retry_after(NOT_READY_DELAY)
}
