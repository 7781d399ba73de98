# Bug 242: a follower that was put back by a moment stayed behind

A second reader's sweep of the storm with snapshots found it.

**How it showed.** A follower ran on from a snapshot that was taken less than 0.1 s before it stopped. It stayed unready until the next election, so the ledger had one replica fewer.

**What caused it.** It had acknowledged entries, but had yet to tell its peers of that mark, so nobody showed it that it was behind. It dropped the heartbeats that named those entries, and the leader took its refusals for stale ones.

**How it was fixed.** Such a heartbeat proves that the follower has forgotten something, so it goes through the restart rule.

**Which test shows it.** `a_follower_that_is_put_back_by_a_moment_is_repaired_under_the_same_leader`, in the sequencer's crate, failed before the fix.

**What it cost.** Nothing.

**A second reading** looked for a heartbeat that would send a sound follower through the rule, and found none. A leader names only what that run has acknowledged, and a follower acknowledges only what it has synced.
