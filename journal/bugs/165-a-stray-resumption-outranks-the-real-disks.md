# Bug 165: a disk with a resumption that never took effect outranks the real ones

**How it showed.** On the cores, the log was resumed from the archive on empty disks, and the chosen disk was taken away before it was copied or archived. The real disks came back, and committed more.
The first disk then turned up. If the others were started with it, they ended with `LOG_ABANDONED` one after the other, and that message says to start on an empty disk. If they kept running, all raised `LOG_LOST`,
and they ended in the same way after `resume-log`. Either way the log went on from the stray disk, without commits that two sound disks had.
`resume-log` did name an offset before those commits. The disks have them until an operator empties them.

**What caused it.** The latest resumption always won, and its term is above every other. Nothing told one that had taken effect from one that only a single disk ever had.
The fix of [382](382-a-disk-with-a-stray-resumption-never-catches-up.md) refused such a disk only once the real log had a later resumption.

**How it was fixed.** A resumption outranks only what came before it. Each round of the restart rule looks for a log that has gone on without the latest resumption (`Split` in `consensus/survey.rs`), and Raft is never left to choose between the two.

- A log has gone on if it ends later than every log with the resumption. If nothing was ordered after the resumption, it is also enough that most disks had no part in the order, and hold commits that it would give up. That needs no clocks.
- If nothing was ordered after the resumption, its disk is refused with `LOG_ABANDONED`, and the others go on. Otherwise the log halts, and `resume-log` goes on from the log that ran last, unless the archive has the resumption.
- A running replica that is asked by one with a resumption which it does not know, and which is later than its own log, stops before it answers. Otherwise it could commit just after its answer.

Without clocks no more can be told. A single disk with commits after the order's offset looks the same whether they were made before the order, and so were given up by it, or after it.

**Which tests show it.** `a_disk_with_a_resumption_that_never_took_effect_does_not_outrank_those_that_have_gone_on`, `a_resumption_that_never_took_effect_gives_way_to_the_real_disks_whenever_it_turns_up` and
`a_resumed_log_that_ran_for_a_moment_does_not_outrank_the_disks_that_went_on_after_it`, in the sequencer's crate. All three failed before the fix. The models have only one resumption, and do not cover this.

**What it cost.** An answer between replicas is 16 bytes longer.

**A second reading** added a storm of disasters in a row, in which any disk may come back as any copy of it, also in the middle of an order (`sequencer/src/tests/aftershocks.rs`). It found no fault in how disks are compared with each other.
Three were left around it: [129](129-a-void-order-was-said-to-have-succeeded.md), [130](130-a-void-order-destroyed-archived-segments.md) and [131](131-a-void-order-lost-commits-before-the-next-offset.md).
