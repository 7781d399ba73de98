# 1525: a high priority behind another was said to wait for its next attempt

**How it showed.** In seed 76000001266, t21 was pending long after the last fault. Its party held the lot that it sends, and was told `NEXT_ATTEMPT`, which stands for a pause of 30 s at most or for room in the log. Changes of timing then made the seed pass.

**Cause.** The old code was built again, and made to print the open instructions. t21 had a high priority, and so had the earlier t18, which sends that lot twice and can never be paid. A high priority collects funds and is not bypassed, so the wait was right.
The answer was wrong. What an instruction lacks is worked out net of the high priorities' needs, unless it is high itself. Amounts had the same fault, which the simulator missed because it judges those by balances, and only lots by the obstacle.

**Fix.** A query that would say `NEXT_ATTEMPT` of a high priority reads the head of its waitlist. If one that is ahead and due is still collecting, the answer is `FUNDS`. The simulator's check is unchanged, and so are votes, turns and all that is stored.

| other option | why not |
| --- | --- |
| Teach the check about lots, which was the first guess | It would have hidden the wrong answer. |
| Compare the balance with the sum of all high needs | The first in line would be called short because of those behind it. |
| Add the obstacle in the core's assessment | That feeds stored records and the recall of releases, which is too much to change for a message. |

**What that left.** The query read 16 places of each lane, so a collector further back went unnoticed. Since format 6 an instruction's lack comes from the sums of those ahead of it, and no query reads a waitlist.
`a_high_priority_is_told_that_it_waits_for_funds_behind_any_number_of_unmatched_ones` has 20 places ahead, and a try on real processes with 40 got `KIND_FUNDS` too.

**Tests.** `a_high_priority_behind_one_that_is_collecting_is_told_that_it_waits_for_funds` failed without the fix. On the old code the seed fails without it and passes with it.
