# Bug 319: one empty segment ended pruning

**How it showed.** After one archived segment had been cut to nothing, the archive grew for good, although backups covered all of it.

**What caused it.** A read of a range that an object lacks fails just as a store that is away does, and only "not found" or a bad checksum counted as a loss. A bad sector looked the same.

**How it was fixed.** All reads of the archive go through `archive/records.rs`. An object that fails three reads in a row, while the store's label can be read after each, is damaged. It is named in the log, and counts as missing.
Nothing is deleted for that reason: a segment that a member still needs stays behind its note of a gap, and is served if it can be read again. A replica that still has a segment uploads it again if it finds the archive's copy cut short.

**Which tests show it.** `pruning_goes_on_past_a_segment_that_is_cut_short` and `a_marker_with_a_bad_sector_is_not_taken_for_a_store_that_is_away`, in `sequencer/src/tests/damage.rs`. The script 319 holds.

**What it cost.** A store that fails one object three times in a row, and then recovers, can raise `ARCHIVE_GAP` until the members' next backups.

**A case that was missed.** A segment that could not be read for a while was deleted if any backup covered it, even one beyond the archive's end, which a disaster gives up (bug 110).
A note of a gap is now made, and stays, until the member's anchor covers it. The alarm still ends with the member's next backup. The test is `a_segment_that_cannot_be_read_for_a_while_stays_until_an_anchor_covers_it`, in `sequencer/src/tests/pruning.rs`.

**With the fix taken out.** All three tests fail when an error in reading is taken for a store that is away.

**This fix went too far,** which was [bug 950](950-a-busy-store-counted-as-damaged.md). A short object is now told by its size, and a failed read is never damage. The two tests of unreadable objects were replaced then.
