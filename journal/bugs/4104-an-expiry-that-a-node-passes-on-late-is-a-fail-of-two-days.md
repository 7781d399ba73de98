# 4104: an expiry that a node passes on late is a fail of two days

**Who found it.** It is what the fix of 3842 left.

**How it showed.** A trade of three sides ends at a close, by the deadline of one, while the coordinator's node is down. A side that has no leg with the first lists it as `UNSETTLED` on that day, and as `EXPIRED` on the day on which it is told.

**The cause.** Only the node that is down can tell it. The first side does not know of it, and must not.

**The fix.** To that side's node, the log is the same as if the deadline had been extended, so its final statement must say `UNSETTLED`. It was first argued that nothing could be done. But the word names the deadline, and [the node now stores it](../a-date-that-has-begun-keeps-its-statement.md), so the later day lists no fail.

**Which test shows it.** `an_expiry_that_is_told_late_is_a_fail_of_one_day`.
