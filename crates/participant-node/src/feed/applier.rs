//! The core, and what the node does with each of its batches: it hands work to the helpers, sends the votes, and
//! wakes the calls and streams that have news.

use std::sync::Arc;
use std::time::{Duration, Instant};

use backup::Need;
use futures::FutureExt;
use ledger::Offset;
use participant::{
    CommitOffsets, Fault, FollowUps, LookAhead, OwnVotes, Participant, Retraction, Theft, Unbooked,
    VotesUnread,
};
use shell::Alarm;
use store::Store;
use stream::{AdmissionError, Batch, Delivery, Event, StreamError, Submission, Work};
use tokio::runtime::{Builder, Handle};
use tokio::sync::Semaphore;
use tokio::task::JoinHandle;

use crate::helpers::SerialQueue;
use crate::metrics::{METRICS, Vitals};
use crate::placement::Place;
use crate::reader::Stop;
use crate::shared::{Serving, Shared};
use crate::{Config, retractions};

/// A smaller batch is done about as soon by one thread alone, for much less processor time.
const LARGE_BATCH: usize = 96;
/// One helper is woken for each so many deliveries, up to the number that keeps ahead of the core.
const DELIVERIES_PER_OPENER: usize = 64;
const MAX_OPENERS: usize = 6;
/// One batch's follow-ups take no more helpers than this, since the next batch needs the others at once.
const MAX_SENDERS: usize = 3;
/// The log has gone on during a replay, so a node that has just started is ready only within this of its head.
const NEAR_THE_HEAD: Duration = Duration::from_secs(1);
/// For the sequencer to tell the node its own votes, while clients wait too. After that the node
/// begins again, on the core's own thread.
const PATIENCE_ON_API_THREAD: Duration = Duration::from_secs(2);

/// Those that take work off a busy core.
pub struct Threads {
    pub helpers: Handle,
    pub bookkeeper: Handle,
}

/// A batch takes one of two ways. A large one goes through the pipeline of helpers, decider and bookkeeper.
/// Any other stays on the loop's thread, from its envelopes to its answers.
pub fn is_large(batch: &Batch, place: Place) -> bool {
    place == Place::OwnThread && batch.deliveries.len() >= LARGE_BATCH
}

pub struct Applier {
    config: Config,
    pub core: Participant,
    threads: Threads,
    /// It bounds the batches that wait for a helper, since each holds a snapshot.
    openers: Arc<Semaphore>,
    /// They finish each batch, and then tell the calls and streams of it.
    announcements: Arc<SerialQueue>,
    serving: Arc<Serving>,
    shared: Arc<Shared>,
    is_connected: bool,
    /// It has been near the head with a whole store.
    has_joined: bool,
    vitals: Vitals,
    /// While the journal of format 5 is being read.
    retractions: Option<JoinHandle<Option<Vec<Retraction>>>>,
}

impl Applier {
    pub fn new(
        config: Config,
        core: Participant,
        threads: Threads,
        serving: Arc<Serving>,
        shared: Arc<Shared>,
    ) -> Self {
        Self {
            announcements: Arc::default(),
            openers: Semaphore::new(2 * MAX_OPENERS).into(),
            config,
            core,
            threads,
            serving,
            shared,
            is_connected: false,
            has_joined: false,
            vitals: Vitals::default(),
            retractions: None,
        }
    }

    pub fn on_event(&mut self, event: Event) -> Result<(), Stop> {
        match event {
            Event::Head(head) => {
                self.is_connected = true;
                self.core.on_head(head);
            }
            Event::Abandoned(ranges) => self.core.on_abandoned(ranges),
            Event::Epochs(epochs) => {
                self.shared.told.set_epochs(epochs.clone());
                self.core.on_epochs(epochs);
            }
            Event::Batch(_) => unreachable!("batches are merged"),
            Event::Disconnected => self.is_connected = false,
            Event::Broken(StreamError::Pruned { through }) => return Err(Stop::Pruned(through)),
            Event::Broken(StreamError::Abandoned(range)) => return Err(Stop::Abandoned(range)),
            Event::Broken(error) => return Err(Stop::Node(error.into())),
        }
        Ok(())
    }

    /// Returns whether the stream must begin again at the core's position.
    pub fn on_batch(
        &mut self,
        batch: &Batch,
        read_at: Instant,
        place: Place,
    ) -> Result<bool, Stop> {
        let Self { core, serving, .. } = self;
        let is_governed = batch.is_governed();
        let key_epoch = is_governed.then(|| core.context().keyring.key_epoch());
        if is_governed && let Some(keys) = link::reread_keys(&self.config.seed) {
            core.on_keys(keys)?;
        }
        let threads = is_large(batch, place).then_some(&self.threads);
        let began = threads.map(|_| Instant::now());
        if let Some(Threads { helpers, .. }) = threads {
            let work = core.look_ahead(batch);
            let wanted = batch.deliveries.len().div_ceil(DELIVERIES_PER_OPENER).min(MAX_OPENERS);
            wake_openers(work, wanted, helpers, &self.openers);
            core.book_later();
        }
        let later = (threads, &self.announcements);
        let own_votes = |after, through| read_own_votes(after, through, serving, place);
        let rewinds = apply(core, batch, &own_votes, serving, &self.shared, later)?;
        if let Some(began) = began {
            METRICS.queueing.observe((began - read_at).as_secs_f64());
            METRICS.deciding.observe(began.elapsed().as_secs_f64());
        }
        serving.flusher.keep_up(&serving.state, &serving.link, &self.threads.helpers)?;
        if is_governed {
            serving.link.learn_addresses(&core.context().keyring.roster().moved_sequencers);
            if key_epoch != Some(core.context().keyring.key_epoch()) {
                serving.has_rotated.notify_one();
            }
        }
        Ok(rewinds)
    }

    fn fetch_retractions(&mut self) {
        let reading = self.retractions.get_or_insert_with(|| {
            let read = retractions::read(self.config.clone(), self.core.context().keyring.clone());
            tokio::spawn(self.serving.stop.clone().run_until_cancelled_owned(read))
        });
        if let Some(read) = reading.now_or_never() {
            self.retractions = None;
            read.into_iter().flatten().for_each(|all| self.core.on_retractions(all));
        }
    }

    pub fn report(&mut self) -> Result<(), Stop> {
        if self.core.lacks_retractions() {
            self.fetch_retractions();
        }
        let Self { core, serving, shared, .. } = self;
        let legs = core.missing_legs().map(|CommitOffsets { requested_at, .. }| {
            let last = core.last_request_ahead().unwrap_or(requested_at);
            let awaited = match &core.awaited_under_waiver()[..] {
                [] => String::new(),
                names => {
                    format!("; they are waived, but it has yet to hear from {}", names.join(", "))
                }
            };
            format!(
                "other nodes to give it its legs of the request at {requested_at} (its last \
                 decided request is at {last}{awaited})"
            )
        });
        let (position, head) = (core.position().offset, serving.link.log_time());
        let is_near = core.has_caught_up() && head.since(position) < NEAR_THE_HEAD;
        self.has_joined = self.has_joined || is_near && serving.store.is_whole();
        let waiting_for =
            match (self.is_connected, is_near || self.has_joined && core.has_caught_up()) {
                (false, _) => Some("a sequencer"),
                (true, _) if legs.is_some() => legs.as_deref(),
                (true, false) => Some("the head of the log"),
                (true, true) if !serving.link.reaches_leader() => Some("the sequencer's leader"),
                (true, true) => None,
            };
        shared.set_clock(position, head);
        shared.report(serving.state.shown().through, waiting_for);
        shared.set_need(Need::of_reader(&serving.store, core.has_caught_up(), position, head));
        Ok(self.vitals.take_if_due(core, &serving.link, shared)?)
    }
}

/// Each helper wakes the next, since the core has no time to wake them all.
fn wake_openers(work: LookAhead, count: usize, helpers: &Handle, openers: &Arc<Semaphore>) {
    if count > 0
        && let Ok(permit) = openers.clone().try_acquire_owned()
    {
        let others = helpers.clone();
        helpers.spawn_blocking(move || {
            wake_openers(work.clone(), count - 1, &others, permit.semaphore());
            work.run();
        });
    }
}

/// Each helper that finds enough to do wakes another.
fn wake_senders(work: FollowUps, count: usize, helpers: &Handle, serving: Arc<Serving>) {
    if count > 0 {
        let others = helpers.clone();
        helpers.spawn_blocking(move || {
            let for_help = || wake_senders(work.clone(), count - 1, &others, serving.clone());
            work.run(&mut rand::rng(), offer_to(&serving), for_help)
        });
    }
}

/// The core waits for this as it would for its disk, so the asking is done on another thread.
fn read_own_votes(
    after: Offset,
    through: Offset,
    serving: &Serving,
    place: Place,
) -> Result<Vec<Delivery>, VotesUnread> {
    let patience = if place == Place::ApiThread { PATIENCE_ON_API_THREAD } else { Duration::MAX };
    let ask = || {
        let runtime = Builder::new_current_thread().enable_all().build().ok()?;
        let asking = serving.stop.run_until_cancelled(serving.link.read_sent(after, through));
        let answer = runtime.block_on(async { tokio::time::timeout(patience, asking).await });
        runtime.shutdown_background();
        answer.ok()?
    };
    match std::thread::scope(|threads| threads.spawn(ask).join().ok()?) {
        Some(Ok(sent)) => Ok(sent),
        Some(Err(StreamError::Pruned { .. })) => Err(VotesUnread::Pruned(through)),
        _ => Err(VotesUnread::Interrupted),
    }
}

/// Returns whether the stream must begin again at the core's position.
fn apply(
    core: &mut Participant,
    batch: &Batch,
    own_votes: OwnVotes,
    serving: &Arc<Serving>,
    shared: &Arc<Shared>,
    (threads, announcements): (Option<&Threads>, &Arc<SerialQueue>),
) -> Result<bool, Fault> {
    let had_caught_up = core.has_caught_up();
    if !core.is_pruning()
        && let Some(pruning) = serving.sweeper.take()
    {
        core.prune(pruning);
    }
    shared.told.has_read(batch.through);
    let effects = core.on_batch(batch, own_votes)?;
    for Theft { requested_at, committed_at, is_whole } in effects.thefts {
        let code = Alarm::KeysStolen.code();
        tracing::error!(code, %requested_at, %committed_at, is_whole, "somebody else approved a trade");
    }
    for notice in effects.notices {
        // A question is repeated until it has been answered.
        let _ = serving.send(notice);
    }
    // It has only read ahead, so it reports no progress, and others find it silent.
    if effects.rewinds || core.is_reading_ahead() {
        if !core.has_caught_up() {
            shared.set_serving(None);
        }
        return Ok(effects.rewinds);
    }
    for vote in effects.votes {
        // A vote that cannot be sent costs its trade a timeout, and nothing more.
        let _ = serving.link.send(vote);
    }
    core.on_congestion(serving.link.congestion());
    if let Some(Threads { helpers, .. }) = threads
        && let Some(work) = core.hand_out_follow_ups()
    {
        wake_senders(work, MAX_SENDERS, helpers, serving.clone());
    }
    core.follow_up(&mut rand::rng(), offer_to(serving))?;
    for (sender, statement) in effects.statements {
        serving.reconciliation.deliver(sender, statement);
    }
    serving.link.set_follow_up_lag(core.follow_up_lag());
    serving.link.has_read(batch);
    if core.has_caught_up() && !had_caught_up {
        // So a node whose disk is full does not serve for a moment after each attempt.
        serving.state.flush()?;
        serving.store.sync()?;
        shared.set_serving(Some(serving.clone()));
        shared.set_alarm(Alarm::ArchiveGap, None);
    }
    let (listeners, mut touched, through) =
        (shared.clone(), effects.touched, core.position().offset);
    let (unbooked, decided_at) = (effects.unbooked, threads.map(|_| Instant::now()));
    announcements.push(threads.map(|it| &it.bookkeeper), move || {
        // The core meets a failure with its next batch.
        let Ok(booked) = unbooked.map_or(Ok(Vec::new()), Unbooked::finish) else { return };
        touched.extend(booked);
        touched.sort_unstable();
        touched.dedup();
        listeners.signals.raise(&touched, through);
        listeners.note_reached(through);
        decided_at.inspect(|it| METRICS.booking.observe(it.elapsed().as_secs_f64()));
    });
    // What it reads again after a start has been counted before.
    if had_caught_up {
        METRICS.count_outcomes(&effects.outcomes);
    }
    Ok(false)
}

fn offer_to(serving: &Serving) -> impl Fn(Submission, Work) -> Result<(), AdmissionError> {
    |submission, work| {
        serving.link.admit(&submission, work)?;
        serving.send(submission).map_err(|busy| AdmissionError::Overloaded(busy.retry_after))
    }
}
