# 4466: the feed records no gap for a pruned offer that never settled

**Who found it.** A model's reading of the fix of bug 2403, which leaves it.

**How it showed.** The feed records no gap for an alleged offer that a feed of format 4 passed over, if it was withdrawn and has been pruned. A party's own offer stayed in the node's listing in two tries.

**Why it stood.** No exact fix exists. The tables and the node's answers are the same as if the offer had never been made. A gap for all pruned time would be false for every party without offers (argued), and has not been tried.

**The fix.** [It records a gap for all pruned time that it cannot vouch for](../the-ledger-keeps-what-the-gateway-needs.md#what-earlier-releases-left). The row says that offers may be missing, which is true for every party.

**Which test shows it.** `offers_that_were_passed_over_and_then_pruned_are_a_gap`.
