# Bug 810: a position does not say where a branch began that was started twice

**This bug is open.** It is what is left of [724](724-a-client-of-old-disks-misses-the-real-branch.md) and [626](626-a-lost-offset-that-the-kept-branch-has-passed.md).

**How it shows.** Old disks go on unnoticed beside a copy of the object store, and most of the sequencers are then started once more. The real disks come back with their own store.
The log is resumed for another reason, such as empty disks, before any member of that branch is heard. Its clients are sent to the end of the real branch, and miss that branch's trades.
If that branch had slow clocks, or ran in an earlier gap of the log, some of its offsets are neither abandoned nor in doubt. Where the order is shown such a position, that was [bug 914](914-earlier-runs-of-a-lost-branch.md), and is fixed.

**What causes it.** A position says where its last run began, and the log has neither that run nor the one before it. A true history that was restarted twice after the last surviving entry has positions that look just the same.

An order begins two runs, its own and its leader's, so a branch that went on by `resume-log` counts as started twice.

**What was tried.** If such a position is the proof of the loss, the order sends clients back to what every history must have. If it turns up later and shows the fork, the log halts for a second order.

The same was then tried for a position that shows nothing, by having `lineage::place_reader` take it to have left the log at the ledger's first offset. That one line does end the wrong answers: in 512 random forks on the cores they fell from 14 to none, and the test below passed.
But the two kinds of history look the same, so the log would also halt for a further order after an ordinary loss, whenever a member turns up whose history had been started twice. Those forks took 863 orders in place of 774. The line was left out for that halt.

To do without the halt, a position would need the list of all its runs. Or a member would have to compare its old store with the log, and tell its twins. Both change a format, and have not been tried.

**What to do.** After such a fork, have applications list their contracts afresh.

**Which test shows it.** `so_it_does_if_it_has_been_started_again`, in `sequencer/src/tests/forks.rs`, is expected to fail.
