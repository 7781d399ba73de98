# Bug 910: a member of a lost branch halted the log again after every order

**How it showed.** A second reader of [724](724-a-client-of-old-disks-misses-the-real-branch.md) ran random forks on the cores. Old disks had gone on unnoticed with slow clocks, and the log was later resumed from a real disk, before any member of that branch was heard.
Such a member rightly halted the log once more. But it did so again after each further order, so the ledger stood still whenever it connected.

**What caused it.** The member's position lay in the gap that the first order had left. The second order gave up a history from an earlier offset, and lowered `shared_through` only for the ranges at its own two ends. The range between them still sent clients back too little, which is what calls for an order.

**How it was fixed.** An order lowers it for every range from where the branches part to where the log ended (`lineage.rs`). Nor does it ever name a later offset than the position itself shows (`replica/rivals.rs`).

**Which test shows it.** `one_more_order_is_enough_for_a_member_of_a_branch_that_the_first_knew_nothing_of`, in `sequencer/src/tests/forks.rs`, failed without the fix.

**What it cost.** A client that names an offset in such a range goes back as far as the later order says, whichever lost history it had read.

**A second reader** followed the fixes of 910 to 912 for positions in a gap, within a later epoch and beyond the log's end, by reading, and found none that halts the log again after its order.
