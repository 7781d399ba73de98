# 1530: a real disk was outvoted by old ones

**Who found it.** The simulator, with [seed 55001470166](1530-five-seeds-of-the-last-sweep.md). An independent, model-run test of the known issues traced it, and showed it on real processes.

**How it showed.** Most sequencers started on old disks, elected a leader, and waited for a witness. One real disk was put back, as the manual says. The log went on without its last payment, and the cash was paid again.

**The cause.** The election had given the old disks the greatest log. A disk that ends later halted them only if a mark proved its entries committed, or if such disks left no majority.

**The fix.** While the log is in doubt, one disk is enough, if it has submissions after the end of the log that would go on, and no ordinary election has passed them over (`loss_among_old_disks`). `resume-log` then goes on from that disk.
Entries without submissions do not count. A leader that dies just as a cold start ends leaves those, and that one fault must need no operator.

**Which test shows it.** `a_real_disk_that_is_put_back_among_old_ones_keeps_its_commits`, in `sequencer/src/tests/old_disks.rs`, failed without the fix. It now has three to six replicas, and the leader's disk or a follower's.
The seed had already come to draw another run, so it proves nothing.

**What it cost.** By reading, whole disks now halt in one case, with nothing lost: a follower has heard no leader since a cold start, the leader dies with submissions that nobody else has, and most replicas restart before its successor has stamped anything. No format changes.

**Since then** this rule has given way to a cold start as [one unanimous election](../a-cold-start-is-one-election.md), which keeps the commit with no halt.
