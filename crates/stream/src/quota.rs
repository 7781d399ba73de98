//! Leaky buckets, which bound how many bytes somebody may put into the log.
//!
//! Work is let in while its bucket is not full, and is then counted whole. So a bucket may overflow
//! by one piece of work, and no piece is too large ever to get in.

use std::num::NonZero;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Submission, Timestamp};

/// What the smallest envelope counts for. It pays for what a reader keeps of any request, however
/// short, and for the votes that answer it.
pub const LEAST_ENVELOPE_BYTES: u64 = 512;

const MICROS_PER_S: u128 = 1_000_000;

/// In any span of time, at most `burst_bytes` and `bytes_per_s` for each second.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Quota {
    pub bytes_per_s: NonZero<u64>,
    pub burst_bytes: NonZero<u64>,
}

/// A member's: 500 trades a second without end, and four million more in a burst. That is 198 GB in a day.
impl Default for Quota {
    fn default() -> Self {
        Self::new(2 << 20, 16 << 30)
    }
}

impl Quota {
    /// The last of a member's burst. It holds some 8,000 cancellations that the member sends to itself alone.
    pub const OVERDRAFT_BYTES: u64 = 4 << 20;
    /// That of a member for which the log names none. It was the default before format 7.
    pub const UNNAMED: Self = Self::new(8 << 20, 64 << 30);

    /// Zero is taken for one.
    pub const fn new(bytes_per_s: u64, burst_bytes: u64) -> Self {
        const fn at_least_one(bytes: u64) -> NonZero<u64> {
            NonZero::<u64>::MIN.saturating_add(bytes.saturating_sub(1))
        }
        Self { bytes_per_s: at_least_one(bytes_per_s), burst_bytes: at_least_one(burst_bytes) }
    }

    /// What any submission may use. The rest of the burst is kept for the [overdraft](Self::overdraft).
    pub fn less_overdraft(self) -> Self {
        let burst_bytes = self.burst_bytes.get().saturating_sub(Self::OVERDRAFT_BYTES);
        Self::new(self.bytes_per_s.get(), burst_bytes)
    }

    /// The quota that leaves this much to any submission.
    pub fn plus_overdraft(self) -> Self {
        let burst_bytes = self.burst_bytes.get().saturating_add(Self::OVERDRAFT_BYTES);
        Self::new(self.bytes_per_s.get(), burst_bytes)
    }

    /// How much further [urgent](crate::Class::Urgent) submissions may go once that is used up.
    pub fn overdraft(self) -> Self {
        Self::new(self.bytes_per_s.get(), Self::OVERDRAFT_BYTES)
    }

    /// No member is given a quota that does not, since it could then either not revoke or not be held to it.
    pub fn holds_overdraft(self) -> bool {
        self.burst_bytes.get() > Self::OVERDRAFT_BYTES
    }

    /// What the upgrade to format 7 makes of a member's quota.
    pub fn upgraded(self) -> Self {
        match self {
            Self::UNNAMED => Self::default(),
            _ if self.holds_overdraft() => self,
            _ => self.plus_overdraft(),
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeakyBucket {
    /// In millionths, so that no leak is rounded away.
    level: u128,
    filled_at: Timestamp,
}

impl LeakyBucket {
    fn level_at(&self, now: Timestamp, quota: Quota) -> u128 {
        let elapsed = now.since(self.filled_at).as_micros();
        self.level.saturating_sub(elapsed * u128::from(quota.bytes_per_s.get()))
    }

    pub fn add(&mut self, now: Timestamp, quota: Quota, bytes: u64) {
        self.level = self.level_at(now, quota) + u128::from(bytes) * MICROS_PER_S;
        self.filled_at = self.filled_at.max(now);
    }

    pub fn usage(&self, now: Timestamp, quota: Quota) -> QuotaUsage {
        let level = self.level_at(now, quota);
        // It is asked for each submission, and to divide 128 bits takes a call.
        let used_bytes = match u64::try_from(level) {
            Ok(level) => level / MICROS_PER_S as u64,
            Err(_) => (level / MICROS_PER_S).try_into().unwrap_or(u64::MAX),
        };
        QuotaUsage { quota, used_bytes }
    }
}

/// How full a bucket is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct QuotaUsage {
    pub quota: Quota,
    pub used_bytes: u64,
}

impl QuotaUsage {
    /// How long it will be until the bucket has room, if it has none now.
    pub fn wait(&self) -> Option<Duration> {
        let excess = self.used_bytes.checked_sub(self.quota.burst_bytes.get())?;
        let micros = (u128::from(excess) + 1) * MICROS_PER_S;
        let micros = micros.div_ceil(self.quota.bytes_per_s.get().into());
        Some(Duration::from_micros(micros.try_into().unwrap_or(u64::MAX)))
    }

    pub fn plus(self, bytes: u64) -> Self {
        Self { used_bytes: self.used_bytes.saturating_add(bytes), ..self }
    }
}

impl Submission {
    /// What it counts for against a quota: each recipient's envelope, with its copy of the common part.
    pub fn quota_bytes(&self) -> u64 {
        quota_bytes(self.common.len(), self.parts.iter().map(|(_, part)| part.len()))
    }
}

/// See [`Submission::quota_bytes`].
pub fn quota_bytes(common_bytes: usize, part_bytes: impl Iterator<Item = usize>) -> u64 {
    let envelopes = part_bytes.map(|bytes| crate::weight(common_bytes + bytes, 1) as u64);
    envelopes.map(|bytes| bytes.max(LEAST_ENVELOPE_BYTES)).sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_full_bucket_has_room_just_when_it_said_and_saves_up_no_more_than_its_burst() {
        let (quota, mut bucket) = (Quota::new(3, 100), LeakyBucket::default());
        let now = Timestamp(1_800_000_000_000_000);
        bucket.add(now, quota, 99);
        assert_eq!(bucket.usage(now, quota).wait(), None);
        bucket.add(now, quota, 30);
        assert_eq!(bucket.usage(now, quota).wait(), Some(Duration::from_secs(10)));
        let wait_after =
            |seconds| bucket.usage(now.plus(Duration::from_secs(seconds)), quota).wait();
        assert!(wait_after(9).is_some() && wait_after(10).is_none());
    }
}
