# 4223: a repeat of a lost and cancelled instruction settles

**Who found it.** An independent, model-run test of the fixes to recovery.

**How it showed.** `resume-log` lost an instruction and its confirmed cancellation. A repeat of the instruction was taken, and settled.

**The cause.** Only amendments are entered as lost changes, and the cancellation is dropped if the log lacks its instruction. The fix of 3903 left this case.

**The fix.** With [freezing](../freezing-after-a-resumption.md), a repeat that does not name the ticket gets `LOG_RESUMED`.

**Which test shows it.** Its script, which also shows that the instruction settles once it is given on purpose.
