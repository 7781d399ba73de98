# Bug 147: a candidate counted what witnesses had said before the election

A second reader of the fix for [121](121-a-snapshot-with-memory-votes-at-once.md) found it by reading.

**How it showed.** On the cores, every member showed its position to a follower that was cut off. One then read a commit, the leader died, and the other follower was put back to a snapshot with its memory. The two elected a leader without that commit.

**What caused it.** A replica kept the members' positions until its next commit, however long ago they had been shown.

**How it was fixed.** It counts only what members and the store say once it has begun to wait for them, and begins again if it loses touch with the voter.
Members cannot vouch to a candidate that has yet to apply a change to the registry, since it may not know them all.

**Which test shows it.** `a_position_that_was_shown_before_the_election_vouches_for_nothing`, in the sequencer's crate, failed before the fix.

**What it cost.** Such an election waits for the members to dial once more.
