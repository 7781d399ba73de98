//! Feeds the stream to the core, on a thread of its own.
//!
//! The link to the sequencer runs on that thread too, between batches. So a request is read, checked
//! and voted on without waking another thread, and no number of clients can hold up a vote.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use envelope::Keychain;
use ledger::Offset;
use parking_lot::RwLock;
use shell::NodeError;
use store::{Store, StoreError};
use stream::{Batch, Event, Home, Start, StreamError};
use tokio::runtime::{Builder, Handle};
use tokio::sync::oneshot;
use tokio_util::sync::CancellationToken;

use super::Config;
use super::backups::{block_until, keep_backing_up};
use super::flusher::Flusher;
use super::metrics::{METRICS, Vitals};
use super::reconciliation::Reconciliation;
use super::recovery::{self, Finding};
use super::shared::{Serving, Shared};
use super::sweeper::Sweeper;
use crate::{Fault, Participant};

/// Batches that are waiting are applied as one, up to about this many deliveries.
const MAX_MERGED_DELIVERIES: usize = 64;
const RETRY_DELAY: Duration = Duration::from_secs(1);
const CLOSE_POLL: Duration = Duration::from_millis(5);

/// Why a reader ended, if not because it was told to.
pub enum Stop {
    Store(StoreError),
    /// The log has lost this node's envelopes up to here, which a backup is said to cover.
    Pruned(Offset),
    /// For this, which may come by itself.
    Wait(String),
    Node(NodeError),
}

/// A store that cannot be written, such as on a full disk, is closed and tried again. One that is
/// damaged, or older than the log, is replaced from a backup. Meanwhile the node neither votes nor
/// answers, and the log keeps whatever it has yet to read.
pub async fn keep_reading(
    config: &Config,
    shared: &Arc<Shared>,
    shutdown: &CancellationToken,
) -> Result<(), NodeError> {
    let stop = shutdown.child_token();
    let _stop_when_dropped = stop.clone().drop_guard();
    let (config, shared) = (config.clone(), shared.clone());
    let ((ended, ending), runtime) = (oneshot::channel(), Handle::current());
    let reader = named("core").spawn(move || {
        let _runtime = runtime.enter();
        ended.send(read_until(&stop, &config, &shared))
    });
    reader.expect("a node can have a few threads");
    ending.await.expect("a panic ends the process")
}

fn read_until(stop: &CancellationToken, config: &Config, shared: &Shared) -> Result<(), NodeError> {
    let mut finding = Finding::Nothing;
    shared.report(Offset::ZERO, Some("its store to open"));
    while !stop.is_cancelled() {
        let keys = commit::read_keys(&config.seed)?;
        let waiting_for = match open_and_read(config, &keys, &mut finding, shared, stop) {
            Ok(()) => continue,
            Err(Stop::Node(error)) => return Err(error),
            Err(Stop::Wait(what)) => what,
            Err(Stop::Store(StoreError::Unavailable(why))) => format!("its disk ({why})"),
            Err(Stop::Store(StoreError::Damaged(why))) => {
                tracing::error!(code = "STORE_DAMAGED", why, "setting the store aside");
                finding = Finding::Damaged;
                "a backup, as its store is damaged".to_owned()
            }
            Err(Stop::Pruned(through)) => {
                tracing::warn!(code = "LOG_PRUNED", %through, "the store is older than the log");
                finding = Finding::OlderThan(through);
                "a backup, as its store is older than the log".to_owned()
            }
        };
        shared.report(Offset::ZERO, Some(&waiting_for));
        block_until(stop, tokio::time::sleep(RETRY_DELAY));
    }
    Ok(())
}

/// When this returns the store is closed, so its folder can be opened again or moved.
fn open_and_read(
    config: &Config,
    keys: &Keychain,
    finding: &mut Finding,
    shared: &Shared,
    stop: &CancellationToken,
) -> Result<(), Stop> {
    let Some(store) = recovery::open_store(config, keys, finding, shared, stop)? else {
        return Ok(());
    };
    let store: Arc<dyn Store> = Arc::new(store);
    let result = read_and_back_up(config, keys, store.clone(), shared, stop.child_token());
    // A client's read may still be under way.
    while Arc::strong_count(&store) > 1 {
        std::thread::sleep(CLOSE_POLL);
    }
    result
}

fn read_and_back_up(
    config: &Config,
    keys: &Keychain,
    store: Arc<dyn Store>,
    shared: &Shared,
    stop: CancellationToken,
) -> Result<(), Stop> {
    let core = Participant::open(config.member, keys.clone(), config.governance, store.clone())?;
    let start = Start::After(core.position());
    let this_thread = Builder::new_current_thread().enable_all().build().map_err(|error| {
        Stop::Wait(format!("the process's limit on open files to be raised ({error})"))
    })?;
    let (link, events) = this_thread.block_on(async {
        stream::connect_near(
            config.sequencers.clone(),
            config.nearest_sequencer.map(|replica| Home { replica, relays: config.relay }),
            &config.tls,
            commit::passes_in(&config.seed),
            start,
        )
    })?;
    link.learn_addresses(&core.context().keyring.roster().moved_sequencers);
    let context = RwLock::new(core.context().clone());
    let (state, flusher, failure) = (core.state().clone(), Flusher::default(), OnceLock::new());
    let serving = Arc::new(Serving {
        state,
        flusher,
        sweeper: Sweeper::default(),
        reconciliation: Reconciliation::default(),
        link,
        context,
        failure,
        stop,
    });
    let runtime = Handle::current();
    std::thread::scope(|threads| {
        named("backups")
            .spawn_scoped(threads, || {
                serving.rely_on(&runtime, keep_backing_up(config, &*store, &serving, shared));
            })
            .expect("a node can have a few threads");
        named("flusher")
            .spawn_scoped(threads, || {
                serving.rely_on(&runtime, serving.flusher.keep_flushing(&serving.state));
            })
            .expect("a node can have a few threads");
        named("sweeper")
            .spawn_scoped(threads, || {
                let history = Duration::from_secs(config.history_seconds.get().into());
                let sweeps = serving.sweeper.keep_sweeping(&*store, &serving.state, history);
                let rounds =
                    serving.reconciliation.keep_reconciling(config, &*store, &serving, shared);
                serving.rely_on(&runtime, async {
                    tokio::select! { error = sweeps => error, error = rounds => error }
                });
            })
            .expect("a node can have a few threads");
        let result = this_thread.block_on(read(config, core, events, &serving, shared));
        shared.set_serving(None);
        serving.stop.cancel();
        // It may be looking up a name, which cannot be interrupted.
        this_thread.shutdown_background();
        result.and_then(|()| Ok(serving.state.flush()?))
    })
}

/// The name shows in `top` and in profiles.
fn named(name: &str) -> std::thread::Builder {
    std::thread::Builder::new().name(name.to_owned())
}

async fn read(
    config: &Config,
    mut core: Participant,
    mut events: stream::Receiver,
    serving: &Arc<Serving>,
    shared: &Shared,
) -> Result<(), Stop> {
    let (mut is_connected, mut next, mut vitals) = (false, None, Vitals::default());
    loop {
        let waiting_for = match (is_connected, core.has_caught_up()) {
            (false, _) => Some("a sequencer"),
            (true, false) => Some("the head of the log"),
            (true, true) if !serving.link.reaches_leader() => Some("the sequencer's leader"),
            (true, true) => None,
        };
        shared.report(core.position().offset, waiting_for);
        shared.report_flush(core.state().flushed_through());
        vitals.take_if_due(&core, &serving.link, shared);
        if next.is_some() || !events.is_empty() {
            // Or the last batch's votes would wait for the whole backlog.
            tokio::task::yield_now().await;
        }
        let event = match next.take() {
            None => serving.stop.run_until_cancelled(events.recv()).await.flatten(),
            event => event,
        };
        match event {
            None => return serving.failure.get().map_or(Ok(()), |error| Err(error.clone().into())),
            Some(Event::Head(head)) => {
                is_connected = true;
                core.on_head(head);
            }
            Some(Event::Batch(mut batch)) => {
                next = merge_waiting(&mut batch, &mut events);
                let is_governed = batch.is_governed();
                if is_governed {
                    core.on_keys(commit::read_keys(&config.seed)?)?;
                }
                apply(&mut core, &batch, serving, shared)?;
                if is_governed {
                    serving.link.learn_addresses(&core.context().keyring.roster().moved_sequencers);
                }
            }
            Some(Event::Disconnected) => is_connected = false,
            Some(Event::Broken(StreamError::Pruned { through })) => {
                return Err(Stop::Pruned(through));
            }
            Some(Event::Broken(error)) => return Err(Stop::Node(error.into())),
        }
    }
}

/// Returns the event that ended the run of batches, if one did.
fn merge_waiting(batch: &mut Batch, events: &mut stream::Receiver) -> Option<Event> {
    while batch.deliveries.len() < MAX_MERGED_DELIVERIES {
        match events.try_recv().ok()? {
            Event::Batch(more) => {
                batch.deliveries.extend(more.deliveries);
                batch.through = more.through;
            }
            other => return Some(other),
        }
    }
    None
}

fn apply(
    core: &mut Participant,
    batch: &Batch,
    serving: &Arc<Serving>,
    shared: &Shared,
) -> Result<(), Fault> {
    let had_caught_up = core.has_caught_up();
    if !core.is_pruning()
        && let Some(pruning) = serving.sweeper.take()
    {
        core.prune(pruning);
    }
    let effects = core.on_batch(batch)?;
    for vote in effects.votes {
        // A vote that cannot be sent costs its trade a timeout, and nothing more.
        let _ = serving.link.send(vote);
    }
    core.follow_up(&mut rand::rng(), |submission, work| {
        serving.link.admit(&submission, work).is_ok() && serving.link.send(submission).is_ok()
    })?;
    for (sender, statement) in effects.statements {
        serving.reconciliation.deliver(sender, statement);
    }
    serving.link.has_read(batch);
    *serving.context.write() = core.context().clone();
    if core.has_caught_up() && !had_caught_up {
        // So a node whose disk is full does not serve for a moment after each attempt.
        serving.state.flush()?;
        shared.set_serving(Some(serving.clone()));
    }
    shared.signals.raise(&effects.touched);
    // What it reads again after a start has been counted before.
    if had_caught_up {
        METRICS.count_outcomes(&effects.outcomes);
    }
    Ok(serving.flusher.keep_up(&serving.state)?)
}

impl From<NodeError> for Stop {
    fn from(error: NodeError) -> Self {
        Self::Node(error)
    }
}

impl From<StoreError> for Stop {
    fn from(error: StoreError) -> Self {
        Self::Store(error)
    }
}

impl From<Fault> for Stop {
    fn from(fault: Fault) -> Self {
        let code = match fault {
            Fault::Store(error) => return Self::Store(error),
            Fault::MissingKey(error) => return Self::Node(error.into()),
            Fault::AnotherMembersStore(_) => "WRONG_DATA_DIR",
            Fault::UnapprovedCommit(_) => "UNAPPROVED_COMMIT",
        };
        Self::Node(NodeError::permanent(code, fault.to_string()))
    }
}
