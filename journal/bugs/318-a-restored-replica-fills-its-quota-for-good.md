# Bug 318: a restored replica filled the quota for good

**How it showed.** A replica that had been stopped for longer than `archive_ms` restored its twin's backup. Its upload of a third copy took what room there was, and neither replica backed up again.

**What caused it.** A replica deleted nothing until it had a whole backup of its own, so its backups from before the restore stayed, although the log no longer reached them.

**How it was fixed.** When such a replica is refused room, it deletes its own earlier catalogs, and the parts that its store does not have. By then it has fetched and checked all of the twin's backup.
It does so only if no twin is restoring, and the twin has a backup that reaches at least as far as any of its own and lies within the archive, so that no resumption of the log can give it up.
A replica is not told where the log begins unless it asks for what has gone, so this comparison stands in for that, and it also works after a restart or a lost disk.

**Which tests show it.** `a_replica_that_has_restored_its_twins_backup_gives_up_its_earlier_ones_if_it_lacks_room`. `a_replica_that_lacks_room_keeps_a_backup_that_its_twin_could_not_stand_in_for` guards the other side. The first failed without the fix.

**What it cost.** Until the upload ends, the twin's backups are the only ones. The alarm shows for a turn, since nothing is deleted before room has been refused.

**What was tried first.** Deleting only what is earlier than all of the twin's backups left the script broken, since a twin keeps cheap old backups long after the log has been pruned past them.
