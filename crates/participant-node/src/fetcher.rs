//! Demand paging: reads blocks from the backup, for a store that does not have its table yet.
//!
//! A read of the store cannot wait asynchronously, so the requests run on a thread of their own.

use std::cell::Cell;
use std::sync::mpsc::{RecvTimeoutError, SyncSender, sync_channel};
use std::time::{Duration, Instant};

use envelope::Keychain;
use parking_lot::Mutex;
use store::StoreError;
use store::lsm::{Remote, TableRange};
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};
use tokio_util::sync::CancellationToken;

use crate::Config;
use crate::backups::open_backup_store;
use crate::threads::named;

/// A client's read holds up other clients, so it gives up after this.
const PATIENCE: Duration = Duration::from_millis(500);
/// After a client's read has given up, others do so at once for this long.
const REST: Duration = Duration::from_secs(2);

type Request = (Vec<u8>, Vec<TableRange>, SyncSender<Result<Vec<Vec<u8>>, StoreError>>);

thread_local!(static WAITS: Cell<bool> = const { Cell::new(false) });

/// For each thread that works for the core, since a read that gives up there makes the node begin again.
pub fn wait_on_this_thread() {
    WAITS.set(true);
}

pub struct Fetcher {
    config: Config,
    keys: Keychain,
    stop: CancellationToken,
    /// To the thread, once there is one. Each sender waits for its answer, which bounds the queue.
    requests: Mutex<Option<UnboundedSender<Request>>>,
    gave_up_at: Mutex<Option<Instant>>,
}

impl Fetcher {
    pub fn new(config: &Config, keys: &Keychain, stop: &CancellationToken) -> Self {
        Self {
            config: config.clone(),
            keys: keys.clone(),
            stop: stop.clone(),
            requests: Mutex::default(),
            gave_up_at: Mutex::default(),
        }
    }

    fn send(&self, request: Request) -> Result<(), String> {
        let mut requests = self.requests.lock();
        let sender = match &mut *requests {
            Some(sender) => sender,
            None => {
                let sender = start(self.config.clone(), self.keys.clone());
                requests.insert(sender.map_err(|error| error.to_string())?)
            }
        };
        sender.send(request).map_err(|error| error.to_string())
    }
}

impl Remote for Fetcher {
    fn read(&self, origin: &[u8], ranges: &[TableRange]) -> Result<Vec<Vec<u8>>, StoreError> {
        let silent = || StoreError::NotRestored("the object store does not answer".to_owned());
        let waits = WAITS.get();
        if !waits && self.gave_up_at.lock().is_some_and(|at| at.elapsed() < REST) {
            return Err(silent());
        }
        let (reply, answer) = sync_channel(1);
        self.send((origin.into(), ranges.into(), reply)).map_err(StoreError::NotRestored)?;
        loop {
            match answer.recv_timeout(PATIENCE) {
                Ok(fetched) => return fetched,
                Err(RecvTimeoutError::Timeout) if waits && !self.stop.is_cancelled() => {}
                Err(_) => {
                    *self.gave_up_at.lock() = Some(Instant::now());
                    return Err(silent());
                }
            }
        }
    }
}

/// The thread ends when the sender is dropped.
fn start(config: Config, keys: Keychain) -> std::io::Result<UnboundedSender<Request>> {
    let (sender, mut requests) = unbounded_channel::<Request>();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    named("fetcher").spawn(move || {
        runtime.block_on(async {
            let mut backup_store = Err(String::new());
            while let Some((origin, ranges, reply)) = requests.recv().await {
                if backup_store.is_err() {
                    let opened = open_backup_store(&config, &keys).await;
                    backup_store =
                        opened.map(|backup_store| backup_store.with_keys(&keys, keys.first(), 0));
                }
                let backup_store = backup_store.clone().map_err(StoreError::NotRestored);
                let fetched = async move { backup_store?.fetch(&origin, &ranges).await };
                tokio::spawn(async move { reply.send(fetched.await) });
            }
        });
    })?;
    Ok(sender)
}
