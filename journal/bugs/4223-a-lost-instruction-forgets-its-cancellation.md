# 4223: a repeat of a lost and cancelled instruction settles

**Who found it.** An independent, model-run test of the fixes to recovery.

**How it showed.** `resume-log` lost an instruction and its confirmed cancellation. A repeat of the instruction was taken, and settled.

**The cause.** Only amendments are entered as lost changes, and the cancellation is dropped if the log lacks its instruction. The fix of 3903 left this case.

**The fix.** **This is open.** No fix has been tried.

**Which test shows it.** Its script, which is expected to fail.

**The cost.** None so far.
