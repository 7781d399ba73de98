# Bug 320: one wrong bit in a segment stranded a twin

**How it showed.** A replica that needed a segment with a wrong bit behind its directory never became ready, though its twin's backup was there. Its hold kept the whole archive, and no node raised an alarm.

**What caused it.** A damaged share failed the read, and the sequencer hung up on the reader as if the store were away.

**How it was fixed.** The sequencer reads the directory and the share once more. If the share is still damaged, it tells that member `LOG_PRUNED` up to its last envelope there, so the node restores a backup that covers it.
It also notes a gap for that member alone, which raises `ARCHIVE_GAP` until such a backup is reported. Other members are served from the same segment as before.

**Which test shows it.** `a_reader_whose_share_is_damaged_is_told_and_named_and_no_other_is`, in `sequencer/src/tests/damage.rs`. The script 320 holds.

**What it cost.** Nothing that was measured. A damaged share is not mended from a replica that still has the segment.

**With the fix taken out.** The test fails when the reader is not told.
