# Bug 627: if only a member knows of a fork with a slow clock, it is told to give up too much

**This bug is open.**

**How it shows.** Old disks go on unnoticed while a sequencer's clock is slow. The real disks come back with their own object store, so that a member's position is all that is left of the other branch. `resume-log` then names the start of the epoch in which the branches parted, which may be days earlier.
No commit is lost by that, and "commits after it may be lost" is true. But that member is told that all from there to its position is abandoned. So it passes over backups that both branches have, and if it has no earlier one and the log has been pruned, it waits with `ARCHIVE_GAP`.

**What causes it.** A position has an epoch's random id and an offset, and does not say where that epoch began. See [139](139-a-fork-with-a-slow-clock-names-too-early-an-offset.md).

**Why the order can name nothing later.** Take two runs whose copies were made at different times within one epoch of the kept log, and whose other branch has reached the same offset. The disks, the store and the position are alike in both.
An offset later than the earlier fork would then say of a lost commit that it is kept.

The member could do better than the order, by trying its backups from the newest back until the log accepts the position of one. That changes how a node restores, and has not been tried.

**Which test shows it.** `a_member_that_alone_knows_of_a_fork_with_a_slow_clock_keeps_what_both_branches_have`, in `sequencer/src/tests/resumption.rs`, is expected to fail. It shows what the member is told. That its node then waits is known by reading.
