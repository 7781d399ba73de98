# 4203: a repeat that hung up let another call oust a coordination

**Who found it.** An independent, model-run test of the fix of 3900.

**How it showed.** Under format 5, a repeat of a pending coordination hung up. A rival with a settle-by time was then taken at the twin, and ended the first call.

**The cause.** The barrier that stands for a dropped expiry could not be undone by a call that still waited.

**The fix.** Those barriers are numbered, and each says the opposite of the one before. A call that is over takes its expiry back only once, in either format.

**Which test shows it.** `a_repeat_that_hangs_up_leaves_the_expiry_of_a_call_that_still_waits` failed without the fix.

**What it cost.** One more barrier. For that one trip through the log, the twin can still take a rival.

**Known issues that it leaves:** [4498](4498-a-rival-ousts-a-coordination-before-its-call-has-answered.md).
