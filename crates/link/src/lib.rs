//! The shell that puts an [`Outbox`] and a [`Subscription`] on sockets.

mod change_folder;
mod driver;
mod seed_file;
mod slots;
mod socket;

use std::future::poll_fn;
use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::task::Poll;
use std::time::{Duration, Instant, SystemTime};

use base::NodeError;
use futures::task::AtomicWaker;
use shell::tls::{Connection, Tls};
use shell::{Identity, TlsFiles, frame};
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};
use tokio_util::sync::PollSender;

pub use self::driver::Driver;
pub use self::seed_file::{passes_in, read_keys, read_lost_keys, reread_keys};
pub use self::slots::Slots;
use shell::Addresses;
use stream::wire::{MAX_REPLY_BYTES, Promise, Reply, Request};
use stream::{
    AdmissionError, AdmissionRequest, Batch, Busy, Delivery, Event, Limp, Liveness, MemberId,
    Outbox, Premise, Preview, RotationSecret, Route, Start, StreamError, Submission, Subscription,
    Timestamp, Work,
};

/// A batch is about a megabyte at most, and only while catching up.
const EVENT_CAPACITY: usize = 64;
/// A replica that works says something several times a second.
const READ_SENT_PATIENCE: Duration = Duration::from_secs(2);
const READ_SENT_AGAIN_AFTER: Duration = Duration::from_millis(100);

/// Dropping it ends the reading connection. Not reading it holds up nobody else.
pub type Receiver = mpsc::Receiver<Event>;

/// Hands submissions to the sequencer, from any thread.
#[derive(Clone)]
pub struct Sender {
    link: Arc<Link>,
    /// Lets the link's task see that the last sender has gone.
    alive: Arc<()>,
}

struct Link {
    member: MemberId,
    sequencers: Addresses,
    replica_count: u8,
    /// How each reading connection begins.
    route: Route,
    home: u8,
    tls: Tls,
    passes: Box<dyn Fn() -> Vec<RotationSecret> + Send + Sync>,
    started: Instant,
    outbox: Mutex<Outbox>,
    /// Asks for a turn of the [`Driver`], unless it is in one.
    driver: AtomicWaker,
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

/// As [`connect`], but it reads from the replica `home` whenever that works. It asks for the member's `passes` each time that it dials.
pub fn connect_near(
    sequencers: Vec<String>,
    home: Option<u8>,
    tls: &TlsFiles,
    passes: impl Fn() -> Vec<RotationSecret> + Send + Sync + 'static,
    start: Start,
) -> Result<(Sender, Receiver), NodeError> {
    open(sequencers, home, tls, passes, start).map(|(sender, driver)| spawn(sender, driver))
}

/// Leaves the turns of a link that has been [opened](open) to a task.
pub fn spawn(sender: Sender, driver: Driver) -> (Sender, Receiver) {
    let (events, receiver) = mpsc::channel(EVENT_CAPACITY);
    tokio::spawn(drive(driver, PollSender::new(events), Arc::downgrade(&sender.alive)));
    (sender, receiver)
}

/// Takes the driver's turns until the link breaks, or both of its ends have been dropped.
async fn drive(mut driver: Driver, mut events: PollSender<Event>, senders: Weak<()>) {
    poll_fn(|context| {
        while let Poll::Ready(Ok(())) = events.poll_reserve(context)
            && let Poll::Ready(event) = driver.poll_event(context)
        {
            let is_last = matches!(event, Event::Broken(_));
            let _ = events.send_item(event);
            if is_last {
                return Poll::Ready(());
            }
        }
        if events.get_ref().is_none_or(mpsc::Sender::is_closed) {
            driver.stop_reading();
            if senders.strong_count() == 0 {
                return Poll::Ready(());
            }
        }
        driver.flush(context);
        Poll::Pending
    })
    .await;
}

/// As [`connect_near`], for an owner that takes the link's turns itself, and so needs no task for it.
pub fn open(
    sequencers: Vec<String>,
    home: Option<u8>,
    tls: &TlsFiles,
    passes: impl Fn() -> Vec<RotationSecret> + Send + Sync + 'static,
    start: Start,
) -> Result<(Sender, Driver), NodeError> {
    let tls = Tls::load(tls)?;
    let Identity::Member(member) = tls.identity() else {
        let message = format!("{} is not a member; give a member's certificate", tls.identity());
        return Err(NodeError::permanent("BAD_TLS_FILES", message));
    };
    let Ok(replica_count @ 1..) = u8::try_from(sequencers.len()) else {
        let message = "list the address of every sequencer replica, in replica order";
        return Err(NodeError::permanent("BAD_CONFIG", message));
    };
    let home = home.map(|home| home % replica_count);
    // A member without a home keeps to the replica that it drew, or every fault would bunch the readers up.
    let first = home.unwrap_or(rand::random_range(..replica_count));
    let route = Route::new(replica_count, first);
    let outbox = Outbox::new(route.clone(), rand::random());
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
        driver: AtomicWaker::new(),
        broken: AtomicBool::new(false),
        disk_wait: Mutex::default(),
    });
    Ok((Sender { link: link.clone(), alive: Arc::default() }, Driver::new(link, start)))
}

/// Puts requests to one replica, on a connection of its own, and returns the first reply.
pub async fn ask_once(
    sequencers: &Addresses,
    tls: &Tls,
    replica: u8,
    requests: &[Request],
) -> io::Result<Reply> {
    let (mut connection, mut buffer) = (sequencers.dial(tls, replica).await?, Vec::new());
    frame::put(&mut buffer, &Request::Clock(wall_clock()));
    requests.iter().for_each(|request| frame::put(&mut buffer, request));
    frame::flush(&mut connection, &mut buffer).await?;
    frame::Reader::new(connection, MAX_REPLY_BYTES).next().await
}

fn wall_clock() -> Timestamp {
    Timestamp::ZERO.plus(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default())
}

impl Sender {
    /// Sends at least once until it expires, across leaders and reconnections. The caller learns
    /// what became of it only from its own stream.
    ///
    /// A submission that fails [`Submission::check`] is logged and never sequenced.
    pub fn send(&self, submission: Submission) -> Result<(), Busy> {
        self.send_if(None, submission)
    }

    /// See [`Outbox::send_if`].
    pub fn send_if(&self, premise: Option<Premise>, submission: Submission) -> Result<(), Busy> {
        if let Err(refusal) = submission.check(self.link.member) {
            tracing::error!(%refusal, ?submission, "dropping a submission");
            return Ok(());
        }
        if self.link.broken.load(Ordering::Relaxed) {
            return Err(Busy::UNREACHABLE);
        }
        self.link.outbox().send_if(premise, submission)?;
        self.link.driver.wake();
        Ok(())
    }

    /// Call it once a batch has been dealt with. The sequencer lets no sender get far ahead of a
    /// reader, so a member that never calls it gets only a few hundred envelopes a second from each,
    /// and is announced as silent.
    pub fn has_read(&self, batch: &Batch) {
        let mut outbox = self.link.outbox();
        if outbox.has_read(batch) || !outbox.route().is_open() {
            self.link.driver.wake();
        }
    }

    /// Asks for a turn of the [`Driver`], for the sake of something that its owner does in each.
    pub fn wake(&self) {
        self.link.driver.wake();
    }

    /// A member that is cut off from the leader alone still reads, from a follower, but cannot vote.
    pub fn reaches_leader(&self) -> bool {
        self.link.outbox().reaches_leader()
    }

    /// See [`Outbox::touch`].
    pub fn touch(&self) -> stream::Touch {
        self.link.outbox().touch()
    }

    /// Takes the addresses that the registry gives, by replica.
    pub fn learn_addresses<'a>(&self, moved: impl IntoIterator<Item = (&'a u8, &'a String)>) {
        moved.into_iter().for_each(|(replica, to)| self.link.sequencers.learn(*replica, to));
    }

    /// Those that have arrived by the driver's last [flush](Driver::flush).
    pub fn take_previews(&self) -> Vec<Preview> {
        self.link.outbox().take_previews()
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

    /// See [`Outbox::pruned_through`].
    pub fn pruned_through(&self) -> Timestamp {
        self.link.outbox().pruned_through()
    }

    /// See [`Outbox::archived_through`].
    pub fn archived_through(&self) -> Timestamp {
        self.link.outbox().archived_through()
    }

    /// The question goes with the next report that it has [synced](Self::synced).
    pub fn ask_for_log_ends(&self) {
        self.link.outbox().ask_for_log_ends();
    }

    /// See [`Outbox::ask_for_present`].
    pub fn ask_for_present(&self) -> u64 {
        let question = self.link.outbox().ask_for_present();
        self.link.driver.wake();
        question
    }

    /// See [`Outbox::present`].
    pub fn present(&self, question: u64) -> Option<Timestamp> {
        self.link.outbox().present(question)
    }

    /// See [`Outbox::log_ends`].
    pub fn log_ends(&self) -> Vec<Timestamp> {
        self.link.outbox().log_ends().to_vec()
    }

    /// Promises that this member can be restored that far from a fully stored backup, which
    /// lets the sequencer delete its envelopes up to there. It speaks for all of the member's
    /// replicas, and replaces any earlier promise, so zero withdraws one. A leader forgets promises
    /// whenever it doubts the object store, so say it again each time that the backup is checked.
    pub fn backed_up(&self, promise: impl Into<Promise>) {
        self.link.outbox().backed_up(promise);
        self.link.driver.wake();
    }

    /// Says that this replica's disk has synced everything up to `through`. Until one of a member's
    /// replicas says so, the sequencers keep a copy of its envelopes outside the object store.
    pub fn synced(&self, through: Timestamp) {
        self.link.outbox().synced(through);
        self.link.driver.wake();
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
            sleep(READ_SENT_AGAIN_AFTER).await;
        }
    }

    /// Who is keeping up, once a leader has said so.
    pub fn liveness(&self) -> Option<Liveness> {
        self.link.outbox().admission().liveness()
    }

    /// The members that the leader has given a pace or an admission level.
    pub fn overloaded(&self) -> Vec<MemberId> {
        self.link.outbox().admission().overloaded()
    }

    /// See [`Outbox::is_sending`].
    pub fn is_sending(&self, tag: stream::DedupKey) -> bool {
        self.link.outbox().is_sending(tag)
    }

    /// See [`Outbox::hears`].
    pub fn hears(&self, members: &[MemberId]) -> Result<(), AdmissionError> {
        self.link.outbox().hears(self.link.now(), members)
    }

    /// See [`Outbox::glance`].
    pub fn glance(&self, call: &mut AdmissionRequest) -> Result<(), AdmissionError> {
        self.link.outbox().glance(self.link.now(), call)
    }

    /// See [`Outbox::note_call_wait`], and [`Outbox::note_unread_calls`].
    pub fn note_call_wait(&self, wait: Duration, has_unread: bool) {
        let mut outbox = self.link.outbox();
        outbox.note_call_wait(wait);
        if has_unread {
            outbox.note_unread_calls();
        }
    }

    /// See [`Outbox::set_follow_up_lag`].
    pub fn set_follow_up_lag(&self, lag: Duration) {
        self.link.outbox().set_follow_up_lag(lag);
    }

    /// How many first tries in 256 this node refuses, whichever other members they need.
    pub fn shed(&self) -> u8 {
        self.link.outbox().admission().shed(self.link.member)
    }

    pub fn is_over_quota(&self) -> bool {
        self.link.outbox().check_quota().is_err()
    }

    /// See [`Outbox::is_stuck`].
    pub fn is_stuck(&self) -> bool {
        self.link.outbox().is_stuck(self.link.now())
    }

    /// See [`Outbox::set_saturated`].
    pub fn set_saturated(&self, is_saturated: bool) {
        self.link.outbox().set_saturated(is_saturated);
    }

    /// See [`Outbox::congestion`].
    pub fn congestion(&self) -> stream::Congestion {
        self.link.outbox().congestion()
    }

    /// See [`Outbox::admit`].
    pub fn admit(&self, submission: &Submission, work: Work) -> Result<(), AdmissionError> {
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

    fn subscription(&self, start: Start) -> Subscription {
        Subscription::new(self.route.clone(), start).at_home(Some(self.home))
    }

    async fn dial(self: Arc<Self>, replica: u8) -> io::Result<Connection> {
        let mut connection = self.sequencers.dial(&self.tls, replica).await?;
        let (passes, mut buffer) = ((self.passes)(), Vec::new());
        if !passes.is_empty() {
            frame::put(&mut buffer, &Request::Show(passes));
        }
        frame::put(&mut buffer, &Request::Clock(wall_clock()));
        frame::flush(&mut connection, &mut buffer).await?;
        Ok(connection)
    }

    async fn ask(self: Arc<Self>, replica: u8, request: Request) -> io::Result<Connection> {
        let (mut connection, mut buffer) = (self.dial(replica).await?, Vec::new());
        frame::put(&mut buffer, &request);
        frame::flush(&mut connection, &mut buffer).await?;
        Ok(connection)
    }

    async fn scout(self: Arc<Self>, replica: u8, request: Request) -> io::Result<Reply> {
        let mut replies = frame::Reader::new(self.ask(replica, request).await?, MAX_REPLY_BYTES);
        let first = replies.next().await?;
        if Subscription::precedes_head(&first) { replies.next().await } else { Ok(first) }
    }

    async fn read_sent_from(
        self: &Arc<Self>,
        replica: u8,
        after: Timestamp,
        through: Timestamp,
    ) -> io::Result<Result<Vec<Delivery>, StreamError>> {
        let asked = self.clone().ask(replica, Request::ReadSent { after });
        let connection = timeout(READ_SENT_PATIENCE, asked).await??;
        let (mut replies, mut sent) = (frame::Reader::new(connection, MAX_REPLY_BYTES), Vec::new());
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
}
