# 2309. Amending a mandate refilled its total

**Found** by an independent, model-run test of clients' records against the promises.

**How it showed.** A grantor gave a total of 100, which was used, left the total out of an amendment, and put it back. The grantee took 100 more under the same expiry.

**The cause.** `file_mandates` began a fresh count whenever the mandate that it replaced had no total.

**The fix.** Only a revocation or another expiry starts the count afresh, and does so at that grant, with or without a total. Merely keeping any row that is there would have carried an old mandate's count into a new one (argued).

**Which tests show it.** `a_grant_without_a_total_ends_the_count_only_if_it_has_another_expiry` in `simulator/tests/late_changes.rs`. The simulator's model of mandates had the old rule too, and so failed four seeds after the fix, each with a total that was left out and put back. It now demands the rule of the format in force at each grant.

**What it cost.** It changes votes, so it waits for format 6. The upgrade goes through the counts once, and clears those of mandates without a total, which would otherwise come back (`the_upgrade_keeps_a_running_count_and_brings_back_none_that_had_ended`).
