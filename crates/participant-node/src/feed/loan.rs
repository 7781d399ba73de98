//! The core while the *decider* has it, for one batch.
//!
//! The loop meanwhile sends whatever the last batch, calls and helpers have made. It stops that if the batch takes
//! long, so a core that is held up still makes its node fall silent.

use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use futures::FutureExt;
use link::Driver;
use stream::Batch;
use tokio::runtime::Handle;
use tokio::task::JoinHandle;
use tokio::time::{Sleep, sleep_until};

use super::Applier;
use crate::placement::Place;
use crate::reader::Stop;

/// Sends gather for this long, so that they share a write.
const SEND_EVERY: Duration = Duration::from_millis(1);
/// Nothing more is sent once the batch has taken this long.
const HELD_UP_AFTER: Duration = Duration::from_millis(50);

/// With whether the stream must begin again at the core's position.
type Returned = (Box<Applier>, Result<bool, Stop>);

pub struct Loan {
    deciding: JoinHandle<(Returned, Batch)>,
    began: Instant,
    sent_at: Instant,
    rest: Option<Pin<Box<Sleep>>>,
}

impl Loan {
    /// The core must have caught up. Only the loop may make the node serve, since it may be stopping.
    pub fn begin(
        mut applier: Box<Applier>,
        batch: Batch,
        read_at: Instant,
        decider: &Handle,
    ) -> Self {
        let deciding = decider.spawn_blocking(move || {
            let rewinds = applier.on_batch(&batch, read_at, Place::OwnThread);
            ((applier, rewinds), batch)
        });
        let began = Instant::now();
        Self { deciding, began, sent_at: began, rest: None }
    }

    /// The batch comes back too, to be freed by the thread that has made it, once the next has begun.
    pub fn poll(&mut self, context: &mut Context) -> Poll<(Returned, Batch)> {
        self.deciding.poll_unpin(context).map(|it| it.expect("a panic ends the process"))
    }

    /// For each of the loop's turns.
    pub fn send(&mut self, driver: &mut Driver, context: &mut Context, now: Instant) {
        if now >= self.began + HELD_UP_AFTER {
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
