//! The timed part: sends each trade when it falls due, whatever has become of the others.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use ledger::Offset;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use super::context::Context;
use super::send::{Sending, Sent};
use super::{progress, reads};
use crate::trace::{Due, TradeIndex};

/// How long after it was due a trade is still resent, and may still be sequenced.
const TRADE_LIFETIME: Duration = Duration::from_secs(15);
/// How soon the pacing thread notices that the replay has been given up.
const LONGEST_SLEEP: Duration = Duration::from_millis(100);
const REDRAW_INTERVAL: Duration = Duration::from_millis(200);

/// Zero on the trace's clock.
#[derive(Clone, Copy)]
pub struct Start {
    pub moment: Instant,
    /// The same moment in sequencer time, as nearly as a client can tell.
    pub offset: Offset,
}

impl Start {
    /// A retry keeps the expiry of the first send, even if it is a line of its own.
    pub fn expiry(self, context: &Context, trade: TradeIndex) -> Offset {
        self.offset.plus(since_start(context.trace.trades[trade.index()].at_ms) + TRADE_LIFETIME)
    }
}

fn since_start(at_ms: f64) -> Duration {
    Duration::from_secs_f64(at_ms / 1e3)
}

pub struct Played {
    /// Trades that may have gone out, and whose senders were never told their fate.
    pub unknown: BTreeSet<TradeIndex>,
    /// For each send, how long after it was due the driver got to it.
    pub late_ms: Vec<f32>,
}

struct Shared {
    context: Arc<Context>,
    start: Start,
    committed: AtomicU64,
    failed: AtomicU64,
    played: Mutex<Played>,
}

impl Shared {
    fn moment(&self, due: Due) -> Instant {
        self.start.moment + since_start(due.at_ms)
    }
}

/// Returns once every send has been answered or given up. Nothing holds a send back, so the number
/// in flight is bounded only by the trace: by what falls due in [`TRADE_LIFETIME`].
pub async fn run(context: &Arc<Context>, start: Start) -> Played {
    let sends = context.trace.sends.len();
    let played = Played { unknown: BTreeSet::new(), late_ms: Vec::with_capacity(sends) };
    let shared = Arc::new(Shared {
        context: context.clone(),
        start,
        committed: AtomicU64::new(0),
        failed: AtomicU64::new(0),
        played: Mutex::new(played),
    });
    let (tasks, stop) = (TaskTracker::new(), CancellationToken::new());
    let _stop_when_dropped = stop.clone().drop_guard();

    let (pacer, runtime) = ((shared.clone(), tasks.clone(), stop.clone()), Handle::current());
    tasks.spawn_blocking(move || pace(&pacer.0, &pacer.1, &pacer.2, &runtime));
    tasks.close();
    let reader = context.clone();
    tokio::spawn(
        stop.run_until_cancelled_owned(
            async move { reads::throughout(&reader, start.moment).await },
        ),
    );

    let bar = progress::bar("replaying", sends as u64, "sent,");
    while tokio::time::timeout(REDRAW_INTERVAL, tasks.wait()).await.is_err() {
        let (committed, failed) = (shared.committed.load(Relaxed), shared.failed.load(Relaxed));
        bar.set_position(shared.played.lock().late_ms.len() as u64);
        bar.set_message(format!("{committed} committed, {failed} not"));
    }
    let mut played = shared.played.lock();
    Played {
        unknown: std::mem::take(&mut played.unknown),
        late_ms: std::mem::take(&mut played.late_ms),
    }
}

/// Has a thread of its own, because the runtime's timers would add up to a millisecond to each wait.
///
/// It hands over all that is due at once. Each hand-over wakes a worker, which on a full machine may
/// take this thread's core, so one trade at a time could never catch up.
fn pace(shared: &Arc<Shared>, tasks: &TaskTracker, stop: &CancellationToken, runtime: &Handle) {
    let (sends, mut next) = (&shared.context.trace.sends, 0);
    while let Some(&first) = sends.get(next) {
        let moment = shared.moment(first);
        while !stop.is_cancelled()
            && let Some(early) = moment.checked_duration_since(Instant::now())
        {
            std::thread::sleep(early.min(LONGEST_SLEEP));
        }
        if stop.is_cancelled() {
            return;
        }
        let now = Instant::now();
        let others = sends[next + 1..].iter().take_while(|&&due| shared.moment(due) <= now).count();
        let others = next + 1..next + 1 + others;
        next = others.end;
        let (shared, tracker) = (shared.clone(), tasks.clone());
        let begin = async move {
            for &due in &shared.context.trace.sends[others] {
                tracker.spawn(send(shared.clone(), due));
            }
            send(shared, first).await;
        };
        tasks.spawn_on(begin, runtime);
    }
}

async fn send(shared: Arc<Shared>, due: Due) {
    let (trade, due) = (due.trade, shared.moment(due));
    shared.played.lock().late_ms.push(due.elapsed().as_secs_f32() * 1e3);
    shared.context.begin_send();
    let (context, until) = (&*shared.context, due + TRADE_LIFETIME);
    let sending =
        Sending { context, trade, expires_at: shared.start.expiry(context, trade), until };
    let count = match sending.traded().await {
        Sent::Committed => &shared.committed,
        Sent::Failed(problem) => {
            context.note_reason(trade, problem.code);
            &shared.failed
        }
        Sent::Unknown => {
            shared.played.lock().unknown.insert(trade);
            &shared.failed
        }
    };
    count.fetch_add(1, Relaxed);
}
