# Bug 393: a sequencer that was started on a full disk ended

**How it showed.** In a harsh run of the outside check, a sequencer that was started on a full disk ended with `DATA_DIR_UNUSABLE`, and did not wait for room as promise F4 says. Nothing was lost.
`checks/breaches/393-sequencer-ends-when-started-on-a-full-disk.py` shows the same.

**What caused it.** If the log ends with a closed segment, a start begins the next. Any failure to do so was fatal.

**How it was fixed.** If there is no room for that file, the first write makes it, in the room of the reserve if need be. Until that succeeds, the replica waits for its disk.

**Which test shows it.** `a_replica_that_starts_on_a_full_disk_waits_for_room`, in the sequencer's crate, failed before the fix.

**What it cost.** Nothing.

**A second reading** followed a crash at each step, with the file half made, and found nothing. It was not run.
