# 12904: a payment under two bars keeps its cash when one is lifted

**Who found it.** An independent test of the second fixes of format 8. `4aa0a143` caused it. That stays, since the five bugs that it mended took less to reach.

**How it shows.** An account opens with 40,000 instructions that were filed while it was frozen. One is also suspended, and keeps its cash while they wake, so a funded payment with 3 s to settle expires. It did not show when they were filed before the freeze, which is untraced.

**The cause.** What is stopped is summed by bar, and counts while that bar's list is woken, even if another bar stands.

**The fix.** A claim is summed under its set of bars, and counts only if none of them stands. One that a resumption has frozen too never counts, since its party must give it again. [The design](../an-unwoken-claim-has-no-place.md) has the options and the cost.

**Which tests show it.** `one_that_a_second_bar_stops_keeps_nothing_while_the_first_is_being_lifted`, and its script.
