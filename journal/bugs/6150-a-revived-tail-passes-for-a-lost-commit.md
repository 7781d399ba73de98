# Bug 6150: a revived tail passes for a lost commit

**It is open.** A sequencer ends with `LOG_ABANDONED` within the fault model, although nothing is lost. [A model's reading](../reviews/review-the-proofs-of-the-limits.md#the-cold-start-and-what-is-decided) found it, and a test in simulated time then staged it.

**The sequence.** Of four replicas, only A and B ever have a bad disk. A stamps T alone, and its successor B stamps R alone. A cold start without R revives T, and A stamps S alone.
A second one, with R and without S, goes on from R. Nobody was told of T. A's real disk is then put back, and is turned away.

**The cause.** `known_from_log` counts all before a log's last epoch as committed, since a leader stamps only once that is. T was committed, by an election's entry, but never decided, and a cold start may undo such a commit.

**Why it is not fixed.** The fix is that each stamp says how far its leader knew the log to be decided. That changes what every disk and the archive store, and `models::ballots` shares the shortcut and searches too few terms to check it.
To go by the marks alone would be small, but would refill a real disk that is the last witness of a loss. The reading also gives a sequence of four cold starts, in which T is marked before it is outvoted. That one has not been staged.

**The way on.** Start that replica on an empty disk. The others go on meanwhile.

**Which test shows it.** `a_disk_whose_revived_tail_nobody_was_told_of_is_not_turned_away`, which is expected to fail.
