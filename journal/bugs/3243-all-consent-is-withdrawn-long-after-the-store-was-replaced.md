# 3243: all consent was withdrawn long after the store was replaced

**Who found it.** An independent, model-run test of recovery and the operator's tools.

**How it showed.** A member that had never taken anything back lost its disk with the log, and then cancelled all of its instructions.

**The cause.** With no copies left, the mirror slept until the next retraction. It never saw that the new object store lacked the marker from which its copies are whole.

**The fix.** It looks for that marker every 5 s.

**Which test shows it.** `a_store_that_was_replaced_gets_the_start_although_nothing_is_retracted`, in `participant-node/src/mirror/tests.rs`, failed without the fix.

**What it cost.** An idle replica lists one small folder every 5 s.
