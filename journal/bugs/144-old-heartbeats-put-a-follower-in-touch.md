# Bug 144: old heartbeats put a follower that had been paused in touch

**How it showed.** On the cores, a follower was paused while the other two committed. The leader died, and the other follower was put back to a snapshot with its memory. The two elected a leader with no witness, and the commit was lost.

**What caused it.** The fix for [121](121-a-snapshot-with-memory-votes-at-once.md) took a heartbeat to speak of the moment at which it was read. The follower that woke found one in its buffers, had all that it named, and so held itself to be up to date.

**How it was fixed.** After a silence of 0.6 s, heartbeats count for nothing until the leader has readmitted the follower under a fresh nonce.

**Which test shows it.** `a_follower_that_wakes_is_not_put_in_touch_by_heartbeats_that_have_waited_for_it`, in the sequencer's crate, failed before the fix.

**What it cost.** Nothing beyond the cost of 121.
