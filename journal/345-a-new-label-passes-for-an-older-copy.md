# Bug 345: a store that had just been labelled again passed for an older copy

**How it showed.** In the simulator's seed 9000000025, the store was labelled afresh while the sequencers were archiving to it. It was refused as an older copy from then on, and was never pruned.

**What caused it.** Under a new label, a writer's mark begins where its own segments did when that job was made. An upload under the last label could still be confirmed after that.
The replica then let go of the segment, and its disk claimed more than any mark under the new label.

**How it was fixed.** A process remembers how far it has set out to write under each label. Up to what it reached under an earlier one, it raises its mark rather than refuse the store.

**Which test shows it.** `a_write_that_ended_just_as_the_store_was_labelled_again_does_not_make_it_an_older_copy`, in `shell/src/objects/label.rs`. The seed passes.

**What it cost.** Nothing that was measured. If the replica also dies before its next look at the store, which is within a second, the store must be labelled once more.
