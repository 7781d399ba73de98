# Bug 2358: the ledger waited for ever for a wiped twin's word

**Both fixes below were taken back,** as they let cash be paid twice ([3441](3441-others-spoke-for-a-wiped-nodes-backup.md)). The halt is open again, as [3342](3342-a-restart-waits-for-a-wiped-node.md).

**Found by** an independent, model-run test of clients' records against the promises, at `85bf3a9d`. The object store was away for 6 s, all nodes died, and one twin lost its disk. With every node up again, the ledger stayed halted.

**Cause.** The participants vouched only once each node had shown a position, and a node with an empty disk has none.

**Fix.** Such a node counts as heard if it has connected, a twin of it has shown a position, and the store has answered. The store must answer because its notes may know what the lost disk knew. No other fix was tried.

**Test.** `a_twin_speaks_for_one_that_has_lost_its_disk_once_the_store_answers`, in `sequencer/src/tests/cold_starts.rs`, failed without the fix.

**Cost.** No format changes. Old disks now go on without an operator if the only witness against them was the disk that is lost.

**A member that has lost every disk.** It has no twin to speak for it, so the ledger still waited. Now any member does that has read to within 3 s of the log's end, which is what a note must show.
If none has, the lost disks may have been the only witness, and the ledger rightly waits for `govern resume-log`. `a_member_that_has_read_to_the_end_speaks_for_one_that_has_lost_every_disk` has both cases, and failed without the fix.
