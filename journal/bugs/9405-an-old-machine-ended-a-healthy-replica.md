# 9405: an old machine ended a healthy replica

**This is open.** It costs a replica until that is started again, and lost nothing.

**Who found it.** The seed 79041000282 at `35426572`.

**How it shows.** During the log's first start, sequencer 1 loses power and comes back, and sequencer 2 is then moved while its old machine runs on. The log elects a leader.
A partition then leaves sequencer 1 with that old machine alone, and it ends with `SEQUENCER_REPLACED`, although it was never moved.

**The cause, by reading only.** The old machine still hears the earlier run of sequencer 1, and answers `Unheard`. `Consensus::receive` passes over that word if its sender has a successor, which it tells by `(1..latest).contains(&message.vector.own)`.
A machine that was left before it ever joined has the incarnation zero, as has a new one that is joining, so its word counts.

**Two attempts that failed.** We first passed over the word of incarnation zero. The bug stayed: an old machine can finish its first round with nobody to hear of it, and so take the same incarnation as its successor.

We then let only a peer that has joined end a replica. That ended the bug, and brought a lasting halt of two replicas, in the simulator's seed 50000000011. It was taken out again.
By the seed's story, a replica is reinstated while the old machine of another runs, and takes that for the holder of the seat. It cannot join, since the others hear the new machine.
What mends this today is that its word ends the new machine's process, whose next start claims the seat everywhere. So a fix must let a replica that has joined claim its seat again at one that has not, without letting an old process do the same.

**Which test shows it.** `an_old_process_that_never_joined_ends_no_other_replica` leaves the old machine at each millisecond of its start, and is expected to fail. It does not depend on the simulator's dice.
