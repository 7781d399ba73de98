# Bug 145: a deposed leader that woke went on with a follower that had been put back

**How it showed.** On the cores, a leader was paused, and the other two elected another and committed. That one was cut off, and its follower was put back to a snapshot of its memory from before the election.
The old leader woke, and the two committed on a log that lacked the commit.

**What caused it.** The fix for [121](121-a-snapshot-with-memory-votes-at-once.md) relied on the replica that has been out of touch, but only if that was a follower or a voter. A leader steps down after some of Raft's ticks without a majority, and those do not pass while it is paused.

**How it was fixed.** A leader or a candidate that has not heard a majority for 0.6 s, by its monotonic clock, steps down before it acts on anything. The election that follows then needs a witness or the third replica.

**Which test shows it.** `a_deposed_leader_that_wakes_commits_nothing_with_a_follower_that_runs_on_from_a_snapshot`, in the sequencer's crate, failed before the fix.

**What it cost.** If all replicas are paused together for more than 0.6 s, there is now an election when they wake.
