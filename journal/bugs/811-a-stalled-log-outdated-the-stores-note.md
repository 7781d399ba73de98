# Bug 811: a log that had stalled made the store's note too old to vouch

**How it showed.** Seed 286 of the simulator failed once [800](800-old-disks-vouched-for-themselves.md) was fixed. One sequencer was down, and a slow disk held the commits up for over 3 s. The power then failed everywhere.
The log waited for governance, although the object store had been there all along. The cause was read from the seed's story, and then built by hand on the cores.

**What caused it.** A note had only the committed position, which stands still during a stall. So the last note seemed to be over 3 s older than the log's end. Before 800 was fixed, a segment that the replicas uploaded could hide that.

**How it was fixed.** A note also has the log's time at which it was written, and the store also vouches if the log ends within 1.2 s of that, before another note was overdue.
The full 3 s were tried, and would have let it vouch in `a_note_from_before_a_stall_does_not_vouch_for_the_log_after_it`. The time counts no further than the log has its leader's epoch, since a leader may have been deposed without knowing it.

**Which test shows it.** `a_store_that_was_there_all_along_vouches_for_a_log_that_had_stalled`, in `sequencer/src/tests/old_disks.rs`, failed before the fix.

**What it cost.** A note has one more field, in format version 4.

**A second reader** accepted the change to `a_forged_note_of_the_head_halts_nobody_and_the_store_never_sees_the_key_for_positions`, by reading. The forgery now has the new field, and is as far ahead as before, and no assertion has changed.
In its old form it would no longer have been a note at all, so the test would have passed even if notes were not authenticated.
