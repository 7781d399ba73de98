//! A leaky bucket for each member, which paces what it has this replica send it a second time.
//!
//! **Invariant.** Only the past that the member has been sent before is counted. So a reader that follows
//! the log is never held back, and one that restores has a fixed stretch to get through, however fast the log grows.

use std::collections::BTreeMap;
use std::time::Duration;

use stream::{Batch, LeakyBucket, MemberId, Policy, Quota, Timestamp};

/// A member whose quota is less must still be able to restore a node.
const LEAST_BYTES_PER_S: u64 = 1 << 20;
const LEAST_BURST_BYTES: u64 = 16 << 20;

#[derive(Default)]
struct Account {
    sent_through: Timestamp,
    bucket: LeakyBucket,
}

#[derive(Default)]
pub struct Rereading(BTreeMap<MemberId, Account>);

impl Rereading {
    /// Whether a reader that subscribed when the log was at `head`, and is at `from`, reads anything again.
    pub fn applies(&self, member: MemberId, from: Timestamp, head: Timestamp) -> bool {
        self.0.get(&member).is_some_and(|it| from < it.sent_through.min(head))
    }

    /// A batch of the member's own stream.
    pub fn count(
        &mut self,
        now: Duration,
        member: MemberId,
        head: Timestamp,
        batch: &Batch,
        policy: &Policy,
    ) {
        let sent_through = &mut self.0.entry(member).or_default().sent_through;
        let repeated_through = head.min(*sent_through);
        *sent_through = batch.through.offset.max(*sent_through);
        self.count_through(now, member, repeated_through, batch, policy);
    }

    pub fn count_through(
        &mut self,
        now: Duration,
        member: MemberId,
        through: Timestamp,
        batch: &Batch,
        policy: &Policy,
    ) {
        let repeated = batch.deliveries.iter().take_while(|it| it.timestamp <= through);
        let bytes: usize = repeated.map(|it| it.weight()).sum();
        if bytes > 0
            && let Some(quota) = quota(member, policy)
        {
            let bucket = &mut self.0.entry(member).or_default().bucket;
            bucket.add(Timestamp::ZERO.plus(now), quota, bytes as u64);
        }
    }

    /// How long it will be until the member's bucket has room, if it has none now.
    pub fn wait(&self, now: Duration, member: MemberId, policy: &Policy) -> Option<Duration> {
        let bucket = self.0.get(&member)?.bucket;
        bucket.usage(Timestamp::ZERO.plus(now), quota(member, policy)?).wait()
    }
}

fn quota(member: MemberId, policy: &Policy) -> Option<Quota> {
    let Quota { bytes_per_s, burst_bytes } = policy.quota(member)?;
    Some(Quota::new(
        bytes_per_s.get().max(LEAST_BYTES_PER_S),
        burst_bytes.get().max(LEAST_BURST_BYTES),
    ))
}

#[cfg(test)]
mod tests {
    use stream::MemberPolicy;

    use super::*;

    /// Bug 425.
    #[test]
    fn a_member_reads_again_at_its_own_quota_which_by_default_is_2_mib_a_second() {
        let member = MemberId::FIRST_PARTICIPANT;
        let quotas = [
            (Quota::default(), Quota::new(2 << 20, 16 << 30)),
            (Quota::new(8 << 20, 1 << 30), Quota::new(8 << 20, 1 << 30)),
            (Quota::new(1, 10_000), Quota::new(1 << 20, 16 << 20)),
        ];
        for (given, expected) in quotas {
            let terms = [(member, MemberPolicy { quota: given, ..MemberPolicy::default() })].into();
            assert_eq!(quota(member, &Policy { terms, ..Policy::default() }), Some(expected));
        }
    }
}
