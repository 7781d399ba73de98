//! Real replicas in this process, each on a thread of its own so that it can be frozen.

use std::future::Future;
use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::path::PathBuf;
use std::sync::atomic::{AtomicU32, Ordering};
use std::thread::JoinHandle;
use std::time::Duration;

use base::NodeError;
use bytes::Bytes;
use harbourline_sequencer::archive::Key;
use harbourline_sequencer::{Config, Retention, found, run};
use link::{Receiver, Sender};
use shell::{Authority, Health, Identity, ObjectStoreConfig, TlsFiles};
use stream::{
    Class, Delivery, Event, MemberId, Position, Start, StreamError, Submission, Timestamp,
};
use tempfile::TempDir;
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

/// Only a broken system takes this long.
const DEADLINE: Duration = Duration::from_secs(90);

pub async fn eventually<T>(what: &str, future: impl Future<Output = T>) -> T {
    tokio::time::timeout(DEADLINE, future).await.unwrap_or_else(|_| panic!("never: {what}"))
}

pub async fn until(what: &str, mut condition: impl FnMut() -> bool) {
    let mut ticks = tokio::time::interval(Duration::from_millis(10));
    let poll = async {
        while !condition() {
            ticks.tick().await;
        }
    };
    eventually(what, poll).await;
}

pub fn submission(class: Class, text: impl Into<Bytes>, recipients: &[u16]) -> Submission {
    let parts = recipients.iter().map(|id| (MemberId(*id), format!("for {id}").into())).collect();
    Submission { class, expires_at: Timestamp::MAX, once: None, common: text.into(), parts }
}

/// On a loopback address that is this process's own, so nobody takes it while a replica is down.
fn unused_address() -> String {
    static NEXT_PORT: AtomicU32 = AtomicU32::new(21_000);
    let [_, high, middle, low] = std::process::id().to_be_bytes();
    let free = std::iter::repeat_with(|| NEXT_PORT.fetch_add(1, Ordering::Relaxed))
        .map(|port| format!("127.{}.{middle}.{low}:{port}", high + 100))
        .find(|address| TcpListener::bind(address).is_ok());
    free.unwrap()
}

/// Passes each connection on to `target`, and whatever its caller sends this much later.
fn relay_to(target: String, delay: Duration) -> String {
    let address = unused_address();
    let listener = TcpListener::bind(&address).unwrap();
    let copy = |mut from: TcpStream, mut to: TcpStream, delay| {
        std::thread::spawn(move || {
            let mut buffer = vec![0; 1 << 20];
            while let Ok(count @ 1..) = from.read(&mut buffer) {
                std::thread::sleep(delay);
                if to.set_nodelay(true).and_then(|()| to.write_all(&buffer[..count])).is_err() {
                    break;
                }
            }
            to.shutdown(Shutdown::Both)
        })
    };
    std::thread::spawn(move || {
        for caller in listener.incoming().flatten() {
            if let Ok(callee) = TcpStream::connect(&target) {
                copy(caller.try_clone().unwrap(), callee.try_clone().unwrap(), delay);
                copy(callee, caller, Duration::ZERO);
            }
        }
    });
    address
}

struct Running {
    health: watch::Receiver<Health>,
    runtime: tokio::runtime::Handle,
    shutdown: CancellationToken,
    thread: JoinHandle<Result<(), NodeError>>,
}

pub struct Consortium {
    pub configs: Vec<Config>,
    pub directory: TempDir,
    authority: Authority,
    running: Vec<Option<Running>>,
}

impl Consortium {
    /// The founding entry is "founding", for members 1 to 4.
    pub fn found(replica_count: u8, retention: Retention) -> Self {
        let (directory, authority) = (tempfile::tempdir().unwrap(), Authority::generate().unwrap());
        // The replicas then label the store at their first start.
        std::fs::create_dir(directory.path().join("backups")).unwrap();
        let replicas: Vec<_> = (0..replica_count).map(|_| unused_address()).collect();
        let founding = [submission(Class::Registry, "founding", &[1, 2, 3, 4])];
        let archive_key = directory.path().join("archive.key");
        std::fs::write(&archive_key, Key::new([7; 32]).to_file("test")).unwrap();
        let configs = (0..replica_count).map(|replica| {
            let home = directory.path().join(format!("sequencer-{replica}"));
            found(home.join("data"), replica, replica_count, &founding, Timestamp(1)).unwrap();
            Config {
                replica,
                listen: replicas[usize::from(replica)].clone(),
                replicas: replicas.clone(),
                moved_to: None,
                tls: authority.issue_files(Identity::Sequencer(replica), &home).unwrap(),
                data_dir: home.join("data"),
                ledger: "test".to_owned(),
                archive: ObjectStoreConfig::Directory { path: directory.path().join("archive") },
                archive_key: archive_key.clone(),
                retention,
            }
        });
        let configs = configs.collect();
        Self { configs, directory, authority, running: replicas.iter().map(|_| None).collect() }
    }

    pub async fn started(replica_count: u8, retention: Retention) -> Self {
        Self::found(replica_count, retention).start_all().await
    }

    /// Each replica is in a site of its own.
    pub async fn in_three_sites() -> Self {
        let mut consortium = Self::found(3, Retention::default());
        let far = consortium
            .configs
            .iter()
            .map(|it| relay_to(it.listen.clone(), Duration::from_millis(5)));
        let far = Vec::from_iter(far);
        consortium.configs.iter_mut().for_each(|it| it.replicas = far.clone());
        consortium.start_all().await
    }

    async fn start_all(mut self) -> Self {
        (0..self.configs.len()).for_each(|replica| self.start(replica));
        self.all_ready().await;
        self
    }

    pub fn start(&mut self, replica: usize) {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let ((report, health), shutdown) =
            (watch::channel(Health::default()), CancellationToken::new());
        let (handle, node) = (
            runtime.handle().clone(),
            run(self.configs[replica].clone(), report, shutdown.clone()),
        );
        let thread = std::thread::spawn(move || runtime.block_on(node));
        self.running[replica] = Some(Running { health, runtime: handle, shutdown, thread });
    }

    pub fn stop(&mut self, replica: usize) {
        let running = self.running[replica].take().unwrap();
        running.shutdown.cancel();
        running.thread.join().unwrap().unwrap();
    }

    /// Its sockets stay open and say nothing, until the result is dropped.
    pub fn freeze(&self, replica: usize) -> std::sync::mpsc::Sender<()> {
        let ((thaw, frozen), (has_frozen, wait)) =
            (std::sync::mpsc::channel(), std::sync::mpsc::channel());
        let runtime = &self.running[replica].as_ref().unwrap().runtime;
        runtime.spawn(async move { (has_frozen.send(()), frozen.recv()) });
        wait.recv().unwrap();
        thaw
    }

    pub fn health(&self, replica: usize) -> Health {
        self.running[replica].as_ref().map(|it| it.health.borrow().clone()).unwrap_or_default()
    }

    pub async fn all_ready(&self) {
        until("all are ready", || (0..self.configs.len()).all(|it| self.health(it).ready)).await;
    }

    pub async fn leader(&self) -> usize {
        let find = || (0..self.configs.len()).find(|replica| self.health(*replica).leader);
        let mut leader = None;
        until("there is a leader", || {
            leader = find();
            leader.is_some()
        })
        .await;
        leader.unwrap()
    }

    pub fn archive(&self) -> PathBuf {
        self.directory.path().join("archive")
    }

    pub fn tls(&self, member: u16) -> TlsFiles {
        let home = self.directory.path().join(format!("member-{member}"));
        self.authority.issue_files(Identity::Member(member), &home).unwrap()
    }

    pub fn member(&self, member: u16, start: Start) -> Member {
        self.join(member, self.configs[0].replicas.clone(), None, start)
    }

    /// In the site of the replica `home`.
    pub fn member_near(&self, member: u16, home: usize) -> Member {
        let start = Start::After(Position::default());
        self.join(member, self.configs[0].replicas.clone(), Some(home as u8), start)
    }

    fn join(&self, member: u16, addresses: Vec<String>, home: Option<u8>, start: Start) -> Member {
        let (sender, events) =
            link::connect_near(addresses, home, &self.tls(member), Vec::new, start).unwrap();
        Member { sender, events, position: Position::default(), read: Vec::new() }
    }

    pub fn member_from_the_beginning(&self, member: u16) -> Member {
        self.member(member, Start::After(Position::default()))
    }
}

impl Drop for Consortium {
    fn drop(&mut self) {
        for running in self.running.iter_mut().filter_map(Option::take) {
            running.shutdown.cancel();
            let ended = running.thread.join();
            assert!(std::thread::panicking() || matches!(ended, Ok(Ok(()))), "{ended:?}");
        }
    }
}

pub struct Member {
    pub sender: Sender,
    pub events: Receiver,
    pub position: Position,
    pub read: Vec<Delivery>,
}

impl Member {
    pub async fn send(&self, submission: Submission) {
        until("it is taken", || self.sender.send(submission.clone()).is_ok()).await;
    }

    pub async fn next_batch(&mut self) -> Result<(), StreamError> {
        loop {
            match self.events.recv().await.unwrap() {
                Event::Batch(batch) => {
                    self.position = batch.through;
                    self.read.extend(batch.deliveries);
                    return Ok(());
                }
                Event::Broken(error) => return Err(error),
                Event::Head(_) | Event::Abandoned(_) | Event::Epochs(_) | Event::Disconnected => {}
            }
        }
    }

    pub async fn read_until(&mut self, text: &str) -> Result<(), StreamError> {
        let read = async {
            while !self.read.iter().any(|delivery| delivery.common == text) {
                self.next_batch().await?;
            }
            Ok(())
        };
        eventually(text, read).await
    }

    pub fn texts(&self) -> Vec<String> {
        let texts = self.read.iter().map(|it| String::from_utf8_lossy(&it.common).into_owned());
        texts.collect()
    }
}
