//! Feeds the stream to the core, on a thread of its own.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use ledger::Offset;
use parking_lot::RwLock;
use shell::NodeError;
use store::{RocksStore, Store, StoreError};
use stream::{Batch, Event, Start};
use tokio::runtime::Handle;
use tokio_util::sync::CancellationToken;

use super::shared::{Serving, Shared};
use super::{Config, STORE_DIRECTORY};
use crate::{Fault, Participant};

/// Batches that are waiting are applied as one, up to about this many deliveries.
const MAX_MERGED_DELIVERIES: usize = 64;
const REOPEN_DELAY: Duration = Duration::from_secs(1);

/// Why a reader ended, if not because it was told to.
enum Stop {
    Store(StoreError),
    Node(NodeError),
}

/// A store that cannot be written, such as on a full disk, is closed and tried again. Meanwhile the
/// node neither votes nor answers, and the log keeps whatever it has yet to read.
pub async fn keep_reading(
    config: &Config,
    shared: &Arc<Shared>,
    shutdown: &CancellationToken,
) -> Result<(), NodeError> {
    shared.report(Offset::ZERO, Some("its store to open"));
    while !shutdown.is_cancelled() {
        let stop = shutdown.child_token();
        let _stop_when_dropped = stop.clone().drop_guard();
        let reading = tokio::task::spawn_blocking({
            let (config, shared) = (config.clone(), shared.clone());
            move || read(&config, &shared, stop)
        });
        let result = reading.await.expect("a panic ends the process");
        shared.set_serving(None);
        match result {
            Ok(()) => {}
            Err(Stop::Node(error)) => return Err(error),
            Err(Stop::Store(error @ StoreError::Damaged(_))) => {
                let message =
                    format!("{error}; empty the data directory, and start the node again");
                return Err(NodeError::permanent("STORE_DAMAGED", message));
            }
            Err(Stop::Store(StoreError::Unavailable(why))) => {
                shared.report(Offset::ZERO, Some(&format!("its disk ({why})")));
                shutdown.run_until_cancelled(tokio::time::sleep(REOPEN_DELAY)).await;
            }
        }
    }
    Ok(())
}

fn read(config: &Config, shared: &Shared, stop: CancellationToken) -> Result<(), Stop> {
    let keys = commit::read_keys(&config.seed)?;
    let store: Arc<dyn Store> = Arc::new(RocksStore::open(&config.data_dir.join(STORE_DIRECTORY))?);
    let mut core = Participant::open(config.member, keys, config.governance, store.clone())?;
    let start = Start::After(core.position());
    let (link, mut events) = stream::connect(config.sequencers.clone(), &config.tls, start)?;
    let context = RwLock::new(core.context().clone());
    let serving = Arc::new(Serving { store, link, context, failure: OnceLock::new(), stop });

    let (mut is_connected, mut next) = (false, None);
    loop {
        let waiting_for = match (is_connected, core.has_caught_up()) {
            (false, _) => Some("a sequencer"),
            (true, false) => Some("the head of the log"),
            (true, true) => None,
        };
        shared.report(core.position().offset, waiting_for);
        let event = next.take().or_else(|| {
            Handle::current().block_on(serving.stop.run_until_cancelled(events.recv())).flatten()
        });
        match event {
            None => return serving.failure.get().map_or(Ok(()), |error| Err(error.clone().into())),
            Some(Event::Head(head)) => {
                is_connected = true;
                core.on_head(head);
            }
            Some(Event::Batch(mut batch)) => {
                next = merge_waiting(&mut batch, &mut events);
                apply(&mut core, &batch, &serving, shared)?;
            }
            Some(Event::Disconnected) => is_connected = false,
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
    let effects = core.on_batch(batch)?;
    for vote in effects.votes {
        // A vote that cannot be sent costs its trade a timeout, and nothing more.
        let _ = serving.link.send(vote);
    }
    *serving.context.write() = core.context().clone();
    if core.has_caught_up() && !had_caught_up {
        shared.set_serving(Some(serving.clone()));
    }
    shared.signals.raise(&effects.touched);
    Ok(())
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
