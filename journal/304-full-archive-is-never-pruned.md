# Bug 304: a full archive was never pruned

**How it showed.** The archive filled its disk while a member was down. The member came back and took a backup, but nothing was deleted, and every trade was refused for good.

**What caused it.** Pruning stored its marker before it deleted anything, and there was no room for that.

**How it was fixed.** If the ledger's own store answers, but refuses the marker three times, pruning deletes first. Until the marker follows, that looks like lost segments. So missing segments are now noted as a gap only if somebody still needs them, and passing over the others takes no room.
If envelopes must be kept apart first (bug 122), the segments from which nothing is kept make the room for that.

**Which test shows it.** `an_archive_without_room_for_one_byte_is_pruned_and_loses_nothing_that_an_anchor_lacks`, in `sequencer/src/tests/pruning.rs`. The script 304 holds.

**What it cost.** Nothing that was measured. If every segment that could go has envelopes to be kept apart, and there is no room even for the first one's, the archive still waits for an operator to make that much room.
