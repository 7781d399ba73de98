# 4000: a repeat of a confirmed release lifted a later hold

**Who found it.** An independent, model-run test of the fixes to the core.

**How it showed.** Two releases with ids of their own crossed, and both succeeded. After a new hold, a repeat of the second lifted that.

**The cause.** A call that found all as it asked, and could take no revision, was answered without any trace in the log. So was one that named the revision before.

**The fix.** Such a call logs its id first, without a revision. Taking one was rejected, since a program's second retry with one `if_revision` would then fail.

**Which test shows it.** `a_release_that_succeeded_because_another_had_done_its_work_lifts_no_later_hold` and `nor_does_one_that_another_had_overtaken` failed without the fix.

**What it cost.** A notice and up to 250 ms for each such call. Under format 5 its id was remembered only among the last 256, which ended when [that format ceased to trade](../one-format-trades.md).
