# Bug 244: a fork with a slow clock left a segment that stopped the archive

**How it showed.** In the steps of [139](139-a-fork-with-a-slow-clock-names-too-early-an-offset.md), on the cores. The object store had a segment of the branch that was given up. A minute after the order, the leader still raised `ARCHIVE_FAILING`,
and said that this segment belongs to another log. Nothing ended that, so the order was never said to have succeeded.

**What caused it.** `set_aside_abandoned` (`archive/ends.rs`) cleared only the stretch of a segment that begins a gap in the log's time. It took for granted that the other branch had used only offsets in such a gap.

**How it was fixed.** It clears the stretch of every segment between an order's offset and its time. It also takes away a marker of pruning that the other branch has left further on, by which the kept segments would have passed for needless.

**Which test shows it.** `the_archive_works_again_after_a_fork_with_a_slow_clock`, in `sequencer/src/tests/resumption.rs`, failed before the fix.

**What it cost.** After a fork, each of those segments costs three more listings of the archive, once.
