# 12854: the present governors could not resume a log that nobody vouched for

**Who found it.** An independent test of the fix of [12201](12201-the-present-governors-could-not-resume-the-log.md), which had missed this path.

**How it showed.** The governors changed while the store was away. The sequencers came back on older disks, and waited for a witness. The new governors' order got `NOT_APPROVED`, and passed only after the removed key's order had halted the log.

**The cause.** `halt_unvouched` judged the order before any lost change had been collected.

**The fix.** It collects them first, as a halted log does, and a leader that lacks a witness keeps its collection. Witnesses show their positions on other connections, so a collection keeps none from vouching.
After the halt it collects afresh, since a reader that had subscribed before was not asked.

**What it costs.** Such an order takes up to 6 s longer. No format changes.

**Which tests show it.** Its script, and `they_also_resume_a_log_that_nobody_vouches_for`.
