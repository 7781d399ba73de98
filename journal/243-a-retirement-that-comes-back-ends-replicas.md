# Bug 243: old disks that bring a retirement back end sound replicas (open)

**How it showed.** The storm in `sequencer/src/tests/aftershocks.rs` starts a replica of five again if it ends with `SEQUENCER_REPLACED`, and so excuses this. It was then built by hand on the cores.
One replica of five was retired and reinstated, and the other four were put back to disks from between the two orders. All four ended with `SEQUENCER_REPLACED`, though no other process had their seats. That halts the log until they are started again.

**What causes it.** By reading, the four take the fifth to be retired, so they join without claiming their seats there. It still hears their earlier runs and tells them so, and a run that has joined ends when it is told that.

**What is left to try.** No fix has been tried. A run could claim its seat at a replica that it has never asked, but so could the old process of a replica that was moved, which must not succeed. Meanwhile, start them again, as the storm does.

**Which test shows it.** `old_disks_that_bring_a_retirement_back_end_no_replica`, in `sequencer/src/tests/resumption.rs`, which is expected to fail.
