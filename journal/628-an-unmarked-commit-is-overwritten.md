# Bug 628: a real disk is overwritten in silence if it has not marked the commits that are lost

**This bug is open.**

**How it shows.** Old disks have gone on unnoticed, and a real one is put back. It has commits beyond the fork, but no mark of them, since a mark lags by a tenth of a second, or about a second after a loss of power.
The leader refills it. Those commits were lost to the ledger already, but this was the last copy of them, and nobody is told.

The same happens to a disk whose marks are gone: if it is damaged as well, or if its replica is stopped between rejoining and the leader's first call, when [it has deleted them](625-a-second-start-overwrote-the-last-witness.md).

**What causes it.** Only a mark says that an entry was committed. See [622](622-a-real-disk-was-overwritten-in-silence.md).

**Why the unmarked commits cannot be told.** Take a leader's disk just as it has synced an entry. In one run a follower has it too, it is committed, and then every other witness is rolled back. In another the entry reached nobody, and the others elected a new leader after a loss of power.
When the disk is put back, it and all the others are the same in both. In the second, one old disk must be refilled without an operator. To turn both away would trade that promise, in a fault that is tolerated, for evidence in one that is not.
To tell them apart, every commit would have to wait for a second sync, of its mark.

**What to do.** Copy a disk that turns up before a sequencer is started on it.

**Which test shows it.** `a_real_disk_is_turned_away_for_a_commit_that_it_has_yet_to_mark`, in `sequencer/src/tests/put_back.rs`, is expected to fail.
