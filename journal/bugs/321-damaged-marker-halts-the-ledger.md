# Bug 321: a damaged marker halted the ledger

**How it showed.** One wrong bit in `pruned/T` stopped all uploads and pruning, and the ledger refused every trade once its backlog was full.

**What caused it.** Every job that read a damaged small object failed, and nothing replaced it. The same was true of `gaps/`, `ends/` and `registries/`. Damage to the last two also ended the archive's use as a witness against old disks.

**How it was fixed.** A damaged marker counts as missing, since the next segment's directory says all that it did. A damaged note of a gap exposes every member up to its time, until backups cover that.
A damaged checkpoint no longer hides the segments and the notes of the head. It is written again with a later segment, for which the registry is read back every ten seconds of log. Meanwhile `resume-log` waits and names the object, rather than pass over the archive.

**Which tests show it.** In `sequencer/src/tests/damage.rs`: `a_damaged_marker_or_note_of_a_gap_stops_neither_uploads_nor_pruning`, `the_archive_bears_witness_against_old_disks_though_its_checkpoint_is_damaged` and
`a_damaged_checkpoint_is_mended_before_it_is_needed`. The script 321 holds.

**What it cost.** One more read of the registry every ten seconds.

**The file of excerpts.** A sequencer that had lost some of its spare envelopes never got them back, and could pass the hole on in a snapshot. Half a minute after each start or snapshot it now looks for holes, and fills them from the archive (`replica/refill.rs`).
The test is `spare_envelopes_whose_file_was_damaged_are_read_back_from_the_archive`, in `sequencer/src/tests/archive.rs`. If no replica knows how far a stopped member's disk reaches, this also keeps what the archive has of its earlier envelopes.

**A fault of the fix.** A follower that could not read the newest checkpoint for a while deleted it, and put its own earlier one in its place. A checkpoint within the replica's log now stays until a later one is stored.
A replica whose log had yet to reach it still deleted it, which is [bug 160](160-a-follower-that-is-behind-deletes-a-checkpoint.md). The test is `a_follower_that_cannot_read_the_checkpoint_for_a_while_does_not_put_an_earlier_one_in_its_place`, in `sequencer/src/tests/damage.rs`.

**With the fix taken out.** The first three tests fail when a damaged object fails its job, and that of the spare envelopes fails when no holes are looked for.
