# Bug 243: old disks that brought a retirement back ended sound replicas

**How it showed.** The storm in `sequencer/src/tests/aftershocks.rs` started a replica of five again if it ended with `SEQUENCER_REPLACED`, and so excused this. It was then built by hand on the cores.
One replica of five was retired and reinstated, and the other four were put back to disks from between the two orders. All four ended with `SEQUENCER_REPLACED`, though no other process had their seats.

**What caused it.** The four took the fifth to be retired, so they joined without claiming their seats there. A replica forgets the runs that it knows when it is reinstated, but the fifth had done that before they started.
It still heard their earlier runs and told them so, and a run that has joined ends when it is told that.

**How it was fixed.** A run must not claim its seat late, since it may be the old process of a replica that was moved. So when it is turned away by a replica that it has skipped, it greets that one under the retirement that it joined under.
That replica then goes through the restart rule, and takes the runs that all the others hear, as after any start. No message has changed.

**Which test shows it.** `old_disks_that_bring_a_retirement_back_end_no_replica`, in `sequencer/src/tests/resumption.rs`, failed before the fix. The storm no longer excuses that end.

**What it cost.** An old process that started during a retirement, and has not been heard by the reinstated replica since, can make that replica go through the restart rule before it ends.

**A second reading** looked for a way in which the old process of a moved replica could keep the skipped one starting over, and found none. It was not run.
