//! An event loop for all of a member's connections, with one timer between them.
//!
//! Most of what a member costs is waking up. So its owner reads, acts and writes in one turn, and
//! whatever arrives is the clock: the timer goes off only when a batch is overdue.

use std::convert::Infallible;
use std::io;
use std::path::Path;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use base::Fingerprint;
use futures::future::poll_fn;
use stream::fail_slow::SAMPLE_AFTER_MS;
use stream::route::MAX_TICK;
use stream::wire::Reply;
use stream::{
    Amendment, Batch, EpochHistory, Event, KeptChanges, Sample, Start, Subscription, TICK,
    Timestamp,
};
use tokio::task::{JoinSet, coop};
use tokio::time::{Sleep, sleep_until};

use crate::change_folder::ChangeFolder;
use crate::socket::Socket;
use crate::{Link, wall_clock};

/// While batches keep coming, the timer is put off at most this often.
const PUT_OFF_EVERY: Duration = Duration::from_millis(10);

/// A calm member wakes for one sample in so many. It takes the rest when it is awake anyway.
const TIMED_ONE_IN: u32 = 5;

/// Nothing is read or sent unless its owner takes turns. A turn is [`Self::poll_event`] for as long as
/// the owner likes, and then always [`Self::flush`].
pub struct Driver {
    link: Arc<Link>,
    subscription: Subscription,
    changes: Option<ChangeFolder>,
    reading: Socket,
    sending: Socket,
    /// To the second front.
    reporting: Socket,
    /// The question that is being put to a replica from which it would rather read.
    scout: JoinSet<io::Result<Reply>>,
    heard_at: Duration,
    sample_at: Duration,
    is_sample_timed: bool,
    timer: Option<(Duration, Pin<Box<Sleep>>)>,
}

impl Driver {
    pub(super) fn new(link: Arc<Link>, start: Start) -> Self {
        Self {
            subscription: link.subscription(start),
            link,
            changes: None,
            reading: Socket::Closed,
            sending: Socket::Closed,
            reporting: Socket::Closed,
            scout: JoinSet::new(),
            heard_at: Duration::ZERO,
            sample_at: Duration::ZERO,
            is_sample_timed: false,
            timer: None,
        }
    }

    /// Reads the member's stream again, from here.
    pub fn subscribe(&mut self, start: Start) {
        let earlier = std::mem::replace(&mut self.subscription, self.link.subscription(start));
        self.subscription.set_epochs(earlier.epochs().clone());
        self.stop_reading();
    }

    /// Call it before the first turn, with the epochs that the member has stored beside its position.
    pub fn set_epochs(&mut self, epochs: &EpochHistory) {
        self.subscription.set_epochs(epochs.clone());
        self.link.outbox().set_epochs(epochs.clone());
    }

    /// Has it keep the changes to the registry that it reads, and hand them back to a log that has lost them.
    /// Only one of a node's drivers may, at any time.
    pub fn keep_changes_in(&mut self, data_dir: &Path) {
        self.changes = Some(ChangeFolder::open(data_dir));
    }

    /// Where a log had the change that followed the one with this digest, if it keeps that.
    pub fn offset_of_change_after(&self, previous: Fingerprint) -> Option<Timestamp> {
        self.changes.as_ref()?.offset_of(previous)
    }

    /// That change, read from the disk.
    pub fn change_after(&self, previous: Fingerprint) -> Option<Amendment> {
        Amendment::decode(&self.changes.as_ref()?.load(previous)?.submission.common)
    }

    /// Hangs up on the replica that it reads from. The next [`Self::poll_event`] dials again.
    pub(super) fn stop_reading(&mut self) {
        (self.reading, self.scout) = Default::default();
    }

    /// Call it before the first turn on another runtime. It then needs nothing of the last one.
    pub fn move_here(&mut self) {
        self.reading.move_here();
        self.sending.move_here();
        self.reporting.move_here();
        self.timer = None;
    }

    /// While it is not called nothing is read, which is how the replica learns to wait.
    pub fn poll_event(&mut self, context: &mut Context) -> Poll<Event> {
        // What is sent during the turn goes out at its end, and need not ask for another.
        self.link.driver.take();
        let now = self.link.now();
        loop {
            self.reading.check_silence(self.subscription.route(), now);
            if let Some(event) = self.subscription.tick(now) {
                return Poll::Ready(event);
            }
            if !self.subscription.route().is_open() {
                self.stop_reading();
                let Some((replica, request)) = self.subscription.dial(now) else {
                    return Poll::Pending;
                };
                self.subscription.shows(&(self.link.passes)());
                self.reading = Socket::Dialling(Box::pin(self.link.clone().ask(replica, request)));
            }
            match ready!(self.read(context, now)) {
                Ok(None) => {}
                Ok(Some(event)) => {
                    match &event {
                        Event::Broken(_) => self.link.broken.store(true, Ordering::Relaxed),
                        Event::Epochs(epochs) => self.set_epochs(epochs),
                        _ => {}
                    }
                    return Poll::Ready(event);
                }
                Err(error) => {
                    tracing::debug!(%error, "stopped reading");
                    self.subscription.route().close(now);
                }
            }
        }
    }

    /// Adds the batches that have arrived to `merged`, up to about that [size](Batch::size), and returns any other
    /// event that followed them. If it stops before it has read everything, it asks for another turn.
    pub fn poll_into(
        &mut self,
        context: &mut Context,
        merged: &mut Option<Batch>,
        max_size: usize,
    ) -> Option<Event> {
        let mut size = merged.as_ref().map_or(0, Batch::size);
        let other = loop {
            let more = match self.poll_event(context) {
                Poll::Pending => return None,
                Poll::Ready(Event::Batch(more)) => more,
                Poll::Ready(event) => break Some(event),
            };
            size += more.size();
            match merged {
                Some(batch) => {
                    batch.deliveries.extend(more.deliveries);
                    batch.through = more.through;
                }
                None => *merged = Some(more),
            }
            if size >= max_size {
                break None;
            }
        };
        // The next turn comes only after the runtime has looked at its sockets.
        let _ = pin!(tokio::task::yield_now()).poll(context);
        other
    }

    fn read(&mut self, context: &mut Context, now: Duration) -> Poll<io::Result<Option<Event>>> {
        if let Some(Ok(Ok(reply))) = self.scout.try_join_next() {
            self.subscription.scouted(now, &reply);
            return Poll::Ready(Ok(None));
        }
        if let Some((home, request)) = self.subscription.scout(now) {
            self.scout.abort_all();
            self.scout.spawn(self.link.clone().scout(home, request));
        }
        let reply = ready!(ready!(self.reading.poll_open(context))?.poll_reply(context, || {
            self.heard_at = now;
            self.subscription.route().heard();
        }))?;
        let event = self.subscription.receive(now, reply);
        self.changes.iter_mut().for_each(|kept| self.subscription.tend(kept));
        Poll::Ready(Ok(event))
    }

    /// See [`Subscription::set_quiet`]. It takes effect at the end of the turn.
    pub fn set_quiet(&mut self, is_quiet: bool) {
        self.subscription.set_quiet(self.link.now(), is_quiet);
    }

    /// Ends a turn. It hears what the leader has to say, and sends all that is waiting in one write.
    pub fn flush(&mut self, context: &mut Context) {
        let now = self.link.now();
        self.sample_if_due(now);
        self.send_waiting(context);
        self.set_timer(context, now);
    }

    /// The same, while the member's core is at work elsewhere. That says nothing of whether it is held up.
    pub fn send_waiting(&mut self, context: &mut Context) {
        self.link.driver.register(context.waker());
        let now = self.link.now();
        // Reading a backlog may have used up the task's budget, which must not keep votes back.
        let send = poll_fn(|context| {
            self.send(context, now);
            self.report_again(context, now);
            if let Socket::Open(reading) = &mut self.reading {
                // If the connection has failed, the next read says so.
                let _ = reading.poll_send(context, || self.subscription.next_request());
            }
            Poll::Ready(())
        });
        let _ = pin!(coop::unconstrained(send)).poll(context);
    }

    /// The driver shares a thread with the member's core, so it is late whenever that is held up.
    fn sample_if_due(&mut self, now: Duration) {
        let Some(late) = now.checked_sub(self.sample_at) else { return };
        // An untimed sample only looks late, since the member was asleep.
        let stall = if self.is_sample_timed { late } else { Duration::ZERO };
        let disk_wait = std::mem::take(&mut *self.link.disk_wait());
        let mut outbox = self.link.outbox();
        outbox.sample(Sample { stall, disk_wait });
        self.is_sample_timed = !outbox.is_calm() || rand::random_ratio(1, TIMED_ONE_IN);
        let from = if self.is_sample_timed { now } else { now - late.min(MAX_TICK) };
        self.sample_at = from + Duration::from_millis(rand::random_range(SAMPLE_AFTER_MS));
    }

    fn send(&mut self, context: &mut Context, now: Duration) {
        if self.link.broken.load(Ordering::Relaxed) {
            self.sending = Socket::Closed;
            return;
        }
        loop {
            let mut outbox = self.link.outbox();
            self.sending.check_silence(outbox.route(), now);
            outbox.tick(now);
            outbox.follow(now, &mut self.subscription);
            outbox.set_wall_clock(wall_clock());
            if !outbox.route().is_open() {
                self.sending = Socket::Closed;
                let Some(replica) = outbox.dial(now) else { return };
                self.sending = Socket::Dialling(Box::pin(self.link.clone().dial(replica)));
            }
            drop(outbox);
            let Poll::Ready(Err(error)) = self.converse(context, now) else { return };
            tracing::debug!(%error, "stopped sending");
            self.link.outbox().route().close(now);
        }
    }

    fn converse(&mut self, context: &mut Context, now: Duration) -> Poll<io::Result<Infallible>> {
        let socket = ready!(self.sending.poll_open(context))?;
        while let Poll::Ready(reply) = socket.poll_reply(context, || ())? {
            if let Reply::Refused(refusal) = reply {
                tracing::error!(%refusal, "the sequencer hung up");
            }
            let mut outbox = self.link.outbox();
            outbox.receive(now, reply);
            if !outbox.route().is_open() {
                return Poll::Ready(Err(io::ErrorKind::ConnectionAborted.into()));
            }
        }
        // The lock is not held while a request is encoded.
        ready!(socket.poll_send(context, || self.link.outbox().next_request()))?;
        Poll::Pending
    }

    fn report_again(&mut self, context: &mut Context, now: Duration) {
        let mut outbox = self.link.outbox();
        if !outbox.second_front().is_open() || self.link.broken.load(Ordering::Relaxed) {
            self.reporting = Socket::Closed;
            let Some(replica) = outbox.second_front().dial(now) else { return };
            self.reporting = Socket::Dialling(Box::pin(self.link.clone().dial(replica)));
        }
        drop(outbox);
        let has_ended = match self.reporting.poll_open(context) {
            Poll::Pending => false,
            Poll::Ready(Err(_)) => true,
            Poll::Ready(Ok(socket)) => {
                let next = || self.link.outbox().second_front().next_request(now);
                socket.poll_reply(context, || ()).is_ready()
                    || matches!(socket.poll_send(context, next), Poll::Ready(Err(_)))
            }
        };
        if has_ended {
            self.reporting = Socket::Closed;
            self.link.outbox().second_front().close(now);
        }
    }

    /// A timer is replaced and not reset, since tokio would still wake up at its old time.
    fn set_timer(&mut self, context: &mut Context, now: Duration) {
        let is_connected = !self.reading.is_closed() && !self.sending.is_closed();
        let overdue_at = self.heard_at + MAX_TICK;
        let due = if is_connected && now < overdue_at { overdue_at } else { now + TICK };
        let due = if self.is_sample_timed { due.min(self.sample_at) } else { due };
        self.timer.take_if(|(at, _)| *at <= now || due < *at || due >= *at + PUT_OFF_EVERY);
        let (_, timer) = self
            .timer
            .get_or_insert_with(|| (due, Box::pin(sleep_until((self.link.started + due).into()))));
        if timer.as_mut().poll(context).is_ready() {
            self.timer = None;
            context.waker().wake_by_ref();
        }
    }
}
