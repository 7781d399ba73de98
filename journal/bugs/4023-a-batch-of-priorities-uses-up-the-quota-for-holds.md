# 4023: a batch of priorities used up the quota for holds

**Who found it.** An independent, model-run test of the clients and connectors.

**How it showed.** A gateway whose token had 20 calls a second got 2,000 priorities, and then holds. Some of the held trades settled while their holds waited.

**The cause.** The read of a revision counted with holds, whichever change it was for.

**The fix.** For a release or a priority, the three libraries read it with `before_ordinary_change`, which counts as that change does.

**Which test shows it.** `releases_and_priorities_use_none_of_a_tokens_quota_for_holds` failed without the fix.

**What it cost.** A field in two requests.
