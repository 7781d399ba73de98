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
    first_seen_at: Instant,
    taken_at: Instant,
}

impl Reading {
    /// A time that is no later than the last comes from a node that has lost track of the log, whose
    /// time runs on. To start counting afresh would give new trades an expiry that has already passed.
    fn new(offset: Offset, now: Instant, previous: Option<Self>) -> Self {
        match previous {
            Some(previous) if offset <= previous.offset => Self { taken_at: now, ..previous },
            _ => Self { offset, first_seen_at: now, taken_at: now },
        }
    }

    fn reckon(&self, now: Instant) -> Offset {
        self.offset.plus(now.saturating_duration_since(self.first_seen_at))
    }
}

impl Client {
    /// Asks the node how far it has read. That is never less than this client has seen.
    pub async fn offset(&self) -> Result<Offset, Problem> {
        let ask = || self.call(v1::GetOffsetRequest::default(), rpc!(get_offset));
        Ok(self.observe(self.not_behind(ask, |it| it.offset).await?.offset))
    }

    /// Asks the node what time it is at the sequencer. That is later than its offset if it lags.
    pub(crate) async fn read_clock(&self) -> Result<Offset, Problem> {
        let answer = self.call(v1::GetOffsetRequest::default(), rpc!(get_offset)).await?;
        Ok(self.observe(answer.offset).max(Offset(answer.now)))
    }

    /// About what time it is at the sequencer.
    pub async fn now(&self) -> Result<Offset, Problem> {
        let (client, previous) = (self.clone(), self.shared.clock.get());
        let fetch =
            async move { Ok(Reading::new(client.read_clock().await?, Instant::now(), previous)) };
        let reading = match previous.map(|it| (it, it.taken_at.elapsed())) {
            Some((reading, age)) if age < RENEW_AFTER => reading,
            Some((reading, age)) if age < STALE_AFTER => {
                drop(self.shared.clock.refresh(fetch));
                reading
            }
            _ => self.shared.clock.refresh(fetch).await?,
        };
        // Sequencer time can leap ahead, when a leader with a fast clock takes over.
        Ok(reading.reckon(Instant::now()).max(self.highest_offset()))
    }

    /// The expiry for a new trade. Fix it once, and keep it with the trade's id over all retries.
    pub async fn expiry(&self) -> Result<Offset, Problem> {
        Ok(self.now().await?.plus(DEFAULT_LIFETIME))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn time_runs_on_while_the_offset_stands_still_and_follows_it_once_it_moves() {
        let start = Instant::now();
        let after = |seconds| start + Duration::from_secs(seconds);
        let first = Reading::new(Offset(7), start, None);
        let stalled = Reading::new(Offset(7), after(40), Some(first));
        assert_eq!(stalled.reckon(after(41)), Offset(41_000_007));
        let moving = Reading::new(Offset(9), after(50), Some(stalled));
        assert_eq!(moving.reckon(after(51)), Offset(1_000_009));
    }
}
