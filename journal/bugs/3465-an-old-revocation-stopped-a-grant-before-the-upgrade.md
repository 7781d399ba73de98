# 3465. An old revocation stopped a grant before the upgrade

**Found** by an independent, model-run test of changes and clients.

**How it showed.** Under format 5, three grants to three grantees crossed, and two got `ID_CONFLICT`. Their mandates had been revoked long before.

**The cause.** The store of format 5 does not say when a mandate was revoked. So the fix of [2012](2012-lowering-a-mandate-brought-back-a-revoked-one.md) took any revocation's trace, together with any recent change of the grantor's, for a recent revocation.

**The fix.** Until format 6 the node keeps those times in memory. Dropping the guard before the upgrade would have brought 2012 back (argued).

**Which tests show it.** `a_revocation_that_its_caller_has_seen_stops_no_grant_whatever_else_has_changed` in `simulator/tests/late_changes.rs`.

**What it cost.** An entry in memory for each revoked mandate that had a total. If the grantor changes another mandate after `as_of` and the node then restarts, it cannot tell, and still answers `ID_CONFLICT`.

**Why that stays.** The journal of retractions could give those times after a restart. But it has no revocation of a mandate that had expired, and a build of format 5 would add none. A grant could then pass over such a revocation, which is worse than a conflict that a new listing cures. This was read in the code, and not built.

**Known issues that it leaves:** [4486](4486-a-restart-gives-a-grant-a-false-conflict-before-the-upgrade.md).
