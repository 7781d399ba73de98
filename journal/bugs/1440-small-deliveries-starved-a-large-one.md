# 1440: a stream of small deliveries starved a large one

**How it showed.** Near its capacity, a central counterparty let up to one funded delivery in a thousand expire.

**The cause.** A counterparty that owns nothing holds what it has received and not yet delivered. Deliveries are instructed together with their receipts, so some always wait whose receipts are still on their way.
Those took part of a large delivery's receipt. By the time that their own came, newer ones were waiting. So the balance stayed just short of the large one for as long as the instrument was busy.
There were three ways past it:

1. Without a priority, the smallest went first, however new it was.
2. A new instruction that the balance covered joined no waitlist at all. It could also take funds that a turn had been promised, and that attempt then aborted as `POSTPONED`.
3. With a normal priority, one that the funds did not cover was passed over without limit.

We had guessed only the first. Serving the oldest first would therefore have cured nothing.

| option | verdict |
| --- | --- |
| Serve the oldest first, and pass over what is not covered (argued). | This is the normal priority, which has the second and third way. It also breaks the documented order. |
| Let the oldest block the rest (argued). | One instruction that can never be paid would close its account until its deadline. |
| Give a receipt to the delivery of the same amount (argued). | It fails when one delivery has two receipts, and breaks the documented order too. |
| Keep a claim in the store, as high priorities do (argued). | The core would have to scan a waitlist at every credit, and ledgers of format 4 would go without. |
| **Gated service, in the scheduler** (built). | Those that are waiting keep their order, and only later ones are held, for a bounded time. |

**The rule.** An instruction has been *overtaken* if it is left waiting although its account would cover it had nothing left lately. It then has precedence over all that are filed afterwards, unless their priority is higher.
That ends when no such instruction waits, or after 1.5 s. Funds that are promised to turns, just credited, or needed by the overtaken one are *earmarked*. A new instruction that needs them takes a place in the waitlist,
in memory only, and for at most half of its time. A coordinator likewise makes no attempt whose own funds have already gone. No stored form and no vote changed.

These are single runs on four cores of a busy machine, at 1,500 trades a second in ten instruments, over three sites 40 ms apart. A receipt's median was 203 to 254 ms.

| waits of deliveries, ms | median | p99 | longest |
| --- | --- | --- | --- |
| before | 240 | 750 | 3,044, of the 3,000 allowed before an attempt |
| the first version | 335 | 2,070 | ten never settled |
| as landed | 315 | 535 | 697 |

The first version passed every test. But a waitlist caches only its first 128 places and reads the rest from the disk, so it lost the places that have no rows. The median has risen because small deliveries no longer borrow from large ones.

**What it costs.** An instruction that the balance covers can wait 1.5 s behind an older one whose funds never come. Instructions that allow netting get no precedence, since they have their own order and batches.

**Which tests show it.** `a_stream_of_small_deliveries_does_not_starve_a_large_one_whose_receipts_have_come` and `a_delivery_that_was_overtaken_holds_up_later_ones_only_briefly`, in `simulator/tests/deliveries.rs`. Both failed before.
