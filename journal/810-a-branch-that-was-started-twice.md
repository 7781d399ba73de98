# Bug 810: a position does not say where a branch began that was started twice

**This bug is open.** It is what is left of [724](724-a-client-of-old-disks-misses-the-real-branch.md) and [626](626-a-lost-offset-that-the-kept-branch-has-passed.md).

**How it shows.** Old disks go on unnoticed beside a copy of the object store, and most of the sequencers are then started once more. The real disks come back with their own store. Clients of the old disks are sent back too little in two cases.

- The log is resumed for another reason, such as empty disks, before any member of that branch is heard. Its clients are sent to the end of the real branch, and miss that branch's trades.
- That branch had slow clocks in its first run, and its last position is later than all of the real branch. An offset of its first run is then not in doubt. This case is known by reading.

**What causes it.** A position says where its last run began, and the log has neither that run nor the one before it. A true history that was restarted twice after the last surviving entry has positions that look just the same.

An order begins two runs, its own and its leader's, so a branch that went on by `resume-log` counts as started twice.

**What was tried.** If such a position is the proof of the loss, the order sends clients back to what every history must have. If it turns up later and shows the fork, the log halts for a second order.
Neither can be stretched to a position that shows nothing. The log would then halt again after an ordinary loss, for each member of a history that had been restarted, and every receipt since the ledger's beginning would be in doubt.
A position would need the list of all its runs. Or a member would have to compare its old store with the log, and tell its twins. Those have not been tried.

**What to do.** After such a fork, have applications list their contracts afresh.

**Which test shows it.** `so_it_does_if_it_has_been_started_again`, in `sequencer/src/tests/forks.rs`, is expected to fail.
