# Bug 724: a client of old disks could miss the trades of the real branch

It was found while [721](721-a-resumed-log-keeps-what-was-never-committed.md) was being fixed.

**How it showed.** Old disks went on unnoticed, but archived no segment. The real disks then came back, and `resume-log` kept their branch and named its end. A client of the old disks was sent back to there.
It never learned of the trades that the real disks had between the copies and that end. Every node's books were right.

**What caused it.** All that was left of the other branch was a position, in a note or at a member, and that did not say where its epoch began. It looked just like the position of a leader that was elected after the real disks' last entry.

**How it was fixed.** A history can go on from an old copy only when most replicas have started, or by an order. What is ordered from one such moment to the next is a *run*, and each position now says, under its MAC, which run it is of, and where in which run that began.
If the log has the position's own run, the other history only went further. If it has the one before, the branches part there, and the order names it.
If it has neither, the other branch was started more than once, and nothing shows the place. `earliest_offset` is then the end of the archive if that branch has left a note, and otherwise the first offset of the ledger.
A member that turns up after an order, with a position which shows an earlier fork than the order knew, halts the log once more, so that a second order can say so.

**What was left** is fixed as [810](810-a-branch-that-was-started-twice.md).

**Which tests show it.** `so_it_is_if_they_have_archived_nothing`, in `sequencer/src/tests/forks.rs`, was the expected failure. The tests after it try a note and a member as the only witness, with and without restarts, and that ordinary elections send nobody too far back.
On real processes, `checks/breaches/626-*.py` with `CONTROL=1` was broken before the fix, and holds with it.

**What it cost.** A position is about 33 bytes longer, in every entry, batch, note and store of format version 4. Where the fork's place is unknown, clients undo more than they need, perhaps all, and list their contracts afresh if their node has pruned that history.
That also happens without a fork, if the sequencers were all restarted twice after the last entry that survives.

**A second reader** ran some thousands of random forks on the cores, with old and empty disks, older stores, slow clocks and failovers, and held what each lost branch's clients are told against the log. That found [910](910-a-member-halted-the-log-after-every-order.md) to [913](913-a-deposed-leaders-offsets-are-never-in-doubt.md).
Every other wrong answer that was looked into involved a branch that had been started more than once, which is 810. The tests that were changed for this bug, 626, 627 and 721 ask no less of a client's answer than before. The old test of 626 asked what no range can do.
