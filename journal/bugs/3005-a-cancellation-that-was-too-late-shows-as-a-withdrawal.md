# 3005: a cancellation that was too late showed as a withdrawal

**Who found it.** An independent, model-run test of the participant's core.

**How it showed.** The call failed with `TOO_LATE`, and the counterparty was shown a withdrawal beside the settled trade.

**The cause.** A withdrawal is filed at once and stays until its time, since votes rest on it.

**The fix.** Neither a status nor a stream shows a withdrawal of a trade that has committed. The row stays, so this needs no new format.

**Which test shows it.** `a_cancellation_that_came_too_late_is_not_shown_as_a_withdrawal`, in `simulator/tests/agreement.rs`, failed without the fix.

**What it cost.** One read for each withdrawal that is shown. A follower that reads while the attempt is in flight still gets the withdrawal, and then the commit.
