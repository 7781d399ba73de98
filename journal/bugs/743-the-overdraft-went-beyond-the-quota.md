# 743: the room for cancellations went beyond a member's quota

**How it showed.** SECURITY.md had promised that a member uses others' disks only up to its quota. Since the fix of [bug 315](315-cancellation-over-quota.md) it could use 4 MiB more, and one more submission, by calling its bytes urgent.
Under a rate of less than 1 KiB a second it could also go on at that rate for ever, which is 88 MB a day.

**What caused it.** The room was added on top of the quota, and had a least rate of its own.

**How it was fixed.** The room is now the last 4 MiB of the burst (`stream/src/quota.rs`). It comes back at the quota's own rate, and an urgent submission must fit into it.
Other work is taken only while the bucket holds less than the rest of the burst. All that comes beyond that is also in the overdraft's bucket, which drains as fast and holds 4 MiB at most. So in any span of the log a member's submissions count for no more than its quota and one submission, as at `544b398`.

**Which tests show it.** `what_is_urgent_keeps_within_the_quota_and_has_room_there` and `a_smaller_quota_is_exceeded_by_one_overdraft_however_long_the_flood`, in `sequencer/src/quotas.rs`, failed without the fix.

**What it cost.** New work has 4 MiB less of a burst, which by default is 64 GiB. A member whose rate is under 1 KiB a second, and that has made 8,000 cancellations beyond its quota, makes further ones only at that rate.

**What no fix can reach.** A burst of less than 8 MiB is still exceeded, by 4 MiB at most and in all. Two promises meet there: a member keeps to its quota, and no quota keeps a party from revoking.
Under a burst of 10,000 bytes and one byte a second, the first allows twenty envelopes and then one in eight minutes, so the twenty-first revocation must break the one or the other. A smaller room only moves that number.
A mandate that cannot be revoked loses money, and 4 MiB is the size of the one submission by which any quota could always be exceeded. So the revocation goes through. Governance chooses the quota, and has both promises with any burst of 8 MiB or more. The rest is listed as [bug 890](890-a-small-quota-is-exceeded-by-revocations.md).

**A second reader** found, by reading, no cancellation or revocation that is now shut out. The largest that a node sends to itself alone is about 1.1 MB with [padding](600-sizes-tell-parties-apart.md), and others cannot prompt the use of its 2 MiB.
They can prompt the use of the other half. So the slow rate may begin after some 4,000 cancellations, and other nodes are then told of them at that rate too.
