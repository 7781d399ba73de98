# Bug 139: after a fork with a slow clock, `resume-log` named far too early an offset

**How it showed.** The storm in `sequencer/src/tests/aftershocks.rs` gave no replica a wrong clock where old disks may go on unnoticed, because its author had seen this there. It was then built by hand on the cores.
Old disks went on beside a copy of the object store, and one slow clock kept the log's time from jumping, so they used offsets that the real disks had used. When the two branches met, `resume-log` named an offset from before commits that both had.

**What caused it.** If a position's whole epoch is missing from the log that is kept, `lineage::place` goes by the time alone, and names the start of the epoch that covers it. The kept branch has begun no epoch at the fork, so that may be any time earlier.

**How it was fixed.** The archive's checkpoint lists the other branch's epochs, and so does the replica's own log if the archive is what is kept. `lineage::fork` holds the two lists against each other, and the order names the offset at which they part.
If the other branch has left only a note, the order names the end of the archive, which that branch must have had, and for which every member keeps a backup.
That offset may now lie within an epoch. So a position of an unknown epoch, at an offset that the kept branch has used too, counts as abandoned if it lies between an order's offset and its time, and otherwise proves a loss.
Before, it passed for abandoned if the epoch that covered it had begun with any earlier order.

**Which tests show it.** `an_order_after_a_fork_with_a_slow_clock_gives_up_nothing_that_both_branches_have` and the tests that follow it, in `sequencer/src/tests/resumption.rs`. The same steps show [244](244-a-fork-leaves-a-foreign-segment.md).

**What it cost.** A replica archives nothing while a note lies within the part of its log that it has yet to apply.

**What is left.** If a member's position is all that is left of the other branch, nothing says where that began, and the order names the start of the epoch. That is [bug 627](627-a-member-alone-knows-of-a-fork.md).

**A second reading.** With only a note, the offset can be early by what had yet to be archived. That is cautious and true: nothing more is given up for it, and the command says only that later commits "may be lost".
Step 6 of the way on said that they had not happened, which is untrue of the kept branch after any fork. It now says so.

**A second reading** found no lost commit, and the changed tests are stricter. A member that was away, with a position later than the order's own time, halts the log once more. That takes a lost history that ran ahead of most clocks.
The halt is meant. The resumed log has then used offsets that the lost history had too, and only an order can tell clients that those are [in doubt](626-a-lost-offset-that-the-kept-branch-has-passed.md).
`a_member_whose_lost_position_is_later_than_the_order_takes_an_order_of_its_own` shows that the second order names the same offset, gives up nothing more, and does tell them.
