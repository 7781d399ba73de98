# 482: an old disk's journal of revocations outranked a damaged copy in the object store

**How it showed.** It was found by reading the fix of [415](415-what-was-taken-back-counted-again.md), and then shown on real processes. A bank revoked a mandate, its node came back on an older copy of its disk, and one bit of the revocation's copy
in the object store was flipped. After `resume-log` the node withdrew nothing, and the grantee took 400 EUR.

**What caused it.** The node went on if either record said that it was whole. A journal on an old disk always says so, although the damaged copy's name showed that there had been a later revocation. A copy that had been pruned would have been overruled in the same way.

**How it was fixed.** If the copies begin later than the journal, the journal must have the revocation or cancellation at which they begin. If it lacks that, it is old, and counts as whole only from there (`Found::with` in `participant/src/node/mirror.rs`).

**Which test shows it.** `a_revocation_holds_though_the_disk_is_old_and_its_copy_in_the_object_store_is_damaged` in `harbourline/tests/recovery/retractions.rs` failed without the fix. So did `a_revocation_holds_though_the_disk_is_old_and_its_copy_in_the_object_store_was_pruned`, in which the archive is put back too.

**What it cost.** Nothing.

**A second reader** added that second test, and read the rule against a journal that has aged, a replica that has restored its twin's backup, and pruning that runs just as the node learns of a loss. None of those lets a mandate count again.
The set-up that moved into helpers has the same steps, and the tests assert what they did.
