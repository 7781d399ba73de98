//! An adaptive timeout on the database, and the pause between tries.
//!
//! A server that is frozen keeps its connections open, so only a timeout tells. But any fixed one would
//! cut off a large transaction again and again. So it doubles until the feed gets further.

use std::time::Duration;

use crate::{FeedError, RETRY_AFTER};

const SHORTEST: Duration = Duration::from_secs(10);
const LONGEST: Duration = Duration::from_secs(3600);
/// Some ten times what an insert takes.
const FOR_EACH_ROW: Duration = Duration::from_micros(100);
const LONGEST_PAUSE: Duration = Duration::from_secs(2);

pub struct Patience {
    timeout: Duration,
    pause: Duration,
}

impl Default for Patience {
    fn default() -> Self {
        Self { timeout: SHORTEST, pause: RETRY_AFTER }
    }
}

impl Patience {
    pub async fn pause(&mut self) {
        tokio::time::sleep(self.pause).await;
        self.pause = (2 * self.pause).min(LONGEST_PAUSE);
    }

    /// After a timeout the connection is in an unknown state, and must be dropped.
    pub async fn wait_for<T>(
        &mut self,
        work: impl Future<Output = Result<T, FeedError>>,
    ) -> Result<T, FeedError> {
        self.wait_for_rows(0, work).await
    }

    /// For work in which the database makes that many rows by itself.
    pub async fn wait_for_rows<T>(
        &mut self,
        rows: usize,
        work: impl Future<Output = Result<T, FeedError>>,
    ) -> Result<T, FeedError> {
        let timeout = self.timeout + FOR_EACH_ROW * rows.try_into().unwrap_or(u32::MAX);
        tokio::time::timeout(timeout, work).await.unwrap_or_else(|_| {
            let why = format!("the database has not answered for {timeout:?}");
            self.timeout = (2 * self.timeout).min(LONGEST);
            Err(FeedError::Interrupted(why))
        })
    }
}
