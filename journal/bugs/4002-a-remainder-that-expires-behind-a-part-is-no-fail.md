# 4002: a remainder that expired behind a part was no fail

**Who found it.** An independent, model-run test of the core.

**How it showed.** A part of 30 in 100 was in flight at the offers' deadline, and then committed. No statement listed the other 70.

**The cause.** No instruction was filed for a remainder whose time was over, and statements find their fails among instructions.

**The fix.** From format 6 it is filed, and expires in the same step. If the deadline was a close, that day lists the whole as `UNSETTLED`, and the next has the part and the expiry of the rest.

**Which test shows it.** `what_is_left_after_a_part_that_settles_past_the_deadline_expires_as_an_instruction` failed without the fix.

**What it cost.** Nothing.
