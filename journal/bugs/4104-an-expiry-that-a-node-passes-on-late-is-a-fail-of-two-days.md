# 4104: an expiry that a node passes on late is a fail of two days

**Who found it.** It is what the fix of 3842 left.

**How it showed.** A trade of three sides ends at a close, by the deadline of one, while the coordinator's node is down. A side that has no leg with the first lists it as `UNSETTLED` on that day, and as `EXPIRED` on the day on which it is told.

**The cause.** Only the node that is down can tell it. The first side does not know of it, and must not.

**The fix.** None is possible. To that side's node, the log is the same as if the deadline had been extended. So it must either hold the statement back for as long as another member is down, or change a final one, or say what it knew at the close. It does the last, and each line is true of its own instruction (argued).

**Which test shows it.** `a_side_counts_an_expiry_to_a_close_over_which_its_coordinator_was_down` is expected to fail.
