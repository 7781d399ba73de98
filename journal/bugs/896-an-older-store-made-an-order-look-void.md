# Bug 896: an older copy of the object store made an order look void

**How it showed.** A second reading of [131](131-a-void-order-lost-commits-before-the-next-offset.md) suspected it, and a test then showed it. An order had succeeded, and the log had gone on. The next disaster left one disk, and a copy of the store from before that order.
`resume-log` named the first order's offset again. Nothing was lost, but members were told that commits which stand had not happened.

**What caused it.** Only the store said whether an order had succeeded.

**How it was fixed.** Once a leader has seen the archive record an order, each entry says so (`Stamp::recorded_order_at`). An order counts as void only if neither the store nor the log has that record.

**Which test shows it.** `an_order_that_an_older_store_lacks_is_not_named_again`, in `sequencer/src/tests/resumption.rs`, failed without the fix.

**What it cost.** One more byte in each entry, and eight once the log has been resumed, in format version 4.

**Why the rest is no bug.** If the store is put back, and every disk that is left stopped before it heard that the archive had the order, then its offset is still named again. All that survives is then just what a void order leaves, for which that answer is the only safe one.
`a_void_order_gives_up_nothing_before_the_offset_of_the_next` demands it. It is true in both cases, as the command says only that later commits may be lost. Nothing more is given up, and a client that goes back there is told again of what stands. Steps 3 and 6 of [the way on](../../docs/operate/recovery.md#the-way-on) say so.

**A second reader** found, by reading, no way for the log to record an order that the archive never had.

**The simulator could meet this case,** and then failed wrongly. Seed 180000000044 did at `20181109`, and passes now only because it draws another run. After the first order, the replicas went through their old segments of 1 KiB a few at a time,
and a second disaster came before the archive had reached that order. So its offset was named again. The command waits until the archive has the order, and the simulated operator now does too. Seed 180000720839 failed in the same way at `1d234e7d`, and passed once it did.
