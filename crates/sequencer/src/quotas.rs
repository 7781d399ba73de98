//! A leaky bucket for each member, which bounds what it puts into the log, and credits for its votes.
//!
//! **Invariant.** In any span of the log, a participant's submissions count for no more than its
//! [`Quota`] allows and one submission, besides votes that are covered by credit. The buckets are a
//! function of the log, so neither a restart nor a new leader empties them.
//!
//! The last of a burst is the [overdraft](Quota::overdraft), which only urgent submissions may use, and which has
//! a bucket of its own. They count against the quota too, so the member repays them before it sends anything else.
//! Half of the overdraft is kept for those that it sends to itself alone, which no other member can prompt.
//!
//! The sequencer cannot tell a vote from anything else that goes to the mediator alone. So each request
//! gives each of its recipients credit for votes, which is no more than the request's sender was
//! charged for that envelope. An honest member votes only on requests, and so never runs out. What
//! passes for a vote without credit counts against the quota like anything else.

use serde::{Deserialize, Serialize};
use stream::{
    Class, LEAST_ENVELOPE_BYTES, LeakyBucket, MemberId, Policy, Quota, QuotaUsage, Timestamp,
};

/// Three votes that each travel alone: one from each of a member's replicas, and one after a restart.
const CREDIT_PER_REQUEST_BYTES: u64 = LEAST_ENVELOPE_BYTES;
/// Votes for the longest decision timeout, from two replicas, at 35,000 requests a second.
const MAX_CREDIT_BYTES: u64 = 256 << 20;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Quotas {
    /// The last submission that was counted. A log may be replayed from before it.
    through: Timestamp,
    /// By member.
    accounts: Vec<Account>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Account {
    /// Under another quota the member starts afresh, since a lower rate could take days to drain the bucket.
    quota: Quota,
    bucket: LeakyBucket,
    overdraft: LeakyBucket,
    vote_credit_bytes: u64,
}

impl Account {
    fn bucket_under(&self, quota: Quota) -> LeakyBucket {
        if self.quota == quota { self.bucket } else { LeakyBucket::default() }
    }
}

/// A submission, whether it is waiting or is in an entry.
pub struct Charge<'a, Part> {
    pub timestamp: Timestamp,
    pub sender: MemberId,
    pub class: Class,
    pub common: &'a [u8],
    pub parts: &'a [(MemberId, Part)],
}

impl<Part: AsRef<[u8]>> Charge<'_, Part> {
    fn quota_bytes(&self) -> u64 {
        stream::quota_bytes(self.common.len(), self.parts.iter().map(|it| it.1.as_ref().len()))
    }

    fn is_for_sender_alone(&self) -> bool {
        matches!(self.parts, [(to, _)] if *to == self.sender)
    }

    /// The credit that it needs, if it passes for votes, or for a report of overload that travels among them.
    fn vote_bytes(&self) -> Option<u64> {
        let (Class::Completion, [(to, part)]) = (self.class, self.parts) else { return None };
        let bytes = stream::weight(self.common.len() + part.as_ref().len(), 1) as u64;
        [MemberId::MEDIATOR, self.sender].contains(to).then_some(bytes)
    }
}

impl Quotas {
    fn account(&self, member: MemberId) -> Account {
        self.accounts.get(usize::from(member.0)).copied().unwrap_or_default()
    }

    fn account_mut(&mut self, member: MemberId) -> &mut Account {
        let index = usize::from(member.0);
        if index >= self.accounts.len() {
            self.accounts.resize_with(index + 1, Account::default);
        }
        &mut self.accounts[index]
    }

    /// `None` for a member that has no quota.
    pub fn usage(&self, now: Timestamp, member: MemberId, policy: &Policy) -> Option<QuotaUsage> {
        let quota = policy.quota(member)?;
        Some(self.account(member).bucket_under(quota).usage(now, quota.less_overdraft()))
    }

    fn credit_left_after(&self, charge: &Charge<impl AsRef<[u8]>>) -> Option<u64> {
        let needed = charge.vote_bytes()?;
        self.account(charge.sender).vote_credit_bytes.checked_sub(needed)
    }

    pub fn allows(&self, charge: &Charge<impl AsRef<[u8]>>, policy: &Policy) -> bool {
        let usage = self.usage(charge.timestamp, charge.sender, policy);
        let Some(used_up) = usage.filter(|it| it.wait().is_some()) else { return true };
        self.credit_left_after(charge).is_some() || self.may_overdraw(charge, used_up.quota)
    }

    fn may_overdraw(&self, charge: &Charge<impl AsRef<[u8]>>, quota: Quota) -> bool {
        let limit = quota.overdraft();
        let usage = self.account(charge.sender).overdraft.usage(charge.timestamp, limit);
        let room_bytes = limit.burst_bytes.get() / if charge.is_for_sender_alone() { 1 } else { 2 };
        charge.class == Class::Urgent && usage.plus(charge.quota_bytes()).used_bytes <= room_bytes
    }

    /// For each submission that the log takes, in order.
    pub fn count(&mut self, charge: &Charge<impl AsRef<[u8]>>, policy: &Policy) {
        let Charge { timestamp, sender, class, parts, .. } = *charge;
        let Some(quota) = policy.quota(sender).filter(|_| timestamp > self.through) else { return };
        self.through = timestamp;
        if let Some(left) = self.credit_left_after(charge) {
            self.account_mut(sender).vote_credit_bytes = left;
            return;
        }
        let (bytes, account) = (charge.quota_bytes(), self.account_mut(sender));
        (account.bucket, account.quota) = (account.bucket_under(quota), quota);
        let usage = account.bucket.usage(timestamp, quota.less_overdraft());
        if class == Class::Urgent && usage.wait().is_some() {
            account.overdraft.add(timestamp, quota.overdraft(), bytes);
        }
        account.bucket.add(timestamp, quota, bytes);
        // Even a request that leaves the mediator out is answered, so every envelope gives credit.
        for (recipient, _) in parts {
            let credit = &mut self.account_mut(*recipient).vote_credit_bytes;
            *credit = (*credit + CREDIT_PER_REQUEST_BYTES).min(MAX_CREDIT_BYTES);
        }
    }

    /// The members that have used more than half of their bursts.
    pub fn running_low(&self, now: Timestamp, policy: &Policy) -> Vec<MemberId> {
        let is_low = |usage: QuotaUsage| usage.used_bytes > usage.quota.burst_bytes.get() / 2;
        let members = policy.terms.keys().copied();
        members.filter(|member| self.usage(now, *member, policy).is_some_and(is_low)).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use stream::MemberPolicy;

    use super::*;

    fn flood(quota: Quota) -> [u64; 2] {
        flood_in_pieces_of(1000, quota)
    }

    /// Sends to itself all that is allowed, in each second of a day. Returns the bytes of each class.
    fn flood_in_pieces_of(work_bytes: usize, quota: Quota) -> [u64; 2] {
        let member = MemberId::FIRST_PARTICIPANT;
        let terms = [(member, MemberPolicy { quota, ..MemberPolicy::default() })].into();
        let (policy, mut quotas) = (Policy { terms, ..Policy::default() }, Quotas::default());
        let (bytes, mut sent) = (vec![0; 1 << 20], [0; 2]);
        for second in 1..=DAY_S {
            let mut timestamp = Timestamp::ZERO.plus(Duration::from_secs(second));
            let kinds =
                [(Class::NewWork, work_bytes), (Class::Urgent, 1 << 20), (Class::Urgent, 1000)];
            for (class, length) in kinds {
                let parts = &[(member, &bytes[..length])];
                while let charge = (Charge { timestamp, sender: member, class, common: &[], parts })
                    && quotas.allows(&charge, &policy)
                {
                    quotas.count(&charge, &policy);
                    sent[usize::from(class == Class::Urgent)] += charge.quota_bytes();
                    timestamp.0 += 1;
                }
            }
        }
        sent
    }

    const DAY_S: u64 = 86_400;
    const ONE_SUBMISSION_BYTES: u64 = 1_100;

    /// Bug 743.
    #[test]
    fn what_is_urgent_keeps_within_the_quota_and_has_room_there() {
        for burst_bytes in [(4 << 20) + 1, 6 << 20, 8 << 20, 100 << 20] {
            let [ordinary, urgent] = flood(Quota::new(10, burst_bytes));
            assert!(ordinary + urgent <= burst_bytes + 10 * DAY_S + ONE_SUBMISSION_BYTES);
            assert!(urgent >= 4 << 20 && ordinary >= burst_bytes - (4 << 20));
        }
    }

    #[test]
    fn a_small_quota_from_before_the_upgrade_keeps_its_room_and_then_binds_what_is_urgent_too() {
        let quota = Quota::new(10, 10_000).upgraded();
        let [ordinary, urgent] = flood(quota);
        assert!(ordinary + urgent <= quota.burst_bytes.get() + 10 * DAY_S + ONE_SUBMISSION_BYTES);
        assert!(urgent >= 4 << 20 && ordinary >= 10_000);
    }

    #[test]
    fn by_default_one_member_writes_no_more_in_a_day_than_the_whole_market_is_sized_for() {
        // What docs/operate/sizing.md gives for all participants together.
        const MARKETS_DAY_BYTES: u64 = 210_000_000_000;
        let sent: u64 = flood_in_pieces_of(1 << 20, Quota::default()).iter().sum();
        assert!(sent <= MARKETS_DAY_BYTES, "{sent}");
    }
}
