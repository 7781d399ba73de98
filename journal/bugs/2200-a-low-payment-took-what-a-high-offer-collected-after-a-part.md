# 2200: a low payment took what a high offer collected after a part

**Who found it.** An independent, model-run test of `85bf3a9d`.

**How it showed.** As a part of a high purchase settled, a low purchase took the cash for its remainder.

**The cause.** The remainder is a new instruction, which collected nothing until the counterparty had alleged it.

**The fix.** From format 6, the instruction of a matched offer counts as matched from its filing.

**Which test shows it.** `a_high_offer_goes_on_collecting_after_a_part_while_its_remainder_is_not_yet_alleged`. We have not seen this fail without the fix.

**What it cost.** Nothing.
