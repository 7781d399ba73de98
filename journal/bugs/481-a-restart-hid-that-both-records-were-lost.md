# 481: a restart made a node forget that it had lost its records of revocations

**How it showed.** It was found by reading the fix of [415](415-what-was-taken-back-counted-again.md), and then shown on real processes. A bank revoked a mandate, and lost its disk and its copies in the object store. The log was resumed from before the revocation.
Such a node must withdraw all consent. But it was restarted while it still read the log, withdrew nothing, and the grantee took 400 EUR.

**What caused it.** A node that finds no copies begins new ones, and records after which offset they will be whole. It recorded how far it had read, which lay before the lost history. At its next start it believed its own record.

**How it was fixed.** It records no earlier offset than its journal does, or than the head of the log when it connected (`participant/src/node/mirror.rs`).

**Which test shows it.** `a_restart_does_not_make_a_node_forget_that_it_has_lost_both_records` in `harbourline/tests/recovery/retractions.rs` failed without the fix.

**What it cost.** If a node has lost both records, and the log is later resumed from before that loss, it withdraws everything even if it had read that history again.

**A second reader** went through a crash at each step of beginning the two records, and a head from sequencers that are halted, which give none. The journal itself could pass for whole when it was not, which is [483](483-a-damaged-journal-passed-for-whole.md).
