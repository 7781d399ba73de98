# 2070: the simulator crossed no bound, and kept features apart from faults

**Who found it.** A reading of the simulator, after it had missed [2607](2607-twins-diverge-and-a-cancelled-offer-settles.md).

**The fix.** [Combined runs](../../docs/develop/simulator.md#what-a-seed-draws) draw features, bounds, late copies and moving calendars independently of their faults.
`witness/wake_ups.rs`, `witness/agreement.rs` and `witness/calendars.rs` are the models that judge them, and every other run too.

A bound is shrunk through a value of the simulator's thread, which no node sets. Passing sizes to each core would have changed dozens of constructors. Each use costs a read of that value, which was not timed.

**What it has been seen to catch.** Each fix was taken out by itself, and each seed passed with it in. Seeds draw other runs as the cores change.

| taken out | seeds that failed | rule |
| --- | --- | --- |
| the order of serials (2607) | 1 of 90 | a store is what its stream makes |
| the rescan when parked cases overflow (303) | 1 of 48 | no lost wake-up |
| the stir on joining a waitlist (957) | 1 of 60 with dates and holds | no lost wake-up |
| room for a withdrawal that replaces an allegement (2602) | 1 of 12 | agreement on a cancellation |
| dates that follow their days | at least 3 of 48 | agreement on a date, and no lost wake-up |
| a change's id | 15 of 48 | a change takes effect once |
| the fixes of 1531 and of 2212 | 0 of 90 each | missed |

It also found [3760](3760-a-withdrawn-request-to-cancel-still-counted.md).

**What is left.** The bounds of netting, of flow control and of Raft keep their usual sizes. No deadline is drawn at a day's close, no calendar is lifted, and no suspension meets a disaster.
Wake-ups and agreement are judged only once all is calm, so a delay that ends by itself within 30 s passes.
