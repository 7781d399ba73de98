# 3005: a cancellation that was too late showed as a withdrawal

**Who found it.** An independent, model-run test of the participant's core.

**How it showed.** The call failed with `TOO_LATE`, and the counterparty was shown a withdrawal beside the settled trade.

**The cause.** A withdrawal is filed at once and stays until its time, since votes rest on it.

**The fix.** Neither a status nor a stream shows a withdrawal of a trade that has committed. The row stays, so this needs no new format.

**What that left.** A follower that read while the attempt was in flight still got the withdrawal, and then the commit.

**The second fix.** None is shown while the party's own instruction is in flight. If the attempt aborts, the row takes that offset, so followers get it then. Holding the cancellation back at its sender would not do, since it can cross the attempt.

**Which test shows it.** `a_cancellation_during_an_attempt_is_shown_as_a_withdrawal_only_once_that_has_aborted`, in `simulator/tests/agreement.rs`.

**What it cost.** Two reads for each withdrawal that is shown, and one for each abort.
