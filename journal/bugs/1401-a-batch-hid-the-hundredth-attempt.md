# 1401. An instruction went on after a hundredth attempt that had crossed a batch

**Found** by a second reading. The count was looked at only when an attempt ended. If a batch still held the instruction then, and aborted later, the instruction went back to `PENDING` with 100 attempts.

**The fix** looks at the count in the one place where an instruction goes on after either. `a_hundredth_attempt_ends_an_instruction_although_it_crossed_a_batch` failed without it.
