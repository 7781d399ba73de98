# Bug 602: a full archive stayed full

**[What this fix left](#what-is-left) was [bug 3735](3735-a-backlog-exceeds-the-stores-room.md).**

**How it showed.** A harsh run of the outside check broke promise S11 at `69a560d`, with seed 11204, on a starved machine. The archive filled its disk while a member was down, whose keys were rotated twice meanwhile.
The member came back, the archive was pruned once, and trades went on. Within two seconds the archive was full again. For the next 80 s every upload failed for lack of room, and by the count of the leader's warnings so did every pruning.
Every member was up, and `PRUNING_HELD` was not raised. New trades were refused until the check gave the archive room. Nothing was lost.

**What caused it.** That run's archive was not kept, and its episode held in eight further runs. In the script below, which ends in the same way, the reserve is whole, and `archive/kept` holds 4.4 MB of the 6.
The archive keeps what a member was sent after its anchor. An anchor moves only when the archive's end passes a later backup, and the end cannot move without room. Three things fill it:

- The member that was down has no backup between its outage and the head of the log, so all that it was sent stays. That was more than half, and the design needs it.
- The others had a backup of each second within the archive, but their anchors stayed 7 s before its end. `backup/src/anchor.rs` had one candidate at a time, and took the newest backup for it, which lay beyond the whole backlog.
- Kept objects overlapped, so some envelopes were stored twice.

**How it was fixed.** A replica already pinned its newest backup within the archive. That one now becomes a candidate as soon as the archive reaches it, unless it has been tidied away by then.
It is read back like any other ([700](700-a-damaged-backup-became-the-anchor.md)), after one that is being read already. So the anchor follows the archive's end through a backlog, and the archive deletes what it kept for the members that were up.

**Which tests show it.** `the_anchor_follows_the_archives_end_through_a_backlog`, in `backup/tests/promises/keeping.rs`, failed without the fix. A second test there checks that a backup that was tidied away is neither named nor reported as damage.
`checks/breaches/602-a-full-archive-stays-full.py` failed in all of four runs each at `ac11f11` and `e343f1d`, so the bug is older than the fix of 138. With the fix it held in all of 21 runs, beside two without it that failed.

**What it cost.** The anchor moves more often, and each move reads the backup's catalog twice, and the parts that the newest has given up. No more backups are pinned than before.

## What is left

- A busy replica keeps only its last few backups. If it has tidied away those within the backlog, its anchor still waits for the one candidate. Pinning them all would fill the backups' room instead, as in [305](305-archive-crowds-out-backups.md).
  `the_anchor_follows_the_archives_end_through_a_backlog_that_outlasts_the_older_backups` showed the lag, and passes now. Three more backups, the *waypoints*, are pinned, evenly spread over the backlog, so the anchor follows in steps.
  That costs three more copies of a store at worst. At the peak, all stores together are about 3 GB, and an hour's backlog 60 GB.
  The first attempt kept them only within the room that recent backups may take. The test still failed, since those use that room first.
  A replica that restarts during the backlog lags in the same way, since the fix of [832](832-a-late-deletion-takes-the-anchor.md#after-a-restart).
- Kept objects overlapped, which is now fixed. When the store takes one member's object and refuses another's, the first stays, and the next attempt copies the same segments in smaller pieces. That took 0.5 MB of the 6 in one run of the script.
  It ends once that member's anchor passes them. `a_full_archive_keeps_no_envelope_twice`, in `sequencer/src/tests/pruning.rs`, showed it, and passes now.
  Deleting the first object is unsafe, since another leader may have deleted its segments by then. Building on it would have segments deleted for an object that the attempt has not confirmed.
  So each attempt now lists the objects afresh, reads back one that already covers the start of what it would store, checks that it is of this log and that the store is the same, and stores only the rest.
- The backlog can now be [as large as the disks](../the-backlog-on-disk.md), so a store with little room should be given a lower `backlog_bytes`. Refusing work by the store's own room was not built, as S3 does not tell it.
  No waypoint helps with the backlog of an outage, since no backup could be stored then.

The fix widened the window in which a deletion that lands late can take the anchor, which is [bug 832](832-a-late-deletion-takes-the-anchor.md).

**A second reader** of the narrowing followed a backup that is reached while another is read back, one that is replaced at the same offset, an archive's end that goes back, and a failure in mid-turn, all by reading. In none does the anchor move to an earlier backup, or is one named before it is pinned and read back. The test was seen to fail with the fix taken out.

**A reading of 3735,** by a model that had not written the above. The archive alone cannot mend it. Whatever it keeps is what a member would need if the log had to go on from the archive's end, so to delete that would risk the member for the sake of new trades.
A fix must have the members keep backups of their own through the outage, and store them afterwards. That was not tried.
