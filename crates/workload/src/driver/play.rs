//! The timed part: sends each trade when it falls due, whatever has become of the others.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use commit::Roster;
use ledger::{Offset, TradeKey};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;
use tokio_util::task::{TaskTracker, task_tracker::TaskTrackerToken};

use super::context::Context;
use super::errands::Lists;
use super::follow::Followers;
use super::scribe::Note;
use super::send::{Sending, Sent};
use super::{ReplayError, progress, reads};
use crate::spill::Table;
use crate::trace::{Due, PartyId, TradeIndex};

/// How long after it was due a trade is still resent, and may still be sequenced.
pub(super) const TRADE_LIFETIME: Duration = Duration::from_secs(15);
/// A trade with a later settle-by time is resent until then, or for this long.
const LONGEST_HAND_IN: Duration = Duration::from_secs(120);
/// How soon the pacing thread notices that the replay has been given up.
const LONGEST_SLEEP: Duration = Duration::from_millis(100);
const REDRAW_INTERVAL: Duration = Duration::from_millis(200);
/// The trace is read ahead in batches of about this size, and so by some 100,000 trades.
const BATCH_BYTES: usize = 256 << 10;
const BATCHES_AHEAD: usize = 128;
/// Reads go for what the latest trades have touched, where a stale answer would show.
const RECENT_SENDS: usize = 32;
/// Beyond this, sends are held back, which counts against the ledger as the driver being late.
const MAX_OPEN_SENDS: usize = 200_000;
const HOLD_BACK: Duration = Duration::from_millis(1);
/// A burst is begun so many sends at a time, so that the trades which fall due next do not queue behind all of it.
const SENDS_PER_TURN: usize = 128;
/// While so many instructed trades have fallen due in so long, sends wait for the next beat, which counts against the ledger.
const BUSY: (u32, f64) = (250, 100.0);
const BEAT_MS: f64 = 2.0;

/// Zero on the trace's clock.
#[derive(Clone, Copy)]
pub struct Start {
    pub moment: Instant,
    /// The same moment in sequencer time, as nearly as a client can tell.
    pub offset: Offset,
}

impl Start {
    fn moment(self, due: &Due) -> Instant {
        self.moment + since_start(due.at_ms)
    }
}

fn since_start(at_ms: f64) -> Duration {
    Duration::from_secs_f64(at_ms / 1e3)
}

/// A trade that may have gone out, and whose sender was never told its fate.
#[derive(Clone, Serialize, Deserialize)]
pub struct Unknown {
    pub index: TradeIndex,
    pub submitter: PartyId,
    pub key: TradeKey,
    pub expires_at: Offset,
    /// If so, its id is the reference of the submitter's offer.
    pub is_offered: bool,
}

/// The latest sends of all processes.
pub type Recent = Mutex<VecDeque<Arc<Due>>>;

pub struct Player {
    shared: Arc<Shared>,
    batches: Mutex<Option<mpsc::Receiver<Vec<Arc<Due>>>>>,
}

struct Shared {
    context: Arc<Context>,
    committed: AtomicU64,
    failed: AtomicU64,
    recent: Recent,
    /// With the last of their expiries.
    unknown: Mutex<(Table<Unknown>, Option<Offset>)>,
    progress: watch::Sender<Progress>,
}

/// Counts only the sends in which this process has a part.
#[derive(Default)]
struct Progress {
    begun: usize,
    /// For each fault that the pacer has come to, how many sends are due before it.
    before_faults: Vec<usize>,
}

impl Player {
    /// Begins to read the trace ahead, on a thread of its own.
    pub fn new(context: &Arc<Context>) -> Self {
        let ((feed, batches), reader) = (mpsc::sync_channel(BATCHES_AHEAD), context.clone());
        std::thread::spawn(move || read_ahead(&reader, &feed));
        let shared = Shared {
            context: context.clone(),
            committed: AtomicU64::new(0),
            failed: AtomicU64::new(0),
            recent: Mutex::default(),
            unknown: Mutex::new((Table::new(&context.scratch), None)),
            progress: watch::Sender::default(),
        };
        Self { shared: Arc::new(shared), batches: Mutex::new(Some(batches)) }
    }

    /// Returns once every send has been answered or given up, with the last expiry of the [`Unknown`].
    pub async fn run(
        &self,
        start: Start,
        followers: &Followers,
    ) -> Result<Option<Offset>, ReplayError> {
        let (tasks, stop) = (TaskTracker::new(), CancellationToken::new());
        let _stop_when_dropped = stop.clone().drop_guard();
        let batches = self.batches.lock().take().expect("a trace is played once");
        let pacer = Pacer {
            shared: self.shared.clone(),
            start,
            tasks: tasks.clone(),
            stop: stop.clone(),
            runtime: Handle::current(),
            handed_over: 0,
            faults_passed: 0,
            beat: Beat::default(),
        };
        tasks.spawn_blocking(move || pacer.run(batches.into_iter().flatten()));
        tasks.close();
        let reader = self.shared.clone();
        let reads = async move { reads::throughout(&reader.context, &reader.recent).await };
        tokio::spawn(stop.run_until_cancelled_owned(reads));

        let Shared { context, committed, failed, unknown, .. } = &*self.shared;
        let bar = progress::bar("replaying", (context.trace.length_ms / 1e3) as u64, "s,");
        while tokio::time::timeout(REDRAW_INTERVAL, tasks.wait()).await.is_err() {
            context.scratch.check().map_err(ReplayError::scratch)?;
            let decided_by = followers.least_reached().minus(*Roster::DECISION_TIMEOUTS.end());
            context.offered.forget_before(decided_by.since(start.offset).as_secs_f64() * 1e3);
            context.offered.check()?;
            let (committed, failed) = (committed.load(Relaxed), failed.load(Relaxed));
            bar.set_position(start.moment.elapsed().as_secs());
            bar.set_message(format!("{committed} committed, {failed} not"));
        }
        context.offered.check().map(|()| unknown.lock().1)
    }

    /// Returns once as many sends have begun as are due before the fault at this time.
    pub async fn reach(&self, fault_at_ms: f64) {
        let fault = self.shared.context.trace.faults.partition_point(|it| it.at_ms < fault_at_ms);
        let is_there =
            |it: &Progress| it.before_faults.get(fault).is_some_and(|&due| it.begun >= due);
        let _ = self.shared.progress.subscribe().wait_for(is_there).await;
    }

    pub fn into_unknown(self) -> Table<Unknown> {
        std::mem::replace(
            &mut self.shared.unknown.lock().0,
            Table::new(&self.shared.context.scratch),
        )
    }
}

/// Ends with the trace, or once nobody wants its batches.
fn read_ahead(context: &Context, feed: &mpsc::SyncSender<Vec<Arc<Due>>>) {
    let (mut batch, mut bytes) = (Vec::new(), 0);
    for mut due in context.trace.sends() {
        if context.part.renames {
            due.trade.id = context.part.tagged_id(due.index);
        }
        context.offered.expect(&due);
        bytes += due.trade.legs.iter().map(|leg| size_of_val(leg) + leg.memo.len()).sum::<usize>();
        batch.push(Arc::new(due));
        if bytes >= BATCH_BYTES {
            if feed.send(std::mem::take(&mut batch)).is_err() {
                return;
            }
            bytes = 0;
        }
    }
    let _ = feed.send(batch);
}

/// Has a thread of its own, because the runtime's timers would add up to a millisecond to each wait.
struct Pacer {
    shared: Arc<Shared>,
    start: Start,
    tasks: TaskTracker,
    stop: CancellationToken,
    runtime: Handle,
    handed_over: usize,
    faults_passed: usize,
    beat: Beat,
}

/// It follows from the trace alone, so the ledger's pace has no part in it.
#[derive(Default)]
struct Beat {
    counted_from_ms: f64,
    instructed: u32,
    is_on: bool,
}

impl Beat {
    fn count(&mut self, due: &Due) {
        self.instructed += u32::from(due.trade.blind);
        let (is_full, has_passed) =
            (self.instructed >= BUSY.0, due.at_ms > self.counted_from_ms + BUSY.1);
        if is_full || has_passed {
            *self = Self { counted_from_ms: due.at_ms, instructed: 0, is_on: !has_passed };
        }
    }

    fn send_ms(&self, due_ms: f64) -> f64 {
        if self.is_on { (due_ms / BEAT_MS).ceil() * BEAT_MS } else { due_ms }
    }
}

impl Pacer {
    /// It hands over all that is due at once. Each hand-over wakes a worker, which on a full machine
    /// may take this thread's core, so one trade at a time could never catch up.
    fn run(mut self, sends: impl Iterator<Item = Arc<Due>>) {
        let (mut sends, start) = (sends.peekable(), self.start);
        while let Some(next) = sends.peek() {
            self.pass_faults(next.at_ms);
            if !self.wait_until(start.moment + since_start(self.beat.send_ms(next.at_ms))) {
                return;
            }
            let (now, mut batch) = (Instant::now(), Vec::new());
            let room = MAX_OPEN_SENDS.saturating_sub(self.tasks.len());
            while let Some(due) =
                sends.next_if(|due| batch.len() < room && start.moment(due) <= now)
            {
                batch.extend(self.take(due).map(|due| OpenSend {
                    shared: self.shared.clone(),
                    start,
                    due,
                    _open: self.tasks.token(),
                }));
            }
            if !batch.is_empty() {
                self.runtime.spawn(begin(self.shared.clone(), batch));
            }
        }
        self.pass_faults(f64::INFINITY);
    }

    /// Also waits for room. False if the replay has been given up.
    fn wait_until(&self, moment: Instant) -> bool {
        while !self.stop.is_cancelled() {
            match moment.checked_duration_since(Instant::now()) {
                Some(early) => std::thread::sleep(early.min(LONGEST_SLEEP)),
                None if self.tasks.len() >= MAX_OPEN_SENDS => std::thread::sleep(HOLD_BACK),
                None => return true,
            }
        }
        false
    }

    /// `None` if this process has no part in the send.
    fn take(&mut self, due: Arc<Due>) -> Option<Arc<Due>> {
        self.pass_faults(due.at_ms);
        self.beat.count(&due);
        let mut recent = self.shared.recent.lock();
        recent.truncate(RECENT_SENDS - 1);
        recent.push_front(due.clone());
        let sides =
            due.trade.legs.iter().flat_map(|leg| [leg.from, leg.to]).filter(|_| due.trade.blind);
        let has_part =
            sides.chain([due.trade.submitter]).any(|it| self.shared.context.acts_for(it));
        self.handed_over += usize::from(has_part);
        has_part.then_some(due)
    }

    /// The next send is due at `at_ms`.
    fn pass_faults(&mut self, at_ms: f64) {
        let faults = &self.shared.context.trace.faults;
        while faults.get(self.faults_passed).is_some_and(|fault| fault.at_ms <= at_ms) {
            self.shared.progress.send_modify(|it| it.before_faults.push(self.handed_over));
            self.faults_passed += 1;
        }
    }
}

async fn begin(shared: Arc<Shared>, sends: Vec<OpenSend>) {
    let mut sends = sends.into_iter();
    loop {
        let (now, count, mut lists) =
            (Instant::now(), sends.len().min(SENDS_PER_TURN), Lists::default());
        for send in sends.by_ref().take(count) {
            shared.context.scribe.note(Note::Late(now - send.start.moment(&send.due)));
            if send.due.trade.blind {
                lists.add(send, now);
            } else {
                tokio::spawn(
                    async move { send.conclude(send.sending().whole(&send.due.trade).await) },
                );
            }
        }
        lists.spawn();
        // Telling nobody is not free, and only a fault ever listens.
        shared.progress.send_if_modified(|progress| {
            progress.begun += count;
            shared.progress.receiver_count() > 0
        });
        if sends.len() == 0 {
            return;
        }
        tokio::task::yield_now().await;
    }
}

/// A send counts as open for as long as this lives.
pub(super) struct OpenSend {
    shared: Arc<Shared>,
    pub start: Start,
    pub due: Arc<Due>,
    _open: TaskTrackerToken,
}

impl OpenSend {
    pub fn context(&self) -> &Context {
        &self.shared.context
    }

    pub fn sending(&self) -> Sending<'_> {
        let (start, Due { at_ms, index, trade }) = (self.start, &*self.due);
        let moment =
            start.moment + since_start(at_ms.max(trade.controls.submit_at_ms.unwrap_or(0.0)));
        // A retry keeps the expiry of the first send, even if it is a line of its own.
        let lasts_until = trade
            .settle_by_ms
            .map_or_else(|| since_start(trade.at_ms) + TRADE_LIFETIME, since_start);
        let expires_at = start.offset.plus(lasts_until);
        let deadline = trade.settle_by_ms.map(|_| start.moment + lasts_until);
        let until =
            (moment + TRADE_LIFETIME).max(deadline.unwrap_or(moment).min(moment + LONGEST_HAND_IN));
        Sending { context: self.context(), trade: *index, expires_at, until, deadline }
    }

    /// With the end of the submitter's call.
    pub fn conclude(&self, sent: Sent) {
        let (shared, Due { index, trade, .. }) = (&self.shared, &*self.due);
        let count = match sent {
            Sent::Committed => &shared.committed,
            Sent::Failed(problem) => {
                shared.context.note_reason(*index, problem.code);
                &shared.failed
            }
            Sent::Unknown => {
                let (submitter, key) = (trade.submitter, shared.context.names.key(trade));
                let (expires_at, is_offered) = (self.sending().expires_at, trade.controls.offers);
                let (unknown, open_until) = &mut *shared.unknown.lock();
                unknown.push(Unknown { index: *index, submitter, key, expires_at, is_offered });
                *open_until = Some(expires_at).max(*open_until);
                &shared.failed
            }
        };
        count.fetch_add(1, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::trace::Peak;

    fn longest_hold_ms(mut peak: Peak) -> f64 {
        (peak.participants, peak.contracts, peak.seconds) = (Some(3), Some(100_000), 1.0);
        let (trace, mut beat) =
            (peak.generate(&indicatif::ProgressBar::hidden()).unwrap(), Beat::default());
        let held_ms = trace.sends().map(|due| {
            beat.count(&due);
            beat.send_ms(due.at_ms) - due.at_ms
        });
        held_ms.inspect(|it| assert!(*it > -1e-6, "it is sent early")).fold(0.0, f64::max)
    }

    #[test]
    fn only_many_instructed_trades_wait_for_a_beat() {
        assert_eq!(longest_hold_ms(Peak::default()), 0.0);
        let busy = longest_hold_ms(Peak { blind: 1.0, rate: Some(8000.0), ..Peak::default() });
        assert!((BEAT_MS / 2.0..=BEAT_MS).contains(&busy), "{busy}");
    }
}
