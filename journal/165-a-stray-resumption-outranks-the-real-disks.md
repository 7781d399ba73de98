# Bug 165: a disk with a resumption that never took effect outranks the real ones

**How it showed.** On the cores, the log was resumed from the archive on empty disks, and the chosen disk was taken away before it was copied or archived. The real disks came back, and committed more.
The first disk then turned up. If the others were started with it, they ended with `LOG_ABANDONED` one after the other, and that message says to start on an empty disk. If they kept running, all raised `LOG_LOST`,
and they ended in the same way after `resume-log`. Either way the log went on from the stray disk, without commits that two sound disks had.
`resume-log` did name an offset before those commits. The disks have them until an operator empties them.

**What causes it.** The latest resumption always wins, and its term is above every other. Nothing tells one that a majority has taken from one that only a single disk ever had.
The fix of [382](382-a-disk-with-a-stray-resumption-never-catches-up.md) refuses such a disk only once the real log has a later resumption.

**It is open.** No fix has been tried. Until there is one, empty every disk on which `resume-log` was begun, if the ledger then went on from other disks.

**Which test shows it.** `a_disk_with_a_resumption_that_never_took_effect_does_not_outrank_those_that_have_gone_on`, in the sequencer's crate, is expected to fail.
