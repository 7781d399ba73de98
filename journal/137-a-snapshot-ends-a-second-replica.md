# Bug 137: a machine that is put back can end a second replica of five (open)

**How it showed.** In seed 1139 of the storm in `sequencer/src/tests/snapshots.rs`. One machine of five was put back to a snapshot of its memory, and another replica, whose machine was sound, ended with `LOG_FORKED`.

**What causes it.** A leader that is put back makes new entries under old ids. A follower that holds one of two such entries and is sent the other ends, as [121](121-a-snapshot-with-memory-votes-at-once.md) describes, even if its own was never committed.

**What is left to try.** No fix has been tried. Such a follower could drop what it has not committed and go through the restart rule. Meanwhile, start it on an empty directory, one replica at a time.

**Which test shows it.** `no_replica_ends_but_the_one_that_was_put_back`, in the same file, which is expected to fail. It replays that seed, so a change to the replicas' messages may call for another.
