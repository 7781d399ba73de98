# Bug 626: after a fork with a slow clock, a lost offset is not known to be abandoned

**This bug is open.**

**How it shows.** Old disks go on unnoticed while a sequencer's clock is slow, so the two branches use the same stretch of offsets. `resume-log` keeps one branch, and names the right offset. The ranges that the log then lists as abandoned lack the other's offsets within that stretch.
Participants go by those ranges alone. So a client or a feed that follows from such an offset gets no `OFFSET_ABANDONED`, keeps trades that are lost, and misses those of the kept branch up to there. A receipt of a lost trade still passes against fresh public keys.

**What causes it.** An offset is a time and no more, and so are the times in a receipt. Only the positions that nodes show have an epoch. After a start the log's time jumps no further than to the slowest clock, as a jump ahead could not be taken back.

**What was tried.** The range was widened to all that lies between the order's offset and its time. It then had the commits that are kept as well, so their receipts would be void, and their clients told to undo them. That is as wrong, and was undone.

**Why no range can be right.** Both branches may have an entry at the very same offset. Two clients that name it, one from each, send the same request, and need opposite answers. A fix needs the epoch in every offset that the API gives out, and in what a receipt's signatures cover.
That changes the API and the commit protocol, and has not been tried.

**What to do.** After a fork, every client undoes all that came after the offset which the operator names, and follows again from there, without waiting for an error. A feed is begun afresh. A receipt of a later offset counts only if a node still shows its trade.

**Which test shows it.** `the_abandoned_ranges_have_what_a_fork_with_a_slow_clock_has_lost_and_no_more`, in `sequencer/src/tests/resumption.rs`, is expected to fail. It shows the ranges. What participants do with them is known by reading.
