# Bug 928: a missing anchor that no catalog recorded was not reported after a start

It was left over from [925](925-a-missing-anchor-is-not-reported-after-a-start.md).

**How it showed.** The anchor moved on after the replica's last backup. Something other than the node deleted the new anchor's catalog, and the node started again.
It took the earlier backup for its anchor and reported nothing, although the log had been pruned beyond that.

**What caused it.** Only the next catalog records that the anchor has moved.

**What was considered.** The node could store a record before it promises a new anchor. A full store would refuse that, and only the promise gives it room again. The sequencer could repeat the last promise, but promises are not replicated, so a new leader knows none.

**How it was fixed.** What matters is what has been pruned, and the archive itself records that. The leader's status now tells each member its last envelope that is gone. The keeper raises `BACKUP_FAILING` unless a catalog of any of the member's replicas lies between that and the archive's end.

- It is in the status, and not in the answer to a subscription, since only the leader reads the marker. A running node is then covered too.
- The marker alone would give false alarms, since it passes envelopes that are kept apart. The name of the first kept object would too, for an idle member. So the leader reads which envelope came before that object, once, and only if the member's promise does not already cover it. My first attempt read it after the round of pruning had absorbed it, and so never told anything. The test caught that.
- A member that a note of a gap names is told nothing. After a lost store it has nothing to put back, and `ARCHIVE_GAP` is the alarm for that.
- A new leader names too early an end of the archive until it has compared its own segments with it. I guessed that this lasts a moment, and had the alarm wait for a second turn. Two of 3,100 new seeds, 52500888019 and 52500100212, then raised false alarms, since an unreadable object held the comparison up.
  So a leader now says nothing of pruning until it has once caught up with the archive. One that never can is raising `ARCHIVE_FAILING`. The second turn stays, for a leader that has just been deposed.

**What it cost.** A status has up to eight more bytes. A replica whose own anchor does not cover what is pruned lists the catalogs with each backup. No stored format changed.

**Which tests show it.** The former expected failure and the test after it, in `backup/tests/promises/keeping.rs`, whose stand-in for the sequencer now prunes as far as it is promised. `a_member_is_told_its_last_envelope_that_is_pruned_and_none_that_is_kept_apart` has the sequencer's side.
The simulator fails any run in which the alarm is raised although the store has lost nothing.
