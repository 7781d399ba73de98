//! The core's thread: it opens the store, starts the threads that work beside it, runs the [`Feed`] or
//! lends it to the API's thread, and begins again if the store fails.

use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use base::NodeError;
use base::version::Mismatch;
use commit::MissingKey;
use envelope::Keychain;
use ledger::Offset;
use participant::{Fault, Participant, VotesUnread};
use store::{LsmStore, Store, StoreError};
use stream::{Abandoned, Start};
use tokio::runtime::{Builder, Handle};
use tokio::sync::oneshot;
use tokio_util::sync::CancellationToken;

use crate::backups::keep_backing_up;
use crate::feed::{Applier, Feed, Threads};
use crate::flusher::Flusher;
use crate::merger::keep_merging;
use crate::reconciliation::Reconciliation;
use crate::recovery::{self, Finding, Findings};
use crate::shared::{Serving, Shared};
use crate::sweeper::Sweeper;
use crate::threads::{block_until, named};
use crate::told::{BOARDS_VARIABLE, Mark, Seat};
use crate::{Config, fetcher, helpers, placement};

const RETRY_DELAY: Duration = Duration::from_secs(1);
/// Another sequencer may have uploaded the missing segments, or an operator put them back.
const ASK_THE_LOG_AGAIN_AFTER: Duration = Duration::from_secs(10);
const SCOUT_POLL: Duration = Duration::from_millis(10);
const SCOUT_AGAIN_AFTER: Duration = Duration::from_millis(250);
const CLOSE_POLL: Duration = Duration::from_millis(5);

/// Why a reader ended, if not because it was told to.
pub enum Stop {
    Store(StoreError),
    /// The log has lost this node's envelopes up to here, which a backup is said to cover.
    Pruned(Offset),
    /// Neither the log nor a backup has what the node needs. Either may get it back.
    Stranded(String),
    /// The store holds some of this history, which an operator has given up.
    Abandoned(Abandoned),
    /// The log may have the store's position, but it was read by a decision that has been given up.
    Misread(Abandoned),
    /// For this, which may come by itself.
    Wait(String),
    Node(NodeError),
}

/// A store that cannot be written, such as on a full disk, is closed and tried again. One that is
/// damaged, older than the log, or of an abandoned history, is replaced from a backup. Meanwhile the node neither votes nor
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
        fetcher::wait_on_this_thread();
        ended.send(read_until(&stop, &config, &shared))
    });
    reader.expect("a node can have a few threads");
    ending.await.expect("a panic ends the process")
}

fn read_until(
    stop: &CancellationToken,
    config: &Config,
    shared: &Arc<Shared>,
) -> Result<(), NodeError> {
    let (mut findings, mut asked_at) = (Findings::default(), Instant::now());
    shared.report(Offset::ZERO, Some("its store to open"));
    let mut lost = Vec::new();
    while !stop.is_cancelled() {
        let keys = link::read_keys(&config.seed).map(|it| commit::with_stand_ins(it, &lost));
        let read = keys
            .map_err(Stop::from)
            .and_then(|keys| open_and_read(config, &keys, &mut findings, shared, stop));
        let waiting_for = match read {
            Ok(()) => continue,
            Err(Stop::Node(error)) if error.code == MissingKey::CODE => {
                shared.report(Offset::ZERO, Some("the registry, as it lacks announced keys"));
                let reading = link::read_lost_keys(
                    &config.sequencers,
                    &config.tls,
                    &config.seed,
                    &config.governance,
                );
                match block_until(stop, reading) {
                    Some(found) if found.iter().all(|it| lost.contains(it)) => return Err(error),
                    found => lost = found.unwrap_or_default(),
                }
                continue;
            }
            Err(Stop::Node(error)) => return Err(error),
            Err(Stop::Wait(what)) => what,
            Err(Stop::Stranded(what)) => {
                if asked_at.elapsed() >= ASK_THE_LOG_AGAIN_AFTER {
                    (findings.store, asked_at) = (Finding::Nothing, Instant::now());
                }
                what
            }
            Err(Stop::Store(StoreError::Unavailable(why))) => format!("its disk ({why})"),
            Err(Stop::Store(StoreError::Full(why))) => {
                findings.lacks_room = true;
                format!("its disk ({why})")
            }
            Err(Stop::Store(StoreError::NotRestored(why))) => {
                format!("the object store with its backups ({why})")
            }
            Err(Stop::Store(StoreError::Damaged(why))) => {
                tracing::error!(code = "STORE_DAMAGED", why, "setting the store aside");
                findings.store = Finding::Damaged;
                findings.distrusts_backups |= findings.is_partial;
                "a backup, as its store is damaged".to_owned()
            }
            Err(why @ (Stop::Abandoned(range) | Stop::Misread(range))) => {
                let lost_after = range.after;
                tracing::error!(code = "LOG_ABANDONED", %lost_after, "setting the store aside");
                findings.store = Finding::Abandoned(lost_after);
                match why {
                    Stop::Misread(_) => findings.abandoned.rule_out(range),
                    _ => findings.abandoned.add(range),
                }
                format!("a backup, as the history after {lost_after} has been abandoned")
            }
            Err(Stop::Pruned(through)) => {
                tracing::warn!(code = "LOG_PRUNED", %through, "the store is older than the log");
                findings.store = Finding::OlderThan(through);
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
    findings: &mut Findings,
    shared: &Arc<Shared>,
    stop: &CancellationToken,
) -> Result<(), Stop> {
    let Some(store) = recovery::open_store(config, keys, findings, shared, stop)? else {
        return Ok(());
    };
    let store = Arc::new(store);
    let result = run_threads(config, keys, store.clone(), shared, stop.child_token());
    findings.is_partial = !store.is_whole();
    if findings.is_partial
        && matches!(result, Err(Stop::Store(StoreError::Full(_))))
        && let Ok(reached) = backup::reach(&store.synced())
    {
        findings.store = Finding::TooLarge(Offset(reached.0 + 1));
    }
    // A client's read may still be under way.
    while Arc::strong_count(&store) > 1 {
        std::thread::sleep(CLOSE_POLL);
    }
    result
}

/// Feeds the core on this thread, while others flush, merge, back up, sweep and reconcile its store.
fn run_threads(
    config: &Config,
    keys: &Keychain,
    store: Arc<LsmStore>,
    shared: &Arc<Shared>,
    stop: CancellationToken,
) -> Result<(), Stop> {
    // Whatever stands in its way is met again, and dealt with, by the read that needs those rows.
    if let Err(error) = participant::warm_up::warm_up(&store) {
        tracing::warn!(%error, "cannot fetch ahead what the next trades will read");
    }
    let mut core =
        Participant::open(config.member, keys.clone(), config.governance, store.clone())?;
    core.set_replica(config.backup.replica);
    let stored = Mark { position: core.position(), epochs: core.epochs()? };
    let boards = std::env::var_os(BOARDS_VARIABLE).map(Into::into);
    let boards = boards.zip(Seat::of(config.member, config.backup.replica));
    let told = shared.told.open(&config.data_dir, boards, stored.clone())?;
    let shown = told.as_ref().unwrap_or(&stored);
    let start = Start::After(shown.position);
    // The last run's marks are gone, and may have been anywhere before its position.
    shared.cursors.hold(Offset::ZERO);
    let lacks_files =
        |error| Stop::Wait(format!("the process's limit on open files to be raised ({error})"));
    let this_thread = Builder::new_current_thread().enable_all().build().map_err(lacks_files)?;
    let helpers = helpers::pool().map_err(lacks_files)?;
    let decider = helpers::single("decider").map_err(lacks_files)?;
    let bookkeeper = helpers::single("bookkeeper").map_err(lacks_files)?;
    let (link, mut driver) = link::open(
        config.sequencers.clone(),
        config.nearest_sequencer,
        &config.tls,
        link::passes_in(&config.seed),
        start,
    )?;
    driver.set_epochs(&shown.epochs);
    driver.keep_changes_in(&config.data_dir);
    link.learn_addresses(&core.context().keyring.roster().moved_sequencers);
    let (state, flusher, failure) = (core.state().clone(), Flusher::new(), OnceLock::new());
    let serving = Arc::new(Serving {
        state,
        store: store.clone(),
        flusher,
        sweeper: Sweeper::default(),
        reconciliation: Reconciliation::default(),
        link,
        has_rotated: Default::default(),
        failure,
        stop,
    });
    let runtime = Handle::current();
    std::thread::scope(|threads| {
        if !store.is_whole() {
            serving.state.scout.begin();
            named("scout")
                .spawn_scoped(threads, || scout(&serving))
                .expect("a node can have a few threads");
        }
        named("backups")
            .spawn_scoped(threads, || {
                serving.rely_on(&runtime, keep_backing_up(config, &serving, shared));
            })
            .expect("a node can have a few threads");
        named("flusher")
            .spawn_scoped(threads, || {
                serving.rely_on(&runtime, serving.flusher.keep_flushing(&serving.state, &store));
            })
            .expect("a node can have a few threads");
        named("merger")
            .spawn_scoped(threads, || serving.rely_on(&runtime, keep_merging(&serving, shared)))
            .expect("a node can have a few threads");
        named("sweeper")
            .spawn_scoped(threads, || {
                let sweeps =
                    serving.sweeper.keep_sweeping(&store, &serving.state, config.history(), shared);
                let rounds =
                    serving.reconciliation.keep_reconciling(config, &*store, &serving, shared);
                serving.rely_on(&runtime, async {
                    serving.until_whole().await;
                    tokio::select! { error = sweeps => error, error = rounds => error }
                });
            })
            .expect("a node can have a few threads");
        let feed = Feed::new(
            Applier::new(
                config.clone(),
                core,
                Threads {
                    helpers: helpers.handle().clone(),
                    bookkeeper: bookkeeper.handle().clone(),
                },
                serving.clone(),
                shared.clone(),
            ),
            driver,
            told.is_some(),
            decider.handle().clone(),
            serving.clone(),
            shared.clone(),
            runtime.clone(),
        );
        let turns = serving.stop.run_until_cancelled(placement::run(feed, runtime.clone()));
        let failure = || serving.failure.get().cloned().map(Stop::from);
        let result = this_thread.block_on(turns).or_else(failure).map_or(Ok(()), Err);
        shared.set_serving(None);
        serving.stop.cancel();
        drop((decider, bookkeeper));
        // It may be looking up a name, which cannot be interrupted.
        this_thread.shutdown_background();
        // If the log has lost what was read, this store is the only record of the freezes in it.
        let stored = match result {
            Err(Stop::Store(_)) => Ok(()),
            _ => serving.state.flush().and_then(|()| store.sync()),
        };
        result.and(stored.map_err(Stop::from))
    })
}

/// Reads ahead of the scheduler's rescan, until the store is whole.
fn scout(serving: &Serving) {
    fetcher::wait_on_this_thread();
    let (scout, is_over) =
        (&serving.state.scout, || serving.store.is_whole() || serving.stop.is_cancelled());
    while !is_over() {
        // The core meets any damage itself, once the store is whole.
        let has_failed = participant::scouting::read_ahead(&serving.state, is_over).is_err();
        std::thread::sleep(if has_failed { SCOUT_AGAIN_AFTER } else { SCOUT_POLL });
    }
    scout.end();
}

impl From<NodeError> for Stop {
    fn from(error: NodeError) -> Self {
        if error.code != NodeError::OUT_OF_DESCRIPTORS {
            return Self::Node(error);
        }
        // Nobody may be able to reach its health port.
        tracing::warn!(code = error.code, why = error.message, "waiting for a file descriptor");
        Self::Wait(format!("the process's limit on open files to be raised ({error})"))
    }
}

impl From<Mismatch> for Stop {
    fn from(mismatch: Mismatch) -> Self {
        Self::Node(mismatch.into())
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
            Fault::Version(mismatch) => return mismatch.into(),
            Fault::VotesUnread(VotesUnread::Pruned(verdict)) => return Self::Pruned(verdict),
            Fault::VotesUnread(VotesUnread::Interrupted) => {
                return Self::Wait("a sequencer".into());
            }
            Fault::ReadByAbandonedFate(range) => return Self::Misread(range),
            Fault::AnotherMembersStore(_) => "WRONG_DATA_DIR",
            Fault::UnapprovedCommit(_) => "UNAPPROVED_COMMIT",
        };
        Self::Node(NodeError::permanent(code, fault.to_string()))
    }
}
