# Bug 171: a disk that was put back lost its last commits

**How it showed.** In about one in fifty simulated disasters in which lost disks were put back, `resume-log` offered to give up 40 to 80 ms of commits that one of those disks had held when it was started.

**What caused it.** Old disks had elected a leader, which was still waiting for a witness. The real disk joined it. That disk's marks, which prove a loss, lag its log by a moment, so they proved nothing if the old
disks lacked only that moment. The leader's empty entry then overwrote the commits, just before a witness showed that they had been made.

**How it was fixed.** A follower lets no leader whose log is in doubt overwrite a stamped entry, provided that the leader has committed that far without it. So the leader is never kept from its majority. Once a witness
has vouched for its log, or an operator has resumed it, the entries go as before.

**Which test shows it.** `a_disk_that_is_put_back_keeps_its_last_commit_until_the_leaders_log_has_been_checked` in the sequencer's crate failed without the fix.

**What it cost.** After most replicas have restarted, one that ends in entries which were never committed catches up only once a witness has vouched. Nothing is ordered before that anyway.

**What is left.** A disk that joins in the moment between such an election and the leader's first commit is still overwritten, and so is one that is sent a snapshot.
