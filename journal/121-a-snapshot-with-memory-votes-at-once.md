# Bug 121: a machine that ran on from a snapshot voted at once

This is narrowed, and still open.

**How it showed.** In a test of the cores, one follower was cut off, and the other was put back to a snapshot with its memory while the leader was away. The two elected a leader that lacked a commit.

**What caused it.** The restart rule runs when a process starts, and this one had not.

**How it was narrowed.**

- A running replica that hears a mark beyond its own log goes through the restart rule. It claims no seat in doing so, since it may be [a process that was replaced](102-replaced-sequencer-makes-a-second-majority.md).
- A replica does not campaign while a member or the object store has shown a commit beyond the end of its log, until all replicas have answered it. Raft would not elect it anyway.
- An election in which a voter has seen no commit for 0.6 s looks at the store first. The voter that was cut off is always such a one, unless the commit is younger than that.
- A process ends with `SEQUENCER_REPLACED` only after it has been told so for a second, because a snapshot does not know of its peers' later runs.

**Why it cannot be closed.** Take two runs. In the first, the leader dies at the moment of the snapshot, and one follower is then paused while the other is cut off. In the second, the leader goes on to commit with
the first follower, which is then put back. If no member and no object store can be reached, both followers have the same memory, disks and messages in both runs. The first must go on, as two whole replicas of three are up. So the
second does too. Only halting after every such outage until the third replica is back would prevent it, or a counter outside the snapshot that each acknowledgement waits for.

Two cases could be narrowed further, and were not. The store's note is up to a second old. And a snapshot of the leader itself goes on in its term with the follower that was cut off, so there is no election to hold back. Neither was run.

**Which tests show it.** `a_machine_that_runs_on_from_a_snapshot_helps_to_elect_nobody_who_lacks_a_commit` and `a_machine_that_runs_on_from_a_snapshot_is_repaired_and_ends_no_peer_that_has_restarted_since`, in the sequencer's
crate, failed before. `a_machine_that_runs_on_from_a_snapshot_loses_nothing_though_no_witness_can_be_reached` shows what is left, and is expected to fail.

**What it cost.** An election after 0.6 s without a commit waits for the object store, for a second at most. Each message between replicas is a byte longer.
