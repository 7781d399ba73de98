//! The shell around a [`Replica`]: an event loop on one thread, with a second thread for the disk.
//!
//! Each connection is a task that does its own encoding and encryption. Those of members run on
//! [`io_threads`], and the others on the loop unless that is short of time: see [`pool`]. A turn of the
//! loop takes all that has arrived, and polls the core once.

mod damage;
mod generation;
mod handshakes;
mod io_threads;
mod members;
mod metrics;
mod peers;
mod pool;
mod storage;
mod trunks;
mod watchdog;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use base::NodeError;
use generation::Generation;
use handshakes::Handshakes;
use io_threads::IoThreads;
use members::{FromMember, ToMember};
use metrics::{METRICS, PRESSURES_EVERY_US};
use peers::{Dialler, MAX_MESSAGE_BYTES, Opening, Peers};
use pool::{Offloader, Pool, run_on};
use rustc_hash::FxHashMap;
use shell::tls::Tls;
use shell::{Addresses, Alarm, DataDir, Health, Identity};
use storage::{Archiver, DiskThread};
use stream::{MemberId, Timestamp};
use tokio::net::TcpListener;
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::{MissedTickBehavior, timeout};
use tokio_util::sync::CancellationToken;
use trunks::ToTrunk;
use watchdog::Watchdog;

use crate::archive::Key;
use crate::{
    Config, ConnectionId, Directory, Input, Log, Now, Output, Replica, Seat, TICK, Trunk,
    TrunkAction, TrunkEvent,
};

/// Senders wait their turn when a queue is full, and the wait reaches the far end through TCP.
const QUEUE_CAPACITY: usize = 1024;
/// How many inputs of each queue are taken before the core is polled.
const INPUTS_PER_POLL: usize = 256;
const MAX_HANDSHAKES: usize = 2048;
const HAND_OVER_WITHIN: Duration = Duration::from_millis(500);
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);

/// Runs one replica until `shutdown`. There is nothing to flush: stopping is as safe as crashing. A
/// leader first hands the lead over, which saves the others an election timeout.
///
/// The calling runtime is its loop, and should have one thread.
pub async fn run(
    config: Config,
    health: watch::Sender<Health>,
    shutdown: CancellationToken,
) -> Result<(), NodeError> {
    let seat = Seat::new(config.replica, config.replicas.len())?;
    config.retention.check()?;
    let tls = Tls::load(&config.tls)?;
    if tls.identity() != Identity::Sequencer(seat.replica) {
        let message = format!("the certificate is for {}; give this node's own", tls.identity());
        return Err(NodeError::permanent("BAD_TLS_FILES", message));
    }
    let data_dir = DataDir::lock(&config.data_dir)?;
    let listener = shell::listen(&config.listen)?;
    config.archive.remove_unfinished_uploads("");
    health.send_replace(Health::waiting("its log to be read from disk"));
    let generation = Generation::watch(generation::DEVICE.as_ref());
    let disk = Directory::new(data_dir.path());
    let open = move || Log::open_within(disk, seat, config.retention.resident_bytes());
    let opened = tokio::task::spawn_blocking(open).await;
    let (log, recovered) = opened.expect("recovery does not panic")?;
    // After the disk, so that a folder of another version is refused by name.
    let key = Key::load(&config.archive_key, &config.ledger)?;
    let tls = tls.with_replicas_tag(key.replicas_tag());

    // Replicas and the disk have a queue of their own, which no flood from members can fill.
    let (inputs, from_inside) = mpsc::channel(QUEUE_CAPACITY);
    let (member_inputs, from_members) = mpsc::channel(QUEUE_CAPACITY);
    let pool = Pool::start()?;
    let offloader = pool.offloader();
    let io_threads = Arc::new(IoThreads::start(&member_inputs)?);
    let archiver = Archiver::new(
        &config,
        key,
        recovered.is_just_founded(),
        inputs.clone(),
        offloader.pool.clone(),
    );
    let mut tasks = JoinSet::new();
    let dialler =
        Dialler { tls, addresses: Addresses::new(config.replicas), moved_to: config.moved_to };
    dialler.moved_to.iter().for_each(|it| dialler.addresses.learn(seat.replica, it));
    tasks.spawn(accept(
        listener,
        seat,
        dialler.clone(),
        offloader.clone(),
        inputs.clone(),
        member_inputs.clone(),
        io_threads.clone(),
    ));
    let (alarm, damage) = watch::channel(None);
    tasks.spawn(damage::watch(data_dir.path().to_owned(), alarm));
    tasks.spawn(storage::watch_free_bytes(data_dir.path().to_owned(), inputs.clone()));
    let started = Instant::now();
    let mut node = Node {
        replica: Replica::new(recovered, config.retention, rand::random()),
        started,
        watchdog: Watchdog::start(started)?,
        generation,
        damage,
        members: FxHashMap::default(),
        trunks: BTreeMap::new(),
        member_inputs,
        io_threads,
        peers: Peers::dial(seat, &dialler, &offloader, &mut tasks),
        seat,
        dialler,
        archiver,
        disk: DiskThread::start(log, data_dir, inputs)?,
        pool,
    };
    // As a task, the core has its turn after all the connections that were ready with the first.
    let mut core = JoinSet::new();
    core.spawn(async move {
        let ended = node.serve(from_inside, from_members, &health, &shutdown).await;
        node.trunks.clear();
        tasks.shutdown().await;
        node.archiver.stop().await;
        node.pool.stop().await;
        node.disk.stop().await;
        health.send_replace(Health::waiting("a restart"));
        ended
    });
    core.join_all().await.remove(0)
}

fn cannot_start_thread(error: std::io::Error) -> NodeError {
    let message = format!("cannot start a thread ({error}); raise the process's limits");
    NodeError::transient("OUT_OF_RESOURCES", message)
}

struct Node {
    replica: Replica,
    started: Instant,
    watchdog: Watchdog,
    generation: Option<Generation>,
    damage: watch::Receiver<Option<String>>,
    members: FxHashMap<ConnectionId, ToMember>,
    trunks: BTreeMap<Trunk, ToTrunk>,
    member_inputs: mpsc::Sender<FromMember>,
    io_threads: Arc<IoThreads>,
    peers: Peers,
    seat: Seat,
    dialler: Dialler,
    archiver: Archiver,
    disk: DiskThread,
    pool: Pool,
}

impl Node {
    async fn serve(
        &mut self,
        mut from_inside: mpsc::Receiver<Input>,
        mut from_members: mpsc::Receiver<FromMember>,
        health: &watch::Sender<Health>,
        shutdown: &CancellationToken,
    ) -> Result<(), NodeError> {
        let mut ticks = tokio::time::interval(TICK);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
        let (mut inside, mut outside, mut stop_by) = (Vec::new(), Vec::new(), None);
        while stop_by
            .is_none_or(|it| Instant::now() < it && self.replica.is_handing_over(self.now()))
        {
            tokio::select! {
                biased;
                _ = ticks.tick() => {
                    self.publish(health);
                    self.io_threads.set_period(self.replica.intake_period());
                    if stop_by.is_none() && shutdown.is_cancelled() {
                        stop_by = Some(Instant::now() + HAND_OVER_WITHIN);
                        inside.push(Input::Stopping);
                    }
                }
                _ = from_inside.recv_many(&mut inside, INPUTS_PER_POLL) => {}
                _ = from_members.recv_many(&mut outside, INPUTS_PER_POLL) => {}
                () = std::future::ready(()), if self.replica.has_work() => {}
            }
            // Whatever else is waiting shares this poll, and so an entry and a sync.
            inside.extend(std::iter::from_fn(|| from_inside.try_recv().ok()).take(INPUTS_PER_POLL));
            outside
                .extend(std::iter::from_fn(|| from_members.try_recv().ok()).take(INPUTS_PER_POLL));
            let now = self.now();
            self.replica.note_running(self.watchdog.begin_turn(now.monotonic));
            self.replica.sample_starvation(now, shell::run_queue_wait);
            // After the inputs have been taken, so that a turn in which a snapshot is restored can
            // only repeat what the original did with them.
            if self.generation.as_mut().is_some_and(Generation::has_changed) {
                tracing::warn!("the machine has been restored from a snapshot");
                self.replica.handle(now, Input::Restored);
            }
            inside.drain(..).for_each(|input| self.replica.handle(now, input));
            outside.drain(..).for_each(|input| self.hear_member(now, input));
            for output in self.replica.poll(now)? {
                self.carry_out(output);
            }
            self.pool.note_turn(self.started + now.monotonic, self.replica.is_log_heavy());
            // The connections must write and read between two turns, even if the core need not wait.
            if self.replica.has_work() || !from_inside.is_empty() || !from_members.is_empty() {
                tokio::task::yield_now().await;
            }
        }
        Ok(())
    }

    /// A stall between the readings of the two clocks would look like a step of one of them.
    fn now(&self) -> Now {
        loop {
            let before = self.started.elapsed();
            let wall = Timestamp::ZERO.plus(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default());
            let monotonic = self.started.elapsed();
            if monotonic < before + TICK {
                return Now { monotonic, wall };
            }
        }
    }

    fn hear_member(&mut self, now: Now, input: FromMember) {
        match input {
            FromMember::Connected { connection, member, certificate, replies } => {
                self.members.insert(connection, replies);
                self.replica.handle(now, Input::Connected { connection, member, certificate });
            }
            FromMember::Requests(connection, requests) => {
                for request in requests {
                    self.replica.handle(now, Input::Request { connection, request });
                }
            }
            FromMember::Receiving(connection) => {
                self.replica.handle(now, Input::Receiving(connection));
            }
            FromMember::Flushed { connection, weight } => {
                self.replica.handle(now, Input::Flushed { connection, weight });
            }
            FromMember::Disconnected(connection) => {
                self.replica.handle(now, Input::Disconnected(connection));
            }
            FromMember::TrunkOpened(trunk, to_trunk) => {
                self.trunks.insert(trunk, to_trunk);
                self.replica.handle(now, Input::Trunk(trunk, TrunkEvent::Opened));
            }
            FromMember::Trunk(trunk, event) => self.replica.handle(now, Input::Trunk(trunk, event)),
        }
    }

    fn carry_out(&mut self, output: Output) {
        match output {
            Output::Reply { connection, reply, weight } => {
                if let Some(member) = self.members.get(&connection) {
                    member.send(reply, weight);
                }
            }
            Output::Close(connection) => {
                self.members.remove(&connection);
                self.archiver.abandon_read(connection);
            }
            Output::Trunk(trunk, TrunkAction::Dial) => {
                let (dialler, inputs) = (self.dialler.clone(), self.member_inputs.clone());
                self.trunks
                    .insert(trunk, trunks::dial(trunk, dialler, self.pool.offloader(), inputs));
            }
            Output::Trunk(trunk, TrunkAction::Send(bundle)) => {
                if let Some(to_trunk) = self.trunks.get(&trunk) {
                    to_trunk.send(bundle);
                }
            }
            Output::Trunk(trunk, TrunkAction::Close) => _ = self.trunks.remove(&trunk),
            Output::Peer { to, message } => self.peers.send(to, message),
            Output::Write(write) => self.disk.send(write),
            Output::ReadPage(index) => self.disk.read_page(index),
            Output::Archive(job) => self.archiver.start(job),
        }
    }

    fn publish(&self, health: &watch::Sender<Health>) {
        let mut new = self.replica.health(self.now());
        (new.sequencers, new.replica) =
            (self.dialler.addresses.all(), Some(self.seat.replica.into()));
        let damage = self.damage.borrow().clone();
        new.alarms.extend(damage.map(|what| (Alarm::LogDamaged.code().to_owned(), what)));
        let old = health.send_replace(new.clone());
        METRICS.elections_won.inc_by((new.leader && !old.leader).into());
        if old.sequenced_bytes > 0 {
            METRICS.sequenced.inc_by(new.sequenced_bytes.saturating_sub(old.sequenced_bytes));
        }
        METRICS.connections.set(self.members.len() as i64);
        if new.offset / PRESSURES_EVERY_US != old.offset / PRESSURES_EVERY_US || !new.leader {
            METRICS.show_pressures(&self.replica.pressures());
        }
        for (code, what) in new.alarms.iter().filter(|(code, _)| !old.alarms.contains_key(*code)) {
            tracing::warn!(code, what, "alarm raised");
        }
        for code in old.alarms.keys().filter(|code| !new.alarms.contains_key(*code)) {
            tracing::info!(code, "alarm cleared");
        }
        if (old.leader, &old.waiting_for) != (new.leader, &new.waiting_for) {
            let Health { ready, leader, waiting_for, .. } = new;
            tracing::info!(ready, leader, waiting_for, "health changed");
        }
    }
}

/// The certificate alone decides whether a caller is heard as a member or as a replica.
async fn accept(
    listener: TcpListener,
    seat: Seat,
    dialler: Dialler,
    offloader: Offloader,
    inputs: mpsc::Sender<Input>,
    member_inputs: mpsc::Sender<FromMember>,
    io_threads: Arc<IoThreads>,
) {
    let mut handshakes = Handshakes::new(MAX_HANDSHAKES);
    let mut tasks = JoinSet::new();
    for connection in (0..).map(ConnectionId) {
        while tasks.try_join_next().is_some() {}
        let (socket, source) = match listener.accept().await {
            Ok(accepted) => accepted,
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                tokio::time::sleep(10 * TICK).await;
                continue;
            }
        };
        let Dialler { tls, addresses, .. } = dialler.clone();
        let (inputs, member_inputs) = (inputs.clone(), member_inputs.clone());
        let (handshake, offloader) =
            (handshakes.accept(tls, socket, source.ip()), offloader.clone());
        let threads = io_threads.clone();
        tasks.spawn(async move {
            let (identity, mut socket) =
                timeout(HANDSHAKE_TIMEOUT, run_on(&offloader.pool, handshake)).await??;
            let ended = match identity {
                Identity::Sequencer(from) => {
                    let moved_to =
                        match shell::frame::read_one(&mut socket, MAX_MESSAGE_BYTES).await? {
                            Opening::Peer => None,
                            Opening::Moved(address) => Some(address),
                            Opening::Trunk(number) => {
                                let trunk = Trunk { front: from, leader: seat.replica, number };
                                return trunks::serve(trunk, socket, &threads).await;
                            }
                        };
                    offloader
                        .by_load(peers::listen(from, moved_to, socket, addresses, inputs))
                        .await
                }
                Identity::Member(member) => {
                    let member = MemberId(member);
                    members::serve(connection, member, socket, member_inputs, &threads, offloader)
                        .await
                }
            };
            ended.inspect_err(|error| tracing::debug!(%identity, %error, "a connection ended"))
        });
    }
}
