# 4004: sides expired at a deadline that their coordinator had extended

**Who found it.** An independent, model-run test of the fixes to the core.

**How it showed.** One of three sides cancelled, and the coordinator then extended its time. The other two expired at the old one.

**The cause.** The cancellation that was passed on had the coordinator's deadline of that moment, and its end was taken for the coordinator's expiry.

**The fix.** Its end says nothing of the coordinator, whose node tells the sides of its expiry anyway. It stays while the side's instruction is open, and an extension passes it on afresh.

**Which test shows it.** `a_cancellation_that_was_passed_on_outlasts_the_deadline_which_its_coordinator_had_then` failed without the fix.

**What it cost.** If the coordinator's node is down at its deadline, such sides expire only once it is back, or at their own.
