# Bug 122: one member that was down held the whole archive

**How it showed.** It had only been read. In a test, one member stayed down while another traded, and nothing after its first unread envelope was pruned. The only remedy, `release-archive`, would have ended that member for good.

**What caused it.** Segments were deleted whole, and from the oldest on.

**How it was fixed.** Once a segment is twice as old as the age at which `PRUNING_HELD` is raised, and two minutes old at least, the leader copies what such a member needs to `kept/`, and prunes the segment.
That is what the member was sent, and what it sent to the mediator, which it reads back if it suspects a theft. The copy is authenticated, and confirmed before the segment goes. It says which envelope came before it, so a lost one is never passed over in silence.
Small copies are merged, and all go once the member's anchor covers them. The alarm goes on naming the member until it reports a backup.

**Which tests show it.** `a_member_that_stays_down_holds_only_its_own_envelopes_and_loses_none` and `a_reader_is_never_served_past_kept_envelopes_that_are_missing`, in `sequencer/src/tests/pruning.rs`.
The simulator's witness of pruning now also accepts an envelope that is kept apart.

**What it cost.** The archive has a new kind of object, and a segment's directory names who voted in it. Each round of pruning makes one more listing, and rewrites one small object for each member that is away.
By default the archive must still have room for half an hour of log.

**With the fix taken out.** The first test fails when nothing is kept apart, and the second when a missing copy is not noticed.
