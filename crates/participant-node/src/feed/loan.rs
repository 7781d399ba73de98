//! The core while the *decider* has it. That thread goes from one batch to the next without a hand-over, for as long
//! as the loop has read another meanwhile.
//!
//! The loop sends what each batch has left, and in between whatever calls and helpers have made. It stops that if
//! a batch takes long, so a core that is held up still makes its node fall silent.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use futures::FutureExt;
use futures::task::AtomicWaker;
use link::Driver;
use parking_lot::Mutex;
use stream::Batch;
use tokio::runtime::Handle;
use tokio::task::JoinHandle;
use tokio::time::{Sleep, sleep_until};

use super::Applier;
use crate::placement::Place;
use crate::reader::Stop;

/// The decider begins no batch after this long, since only the loop reports the node's health and keeps its clock.
const LONGEST: Duration = Duration::from_millis(25);
/// Between the ends of two batches, sends gather for this long, so that they share a write.
const SEND_EVERY: Duration = Duration::from_millis(1);
/// Nothing more is sent once a batch has taken this long.
const HELD_UP_AFTER: Duration = Duration::from_millis(50);

/// Where the loop leaves what it has read, for itself or for the decider.
#[derive(Default)]
pub struct Inbox {
    /// With when its first part was read.
    next: Mutex<Option<(Batch, Instant)>>,
    /// These are freed by the thread that has made them.
    applied: Mutex<Vec<Batch>>,
    reader: AtomicWaker,
}

impl Inbox {
    pub fn size(&self) -> usize {
        self.next.lock().as_ref().map_or(0, |(batch, _)| batch.size())
    }

    pub fn add(&self, mut more: Batch, now: Instant) {
        match &mut *self.next.lock() {
            Some((next, _)) => {
                next.deliveries.append(&mut more.deliveries);
                next.through = more.through;
            }
            empty => *empty = Some((more, now)),
        }
    }

    pub fn take(&self) -> Option<(Batch, Instant)> {
        self.next.lock().take()
    }
}

/// With whether the stream must begin again at the core's position.
type Returned = (Box<Applier>, Result<bool, Stop>);

pub struct Loan {
    deciding: JoinHandle<(Returned, Batch)>,
    inbox: Arc<Inbox>,
    batch_began: Instant,
    sent_at: Instant,
    rest: Option<Pin<Box<Sleep>>>,
}

impl Loan {
    /// The core must have caught up. Only the loop may make the node serve, since it may be stopping.
    pub fn begin(
        mut applier: Box<Applier>,
        (mut batch, mut read_at): (Batch, Instant),
        inbox: Arc<Inbox>,
        decider: &Handle,
    ) -> Self {
        let (began, own) = (Instant::now(), inbox.clone());
        let deciding = decider.spawn_blocking(move || {
            loop {
                let rewinds = applier.on_batch(&batch, read_at, Place::OwnThread);
                let may_go_on = matches!(rewinds, Ok(false))
                    && applier.core.has_caught_up()
                    && began.elapsed() < LONGEST;
                let Some((next, next_read_at)) = may_go_on.then(|| own.take()).flatten() else {
                    return ((applier, rewinds), batch);
                };
                read_at = next_read_at;
                own.applied.lock().push(std::mem::replace(&mut batch, next));
                own.reader.wake();
            }
        });
        Self { deciding, inbox, batch_began: began, sent_at: began, rest: None }
    }

    /// The last batch comes back too, to be freed once the next has begun.
    pub fn poll(&mut self, context: &mut Context) -> Poll<(Returned, Batch)> {
        self.inbox.reader.register(context.waker());
        self.deciding.poll_unpin(context).map(|it| it.expect("a panic ends the process"))
    }

    /// For each of the loop's turns.
    pub fn send(&mut self, driver: &mut Driver, context: &mut Context, now: Instant) {
        let applied = std::mem::take(&mut *self.inbox.applied.lock());
        if !applied.is_empty() {
            (self.batch_began, self.sent_at, self.rest) = (now, now, None);
            return driver.flush(context);
        } else if now >= self.batch_began + HELD_UP_AFTER {
            return;
        }
        let due = self.sent_at + SEND_EVERY;
        let mut has_rested = || {
            let rest = self.rest.get_or_insert_with(|| Box::pin(sleep_until(due.into())));
            rest.poll_unpin(context).is_ready()
        };
        if now >= due || has_rested() {
            (self.sent_at, self.rest) = (now, None);
            driver.send_waiting(context);
        }
    }
}
