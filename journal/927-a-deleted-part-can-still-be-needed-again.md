# Bug 927: a part that has been deleted can still be needed again

**This bug is open.** It is what is left of [926](926-a-late-deletion-takes-a-part-that-was-stored-again.md).

**How it shows.** A node asks for a part to be deleted, stores it again, and promises a backup that needs it. The object store then carries the deletion out late, and that backup cannot be restored. There are two ways to get there.

- The part was altered, and the object store answered but did not take the copy, as when it is full. The node then deletes the part to make room.
- The part was needless, or was altered and no longer on the disk, and later the store has the very same table again. The test uses an old disk. By reading, a restore from a twin or a merge can do the same.

The node mends the backup from its disk when it next reads or lists the part. So data is lost only if the disk is lost first, or if only the anchor needs the part by then and the sequencers lose their disks.

**What causes it.** A part is named for its contents, and nothing can call a deletion back.

**What was tried.** The fix of 926 took the deletion out wherever the node can do without it. These went no further than a design, so a fix has not been shown to be impossible.

- A note of each deletion cannot be stored when the object store is full, and a note on the disk is lost with the disk.
- New names for all parts after an old disk or a restore would mean uploading the whole store beside the old copy, for which a full store has no room.
- A name of its own for each upload would close both ways. The catalogs would have to record one for each table, a restore that is under way would have to look them up, and the node needs a source of names that an old disk does not repeat.

**Which tests show it.** `a_part_that_was_deleted_to_make_room_for_its_copy_outlasts_that_deletion` and `a_part_that_an_old_disk_stores_again_outlasts_its_deletion_by_the_tidying`, in `backup/tests/promises/keeping.rs`, are expected to fail.
