# 2850: the remainder of an offer lost its place

**Who found it.** An independent, model-run test of the design, on `85bf3a9d`.

**How it showed.** After a part, a later offer took the bonds that the older one's remainder needed.

**The cause.** Its age was that of its newest instruction.

**The fix.** From format 6, a remainder is as old as the first part. Those that are open at the upgrade get that age too.

**Which test shows it.** `the_remainder_of_an_offer_keeps_its_place_even_if_its_part_settled_before_the_upgrade`. We have not seen this fail without the fix.

**What it cost.** One more read whenever a remainder is assessed.
