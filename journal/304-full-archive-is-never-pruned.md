# Bug 304: a full archive was never pruned

**How it showed.** The archive filled its disk while a member was down. The member came back and took a backup, but nothing was deleted, and every trade was refused for good.

**What caused it.** Pruning stored its marker before it deleted anything, and there was no room for that.

**How it was fixed.** If the ledger's own store answers, but refuses the marker three times, pruning deletes first. Until the marker follows, that looks like lost segments. So missing segments are now noted as a gap only if somebody still needs them, and passing over the others takes no room.
If envelopes must be kept apart first (bug 122), the segments from which nothing is kept make the room for that.

**Which test shows it.** `an_archive_without_room_for_one_byte_is_pruned_and_loses_nothing_that_an_anchor_lacks`, in `sequencer/src/tests/pruning.rs`. The script 304 holds.

**What it cost.** Nothing that was measured. If every segment that could go has envelopes to be kept apart, and there is no room even for the first one's, the archive still waits for an operator to make that much room.

**A case that was missed.** Room was sought only among the segments up to the first that was missing. So if uploads took the room that one attempt had made, the next found none, however many later segments could go.
Pruning now looks through all that are old enough. The test is `a_full_archive_is_pruned_though_uploads_took_the_room_that_the_last_attempt_made`.

**What is still open.** `a_full_archive_is_pruned_though_every_segment_has_envelopes_to_keep_apart` shows the wait for an operator, and is expected to fail. Deleting before the copy is stored would leave those envelopes in one process's memory alone.
A reserve in the store was considered and not built, since uploads and backups compete for any room that it gives up.
