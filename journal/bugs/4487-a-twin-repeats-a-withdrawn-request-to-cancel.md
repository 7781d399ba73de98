# 4487: a twin repeats a withdrawn request to cancel

**Who found it.** It was left by the fix of [3904](3904-two-withdrawn-requests-cancelled-a-trade.md), and a model-run test of such remainders showed it.

**How it shows.** A seller's replica stopped between a request to cancel and its withdrawal. The buyer asked later, and `resume-log` lost all three changes. The trade was then cancelled.

**The cause.** Each replica repeats its own copies, and that one had no copy of the withdrawal.

**The fix.** With [freezing](../freezing-after-a-resumption.md), nothing is made again.

**Which test shows it.** Its script.
