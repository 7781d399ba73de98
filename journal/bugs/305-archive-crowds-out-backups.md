# Bug 305: the archive crowded out the backups that would have let it be pruned

**How it showed.** A member was down while the archive grew on an object server. Once it was back, the largest member's backups were refused for room, nothing was pruned, and the ledger came to refuse every trade.

**What caused it.** A member's folder could hold twice what was free, and the archive had taken that. A member whose upload failed also withdrew its whole promise, so not even what its last backup covered could be pruned.

**How it was fixed.** What the archive takes now counts as free in a member's threshold. And after a failed upload the replica checks its last backup as an idle turn would: the label, the marks, the listing, the catalog,
two parts and its twins' holds. If all is well, it goes on promising that backup, with `BACKUP_FAILING` raised. Damage, a wrong store, or a backup under retired keys withdraw the promise as before.
How far back that backup needs the log is kept in the store's label, so a restart does not lose it.

**Which tests show it.** `a_replica_that_is_refused_room_promises_its_last_backup_for_as_long_as_that_is_sound` and `a_growing_archive_does_not_crowd_out_the_backups_that_would_let_it_be_pruned`. This was seen to fail without the fix.

**What it cost.** A refused turn makes one more listing. An object server walks the archive, once a second at most, for each member that is near its threshold. Once the archive has more than a third of the disk, a member may fill the rest.

**Two cases that the first fix missed.** A replica that had restored its own backup, and was then refused room, promised nothing, since its label lacked the record of how far back that backup needs the log. It now takes the decision timeout for that.
And an idle replica withdrew its promise when a full share refused a voucher (bug 314). That now counts as a refused upload. `a_replica_that_has_restored_its_own_backup_promises_that_while_it_is_refused_room` and
`a_replica_that_has_no_room_for_a_voucher_still_promises_its_last_backup` failed before.
