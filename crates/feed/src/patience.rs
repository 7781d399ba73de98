//! An adaptive timeout on the database, and the pause between tries.
//!
//! A server that is frozen keeps its connections open, so only a timeout tells. But any fixed one would
//! cut off a large transaction again and again. So it doubles until the feed gets further.

use std::time::Duration;

use crate::{FeedError, RETRY_AFTER};

const SHORTEST: Duration = Duration::from_secs(10);
const LONGEST: Duration = Duration::from_secs(3600);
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
        tokio::time::timeout(self.timeout, work).await.unwrap_or_else(|_| {
            let why = format!("the database has not answered for {:?}", self.timeout);
            self.timeout = (2 * self.timeout).min(LONGEST);
            Err(FeedError::Interrupted(why))
        })
    }
}
