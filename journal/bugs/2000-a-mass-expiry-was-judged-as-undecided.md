# 2000: a mass expiry was judged as undecided

**Who found it.** A run of `bench --netting` under overload.

**How it showed.** Thousands of instructions ran out of time together. `GetTrade` with a passed expiry answered `PENDING`, and the checker found no outcome.

**The cause.** Only the core can say whether such an instruction expired or was held back by overload, and it takes 50,000 timers a second.

**The fix.** `GetTrade` with an expiry that has passed waits until the core has written that end.

**Which test shows it.** `a_trade_is_pending_beyond_its_deadline_only_while_its_end_is_in_doubt` checks the condition on which the call waits. Only the script covers the wait itself.

**What it cost.** Such a call takes as long as the timers ahead of its instruction do.
