# Bug 890: a small quota can be exceeded by urgent submissions

**It is fixed**, as the last paragraph says. It is what the fix of [743](743-the-overdraft-went-beyond-the-quota.md) left.

**How it shows.** SECURITY.md promises that a member uses others' disks only up to its quota. Under a burst of less than 8 MiB it can use up to 4 MiB more, once, by calling its bytes urgent. The default burst is 64 GiB.

**What causes it.** The fixes of [315](315-cancellation-over-quota.md) and [316](316-revocation-over-quota.md) keep 4 MiB for cancellations and revocations, and a small burst cannot hold that.

**Why it stood.** The sequencer cannot read what is urgent, so whatever it lets an honest member revoke, it lets a hostile one write. Under a burst of 10,000 bytes, the quota allows twenty envelopes, and one revocation of many mandates is larger than all of them.
It must then either go beyond the quota, or wait while the grantee can still take the party's money. That was bug 316, which is worse. Refusing small bursts would only raise each to 8 MiB, which lets in more.

**What was tried.** The room was cut to half of a small burst. The quota then held, and both tests in `sequencer/src/tests/urgent.rs` that use the overdraft failed, since a member over its quota got far fewer withdrawals in.
New work also lost half of its burst, which failed three more. It was undone.

**A second reading,** by a model that had not written the argument. **It stands.** The sequencer sees the same class and size for a revocation as for a hostile member's filler, so it takes both or neither.

**The fix.** Both promises can be kept only by a burst that holds the overdraft, so [no other is given](../a-default-quota-for-ordinary-members.md#the-least-burst).
`what_is_urgent_keeps_within_the_quota_and_has_room_there` now floods the least burst too, and `a_member_over_its_quota_tells_its_clients_and_still_confirms_until_it_is_given_more` sees a smaller one refused.
