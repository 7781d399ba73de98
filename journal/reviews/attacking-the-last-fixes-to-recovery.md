# Attacking the last fixes to recovery

**What was read.** The lease that votes carry, the later cases of bugs 102, 104 and 120, the fixes of 380 to 382, the replay of lost changes between replicas (415), and the vouchers of 398.
Suspicions were tried on the cores and in the test of the backups, and none on real processes. Bug 365 and one case of 465 were fixed at once. Each other bug's entry says what became of it.

| bug | what | new with these fixes |
| --- | --- | --- |
| [165](../bugs/165-a-stray-resumption-outranks-the-real-disks.md) | A disk with a resumption that never took effect outranks the real ones | no, by reading |
| [166](../bugs/166-a-history-comes-back-while-the-store-is-away.md) | A history that was given up comes back if the log is resumed while the store is away | no, by reading |
| [415](../bugs/415-what-was-taken-back-counted-again.md) | If every replica starts afresh just after the order, members are served before the lost changes | no |
| [365](../bugs/365-a-leader-stepped-down-under-a-snapshot.md) | A leader steps down while its only follower takes a slow snapshot | yes |
| [366](../bugs/366-a-follower-on-a-slow-link-catches-up-very-slowly.md) | A follower on a slow link takes far longer to catch up than the link needs | no |
| [465](../bugs/465-a-restored-forgery-gets-a-voucher.md) | A forgery that a node was restored from gets a voucher | one case of two |

Bug 166 fits the second of the [two storms](attacking-the-sequencers-recovery.md) that kept what an order had given up. That storm was not kept, so it was built again from its description.

**What held.** If the store answers, or if the members vouch for the old disks and the store comes back later, the same copies halt the log. The archive is then preferred, and what was given up stays so.
Reading found no fault in the lease beyond the late messages of bug 140, and none in the cases of 102, 104 and 381, or in the governor's choice of changes.

With the fix of 365, one snapshot was enough at each of five speeds from 20 to 200 kB a second, and the log went on as soon as it did before the fix of 380. Reading found no fault in the fix of 260.

**Changed tests.** Those in `consensus/tests.rs` only gain the new fields. `votes_for` still demands exactly one granted vote, and ignores only the lease in it.
A script that says "This case is fixed." no longer counts as showing a known issue, so the test of the documents is stricter than it was. `known-issues` leaves those scripts out, but never failed for one that held.
