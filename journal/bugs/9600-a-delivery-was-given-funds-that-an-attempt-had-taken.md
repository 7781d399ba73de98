# 9600: a delivery was given a turn for funds that an attempt had taken

**How it showed.** On separate machines, at 8,000 trades a second, 5 of 156,523 funded deliveries expired while nothing was full. All were large.
On the stage, a counterparty alone never showed it. With a standby twin, one delivery was `POSTPONED` four times and settled after 3.1 s.

**The cause.** A waitlist took the balance, less what its own turns were promised, to be free. But an attempt's funds stay in the balance until its outcome, and some attempts have had no turn there:
those that the balance covered at once, and those that the twin sent. The standby therefore sent deliveries that the primary was holding, and they failed.
One failure leads to the next, since a delivery stands in no waitlist during its pause, and after half of its time it waits for no turn at all.

**The fix.** Each attempt that the log shows counts as a turn, if its account has a waitlist. It takes no place in the window. No stored form and no vote changed.

[Each option](../turns-for-attempts.patch) ran 24 seeds of two loads, with about 6,000 deliveries in all, every node reading 40 to 100 ms late, and one side in 10 or 20 instructing late.

| option | further attempts | the slowest, ms |
| --- | --- | --- |
| Before | 83 | 3,080 |
| A delivery that has had a turn waits again if its funds are visibly gone. This was our first guess | 83 | 3,080 |
| That, and a postponed one waits for a turn beyond half of its time | 82 | 2,500 |
| Nothing goes without a turn while any funds are earmarked | 36 | 1,440 |
| A standby sends nothing without a turn. That doubles its delay | 8 | 1,780 |
| Every attempt counts as a turn. That keeps a list for every account that pays | 0 | 1,380 |
| **The same, where the account has a waitlist** | 5 | 1,440 |

**What is left.** An attempt that began before its account had a waitlist is not counted, so a delivery can still need a second attempt.

**Which tests show it.** `the_funds_of_an_attempt_that_needed_no_turn_are_not_offered_to_another_delivery`, and `a_standby_makes_no_delivery_fail_that_its_primary_is_holding`. Both failed before.
Of eight seeds of the second, five failed before and two still need a second attempt. It keeps one of the three that the fix mends.

**What it does not explain.** [One run](../where-the-time-goes.md#the-table) lost a trade that was funded from the start. That did not come again in 750,000 such trades, with twins and three sites. The rest is from reading the code:

| way | verdict |
| --- | --- |
| A waitlist, a precedence or contention | Such a trade is never short, so it meets none |
| A lost wake-up | The allegement after 500 ms has both sides assessed again |
| A lost notice or request | The outbox sends it again, and an attempt is repeated after half of its time |
| Two tags that collide | All 128 bits are compared |
| A side's call is held or refused for about 2.5 s | Possible |
| Its first attempt begins after 0.7 s and times out, which takes 2 s | Possible |
