# Bug 139: after a fork with a slow clock, `resume-log` names far too early an offset (open)

**How it showed.** The storm in `sequencer/src/tests/aftershocks.rs` gives no replica a wrong clock where old disks may go on unnoticed, because its author had seen this there. It was then built by hand on the cores.
Old disks went on beside a copy of the object store, and one slow clock kept the log's time from jumping, so they used offsets that the real disks had used. When the two branches met, `resume-log` named an offset from before commits that both had.
In a like case whose log was read afterwards, the offset was the founding of the ledger, and the log still had every commit up to the fork. So the order says that more is lost than is. What members make of that offset has not been run.

**What causes it.** If a position's whole epoch is missing from the log that is kept, `lineage::place` goes by the time alone, and names the start of the epoch that covers it. The kept branch has begun no epoch at the fork, so that may be any time earlier.

**What is left to try.** No fix has been tried. The archive's checkpoint lists the other branch's epochs, which show where the two part. Meanwhile, set every sequencer's clock before starting it on an old disk.

**Which test shows it.** `an_order_after_a_fork_with_a_slow_clock_gives_up_nothing_that_both_branches_have`, in `sequencer/src/tests/resumption.rs`, which is expected to fail. The same steps show [244](244-a-fork-leaves-a-foreign-segment.md).
