# 3063: a repeat with an earlier close was taken

**Who found it.** An independent, model-run test of the change `182f0f99`.

**How it showed.** After an extension, a repeat with the old close was answered as pending, and the trade settled after that time.

**The cause.** Any two closes of a date counted as the same deadline.

**The fix.** Another close counts only if it is no earlier than the deadline in force, or than the one that the call first gave.

**Which test shows it.** `a_repeat_may_not_give_a_close_that_is_earlier_than_the_deadline` failed without the fix.

**What it cost.** Nothing.
