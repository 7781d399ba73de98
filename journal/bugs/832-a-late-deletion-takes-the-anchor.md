# Bug 832: a deletion that lands late takes the anchor

**How it showed.** The journal of [602](602-a-full-archive-stayed-full.md) named the risk, and a test of the backups then showed it. The deletion of a catalog beyond the archive's end timed out. The archive reached that backup, which was still there and sound, so it became the anchor,
and the one before it was deleted. The store then carried the first deletion out. When the log was taken to go on from the archive's end, the member had nothing to restore.

**What caused it.** The replica took a deletion that had failed for one that would never happen.

**How it was fixed.** It remembers each catalog whose deletion has failed, for as long as that is listed, and never names one as its anchor (`Anchors::rule_out`).
Parts need no such care, since none is deleted until the store has confirmed the deletion of the catalogs that name it.

**Which test shows it.** `a_backup_whose_deletion_has_timed_out_is_not_named_as_the_anchor`, in `backup/tests/promises/keeping.rs`, failed without the fix.

**What it cost.** The anchor waits for the next backup that the archive reaches.

## After a restart

A node that restarts has forgotten what it asked for, so the first fix left the bug open for it. A note before each deletion is no remedy: the object store takes none when it is full, which is when deleting matters most, and a note on the disk is lost with the disk.

**How it was fixed.** A replica that starts now doubts every backup that it finds (`Inherited`, in `backup/src/anchor.rs`). The exception is the last one that its store made or was restored from, if there is no later one, since the tidying never deletes the newest.
It keeps all that may be its anchor ([833](833-a-restart-kept-a-full-store-full.md)), and lets no more of the log go, until its anchor is that one or a backup that it has made since. The anchor from before the restart is among those kept, and nobody has asked for its deletion.

Each catalog records how far the anchor covered the log when it was made, and a replica that starts promises that much. Otherwise a restart would make the archive keep all since the oldest backup. The record can only lag, which is safe.

**Which tests show it.** `nor_is_one_whose_deletion_was_asked_for_before_a_restart` and `nor_is_one_that_an_old_disk_takes_for_its_newest` failed without the fix.
`what_a_replica_found_at_its_start_goes_once_the_archive_has_reached_its_last_backup` and `a_replica_that_starts_goes_back_to_no_earlier_anchor_than_its_last_backup_knew` check the bounds.

**What it cost.** A catalog has one more field, in format version 4. After a start, the anchor and the backups since then stay until the archive reaches the replica's last backup, which it has usually done already.
If the archive is behind, the anchor does not follow it through the backlog, as in what is left of [602](602-a-full-archive-stayed-full.md#what-is-left).
If the deletion does land meanwhile, the node may report `BACKUP_DAMAGED` for a backup that it does not need.

A part is named for its contents, so one that was to be deleted can be stored again under the same name: when it was found damaged, or after a restore from another backup.
A deletion that lands after that is like any other loss of one object, which the node mends from its disk, or reports if only the anchor needs the part. That was [bug 926](926-a-late-deletion-takes-a-part-that-was-stored-again.md), and what is left of it is [927](927-a-deleted-part-can-still-be-needed-again.md).

**A second reader** found [833](833-a-restart-kept-a-full-store-full.md) and [924](924-a-lost-backup-became-the-anchor.md) in the fix for a restart. The test that was the expected failure has the same assertion, and one more.
