# 9405: an old machine ended a healthy replica

It cost a replica until that was started again, and lost nothing.

**Who found it.** The seed 79041000282 at `35426572`.

**How it shows.** During the log's first start, sequencer 1 loses power and comes back, and sequencer 2 is then moved while its old machine runs on. The log elects a leader.
A partition then leaves sequencer 1 with that old machine alone, and it ends with `SEQUENCER_REPLACED`, although it was never moved.

**The cause, by reading only.** The old machine still hears the earlier run of sequencer 1, and answers `Unheard`. `Consensus::receive` passes over that word if its sender has a successor, which it tells by `(1..latest).contains(&message.vector.own)`.
A machine that was left before it ever joined has the incarnation zero, as has a new one that is joining, so its word counts.

**The fix.** Only a peer that has joined, and that neither of the two knows to have a successor, can end a replica. Each message says whether its sender has joined.

**An attempt that failed.** We first passed over only the word of incarnation zero. The new test still failed: an old machine can finish its first round with nobody to hear of it, and so take the same incarnation as its successor.

**What it costs.** One byte a message. The old process of a moved replica now ends only once a peer has joined. It counts for nothing meanwhile, as before.

**Which tests show it.** `an_old_process_that_never_joined_ends_no_other_replica` leaves the old machine at each millisecond of its start, and failed without the fix. `the_old_machine_of_a_moved_replica_ends_no_other_replica` replays the seed, and is no longer expected to fail.
A unit test of consensus had demanded that a peer of incarnation zero does end a replica, which is this bug. That case is reversed, and nobody else has read the change yet.
