# Bug 850: a pruning that must delete before its marker looks like a gap

**This bug is open.** It is what the fix of [138](138-a-pruning-cut-short-looks-like-a-gap.md) left.

**How it showed.** On the cores, a store had room for half of what it held, and the leader died as it pruned. The next raised `ARCHIVE_GAP`, and named a member that was away, although that member's backup covered every deleted envelope.
Nothing is lost, and the alarm ends when the member has reported a backup to the new leader.

**What causes it.** A store whose quota has been lowered refuses the marker, or the copies that are kept apart, even with the whole reserve gone. Pruning then deletes segments first. Members' promises are not replicated, so the next leader does not know that they were covered.

**Why it is not fixed.** No fix was built. These were weighed.

| remedy | why not |
| --- | --- |
| Leave a sign in the store | It takes only deletions, and whatever deletions leave, a loss can leave too. To take a missing reserve for the sign would silence the alarm after some real losses |
| Never delete before the marker | The ledger would halt until the store is given room, to spare a false alarm |
| Go by how far the last leader said that backups reach | Followers keep that in memory only, and it never goes back when a member withdraws a promise. It too could silence a true alarm |
| Put what is about to be deleted into the log first | That would close it. It needs a new kind of entry, which must pass while the archive's backlog has stopped the log, and must outlast `resume-log` |

**Which test shows it.** `a_pruning_of_an_archive_far_over_its_room_that_was_cut_short_is_not_taken_for_a_gap`, in `sequencer/src/tests/pruning.rs`, is expected to fail.
The simulator excuses a note of a gap only where it ends at a segment that [had to go first](682-sound-runs-with-a-full-store.md).

**A second reader** compared the test of 138 before and after it was moved into a helper. Its room and its assertions are the same.
