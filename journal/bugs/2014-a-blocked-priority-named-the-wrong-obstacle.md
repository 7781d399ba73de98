# 2014: a blocked priority named the wrong obstacle

**Who found it.** An independent, model-run test of the participant's core.

**How it showed.** A high payment behind twenty unmatched ones and one that was collecting was told `NEXT_ATTEMPT`.

**The cause.** The query had a rule of its own, which read 16 places of a waitlist.

**The fix.** From format 6 it goes by the rule of 2851. Until then, it names the funds whenever a high instruction waits and the party cannot pay them all.

**Which test shows it.** `a_high_priority_is_told_that_it_waits_for_funds_behind_any_number_of_unmatched_ones`. We have not seen this fail without the fix.

**What it cost.** Nothing.
