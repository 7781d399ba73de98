# Bug 345: a store that had just been labelled again passed for an older copy

**How it showed.** In the simulator's seed 9000000025, the store was labelled afresh while the sequencers were archiving to it. It was refused as an older copy from then on, and was never pruned.

**What caused it.** Under a new label, a writer's mark begins where its own segments did when that job was made. An upload under the last label could still be confirmed after that.
The replica then let go of the segment, and its disk claimed more than any mark under the new label.

**How it was fixed.** A process remembers how far it has set out to write under each label. Up to what it reached under an earlier one, it raises its mark rather than refuse the store.

**Which test shows it.** `a_write_that_ended_just_as_the_store_was_labelled_again_does_not_make_it_an_older_copy`, in `shell/src/objects/label.rs`. The seed passes.

**What it cost.** Nothing that was measured.

**A case that was left at first.** If the replica died before its next look at the store, it forgot what it had set out to write, and refused the store until another replica had marked further.
Now a segment leaves the disk only after a job has succeeded that knew it to have left memory, and the first mark under a new label is at least what any job has said. So the disk never claims more than the marks.
The test is `a_replica_that_dies_just_after_the_store_was_labelled_again_does_not_take_it_for_an_older_copy`, in `sequencer/src/tests/archive.rs`. A segment stays on the disk until the next upload or review has ended, which is usually within a second.

**With the fix taken out.** Each of the two tests fails with its part of the fix taken out.
