# Bug 550: the simulated disk could tear a write that had been synced

**How it showed.** Seed 4000000806 ended with "MANIFEST does not match its hash", after a participant had been given an old disk twice in a row.

**What caused it.** `MemoryDisk::after_crash` let the dice drop the last sync from the history of the disk that it made, while it kept the effect. A second crash that went back into
that history could then tear the manifest's draft and keep its renaming, which no real disk does after a sync. The store was not at fault.

**How it was fixed.** The sync stays in the history. Every other operation is lost or torn as before.

**Which test shows it.** `every_guarantee_holds_in_many_runs_with_every_fault` failed at that seed, once the fix of 302 had shifted the dice.

**What it cost.** Nothing.
