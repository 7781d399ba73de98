//! Noticing that the stream is stuck far behind the log, as it is when the sequencers cannot read their archive.
//! A replica that starts afresh needs only the recent past, which they have at hand.

use std::time::Duration;

use stream::Timestamp;

use crate::decide::LOOKBACK;

/// In the log's time, so that an outage of the sequencers does not count.
const PATIENCE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct StallDetector {
    /// Until then its stream skips the past as it is, and a fresh start would gain nothing.
    has_been_recent: bool,
    /// The offset at which it was found far behind, and the log's time then.
    behind: Option<(Timestamp, Timestamp)>,
}

impl StallDetector {
    /// Call it while a sequencer has given a head. The replica has read up to `offset`.
    pub fn is_stalled(&mut self, offset: Timestamp, log_time: Timestamp) -> bool {
        if log_time.since(offset) <= LOOKBACK {
            self.has_been_recent = true;
            return false;
        }
        self.behind.take_if(|(at, _)| *at != offset);
        let (_, since) = *self.behind.get_or_insert((offset, log_time));
        self.has_been_recent && log_time.since(since) >= PATIENCE
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each pair is an offset and the log's time, in seconds.
    fn stalls(seen: &[(u64, u64)]) -> bool {
        let (mut detector, at) = (StallDetector::default(), |s| Timestamp(s * 1_000_000));
        seen.iter().any(|&(offset, log_time)| detector.is_stalled(at(offset), at(log_time)))
    }

    #[test]
    fn only_a_stream_that_stands_still_far_behind_a_moving_log_is_given_up() {
        assert!(stalls(&[(10, 10), (10, 60), (10, 61)]));
        assert!(!stalls(&[(10, 10), (10, 60), (10, 60), (61, 61)]), "an outage of the log");
        assert!(!stalls(&[(10, 10), (10, 60), (11, 61), (12, 62)]), "it is catching up");
        assert!(!stalls(&[(10, 10), (10, 12), (10, 15)]), "a fresh start would skip nothing");
        assert!(!stalls(&[(0, 60), (0, 70)]), "it has just started");
    }
}
