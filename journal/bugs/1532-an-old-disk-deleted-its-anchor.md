# Bug 1532: a participant on an old disk deleted its anchor

**Who found it.** The simulator's seed 57001470342 ([1530](1530-five-seeds-of-the-last-sweep.md)). An independent, model-run test of the known issues traced it, and showed it on real processes.

**How it showed.** A node started on an old copy of its disk while the archive was behind, and caught up. After the next `resume-log` it waited for ever with `BACKUP_DAMAGED`.

**What caused it.** `own_backups` left out every backup that was later than the disk's own last. The true anchor was among those, so nothing pinned it. The tidying deleted it, although the log had been pruned on its word.

**How it was fixed.** Those backups are pinned until the anchor has reached the last of them (`backup/src/anchor.rs`). That covers an empty or a restored disk too. Once the node has caught up, its position bounds the pin, so a planted name with a distant offset cannot stop the tidying.

Two other rules were rejected before they were built. Naming a later backup as the anchor could name one that a restore had passed over. Ending the pin with the first new anchor is too soon, since a backup that is taken while catching up may lie before what is pruned.

**What it cost.** Room in the object store, until the archive has reached a backup that is later than all of those. An anchor that has already been deleted cannot be brought back. The existing alarm for a missing anchor names that case.

**Which tests show it.** `an_old_or_empty_disk_keeps_the_later_anchor_until_the_archive_has_reached_a_new_one` in `backup/tests/promises/keeping.rs`, and the seed. Its narration has the same first 178 lines with and without the fix, the old disk among them, so it does not pass by drawing another run.
