# Bug 148: the log's time jumped to the end of a lease

**How it showed.** With the first form of the last fix for [140](140-old-disks-commit-a-deposed-leaders-entries.md), the simulator found the log up to 0.33 s ahead of every clock.

**What caused it.** A replica that had started learned up to what time its peers had granted leases, but not how long that was from now. Its vote named that time as already past, and the new leader set its clock forward to it.

**How it was fixed.** An answer of the restart rule says both, as a vote does.

**Which test shows it.** `a_lease_that_a_replica_has_learned_of_at_its_start_is_waited_out_and_not_jumped_over`, in the sequencer's crate, failed before the fix.

**What it cost.** Such a leader waits for the lease to end.
