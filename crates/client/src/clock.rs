//! Sequencer time, reckoned without a round trip for each trade.
//!
//! The local wall clock plays no part: it may be an hour away from the sequencer's. A wrong
//! reckoning only makes a trade's life shorter or longer, since the log alone says what has expired.

use std::time::{Duration, Instant};

use api::v1;
use ledger::{Offset, Problem};

use crate::Client;
use crate::client::rpc;

/// How long a trade may take to be sequenced, unless its submitter says otherwise.
pub const DEFAULT_LIFETIME: Duration = Duration::from_secs(30);

/// A reading of this age is still used, while the next is fetched behind the caller's back.
const RENEW_AFTER: Duration = Duration::from_secs(5);
/// A reading of this age is not used at all.
const STALE_AFTER: Duration = Duration::from_secs(30);

#[derive(Clone, Copy)]
pub(crate) struct Reading {
    offset: Offset,
    taken_at: Instant,
}

impl Client {
    /// Asks the node how far it has read.
    pub async fn offset(&self) -> Result<Offset, Problem> {
        Ok(self.observe(self.call(v1::GetOffsetRequest {}, rpc!(get_offset)).await?.offset))
    }

    /// About what time it is at the sequencer.
    pub async fn now(&self) -> Result<Offset, Problem> {
        let client = self.clone();
        let fetch =
            async move { Ok(Reading { offset: client.offset().await?, taken_at: Instant::now() }) };
        let reading = match self.shared.clock.get().map(|it| (it, it.taken_at.elapsed())) {
            Some((reading, age)) if age < RENEW_AFTER => reading,
            Some((reading, age)) if age < STALE_AFTER => {
                drop(self.shared.clock.refresh(fetch));
                reading
            }
            _ => self.shared.clock.refresh(fetch).await?,
        };
        // Sequencer time can leap ahead, when a leader with a fast clock takes over.
        Ok(reading.offset.plus(reading.taken_at.elapsed()).max(self.highest_offset()))
    }

    /// The expiry for a new trade. Fix it once, and keep it with the trade's id over all retries.
    pub async fn expiry(&self) -> Result<Offset, Problem> {
        Ok(self.now().await?.plus(DEFAULT_LIFETIME))
    }
}
