# 3204: a high instruction of a cancelled trade blocked payments

**Who found it.** An independent test of netting and business dates.

**How it showed.** In a chain, a high instruction went on collecting after a side that it did not deal with had cancelled.

**The cause.** Nobody passed a cancellation on.

**The fix.** From format 6, the coordinator's node of a trade with more than two sides withdraws it from the other sides. It does so in its own name, so that they learn of no party that they did not know.

**Which test shows it.** `a_high_priority_collects_nothing_once_a_side_that_it_does_not_deal_with_has_cancelled`. We have not seen this fail without the fix.

**What it cost.** One message for each other side's node. The other sides read that the coordinator has cancelled, although its own status does not say so.

**That has since been mended.** The coordinator's node sends a notice of its own kind, and the sides show `KIND_SIDE_CANCELLED`, which names nobody. `a_side_is_not_told_that_the_coordinator_has_cancelled_if_another_side_has` failed without that.
