# 12904: a payment under two bars keeps its cash when one is lifted

**It is open, and no fix has been tried.**

**Who found it.** An independent test of the second fixes of format 8. `4aa0a143` caused it. That stays, since the five bugs that it mended took less to reach.

**How it shows.** An account opens with 40,000 instructions that were filed while it was frozen. One is also suspended, and keeps its cash while they wake, so a funded payment with 3 s to settle expires. It did not show when they were filed before the freeze, which is untraced.

**The cause.** What is stopped is summed by bar, and counts while that bar's list is woken, even if another bar stands.

**A likely remedy.** Sum a claim under its set of bars, and count it only if none stands.

**Which test shows it.** Its script, which is expected to fail.
