# Bug 171: a disk that was put back lost its last commits

**How it showed.** In about one in fifty simulated disasters in which lost disks were put back, `resume-log` offered to give up 40 to 80 ms of commits that one of those disks had held when it was started.

**What caused it.** Old disks had elected a leader, which was still waiting for a witness. The real disk joined it. That disk's marks, which prove a loss, lag its log by a moment, so they proved nothing if the old
disks lacked only that moment. The leader's empty entry then overwrote the commits, just before a witness showed that they had been made.

**How it was fixed.** A follower lets no leader whose log is in doubt overwrite a stamped entry, provided that the leader has committed that far without it. So the leader is never kept from its majority. Once a witness
has vouched for its log, or an operator has resumed it, the entries go as before.

**Which test shows it.** `a_disk_that_is_put_back_keeps_its_last_commit_until_the_leaders_log_has_been_checked` in the sequencer's crate failed without the fix.

**What it cost.** After most replicas have restarted, one that ends in entries which were never committed catches up only once a witness has vouched. Nothing is ordered before that anyway.

**A second reading** found that this rule halted the log for good after ordinary faults, which is [bug 127](127-a-follower-kept-an-audit-from-ending.md). It also missed a disk that joined before the leader's first commit,
as one does whenever all are started together, and one that was sent a snapshot. A follower now takes neither entries nor a snapshot from a leader in doubt whose log ends earlier than its own, whatever that leader has committed.
`a_disk_that_is_put_back_at_a_start_of_all_keeps_its_last_commit` failed before that.

**Since then** a cold start has become [one unanimous election](../a-cold-start-is-one-election.md), which goes on from such a disk. The first test is now `a_disk_that_is_put_back_while_the_leader_waits_for_a_witness_keeps_its_last_commit`.
