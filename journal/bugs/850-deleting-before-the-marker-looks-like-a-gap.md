# Bug 850: a pruning that must delete before its marker looks like a gap

**This bug is [fixed](#the-fix).** It is what the fix of [138](138-a-pruning-cut-short-looks-like-a-gap.md) left.

**How it showed.** On the cores, a store had room for half of what it held, and the leader died as it pruned. The next raised `ARCHIVE_GAP`, and named a member that was away, although that member's backup covered every deleted envelope.
Nothing is lost, and the alarm ends when the member has reported a backup to the new leader.

**What causes it.** A store whose quota has been lowered refuses the marker, or the copies that are kept apart, even with the whole reserve gone. Pruning then deletes segments first. Members' promises are not replicated, so the next leader does not know that they were covered.

**Why it was left at first.** These were weighed.

| remedy | why not |
| --- | --- |
| Leave a sign in the store | It takes only deletions, and whatever deletions leave, a loss can leave too. To take a missing reserve for the sign would silence the alarm after some real losses |
| Never delete before the marker | The ledger would halt until the store is given room, to spare a false alarm |
| Go by how far the last leader said that backups reach | Followers keep that in memory only, and it never goes back when a member withdraws a promise. It too could silence a true alarm |
| Put what is about to be deleted into the log first | That would close it. It needs a new kind of entry, which must pass while the archive's backlog has stopped the log, and must outlast `resume-log` |

**Which test shows it.** `a_pruning_of_an_archive_far_over_its_room_that_was_cut_short_is_not_taken_for_a_gap`, in `sequencer/src/tests/pruning.rs`, was expected to fail.
The simulator excuses a note of a gap only where it ends at a segment that [had to go first](682-sound-runs-with-a-full-store.md).

**A second reader** compared the test of 138 before and after it was moved into a helper. Its room and its assertions are the same.

## The fix

The first row above claimed too much. A loss *can* leave whatever deletions leave, but the losses that happen take a whole store, a folder or some segments, and not exactly one of two empty objects.
So `intent/` now holds two. Pruning deletes the second before it deletes segments ahead of their marker, deletes those in order so that only one hole is left, and puts the object back after the marker.
A leader that finds only the first object takes the hole just after the marker for pruned, and no other hole. The test above now passes unchanged.

The mark in the log was not built. It would be a new kind of entry, for a false alarm.

**What it cost.** Each pruning lists one more folder. Segments that are really lost while the sign stands, and that adjoin the pruned ones, raise no `ARCHIVE_GAP`. The member still raises its own alarm,
since it is told how far its envelopes are gone and checks that a backup covers them. A store that has been over its quota since before this release has no such objects yet.
