# 2904: a ring with two bulk issues never settled

**Who found it.** An independent, model-run test of `85bf3a9d`.

**How it showed.** Two trades of a ring issued 60,000 contracts each, and the issuer's node rejected every batch.

**The cause.** The limit of one trade was applied to the whole batch, which the agent cannot see.

**The fix.** From format 6 on it is applied to each trade.

**Which test shows it.** `each_trade_of_a_ring_may_issue_as_many_contracts_as_it_could_alone`, which also shows the ring waiting under format 5.

**What it cost.** One batch may issue 32 times as many contracts. We have not measured such a batch. The fix waits for `govern upgrade`.
