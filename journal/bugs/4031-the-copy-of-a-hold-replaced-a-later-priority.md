# 4031: the copy of a hold replaced a later priority

**Who found it.** An independent, model-run test of the fix of 3942, which caused it.

**How it showed.** At a quota, the copy of a completed hold with a high priority passed a request for a low one. That was answered as completed, and never set.

**The cause.** A request counted as having set its priority as soon as it was let pass.

**The fix.** It counts only once it has ended with a new revision. So neither a copy nor a rejected request counts. The priority that it has passed waits for that end.

**Which test shows it.** `a_priority_is_not_replaced_by_the_copy_of_an_earlier_hold_that_passes_it` failed without the fix.

**What it cost.** One more write to the state for a priority that was passed.
