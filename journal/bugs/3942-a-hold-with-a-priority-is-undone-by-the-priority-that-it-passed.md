# 3942: a priority undid that of a hold which had passed it

**Who found it.** An independent, model-run test of the latest fixes.

**How it showed.** At a quota, one sese.030 made a priority high, and the next held the offer and made it low. It ended high.

**The cause.** Since 2409 the hold passed with its priority, and the earlier request was then tied to the new revision.

**The fix.** The state notes each request before it passes. A priority that a later one has passed is answered as completed, and is not sent again.

**Which test shows it.** `a_priority_does_not_undo_that_of_a_hold_which_has_passed_it`. Only the script was run without the fix.

**What it cost.** One more write to the state for each request that passes.
