# Bug 1142: the simulator forbade what the fix of 628 requires

**How it showed.** Seed 31000000059 failed, because a sequencer ended with `LOG_ABANDONED`.

**What caused it.** A leader synced an entry, and all lost power. An old copy of its disk lacked that entry, so the cold start went on without it. A later fault put back a copy that had it.
That is the disk which [628](628-an-unmarked-commit-is-overwritten.md#the-last-24-entries) turns away on purpose, as the manual says and a test demands. The simulator allowed that only in its disasters.

**How it was fixed.** It now also allows that one end, once, if a fault had taken the entry from every file of that disk at a start of all replicas, and the log lacks it.
The operator then empties the disk, and every guarantee must still hold. The seeds and the faults are unchanged. This is one more exemption, and the alternative was to refill such a disk, which brings 628 back.
A second reading agreed that the old check was wrong, and rejected a first version, which asked only for a new run and so could have hidden [1192](1192-an-old-copy-of-a-deposed-leader.md). The rule above is the one that it proposed.

**The rule as it was written has since had a reading of its own,** which found it sound. It needs the error of 628, an entry that was uncommitted when a fault took it from this very disk, a start at which no replica had been ready,
that entry back on the disk, and a log without it. So it cannot excuse a lost commit, whose check is elsewhere, nor an end after an ordinary election. It is a little wider than the product in one way, since it does not ask that the entry holds a submission.
It is narrower in two, which can only fail a sound run: a cold start of most replicas but not all, and an entry that its replica had once been ready without.

**That reading missed a third.** In seed 301, a fault put the same copy back a second time. The replica ended again, as its own tests demand of every start, and the rule allowed it only once.
It now allows an end whenever that entry is on the disk. The operator empties the disk each time, so a replica that went on ending would still fail the run.

**One of those two narrow points did fail a sound run.** In seed 159001463128, three of four replicas restarted, and began a new run without a wiped leader's last three entries. A copy of its disk later brought them back, and the replica ended.
The product begins a run whenever most replicas have started, so the rule now counts that as a cold start too. Its other conditions are unchanged.

**The exemption is deleted,** since [no such disk is turned away any more](../a-cold-start-is-one-election.md).
