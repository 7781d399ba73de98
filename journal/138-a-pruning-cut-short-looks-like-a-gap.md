# Bug 138: a pruning of a full archive that is cut short looks like a gap (open)

**How it showed.** The simulator excuses a note of a gap in any run whose object store has been full (`simulator/src/nodes/sequencer.rs`), and a reader of that excuse asked why. On the cores, the next leader raised `ARCHIVE_GAP` and named a member whose backup covered every deleted envelope.
Nothing is lost, but the operator is told that something is.

**What causes it.** A store that is full refuses the marker `pruned/T`, so pruning deletes the segments first (`archive/pruning.rs`). If the leader dies before the marker follows, the next finds segments missing.
Members' promises are not replicated, so it takes every member that has not yet repeated its own to be exposed. By reading, the alarm ends when that member reports its backup again.

**What is left to try.** No fix has been tried. Pruning could take the marker's room from `archive/reserve`, and so store it first. The simulator's excuse should go with the fix, since it would hide a real gap in those runs too.

**Which test shows it.** `a_pruning_of_a_full_archive_that_was_cut_short_is_not_taken_for_a_gap`, in `sequencer/src/tests/pruning.rs`, which is expected to fail. It stands in for the leader's death by taking the marker out again, and first shows that there is no alarm with the marker.
