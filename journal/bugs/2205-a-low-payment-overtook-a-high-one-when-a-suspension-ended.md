# 2205: a low payment overtook a high one when a suspension ended

**Who found it.** An independent, model-run test of `85bf3a9d`.

**How it showed.** After a restoration, a low purchase took the cash that a high one had been collecting.

**The cause.** A standing followed a suspension only once the scheduler's rescan had reached it.

**The fix.** From format 6, the core works out every high standing again at the offset at which a suspension begins or ends.

**Which test shows it.** `a_high_priority_collects_again_from_the_offset_at_which_a_suspension_ends`. We have not seen this fail without the fix.

**What it cost.** Each such change costs every node one pass over its open instructions, during which it does not vote.
