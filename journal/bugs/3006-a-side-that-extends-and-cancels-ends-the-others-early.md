# 3006: a side that extended and cancelled ended the others early

**Who found it.** An independent, model-run test of the participant's core.

**How it showed.** The coordinator's instruction expired at a time that was nobody's deadline any more.

**The cause.** A release that runs out counts as its side's expiry, unless a revised allegement stands. The withdrawal had replaced that allegement.

**The fix.** A withdrawal whose own time has yet to end counts as such an allegement.

**Which test shows it.** `a_side_that_extends_and_then_cancels_ends_nobody_at_its_old_deadline`, in `simulator/tests/agreement.rs`, failed without the fix.

**What it cost.** It needs format 6.
