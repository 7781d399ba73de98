# Bug 146: a slow election after the loss of the leader needed a witness

**How it showed.** On the cores, the object store and one participant's node were away, and the replicas were slow. The leader then lost power, and the other two never elected another.

**What caused it.** In the fix for [121](121-a-snapshot-with-memory-votes-at-once.md), a voter was out of touch 0.6 s after it had last had every commit. Any election that took longer than that made both voters so.

**How it was fixed.** What matters is whether the other voter can have been put back. It cannot if it has been heard ever since, on one connection and with no gap of 0.6 s. A machine is silent for longer while it is put back,
and it cannot go on with a connection on which it has sent more since the snapshot.

**Which test shows it.** `the_loss_of_the_leader_needs_no_witness_however_slow_the_election_is`, in the sequencer's crate, failed before the fix.

**What it cost.** Nothing.
