# 2904: a ring with two bulk issues never settled

**Who found it.** An independent, model-run test of `85bf3a9d`.

**How it showed.** Two trades of a ring issued 60,000 contracts each, and the issuer's node rejected every batch.

**The cause.** The limit of one trade was applied to the whole batch, which the agent cannot see.

**The fix.** From format 6 on it is applied to each trade.

**Which test shows it.** None any more. Since the fix of [2357](2357-an-instructed-trade-exceeds-the-limit-on-contracts.md), only instructions from before format 7 can issue so many.

**What it cost.** One batch may issue 32 times as many contracts. We have not measured such a batch. The fix waits for `govern upgrade`.
