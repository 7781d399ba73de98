# 700: a sound anchor was given up for a damaged one

**How it showed.** The journal of [110](110-resumed-log-strands-every-member.md) named it, and a test of the backups then showed it. A part that only an older backup needed was damaged. That backup became the anchor all the same, the sound anchor before it was deleted,
and nothing was reported. When the log was then taken to go on from the archive's end, the member had nothing to restore.

**What caused it.** A replica read back only its newest backup, and named an older one as its anchor by its offset alone.

**How it was fixed.** An older backup takes the anchor's place only once its catalog has been read back, and every part that the newest no longer has (`backup/src/anchor.rs`). One that is damaged is passed over, and the anchor stays until a later backup is within the archive.
The anchor's own such parts are then read over and over, one with each backup. The node logs `BACKUP_DAMAGED` for what it finds. It cannot mend that, since its disk has moved on, but an operator can put the object back.

**Which tests show it.** `a_sound_anchor_is_not_given_up_for_a_damaged_one` and `damage_to_the_anchor_is_reported_until_the_object_is_put_back`, in `backup/tests/promises/keeping.rs`, failed without the fix.

**What it cost.** A part that a merge has replaced is read once more, up to 64 MiB with each backup, so after a large merge the anchor moves later. A busy node makes about two more reads for each backup.
Parts that the anchor shares with the newest backup are left to that one's scrub, which takes hours for a large store.

**A fault of the first fix**, which a seed showed before it was released. A store that began with nothing no longer forgot the backups that its restore had passed over, and named one as its anchor.
It now counts none that is later than itself. `a_replica_that_begins_with_nothing_names_no_earlier_backup_as_its_anchor` failed before that.

**A second reader** followed the pins through a restart, damage and a share that is away, by reading, and found no sound anchor given up. But if the damaged object was the anchor's catalog, or a page of it, the next tidying deleted that backup though it was pinned. That was [bug 831](831-tidying-deleted-a-damaged-anchor.md).
