//! Three sites on one machine. Replica `n` is in site `n % 3`, and the other sites reach it through a relay that is late.

use std::net::Ipv4Addr;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use harbourline_sequencer::archive::Key;
use harbourline_sequencer::{Config, Retention, found, run};
use shell::{Authority, Health, Identity, ObjectStoreConfig};
use stream::{Class, MemberId, MemberPolicy, Policy, Quota, Submission, Timestamp};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::sync::{mpsc, watch};
use tokio_util::sync::CancellationToken;

use crate::{Options, runtime, traffic};

pub const COUNT: u8 = 3;
/// The file in which each new leader notes its number.
const LEADER: &str = "leader";
/// A timer goes off at the next whole millisecond, which is this much later on average.
const TIMER_SLACK: Duration = Duration::from_micros(500);

pub struct Sites {
    /// Each run has its own, so that several can share a machine.
    pub host: Ipv4Addr,
    replica_count: u8,
    one_way: Duration,
    folder: PathBuf,
}

impl Sites {
    pub fn new(options: &Options) -> Self {
        let drawn = Ipv4Addr::new(127, 77, rand::random(), rand::random_range(1..255));
        let one_way = Duration::from_millis(options.round_trip_ms.into()) / 2;
        Self {
            host: options.host.unwrap_or(drawn),
            replica_count: options.sequencers,
            one_way: one_way.saturating_sub(TIMER_SLACK),
            folder: options.folder.clone(),
        }
    }

    fn address(&self, replica: u8, is_near: bool) -> String {
        format!("{}:{}", self.host, u16::from(replica) + if is_near { 21_000 } else { 21_100 })
    }

    /// Where a node that is beside `replica` finds each.
    pub fn addresses_near(&self, replica: u8) -> Vec<String> {
        (0..self.replica_count).map(|it| self.address(it, it % COUNT == replica % COUNT)).collect()
    }

    pub fn leader(&self) -> u8 {
        std::fs::read(self.folder.join(LEADER)).unwrap()[0]
    }

    fn home(&self, replica: u8) -> PathBuf {
        self.folder.join(format!("sequencer-{replica}"))
    }

    /// Every member has the large quota that an operator would give a busy one.
    pub fn found(&self, authority: &Authority, options: &Options) {
        let terms = MemberPolicy { quota: Quota::new(1 << 30, 64 << 30), ..Default::default() };
        let terms = traffic::participants(options.members).map(|it| (it, terms)).collect();
        let policy = postcard::to_stdvec(&Policy { terms, ..Policy::default() }).unwrap();
        let founding = [Submission {
            class: Class::Registry,
            expires_at: Timestamp::MAX,
            once: None,
            common: Default::default(),
            parts: vec![(MemberId::SEQUENCER, policy.into())],
        }];
        std::fs::create_dir(self.folder.join("backups")).unwrap();
        let key = Key::new(rand::random()).to_file("wheel");
        std::fs::write(self.folder.join("archive.key"), key).unwrap();
        for replica in 0..self.replica_count {
            let home = self.home(replica);
            let tls = authority.issue_files(Identity::Sequencer(replica), &home).unwrap();
            std::fs::write(home.join("tls"), postcard::to_stdvec(&tls).unwrap()).unwrap();
            found(home.join("data"), replica, self.replica_count, &founding, Timestamp(1)).unwrap();
        }
    }

    pub fn run_replica(&self, replica: u8, options: &Options, stop: CancellationToken) {
        let home = self.home(replica);
        let config = Config {
            replica,
            listen: self.address(replica, true),
            replicas: self.addresses_near(replica),
            moved_to: None,
            tls: postcard::from_bytes(&std::fs::read(home.join("tls")).unwrap()).unwrap(),
            data_dir: home.join("data"),
            ledger: "wheel".to_owned(),
            archive: ObjectStoreConfig::Directory { path: self.folder.join("archive") },
            archive_key: self.folder.join("archive.key"),
            retention: Retention {
                archive_ms: options.archive_ms,
                archive_bytes: options.archive_bytes,
                ..Retention::default()
            },
        };
        let (report, health) = watch::channel(Health::default());
        runtime().block_on(async {
            tokio::spawn(print_news(replica, health, self.folder.join(LEADER)));
            run(config, report, stop).await.unwrap();
        });
    }

    pub fn relay(&self) {
        std::thread::scope(|threads| {
            for replica in 0..self.replica_count {
                threads.spawn(move || runtime().block_on(self.relay_to(replica)));
            }
        });
    }

    async fn relay_to(&self, replica: u8) {
        let listener = shell::listen(&self.address(replica, false)).unwrap();
        while let Ok((caller, _)) = listener.accept().await {
            let Ok(callee) = TcpStream::connect(self.address(replica, true)).await else {
                continue;
            };
            [&caller, &callee].iter().for_each(|it| it.set_nodelay(true).unwrap());
            // As the nodes do. The system's default may pace its packets.
            #[cfg(target_os = "linux")]
            let _ = socket2::SockRef::from(&callee).set_tcp_congestion(b"cubic");
            let ((from_caller, to_caller), (from_callee, to_callee)) =
                (caller.into_split(), callee.into_split());
            tokio::spawn(delay(from_caller, to_callee, self.one_way));
            tokio::spawn(delay(from_callee, to_caller, self.one_way));
        }
    }
}

async fn print_news(replica: u8, mut health: watch::Receiver<Health>, leader: PathBuf) {
    let mut known = Health::default();
    while health.changed().await.is_ok() {
        let new = health.borrow().clone();
        if new.leader && !known.leader {
            println!("sequencer-{replica} leads");
            std::fs::write(&leader, [replica]).unwrap();
        }
        for (code, what) in new.alarms.iter().filter(|it| !known.alarms.contains_key(it.0)) {
            println!("sequencer-{replica} raises {code}: {what}");
        }
        known = new;
    }
}

async fn delay(mut from: OwnedReadHalf, mut to: OwnedWriteHalf, by: Duration) {
    let (send, mut on_the_way) = mpsc::channel(1024);
    let read = async move {
        let mut buffer = vec![0; 256 << 10];
        while let Ok(count @ 1..) = from.read(&mut buffer).await
            && send.send((Instant::now() + by, buffer[..count].to_vec())).await.is_ok()
        {}
    };
    let write = async move {
        while let Some((at, bytes)) = on_the_way.recv().await {
            if at > Instant::now() {
                tokio::time::sleep_until(at.into()).await;
            }
            if to.write_all(&bytes).await.is_err() {
                break;
            }
        }
    };
    tokio::join!(read, write);
}
