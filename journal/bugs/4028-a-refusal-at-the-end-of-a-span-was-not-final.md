# 4028: a refusal at the end of a span was not final

**Who found it.** An independent, model-run test of the clients.

**How it showed.** `coordinate --expires-in 2s` was refused. The sides then instructed, and the same command committed.

**The cause.** The fix of 2463 closed the id only if no span was given, although a span too gives each run a later time.

**The fix.** The command line, Python and Java close the id after a refusal at any time that they reckoned, be it an expiry or a settle-by time.

**Which test shows it.** `a_refusal_at_the_end_of_a_span_closes_the_id`, whose first form failed without the fix, and `a_coordination_that_has_missed_its_settle_by_time_can_close_its_id`. Python and Java have no test of it.

**What it cost.** As for 2463.
