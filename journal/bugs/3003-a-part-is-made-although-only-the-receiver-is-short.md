# 3003: a part was made although only the receiver was short

**Who found it.** An independent, model-run test of the participant's core.

**How it showed.** 30 of 100 bonds settled, long after the seller had got all 100.

**The cause.** A release stands until an attempt uses it, and the vote took any quantity above the minimum.

**The fix.** The deliverer's node postpones a part if it now holds the whole, and then releases the whole. The vote and the release work that out in one function, so they cannot disagree for ever. A deliverer that has more than it released, and is still short, lets the part go. Otherwise a steady inflow would stop every attempt.

**Which test shows it.** `no_part_settles_once_the_deliverer_has_the_whole`, in `simulator/tests/offers.rs`, failed without the fix.

**What it cost.** It needs format 6. Such a trade has one aborted attempt.
