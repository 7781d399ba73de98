//! The core's event loop. In one turn it gives the core what has arrived of the stream, and writes the votes.
//!
//! For a large batch it [lends](loan) the core to another thread, and goes on reading and sending.

mod applier;
mod loan;

use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use ledger::Offset;
use link::Driver;
use stream::{Batch, Event, Start, StreamError};
use tokio::runtime::Handle;

use self::applier::is_large;
pub use self::applier::{Applier, Threads};
use self::loan::Loan;
use crate::metrics::METRICS;
use crate::placement::{Loop, Place};
use crate::reader::Stop;
use crate::saturation::Saturation;
use crate::shared::{Serving, Shared};

/// Batches that are waiting are applied as one, up to about this many deliveries.
const MAX_MERGED_DELIVERIES: usize = 512;
/// How often a party without updates is told how far its node has read.
const HEARTBEAT_EVERY: Duration = Duration::from_millis(500);

pub struct Feed {
    /// It has either the applier or the loan.
    applier: Option<Box<Applier>>,
    loan: Option<Loan>,
    /// What has been read and not yet applied.
    batch: Option<Batch>,
    /// When its first part was read.
    read_at: Instant,
    /// It follows that batch.
    event: Option<Event>,
    /// How far the core had read when the loop last had it.
    position: Offset,
    driver: Driver,
    /// The driver is at the position that clients were [told](crate::told) of, which the store had yet to reach.
    is_ahead: bool,
    decider: Handle,
    serving: Arc<Serving>,
    shared: Arc<Shared>,
    place: Place,
    saturation: Saturation,
    heartbeat_at: Instant,
}

impl Loop for Feed {
    type Output = Stop;

    fn move_to(&mut self, place: Place) {
        self.place = place;
        self.driver.move_here();
        METRICS.core_has_own_thread.set((place == Place::OwnThread).into());
    }

    fn turn(&mut self, context: &mut Context, now: Instant) -> Poll<Stop> {
        self.try_turn(context, now).map_or_else(Poll::Ready, |()| Poll::Pending)
    }

    fn is_light(&self) -> bool {
        self.applier.as_ref().is_some_and(|it| it.core.has_caught_up())
            && self.serving.store.is_whole()
            && self.serving.flusher.is_keeping_up(&self.serving.state)
    }
}

impl Feed {
    pub fn new(
        applier: Applier,
        driver: Driver,
        is_ahead: bool,
        decider: Handle,
        serving: Arc<Serving>,
        shared: Arc<Shared>,
        api: Handle,
    ) -> Self {
        Self {
            position: applier.core.position().offset,
            applier: Some(applier.into()),
            loan: None,
            batch: None,
            read_at: Instant::now(),
            event: None,
            driver,
            is_ahead,
            decider,
            serving,
            shared,
            place: Place::OwnThread,
            saturation: Saturation::new(api),
            // Or nodes that started together would go on flushing at the same moment.
            heartbeat_at: Instant::now() + 2 * HEARTBEAT_EVERY.mul_f64(rand::random()),
        }
    }

    fn try_turn(&mut self, context: &mut Context, now: Instant) -> Result<(), Stop> {
        let (pool, is_stuck) = (self.shared.workers.pool(), || self.serving.link.is_stuck());
        if let Some(is_saturated) = self.saturation.sample_if_due(now, pool, is_stuck) {
            self.serving
                .link
                .set_saturated(is_saturated | self.shared.workers.take_full_exchange());
        }
        let _applied = self.take_back(context)?;
        self.read(context, now);
        let Some(applier) = self.applier.take() else {
            self.loan.iter_mut().for_each(|it| it.send(&mut self.driver, context, now));
            return Ok(());
        };
        self.apply(applier, context)?;
        self.driver.set_quiet(
            self.applier.as_ref().is_some_and(|it| !it.core.waits_for_time())
                && !self.shared.is_awaited(),
        );
        self.driver.flush(context);
        if now >= self.heartbeat_at {
            self.heartbeat_at = now + HEARTBEAT_EVERY;
            self.shared.signals.beat();
            let Serving { flusher, state, .. } = &*self.serving;
            flusher.tick(now, self.position, state, &self.shared);
        }
        self.applier.as_mut().map_or(Ok(()), |it| it.report())
    }

    /// If the decider is done, this returns its batch.
    fn take_back(&mut self, context: &mut Context) -> Result<Option<Batch>, Stop> {
        let Some(Poll::Ready(done)) = self.loan.as_mut().map(|it| it.poll(context)) else {
            return Ok(None);
        };
        let ((mut applier, rewinds), batch) = done;
        self.note_applied(&applier, rewinds?, context);
        applier.report()?;
        (self.applier, self.loan) = (Some(applier), None);
        Ok(Some(batch))
    }

    fn read(&mut self, context: &mut Context, now: Instant) {
        if self.batch.is_none() {
            self.read_at = now;
        }
        let has_room = self.batch.as_ref().is_none_or(|it| it.size() < MAX_MERGED_DELIVERIES);
        if self.event.is_none() && has_room {
            self.event = self.driver.poll_into(context, &mut self.batch, MAX_MERGED_DELIVERIES);
        } else if self.applier.is_some() {
            ask_for_a_turn(context);
        }
    }

    /// Applies the batches that have arrived as one, and then any event that follows them.
    fn apply(&mut self, mut applier: Box<Applier>, context: &mut Context) -> Result<(), Stop> {
        if self.is_ahead {
            self.check_told(&applier, context)?;
        }
        if let Some(batch) = self.batch.take() {
            if is_large(&batch, self.place) && applier.core.has_caught_up() {
                self.loan = Some(Loan::begin(applier, batch, self.read_at, &self.decider));
                ask_for_a_turn(context);
                return Ok(());
            }
            let rewinds = applier.on_batch(&batch, self.read_at, self.place)?;
            self.note_applied(&applier, rewinds, context);
        }
        if let Some(event) = self.event.take() {
            applier.on_event(event)?;
        }
        self.applier = Some(applier);
        Ok(())
    }

    /// A sequencer names its head only to a reader whose position the log has. The core then reads from its own.
    fn check_told(&mut self, applier: &Applier, context: &mut Context) -> Result<(), Stop> {
        self.batch = None;
        match self.event.take() {
            Some(Event::Head(_)) => {
                self.is_ahead = false;
                self.driver.set_epochs(&applier.core.epochs()?);
                self.note_applied(applier, true, context);
            }
            Some(Event::Broken(StreamError::Abandoned(_))) => {
                self.shared.told.forget()?;
                return Err(Stop::Wait("its store to open".into()));
            }
            event => self.event = event.filter(|it| matches!(it, Event::Broken(_))),
        }
        Ok(())
    }

    fn note_applied(&mut self, applier: &Applier, rewinds: bool, context: &mut Context) {
        self.position = applier.core.position().offset;
        if rewinds {
            (self.batch, self.event) = (None, None);
            self.driver.subscribe(Start::After(applier.core.position()));
            ask_for_a_turn(context);
        }
    }
}

/// That turn comes only after the runtime has looked at its sockets.
fn ask_for_a_turn(context: &mut Context) {
    let _ = pin!(tokio::task::yield_now()).poll(context);
}
