# Bug 926: a deletion that lands late takes a part that has been stored again

It was left over from [832](832-a-late-deletion-takes-the-anchor.md). The usual way into it is closed. Two others are still open, as [927](927-a-deleted-part-can-still-be-needed-again.md).

**How it showed.** In a test of the backups, a node found a part of its backup damaged, and its deletion timed out. It stored the part again, read it back, and promised the backup. The object store then carried the deletion out, and that backup could not be restored.

**What caused it.** A part is named for its contents, so the sound copy had the name that was to be deleted. The node deleted a damaged part so that a listing after a restart would not take it for sound, and it asked for that even if the part was missing.

**How it was fixed.** A missing part is not deleted. An altered one is written over from the disk as soon as it is found (`replace_altered`, in `backup/src/writer.rs`), which serves a restart just as well. A write that lands late does no harm, since it has the same contents.
The part is still deleted if the disk no longer has it, or if the object store answers but has not taken the copy. A full store needs that room, and without a sound backup it would never be pruned.

**Which tests show it.** `a_part_that_has_been_stored_again_outlasts_a_deletion_that_had_timed_out` and the test after it, in `backup/tests/promises/keeping.rs`, failed without the fix. `an_altered_part_is_replaced_in_a_full_store_too` checks that a full store is no worse off.
No late deletion has been staged on real processes.

**What it cost.** A full store is offered the part once in vain. No format changed.

**A second reader** compared the former expected failures of this bug and of 925. Only their marks have gone.

**A second reader** found, by reading, that the overwrite has the name and sealing of an ordinary upload, that the part is read back before it counts as sound, and that the report of 925 deletes nothing.
