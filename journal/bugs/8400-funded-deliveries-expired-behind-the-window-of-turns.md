# 8400: funded deliveries expired behind the window of turns

**How it showed.** Runs of the counterparty's workload now and then left a few funded deliveries unsettled, or settled one just before its deadline of 3 s, while nothing was full.

**The cause.** A delivery waits for its receipt in a waitlist, and turns are paced by a window that narrows to four when the ledger is slow. That is meant for a wave of old instructions.
New ones were to keep up through a floor: as many turns as attempts without a turn had ended in the last 250 ms. But a turn lasts as long as its attempt, so once that takes 250 ms the floor allows no more turns
than receipts, and less while the rate rises. Whatever has piled up then never drains. The smallest amounts go first, and precedence begins only when *funds* are short, so the pile is made of the same large deliveries until they expire.

We ran one bond on the stage, with 200 deals a second for 5 s and every node reading late. Every delivery settled at its first attempt, so neither aborts nor forgotten cases are to blame.

| each node reads late by | 99% of the trades took, ms | the slowest |
| --- | --- | --- |
| 20 ms | 210 | 235 |
| 40 ms | 425 | 705 |
| 150 ms | 1,545 | 2,055 |

In the last two rows the slowest were among the *first* deliveries of the run, which had their funds for most of that time.

**The fix.** The turn of an instruction that was filed with no time to spare, 10 s, takes no place in the window. Admission control has paced it already, and paces its attempt again.

**Which test shows it.** `deliveries_that_are_short_of_time_all_settle_in_a_slow_ledger_once_their_receipt_has_come`. Without the fix, 110 of its 200 deliveries expire.
The test in which turns do not come in time had relied on the window with a deadline of 3 s, and now files its instructions 10 s earlier.

**What it does not explain.** One run at 8,000 a second lost a trade that was fundable from the start, which stands in no waitlist. Its record was not kept.
