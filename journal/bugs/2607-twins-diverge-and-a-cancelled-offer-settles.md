# 2607. Twins diverge, and a cancelled offer settles

**Found by** an independent, model-run test of size, load and limits, on `85bf3a9d`.

**How it showed.** 16,384 offers expired at one close, and one of two replicas had restarted before it. The twins then gave
later offers different numbers. A cancellation that one had confirmed missed its offer at the other, and the trade settled.

**Cause.** `Serial` ascended in memory and descended on the disk. The cache of timers resumed its scan at a key that had all
the newer offers behind it, so they were never taken. A restarted replica began at the first row, and took them all. The twins
then had different room for alleged offers, which share their numbers with a party's own, and a change names its offer by number.

**Fix of the order** (`69ddac00`). `Serial` sorts as its bytes do, and `Head` crashes if a scan gives another order. Reversing
the order alone was rejected: format 5 ends tied offers oldest first whenever they fit the cache, so twins on different builds
would have differed from two offers on. The queue of timers therefore reads a tie whole, and takes its oldest.

**Tests.** `crates/simulator/tests/timers.rs` left 787 of 1,300 timers without the fix, and passes with it, across restarts and
under both formats. `state/table/tests.rs` compares the order of keys with that of their bytes, and a property test in
`expiries.rs` draws restarts with caches of 1, 3 and 512.

**Cost.** One more scan for each tie, and its serials in memory while it ends. The order changes no format.

**Still open.** Changes name their offers by number, and stores that are already affected are not repaired.
