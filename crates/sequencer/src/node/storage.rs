//! The slow work that the core hands out: the disk, and the object store.

use std::collections::HashMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::mpsc::{self as thread_queue, TryRecvError};
use std::time::{Duration, Instant};

use base::NodeError;
use object_store::ObjectStore;
use shell::{DataDir, ObjectStoreConfig};
use tokio::runtime::Handle;
use tokio::sync::{OnceCell, Semaphore, mpsc, oneshot};
use tokio::task::{AbortHandle, JoinSet};
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use super::metrics::METRICS;
use crate::archive::{Job, Key, Session, Task};
use crate::{Config, ConnectionId, Directory, Input, Log, Write};

const RETRY_WRITE: Duration = Duration::from_millis(100);
const MEASURE_DISK_EVERY: Duration = Duration::from_secs(1);
const MAX_ARCHIVE_READS: usize = 8;

pub struct DiskThread {
    /// Bounded by the core, which takes no more entries while too many are unsynced.
    writes: thread_queue::Sender<Write>,
    stopped: oneshot::Receiver<()>,
    path: PathBuf,
    inputs: mpsc::Sender<Input>,
}

impl DiskThread {
    /// The thread holds the lock on the directory for as long as it might write there.
    pub fn start(
        log: Log<Directory>,
        lock: DataDir,
        inputs: mpsc::Sender<Input>,
    ) -> Result<Self, NodeError> {
        let ((writes, queue), (running, stopped)) = (thread_queue::channel(), oneshot::channel());
        let this = Self { writes, stopped, path: lock.path().to_owned(), inputs: inputs.clone() };
        let thread = std::thread::Builder::new().name("log".to_owned()).spawn(move || {
            keep_writing(log, &queue, &inputs);
            drop(lock);
            drop(running);
        });
        thread.map(|_| this).map_err(super::cannot_start_thread)
    }

    pub fn send(&self, write: Write) {
        self.writes.send(write).expect("the disk's thread outlives the core");
    }

    /// It is read on another thread, so that no sync waits for it.
    pub fn read_page(&self, index: u64) {
        let (mut disk, inputs) = (Directory::new(&self.path), self.inputs.clone());
        tokio::task::spawn_blocking(move || {
            let _ = inputs.blocking_send(Input::Page(crate::read_page(&mut disk, index)));
        });
    }

    pub async fn stop(self) {
        drop(self.writes);
        let _ = self.stopped.await;
    }
}

pub async fn watch_free_bytes(data_dir: PathBuf, inputs: mpsc::Sender<Input>) {
    loop {
        let path = data_dir.clone();
        if let Ok(Ok(disk)) = tokio::task::spawn_blocking(|| rustix::fs::statvfs(path)).await {
            let _ =
                inputs.send(Input::FreeBytes(disk.f_bavail.saturating_mul(disk.f_frsize))).await;
        }
        tokio::time::sleep(MEASURE_DISK_EVERY).await;
    }
}

/// Whatever arrived during one sync shares the next.
fn keep_writing(
    mut log: Log<Directory>,
    queue: &thread_queue::Receiver<Write>,
    inputs: &mpsc::Sender<Input>,
) {
    let mut failed = None;
    while let Some(mut write) = failed.take().or_else(|| queue.recv().ok()) {
        loop {
            match queue.try_recv() {
                Ok(later) => write.merge(later),
                Err(TryRecvError::Empty) => break,
                Err(TryRecvError::Disconnected) => return,
            }
        }
        let began = Instant::now();
        match log.write(&write) {
            Ok(()) => {
                let took = began.elapsed();
                let _ = inputs.blocking_send(Input::Written(write.number()));
                METRICS.sync.observe(took.as_secs_f64());
            }
            Err(error) => {
                let _ = inputs.blocking_send(Input::WriteFailed(error.to_string()));
                failed = Some(write);
                std::thread::sleep(RETRY_WRITE);
            }
        }
    }
}

pub struct Archiver {
    shared: Arc<Shared>,
    /// Not the event loop's, since an upload encrypts megabytes at a time.
    runtime: Handle,
    /// Bounded by the core: one upload, one review, and one read for each reader.
    jobs: JoinSet<()>,
    /// Each connection's latest read.
    reads: HashMap<ConnectionId, AbortHandle>,
}

struct Shared {
    config: ObjectStoreConfig,
    ledger: String,
    is_first_start: bool,
    /// Opened when first needed, so that a replica can start while its store is away.
    store: OnceCell<Arc<dyn ObjectStore>>,
    session: Session,
    reads: Arc<Semaphore>,
    inputs: mpsc::Sender<Input>,
    /// The threads on which jobs are performed. Aborting a job does not end its thread, but `stop` does.
    threads: TaskTracker,
    stop: CancellationToken,
}

impl Shared {
    /// Only at the ledger's first start can a store without a label be taken for a new one.
    async fn open(&self) -> Result<Arc<dyn ObjectStore>, NodeError> {
        if self.is_first_start {
            self.config.whole().label_first(&self.ledger).await?;
        }
        self.config.open_in_background().await
    }
}

impl Archiver {
    pub fn new(
        config: &Config,
        key: Key,
        is_first_start: bool,
        inputs: mpsc::Sender<Input>,
        runtime: Handle,
    ) -> Self {
        let (store, reads) = (OnceCell::new(), Arc::new(Semaphore::new(MAX_ARCHIVE_READS)));
        let session = Session::new(&config.ledger, config.replica, key);
        let (config, ledger) = (config.archive.clone(), config.ledger.clone());
        let (threads, stop) = Default::default();
        let shared =
            Shared { config, ledger, is_first_start, store, session, reads, inputs, threads, stop };
        Self { shared: Arc::new(shared), runtime, jobs: JoinSet::new(), reads: HashMap::new() }
    }

    /// The runtime must outlast this, since a thread that polls a timer of one that has been shut down panics.
    pub async fn stop(mut self) {
        self.jobs.shutdown().await;
        self.shared.stop.cancel();
        self.shared.threads.close();
        self.shared.threads.wait().await;
    }

    /// Or a member could queue any number of reads by asking and hanging up.
    pub fn abandon_read(&mut self, connection: ConnectionId) {
        self.reads.remove(&connection).inspect(|read| read.abort());
    }

    pub fn start(&mut self, job: Job) {
        while self.jobs.try_join_next().is_some() {}
        let shared = self.shared.clone();
        let reader = match job.task {
            Task::Read { connection, .. } | Task::ReadSent { connection, .. } => Some(connection),
            _ => None,
        };
        let work = async move {
            let turn = match reader {
                Some(_) => shared.reads.clone().acquire_owned().await.ok(),
                None => None,
            };
            let store = shared.store.get_or_try_init(|| shared.open()).await;
            let outcome = match store.cloned() {
                // Regrouping a segment takes milliseconds, which a connection must not wait for.
                Ok(store) => {
                    let (runtime, job_copy) = (Handle::current(), job.clone());
                    let shared = shared.clone();
                    let perform = move || {
                        // One that begins only after the stop polls nothing.
                        let _running = (turn, shared.threads.token());
                        let work = shared.session.perform(&*store, &job_copy);
                        runtime.block_on(shared.stop.run_until_cancelled(work))
                    };
                    match tokio::task::spawn_blocking(perform).await {
                        Ok(Some(outcome)) => outcome,
                        Ok(None) => return,
                        Err(error) => job.failed(error.to_string()),
                    }
                }
                Err(error) => job.failed(error.message),
            };
            let _ = shared.inputs.send(Input::Archive(outcome)).await;
        };
        let task = self.jobs.spawn_on(work, &self.runtime);
        self.reads.extend(reader.map(|connection| (connection, task)));
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use stream::Timestamp;

    use super::*;
    use crate::Seat;

    /// A thread that went on would panic at its next timer, once the runtime had been shut down.
    #[tokio::test]
    async fn no_job_outlives_an_archiver_that_is_stopped_while_the_store_hangs() {
        let folder = tempfile::tempdir().unwrap();
        let (home, credentials) = (folder.path(), tempfile::NamedTempFile::new().unwrap());
        fs::write(&credentials, "id:secret").unwrap();
        let silent = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let authority = shell::Authority::generate().unwrap();
        let config = Config {
            replica: 0,
            listen: String::new(),
            replicas: Vec::new(),
            moved_to: None,
            tls: authority.issue_files(shell::Identity::Sequencer(0), home).unwrap(),
            data_dir: home.join("data"),
            ledger: "test".to_owned(),
            archive: ObjectStoreConfig::S3 {
                bucket: "test".to_owned(),
                prefix: String::new(),
                region: Some("test".to_owned()),
                endpoint: Some(format!("http://{}", silent.local_addr().unwrap())),
                credentials: Some(credentials.path().to_owned()),
                proves_answers: false,
            },
            archive_key: home.join("archive.key"),
            retention: Default::default(),
        };
        let (inputs, _outcomes) = mpsc::channel(1);
        let mut archiver =
            Archiver::new(&config, Key::new([7; 32]), false, inputs, Handle::current());
        archiver.start(Job { local: Arc::default(), task: Task::FindEnd });
        let asked = tokio::time::timeout(Duration::from_secs(60), silent.accept());
        let _request = asked.await.unwrap().unwrap();
        let threads = archiver.shared.threads.clone();
        assert_eq!(threads.len(), 1);
        archiver.stop().await;
        assert_eq!(threads.len(), 0);
    }

    /// The simulator has a shell of its own, so it cannot see this.
    #[tokio::test]
    async fn a_write_is_reported_done_only_after_the_disk_has_taken_it() {
        let folder = tempfile::tempdir().unwrap();
        let (disk, seat) = (Directory::new(folder.path()), Seat::new(0, 3).unwrap());
        let log = Log::found(disk, seat, &[], Timestamp(1)).unwrap();
        // A new term is written to a file of this name first.
        let obstacle = folder.path().join("draft");
        fs::create_dir(&obstacle).unwrap();
        let (inputs, mut reports) = mpsc::channel(1);
        let thread = DiskThread::start(log, DataDir::lock(folder.path()).unwrap(), inputs).unwrap();

        thread.send(Write { number: 7, term: Some(2), ..Write::default() });
        assert!(matches!(reports.recv().await, Some(Input::WriteFailed(_))));
        fs::remove_dir(obstacle).unwrap();
        while !matches!(reports.recv().await.unwrap(), Input::Written(7)) {}
        thread.stop().await;
        assert_eq!(Log::open(Directory::new(folder.path()), seat).unwrap().1.term, 2);
    }
}
