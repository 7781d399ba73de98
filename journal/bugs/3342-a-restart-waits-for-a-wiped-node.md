# 3342: a restart waits for a node that has lost its disk

**This is a stated limit,** by [the proof](../what-no-rule-can-tell-apart.md#3342-a-stale-store-and-a-wiped-node). It is [2358](2358-the-ledger-waited-for-a-wiped-twin.md) again, whose fixes were taken back for [3441](3441-others-spoke-for-a-wiped-nodes-backup.md).

**How it shows.** The store's notes are stale, most sequencers restart, and a participant's node has an empty disk. Every node is up, but the ledger waits for `govern resume-log`. Nothing is lost.

**Why it is left.** The node could show the position of its newest backup, or say that it has none. That was not built, since a backup is older than the disk that was lost.
If the payment of 3441 came after it, the inputs would be those of this halt, and the log would go on without the payment and with nobody told.

**The simulator's seed 155023350056** is this bug, at `85bf3a9d`. Its store is lost after 0.4 s, and labelled afresh at 4 s. At 4.5 s, before the next note, all four sequencers die, and `member-4` loses its only disk.
The sequencers' real disks are put back. The store has no note, and `member-4` no position, so the leader names `govern resume-log`, which the simulated operator does not give once the disks are back. Nothing is lost.

**Which tests show it.** `a_restart_beside_a_wiped_node_and_a_stale_store_loses_nothing_once_it_is_ordered_to_go_on` and its script demand the wait, its words and the way on.

**A second reading,** by a model that had not written the argument. **It stands.** Either twin confirms a commit to its client without the other, so the lost disk may have been the only one to have read it.
The store was away, so no backup or note can be later than the copies. The wait is the only way in which anybody learns that a commit may be gone.

**Since format 8** the wait ends with [`govern vouch-for-log`](../who-vouches-after-a-restart.md#the-order), which freezes nothing, and `status` names it. The wait itself stays, for the reason above.
`an_order_ends_the_wait_of_a_cold_start_and_gives_nothing_up` and the script show it. Four tests that demanded the words `govern resume-log` now demand those of the new order.
