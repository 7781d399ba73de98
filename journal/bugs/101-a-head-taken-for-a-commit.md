# Bug 101: a head was taken for a commit

**How it showed.** With one sequencer disk of three lost, a trade was `COMMITTED` at one party and `ABORTED` at the other
(`checks/breaches/101-commit-lost-with-one-sequencer-disk.py`).

**What caused it.** Of three replicas, a follower can know of a commit before its leader does. So the leader answers a question about the head with
how far it has synced. That answer went through raft-rs, which commits the index in it. A follower with a slow disk thus held an entry to be committed
that only the leader had synced. The leader's disk was lost, the others elected a leader without the entry, and the follower served it once its sync ended.

**How it was fixed.** Raft is never shown the answer. `Consensus::receive` hands it straight to the replica, which waits until it has applied that index.
The index is still the leader's synced one, since a lower one would make a reader's true position look like a loss.

**Which tests show it.** `an_answer_about_the_head_commits_nothing` and the storm `what_a_member_has_read_survives_the_loss_of_one_disk`, in the
sequencer's crate. Both failed before the fix. The simulator now sees the fault too ([bug 501](501-the-simulator-judges-the-commit-index.md)).

**What it cost.** A follower no longer learns of a commit from such an answer, and may wait for the next message from its leader, which comes within 50 ms.
