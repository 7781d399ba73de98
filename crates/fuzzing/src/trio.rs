//! Three sequencer replicas on perfect disks and a perfect network, for targets that need a leader.

use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

use futures::executor::block_on;
use object_store::memory::InMemory;
use sequencer::{
    ConnectionId, Disk, Input, Log, Now, Output, PeerMessage, Replica, Retention, Seat, TICK,
    archive,
};
use stream::wire::{Reply, Request};
use stream::{Class, DedupKey, MemberId, Submission, Timestamp};

pub const MEMBER: MemberId = MemberId(7);

pub const LEDGER: &str = "fuzzed";

pub fn empty_archive() -> InMemory {
    let store = InMemory::new();
    block_on(shell::objects::Label::first(LEDGER).write(&store, "")).expect("it is memory");
    store
}

pub const ARCHIVE_KEY: archive::Key = archive::Key::new([7; 32]);

/// Small enough that a few submissions fill a segment, which is then archived.
pub const RETENTION: Retention = Retention {
    segment_bytes: 2 << 10,
    local_bytes: 0,
    spare_bytes: 0,
    backlog_bytes: 1 << 20,
    archive_ms: 60_000,
    segment_ms: 30_000,
    archive_bytes: None,
};

pub fn seat(replica: u8) -> Seat {
    Seat::new(replica, 3).expect("there are three")
}

pub fn submission(class: Class, number: u8) -> Submission {
    Submission {
        class,
        expires_at: Timestamp::MAX,
        once: Some(DedupKey([number; 16])),
        common: "common".into(),
        parts: vec![(MemberId::MEDIATOR, "tree".into()), (MEMBER, "view".into())],
    }
}

#[derive(Clone, Default)]
pub struct Files(pub BTreeMap<String, Vec<u8>>);

impl Disk for Files {
    fn list(&mut self) -> io::Result<Vec<String>> {
        Ok(self.0.keys().cloned().collect())
    }

    fn read(&mut self, name: &str) -> io::Result<Vec<u8>> {
        self.0.get(name).cloned().ok_or(io::ErrorKind::NotFound.into())
    }

    fn append(&mut self, name: &str, bytes: &[u8]) -> io::Result<()> {
        self.0.entry(name.into()).or_default().extend(bytes);
        Ok(())
    }

    fn write_at(&mut self, name: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.truncate(name, offset)?;
        self.append(name, bytes)
    }

    fn truncate(&mut self, name: &str, length: u64) -> io::Result<()> {
        self.0.entry(name.into()).or_default().truncate(length as usize);
        Ok(())
    }

    fn sync(&mut self, _: &str) -> io::Result<()> {
        Ok(())
    }

    fn rename(&mut self, from: &str, to: &str) -> io::Result<()> {
        let bytes = self.0.remove(from).ok_or(io::ErrorKind::NotFound)?;
        self.0.insert(to.into(), bytes);
        Ok(())
    }

    fn remove(&mut self, name: &str) -> io::Result<()> {
        self.0.remove(name);
        Ok(())
    }

    fn sync_directory(&mut self) -> io::Result<()> {
        Ok(())
    }
}

pub struct Trio {
    pub replicas: Vec<(Replica, Log<Files>)>,
    pub archive: InMemory,
    pub now: Now,
    /// All that the replicas have said so far.
    pub replies: Vec<(ConnectionId, Reply)>,
    pub messages: Vec<PeerMessage>,
}

impl Trio {
    pub fn founded() -> Self {
        let now = Now { monotonic: Duration::ZERO, wall: Timestamp(1_000_000) };
        let founding = [submission(Class::Registry, 0)];
        let replicas = (0..3).map(|replica| {
            let founded = Log::found(Files::default(), seat(replica), &founding, now.wall);
            let disk = founded.expect("the disk is empty").into_disk();
            let (log, recovered) = Log::open(disk, seat(replica)).expect("it is its own");
            (Replica::new(recovered, RETENTION, replica.into()), log)
        });
        let (replies, messages) = Default::default();
        Self { replicas: replicas.collect(), archive: empty_archive(), now, replies, messages }
    }

    /// With a log of several segments, which one connection wrote and another has read.
    pub fn busy() -> Self {
        let mut trio = Self::founded();
        trio.ask(
            0,
            Request::Subscribe {
                after: Default::default(),
                epochs: Default::default(),
                recent: None,
            },
        );
        trio.ask(1, Request::OpenOutbox { outbox: 1 });
        for number in 1..12 {
            let submission = submission(Class::NewWork, number);
            trio.ask(1, Request::Submit { number: number.into(), submission });
        }
        trio
    }

    /// Waits for a leader, which a request must never cost the log.
    pub fn leader(&mut self) -> usize {
        for _ in 0..1_000 {
            let mut healths = self.replicas.iter().map(|(replica, _)| replica.health(self.now));
            match healths.position(|health| health.leader && health.ready) {
                Some(leader) => return leader,
                None => self.tick(),
            }
        }
        panic!("no replica leads");
    }

    /// Opens the connection, if this is its first request.
    pub fn ask(&mut self, connection: u64, request: Request) {
        let (leader, connection) = (self.leader(), ConnectionId(connection));
        let replica = &mut self.replicas[leader].0;
        if self.replies.iter().all(|(to, _)| *to != connection) {
            replica.handle(
                self.now,
                Input::Connected { connection, member: MEMBER, certificate: Default::default() },
            );
        }
        replica.handle(self.now, Input::Request { connection, request });
        (0..6).for_each(|_| self.tick());
    }

    fn tick(&mut self) {
        self.now = Now { monotonic: self.now.monotonic + TICK, wall: self.now.wall.plus(TICK) };
        for from in 0..3 {
            let outputs = self.replicas[from].0.poll(self.now).expect("no replica stops");
            for output in outputs {
                let (to, input) = match output {
                    Output::Peer { to, message } => {
                        self.messages.push(message.clone());
                        (to.into(), Input::Peer { from: from as u8, message })
                    }
                    Output::Write(write) => {
                        self.replicas[from].1.write(&write).expect("memory does not fail");
                        (from, Input::Written(write.number()))
                    }
                    Output::ReadPage(index) => (
                        from,
                        Input::Page(sequencer::read_page(self.replicas[from].1.disk(), index)),
                    ),
                    Output::Archive(job) => {
                        let session = archive::Session::new(LEDGER, from as u8, ARCHIVE_KEY);
                        let outcome = block_on(session.perform(&self.archive, &job));
                        (from, Input::Archive(outcome))
                    }
                    Output::Reply { connection, reply, weight } => {
                        self.replies.push((connection, reply));
                        (from, Input::Flushed { connection, weight })
                    }
                    // Three replicas that are side by side have no fronts.
                    Output::Close(_) | Output::Trunk(..) => continue,
                };
                self.replicas[to].0.handle(self.now, input);
            }
        }
    }
}
