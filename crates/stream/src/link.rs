//! The shell that puts an [`Outbox`] and a [`Subscription`] on sockets.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::{Duration, Instant};

use shell::tls::{Connection, Tls};
use shell::{Identity, NodeError, TlsFiles, frame};
use tokio::sync::{Notify, mpsc};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::fail_slow::SAMPLE_AFTER_MS;
use crate::wire::{MAX_REPLY_BYTES, Reply, Request};
use crate::{
    Addresses, Attendance, Batch, Busy, Delivery, Event, Limp, MemberId, Outbox, Outline, Pass,
    Route, Sample, Shut, Start, StreamError, Submission, Subscription, TICK, Timestamp, Work,
};

/// A batch is about a megabyte at most, and only while catching up.
const EVENT_CAPACITY: usize = 64;
/// Most of what an idle member costs is waking up. So while batches keep coming, they are its clock:
/// the first one after this long is a tick, and a timer goes off only when one is overdue.
const TICK_ON_ARRIVAL_AFTER: Duration = Duration::from_millis(75);
const OVERDUE_AFTER: Duration = Duration::from_millis(100);
/// A replica that works says something several times a second.
const READ_SENT_PATIENCE: Duration = Duration::from_secs(2);

/// Dropping it ends the reading connection. Not reading it holds up nobody else.
pub type Receiver = mpsc::Receiver<Event>;

/// The replica in a member's own site, which it reads from whenever that works.
#[derive(Clone, Copy, Debug)]
pub struct Home {
    pub replica: u8,
    /// Whether it sends through it too. That spares the leader, and costs a hop.
    pub relays: bool,
}

/// Hands submissions to the sequencer, from any thread.
#[derive(Clone)]
pub struct Sender {
    link: Arc<Link>,
    /// Lets the sending task see that the last sender has gone.
    _alive: Arc<()>,
}

struct Link {
    member: MemberId,
    sequencers: Addresses,
    replica_count: u8,
    /// How each reading connection begins.
    route: Route,
    home: u8,
    tls: Tls,
    passes: Box<dyn Fn() -> Vec<Pass> + Send + Sync>,
    started: Instant,
    outbox: Mutex<Outbox>,
    has_requests: Notify,
    /// From the reading task to the sending one.
    tick: Notify,
    broken: AtomicBool,
    /// Since the last sample.
    disk_wait: Mutex<Duration>,
}

/// Connects to the replicas at `sequencers`, given in replica order, as the member that `tls`
/// names. It returns at once, and works on the current tokio runtime.
pub fn connect(
    sequencers: Vec<String>,
    tls: &TlsFiles,
    start: Start,
) -> Result<(Sender, Receiver), NodeError> {
    connect_near(sequencers, None, tls, Vec::new, start)
}

/// As [`connect`], but it tries its `home` first. It asks for the member's `passes` each time that it dials.
pub fn connect_near(
    sequencers: Vec<String>,
    home: Option<Home>,
    tls: &TlsFiles,
    passes: impl Fn() -> Vec<Pass> + Send + Sync + 'static,
    start: Start,
) -> Result<(Sender, Receiver), NodeError> {
    let tls = Tls::load(tls)?;
    let Identity::Member(member) = tls.identity() else {
        let message = format!("{} is not a member; give a member's certificate", tls.identity());
        return Err(NodeError::permanent("BAD_TLS_FILES", message));
    };
    let Ok(replica_count @ 1..) = u8::try_from(sequencers.len()) else {
        let message = "list the address of every sequencer replica, in replica order";
        return Err(NodeError::permanent("BAD_CONFIG", message));
    };
    let relays = home.is_some_and(|home| home.relays);
    let home = home.map(|home| home.replica % replica_count);
    // A member without a home keeps to the replica that it drew, or every fault would bunch the readers up.
    let first = home.unwrap_or(rand::random_range(..replica_count));
    let route = Route::new(replica_count, first);
    let outbox = Outbox::new(route.clone(), rand::random()).at_home(home.filter(|_| relays));
    let outbox = outbox.based_on(start.position());
    let link = Arc::new(Link {
        member: MemberId(member),
        sequencers: Addresses::new(sequencers),
        replica_count,
        route,
        home: first,
        tls,
        passes: Box::new(passes),
        started: Instant::now(),
        outbox: Mutex::new(outbox),
        has_requests: Notify::new(),
        tick: Notify::new(),
        broken: AtomicBool::new(false),
        disk_wait: Mutex::default(),
    });
    let (events, receiver) = mpsc::channel(EVENT_CAPACITY);
    let alive = Arc::new(());
    let (senders, reader) = (Arc::downgrade(&alive), events.downgrade());
    let abandoned = move |outbox: &Outbox| {
        senders.strong_count() == 0 && (outbox.is_empty() || reader.strong_count() == 0)
    };
    tokio::spawn(keep_sampling(Arc::downgrade(&link)));
    tokio::spawn(link.clone().keep_sending(abandoned));
    tokio::spawn(link.clone().keep_reading(start, events));
    Ok((Sender { link, _alive: alive }, receiver))
}

/// Puts requests to one replica, on a connection of its own, and returns the first reply.
pub async fn ask_once(
    sequencers: &Addresses,
    tls: &Tls,
    replica: u8,
    requests: &[Request],
) -> io::Result<Reply> {
    let (mut connection, mut buffer) = (sequencers.dial(tls, replica).await?, Vec::new());
    requests.iter().for_each(|request| frame::put(&mut buffer, request));
    frame::flush(&mut connection, &mut buffer).await?;
    frame::Reader::new(connection, MAX_REPLY_BYTES).next().await
}

impl Sender {
    /// Sends at least once until it expires, across leaders and reconnections. The caller learns
    /// what became of it only from its own stream.
    ///
    /// A submission that fails [`Submission::check`] is logged and never sequenced.
    pub fn send(&self, submission: Submission) -> Result<(), Busy> {
        if let Err(refusal) = submission.check(self.link.member) {
            tracing::error!(%refusal, ?submission, "dropping a submission");
            return Ok(());
        }
        if self.link.broken.load(Ordering::Relaxed) {
            return Err(Busy::UNREACHABLE);
        }
        self.link.outbox().send(submission)?;
        self.link.has_requests.notify_one();
        Ok(())
    }

    /// Reads the member's stream again, on the current tokio runtime.
    pub fn subscribe(&self, start: Start) -> Receiver {
        let (events, receiver) = mpsc::channel(EVENT_CAPACITY);
        tokio::spawn(self.link.clone().keep_reading(start, events));
        receiver
    }

    /// Call it once a batch has been dealt with. The sequencer lets no sender get far ahead of a
    /// reader, so a member that never calls it gets only a few hundred envelopes a second from each,
    /// and is announced as silent.
    pub fn has_read(&self, batch: &Batch) {
        let mut outbox = self.link.outbox();
        if outbox.has_read(batch) {
            self.link.has_requests.notify_one();
        }
        if !outbox.route().is_open() {
            self.link.tick.notify_one();
        }
    }

    /// A member that is cut off from the leader alone still reads, from a follower, but cannot vote.
    pub fn reaches_leader(&self) -> bool {
        self.link.outbox().reaches_leader()
    }

    /// Takes the addresses that the registry gives, by replica.
    pub fn learn_addresses<'a>(&self, moved: impl IntoIterator<Item = (&'a u8, &'a String)>) {
        moved.into_iter().for_each(|(replica, to)| self.link.sequencers.learn(*replica, to));
    }

    /// See [`Outbox::log_time`].
    pub fn log_time(&self) -> Timestamp {
        self.link.outbox().log_time()
    }

    /// See [`Outbox::lag`].
    pub fn lag(&self, offset: Timestamp) -> Duration {
        self.link.outbox().lag(offset)
    }

    /// See [`Outbox::limp`].
    pub fn limp(&self) -> Option<Limp> {
        self.link.outbox().limp()
    }

    /// The thread that reads the log has been held up this long by its disk.
    pub fn waited_for_disk(&self, wait: Duration) {
        *self.link.disk_wait() += wait;
    }

    /// Promises that this member can be restored up to `through` from a fully stored backup, which
    /// lets the sequencer delete its envelopes up to there. It speaks for all of the member's
    /// replicas, and replaces any earlier promise, so zero withdraws one. A leader forgets promises
    /// whenever it doubts the object store, so say it again each time that the backup is checked.
    pub fn backed_up(&self, through: Timestamp) {
        self.link.outbox().backed_up(through);
        self.link.has_requests.notify_one();
    }

    /// Says that this replica's disk has synced everything up to `through`. Until one of a member's
    /// replicas says so, the sequencers keep a copy of its envelopes outside the object store.
    pub fn synced(&self, through: Timestamp) {
        self.link.outbox().synced(through);
        self.link.has_requests.notify_one();
    }

    /// What the log has from this member to the mediator, later than `after` and not than `through`,
    /// which is a time that it has read. It asks on a connection of its own, until some replica tells.
    pub async fn read_sent(
        &self,
        after: Timestamp,
        through: Timestamp,
    ) -> Result<Vec<Delivery>, StreamError> {
        loop {
            for replica in 0..self.link.replica_count {
                match self.link.read_sent_from(replica, after, through).await {
                    Ok(sent) => return sent,
                    Err(error) => tracing::debug!(replica, %error, "cannot read what was sent"),
                }
            }
            sleep(OVERDUE_AFTER).await;
        }
    }

    /// Who is keeping up, once a leader has said so.
    pub fn attendance(&self) -> Option<Attendance> {
        self.link.outbox().door().attendance()
    }

    /// The readers that the leader has given a pace, because they are overloaded.
    pub fn paced(&self) -> Vec<MemberId> {
        self.link.outbox().door().paced()
    }

    /// See [`Outbox::hears`].
    pub fn hears(&self, members: &[MemberId]) -> Result<(), Shut> {
        self.link.outbox().hears(self.link.now(), members)
    }

    /// See [`Outbox::glance`].
    pub fn glance(&self, outline: impl FnOnce() -> Option<Outline>) -> Result<(), Shut> {
        self.link.outbox().glance(self.link.now(), outline)
    }

    /// See [`Outbox::is_pacing`].
    pub fn is_pacing(&self) -> bool {
        self.link.outbox().is_pacing()
    }

    /// See [`Outbox::admit`].
    pub fn admit(&self, submission: &Submission, work: Work) -> Result<(), Shut> {
        self.link.outbox().admit(self.link.now(), submission, work)
    }
}

impl Link {
    fn now(&self) -> Duration {
        self.started.elapsed()
    }

    fn outbox(&self) -> MutexGuard<'_, Outbox> {
        self.outbox.lock().expect("the outbox does not panic")
    }

    fn disk_wait(&self) -> MutexGuard<'_, Duration> {
        self.disk_wait.lock().expect("adding a time does not panic")
    }

    async fn dial(&self, replica: u8) -> io::Result<Connection> {
        let mut connection = self.sequencers.dial(&self.tls, replica).await?;
        let (passes, mut buffer) = ((self.passes)(), Vec::new());
        if !passes.is_empty() {
            frame::put(&mut buffer, &Request::Show(passes));
            frame::flush(&mut connection, &mut buffer).await?;
        }
        Ok(connection)
    }

    async fn keep_sending(self: Arc<Self>, abandoned: impl Fn(&Outbox) -> bool) {
        let stopped = || self.broken.load(Ordering::Relaxed) || abandoned(&self.outbox());
        while !stopped() {
            let Some(replica) = self.outbox().dial(self.now()) else {
                sleep(TICK).await;
                self.outbox().tick(self.now());
                continue;
            };
            let watch = async {
                let (mut patience, mut scouts) = (TICK, JoinSet::new());
                while !stopped() && self.outbox().route().is_open() {
                    patience = next_patience(timeout(patience, self.tick.notified()).await.is_ok());
                    let (mut outbox, now) = (self.outbox(), self.now());
                    outbox.tick(now);
                    if let Some(Ok(Ok(reply))) = scouts.try_join_next() {
                        outbox.scouted(now, &reply);
                    }
                    if let Some((home, request)) = outbox.scout(now) {
                        scouts.abort_all();
                        scouts.spawn(self.clone().first_reply(home, request));
                    }
                    self.has_requests.notify_one();
                }
                Ok(())
            };
            let ended = tokio::select! {
                biased;
                ended = self.send_to(replica) => ended,
                ended = watch => ended,
            };
            tracing::debug!(replica, ?ended, "stopped sending");
            self.outbox().route().close(self.now());
        }
    }

    async fn send_to(&self, replica: u8) -> io::Result<()> {
        let (reader, mut writer) = tokio::io::split(self.dial(replica).await?);
        let read = async {
            let mut replies = frame::Reader::new(reader, MAX_REPLY_BYTES);
            while self.outbox().route().is_open() {
                let reply = replies.next().await?;
                if let Reply::Refused(refusal) = reply {
                    tracing::error!(%refusal, "the sequencer hung up");
                }
                let (mut outbox, now) = (self.outbox(), self.now());
                // Or the time since the last tick would count towards the next silence.
                outbox.tick(now);
                outbox.receive(now, reply);
                self.has_requests.notify_one();
            }
            Ok(())
        };
        let write = async {
            let mut buffer = Vec::new();
            loop {
                while let Some(request) = self.next_request() {
                    frame::put(&mut buffer, &request);
                }
                if buffer.is_empty() {
                    self.has_requests.notified().await;
                } else {
                    frame::flush(&mut writer, &mut buffer).await?;
                }
            }
        };
        tokio::select! {
            biased;
            ended = write => ended,
            ended = read => ended,
        }
    }

    /// The lock is not held while the request is encoded.
    fn next_request(&self) -> Option<Request> {
        self.outbox().next_request()
    }

    async fn keep_reading(self: Arc<Self>, start: Start, events: mpsc::Sender<Event>) {
        let mut core = Subscription::new(self.route.clone(), start).at_home(Some(self.home));
        while !events.is_closed() && !core.is_broken() {
            if let Some((replica, request)) = core.dial(self.now()) {
                core.shows(&(self.passes)());
                let ended = self.read_from(replica, request, &mut core, &events).await;
                tracing::debug!(replica, ?ended, "stopped reading");
                core.route().close(self.now());
            } else {
                sleep(TICK).await;
            }
            self.hand_on(core.tick(self.now()), &events).await;
        }
    }

    async fn ask(&self, replica: u8, request: Request) -> io::Result<frame::Reader<Connection>> {
        let (mut connection, mut buffer) = (self.dial(replica).await?, Vec::new());
        frame::put(&mut buffer, &request);
        frame::flush(&mut connection, &mut buffer).await?;
        Ok(frame::Reader::new(connection, MAX_REPLY_BYTES))
    }

    async fn first_reply(self: Arc<Self>, replica: u8, request: Request) -> io::Result<Reply> {
        self.ask(replica, request).await?.next().await
    }

    async fn read_sent_from(
        &self,
        replica: u8,
        after: Timestamp,
        through: Timestamp,
    ) -> io::Result<Result<Vec<Delivery>, StreamError>> {
        let asked = self.ask(replica, Request::ReadSent { after });
        let (mut replies, mut sent) = (timeout(READ_SENT_PATIENCE, asked).await??, Vec::new());
        loop {
            match timeout(READ_SENT_PATIENCE, replies.next()).await?? {
                Reply::Batch { batch, .. } => {
                    sent.extend(batch.deliveries.into_iter().filter(|it| it.timestamp <= through));
                    if batch.through.offset >= through {
                        return Ok(Ok(sent));
                    }
                }
                Reply::Broken(error) => return Ok(Err(error)),
                _ => {}
            }
        }
    }

    async fn read_from(
        self: &Arc<Self>,
        replica: u8,
        request: Request,
        core: &mut Subscription,
        events: &mpsc::Sender<Event>,
    ) -> io::Result<()> {
        let mut subscribe = std::pin::pin!(self.ask(replica, request));
        let mut replies = loop {
            tokio::select! {
                biased;
                replies = &mut subscribe => break replies?,
                () = sleep(TICK) => self.hand_on(core.tick(self.now()), events).await,
            }
            if !core.route().is_open() {
                return Err(io::ErrorKind::TimedOut.into());
            }
        };
        let (mut patience, mut ticked_at, mut scouts) = (TICK, self.now(), JoinSet::new());
        while core.route().is_open() && !events.is_closed() {
            let filled = timeout(patience, replies.fill()).await.ok().transpose()?;
            let now = self.now();
            let event = core.tick(now);
            patience = next_patience(filled.is_some());
            if filled.is_some() {
                core.route().heard();
                if now >= ticked_at + TICK_ON_ARRIVAL_AFTER {
                    ticked_at = now;
                    self.tick.notify_one();
                }
            }
            self.hand_on(event, events).await;
            while let Some(reply) = replies.buffered()? {
                self.hand_on(core.receive(self.now(), reply), events).await;
            }
            if let Some(Ok(Ok(reply))) = scouts.try_join_next() {
                core.scouted(now, &reply);
            }
            if let Some((home, request)) = core.scout(now) {
                scouts.abort_all();
                scouts.spawn(self.clone().first_reply(home, request));
            }
        }
        Ok(())
    }

    /// While the receiver is full nothing is read, which is how the replica learns to wait.
    async fn hand_on(&self, event: Option<Event>, events: &mpsc::Sender<Event>) {
        let Some(event) = event else { return };
        if matches!(event, Event::Broken(_)) {
            self.broken.store(true, Ordering::Relaxed);
        }
        // The callers' loops notice a dropped receiver.
        let _ = events.send(event).await;
    }
}

/// It shares a thread with the member's core, so its timer is late whenever that is held up.
async fn keep_sampling(link: Weak<Link>) {
    loop {
        let due = Instant::now() + Duration::from_millis(rand::random_range(SAMPLE_AFTER_MS));
        tokio::time::sleep_until(due.into()).await;
        let Some(link) = link.upgrade() else { return };
        let disk_wait = std::mem::take(&mut *link.disk_wait());
        link.outbox().sample(Sample { stall: due.elapsed(), disk_wait });
    }
}

fn next_patience(has_arrived: bool) -> Duration {
    if has_arrived { OVERDUE_AFTER } else { TICK }
}
