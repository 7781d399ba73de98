# 9405: an old machine ended a healthy replica

**This is open.** It costs a replica until that is started again, and lost nothing.

**Who found it.** The seed 79041000282 at `35426572`.

**How it shows.** During the log's first start, sequencer 1 loses power and comes back, and sequencer 2 is then moved while its old machine runs on. The log elects a leader.
A partition then leaves sequencer 1 with that old machine alone, and it ends with `SEQUENCER_REPLACED`, although it was never moved.

**The cause, by reading only.** The old machine still hears the earlier run of sequencer 1, and answers `Unheard`. `Consensus::receive` passes over that word if its sender has a successor, which it tells by `(1..latest).contains(&message.vector.own)`.
A machine that was left before it ever joined has the incarnation zero, as has a new one that is joining, so its word counts.

**Which test shows it.** `the_old_machine_of_a_moved_replica_ends_no_other_replica` replays the seed, and is expected to fail.
