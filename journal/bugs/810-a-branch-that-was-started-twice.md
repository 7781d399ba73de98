# Bug 810: a position does not say where a branch began that was started twice

It was what was left of [724](724-a-client-of-old-disks-misses-the-real-branch.md) and [626](626-a-lost-offset-that-the-kept-branch-has-passed.md).

**How it showed.** Old disks go on unnoticed beside a copy of the object store, and most of the sequencers are then started once more. The real disks come back with their own store.
The log is resumed for another reason, such as empty disks, before any member of that branch is heard. Its clients were sent to the end of the real branch, and missed that branch's trades.
If that branch had slow clocks, or ran in an earlier gap of the log, some of its offsets were neither abandoned nor in doubt. Where the order is shown such a position, that was [bug 914](914-earlier-runs-of-a-lost-branch.md), and is fixed.

**What caused it.** A position says where its last run began, and the log has neither that run nor the one before it. A true history that was restarted twice after the last surviving entry has positions that look just the same.

An order begins two runs, its own and its leader's, so a branch that went on by `resume-log` counts as started twice.

**How it was fixed.** `lineage::place_reader` takes a position that does not show its fork to have left the log at the ledger's first offset. Unless an order has sent clients back that far, the log halts for a second order, which does.
In 512 random forks on the cores, the wrong answers fell from 14 to none.

**Which test shows it.** `so_it_does_if_it_has_been_started_again`, in `sequencer/src/tests/forks.rs`, fails without the fix.

**What it cost.** The two kinds of history look the same. So the log halts for a further order after an ordinary loss too, if a member turns up late whose lost history had been started twice, and clients with a lost offset then begin afresh.
Those 512 forks took 863 orders in place of 774. To do without the halt, a position would need the list of all its runs.

**A second reader** found no lost data or wrong answer in this fix, by reading, but a halt that could repeat, which was [940](940-one-member-halted-the-log-after-every-order.md). The further order is also needed if the first went by the archive or a note, and a member of that history then connects.
