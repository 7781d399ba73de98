# Bug 138: a pruning of a full archive that was cut short looked like a gap

**How it showed.** The simulator excused a note of a gap in any run whose object store had been full, and a reader of that excuse asked why. On the cores, the next leader raised `ARCHIVE_GAP` and named a member whose backup covered every deleted envelope.
Nothing was lost, but the operator was told that something was.

**What caused it.** A store that is full refuses the marker `pruned/T`, so pruning deleted the segments first. If the leader died before the marker followed, the next found segments missing.
Members' promises are not replicated, so it took every member that had not yet repeated its own to be exposed.

**How it was fixed.** Pruning gives up a piece of `archive/reserve` for the marker, stores the marker, and only then deletes (`archive/pruning.rs`). It fills the reserve again afterwards.

**What no order can mend.** A store may refuse the marker even with the whole reserve gone, because its quota has been lowered or another writer takes the room. Then nothing can be written until segments have gone, and not to delete them would halt the ledger.
A leader that takes over just then has nothing by which to tell pruning from a loss. It says that no backup *is known* to cover those envelopes, which is true, until the member has reported one. That is open as [bug 850](850-deleting-before-the-marker-looks-like-a-gap.md).

**Which tests show it.** `a_pruning_of_a_full_archive_that_was_cut_short_is_not_taken_for_a_gap`, in `sequencer/src/tests/pruning.rs`. It used to stand in for the leader's death by taking the marker out again, which no order of requests could pass.
It now stops the real job after each change to the store in turn, and fails after the first without the fix. `an_archive_that_is_far_over_its_room_is_pruned_all_the_same` covers the store that refuses the marker even so.

**What it cost.** A full store has a piece of its reserve written again in each round of pruning.

**A second reader** accepted the changed test, which now stops the real job at each step and demands no gap after any. That reader found the simulator's excuse wider than its reason, and it has been [narrowed since](682-sound-runs-with-a-full-store.md).
