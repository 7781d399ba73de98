# Bug 1381: a tail was passed over, and then committed

**How it showed.** [A second reading](../reviews/review-marking-out.md) doubted the premise of [bug 1190's fix](1190-deposed-tails-beside-a-retired-replica.md), that a tail which an ordinary election passes over is never committed.
Figure 8 of the paper on Raft refutes it. That election's entry reaches one disk, and the next election goes to the tail's author, which commits the tail.

If all then start on old copies, of which one ends with the first election, and the two real disks are put back, their tail was overwritten without a halt. Before 1190's fix the rule was to halt.
It needs a majority of old disks and a stop before the last leader's first stamp, so it is remote.

**How it was fixed.** A disk gives way only if its log *ends* in an earlier term than that election. The rule had looked at the last stamp, and so missed the later election's own entry, which every disk of the committing majority has.

**Which test shows it.** `real_disks_keep_a_tail_that_one_election_passed_over_and_the_next_committed`, in `sequencer/src/tests/put_back.rs`, went on without the tail before the fix.

**What is left.** A disk that has the tail, but had no part in committing it, still gives way if every disk that had a part is lost. That is the stated limit on a real disk's last 24 entries.
`a_real_disk_keeps_a_tail_that_was_committed_without_it` builds that with five replicas, and is expected to fail. It also checks that the tail is copied before it is overwritten.
Its disks are byte for byte those that a loss of power just after the first election would leave, and the store has no later note. So a rule that halted here would make that ordinary restart need an operator.
