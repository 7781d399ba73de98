# 284: a restart made a replica forget which backups were its own

**How it showed.** The journal of [398](398-a-replayed-rotation-strands-a-member.md) named it, and the test of the backups then showed it. A replica made a backup, restarted, and read a rotation, all in a history that was given up. The rotation was made again,
and the replica could restore nothing. It would have needed the whole log or its operator.

**What caused it.** After a rotation a replica vouches for the earlier backups that it has made. Its disk named only the last of them, and the others were in memory. `new-keys` also vouched for the last alone.

**How it was fixed.** The store's label names all of the replica's own backups that are still there. The replica and `new-keys` both vouch for each. A store that has been restored begins without those names, since it cannot tell them from forgeries.

**Which test shows it.** `so_is_one_from_before_a_restart_within_the_abandoned_history` in `backup/tests/promises/main.rs` failed without the fix. It has a forgery too. The case was also run on real processes, once with the fix and once without,
with the archive away so that the rotation could be lost. Without it the node waited with `BACKUP_UNVOUCHED`, and with it the node came back with the right balance.

**What it cost.** The label has another format, in version 3, and some 30 bytes for each backup that is kept. `keys/vouchers` gets a line for each. After a start, a replica stores its vouchers for backups under retired keys once more.

**A second reader** followed the names through a restart, an old disk, a restore and a damaged catalog, by reading. They were lost if the newest catalog was found damaged and the node restarted before it had stored another, which was [761](761-a-damaged-catalog-cost-earlier-backups-their-vouchers.md).
