# 3342: a restart waits for a node that has lost its disk

**This bug is open.** It is [2358](2358-the-ledger-waited-for-a-wiped-twin.md) again, whose fixes were taken back for [3441](3441-others-spoke-for-a-wiped-nodes-backup.md).

**How it shows.** The store's notes are stale, most sequencers restart, and a participant's node has an empty disk. Every node is up, but the ledger waits for `govern resume-log`. Nothing is lost.

**What might fix it.** The node could show the position of its newest backup, or say that it has none. That was not tried.

**Which tests show it.** `a_twin_that_has_lost_its_disk_holds_no_restart_up` and `a_member_that_has_lost_every_disk_holds_no_restart_up` are expected to fail.
