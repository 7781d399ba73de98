# Bug 143: spare envelopes were never read back if their room was full at one moment

**How it showed.** A change to the timing of elections made `spare_envelopes_whose_file_was_damaged_are_read_back_from_the_archive` fail. One replica never got back the envelopes that its damaged file had held, and a stopped member that
read from it was told `LOG_PRUNED` once the object store had been lost.

**What caused it.** A replica looks for holes once, half a minute after its start. If `spare_bytes` were used up just then, it took that for the end of the search. A follower hears only once a second what members' disks hold, so its room can be full for a moment.

**How it was fixed.** It waits until it has room.

**Which test shows it.** That test, which is unchanged.

**What it cost.** Nothing.

**A second reading**, of the code alone, found nothing. A replica whose room stays full never looks, and would have nowhere to put what it found.

Later the fix was taken out again. That test then failed with `LOG_PRUNED`, as described above.
