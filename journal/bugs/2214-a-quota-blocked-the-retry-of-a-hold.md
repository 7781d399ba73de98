# 2214: a quota blocked the retry of a hold

**Who found it.** An independent, model-run test of the quotas.

**How it showed.** A member had used up its quota. A hold was answered at once, and its retry not at all.

**The cause.** A call that found its change in force waited for a read barrier, which was ordinary new work.

**The fix.** A retry under the same id needs no barrier, by [the rule for changes](2010-a-retried-release-lifted-a-later-hold.md). The barrier of any other hold, request to cancel or new deadline is urgent. The read of a revision, which precedes a library's new deadline, goes by the node's clock while the quota is used up, so that releases cannot spend the overdraft.

**Which test shows it.** `a_member_that_has_used_up_its_quota_takes_all_back` in `harbourline/tests/api/retractions.rs`.

**What it cost.** Such barriers count against the overdraft, one at a time.
