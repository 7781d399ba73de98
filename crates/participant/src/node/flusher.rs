//! Decides when staged changes go to the store, and takes them there on a thread of its own.

use std::time::{Duration, Instant};

use store::StoreError;
use tokio::sync::Notify;

use crate::State;

const INTERVAL: Duration = Duration::from_secs(1);
/// A busy node flushes sooner, so that what it has staged stays within a processor's cache.
const DUE_BYTES: usize = 1 << 20;
/// Beyond this the core does the flushing itself, and so goes no faster than its disk.
const MAX_BYTES: usize = 8 << 20;

#[derive(Default)]
pub struct Flusher {
    due: Notify,
}

impl Flusher {
    /// Ends only with a failure of the store.
    pub async fn keep_flushing(&self, state: &State) -> StoreError {
        // Or nodes that started together would go on flushing at the same moment.
        let mut pause = INTERVAL.mul_f64(rand::random());
        loop {
            let pause = std::mem::replace(&mut pause, INTERVAL);
            let is_overdue = tokio::time::timeout(pause, self.due.notified()).await.is_err();
            if (is_overdue || state.unflushed_bytes() >= DUE_BYTES)
                && let Err(error) = state.flush()
            {
                return error;
            }
        }
    }

    /// Whether the core is far from having to do the flushing itself.
    pub fn is_keeping_up(&self, state: &State) -> bool {
        state.unflushed_bytes() < MAX_BYTES / 2
    }

    /// For the core's thread, after each batch.
    pub fn keep_up(&self, state: &State, link: &stream::Sender) -> Result<(), StoreError> {
        match state.unflushed_bytes() {
            ..DUE_BYTES => {}
            DUE_BYTES..MAX_BYTES => self.due.notify_one(),
            MAX_BYTES.. => {
                let began = Instant::now();
                state.flush()?;
                link.waited_for_disk(began.elapsed());
            }
        }
        Ok(())
    }
}
