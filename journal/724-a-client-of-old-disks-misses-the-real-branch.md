# Bug 724: a client of old disks can miss the trades of the real branch

**This bug is open.** It was found while [721](721-a-resumed-log-keeps-what-was-never-committed.md) was being fixed.

**How it shows.** Old disks go on unnoticed, but archive no segment. The real disks then come back, and `resume-log` keeps their branch and names its end. A client of the old disks is sent back to there.
It never learns of the trades that the real disks had between the copies and that end. Every node's books are right.

**What causes it.** All that is left of the other branch is a position, in a note or at a member, and that does not say where its epoch began. It looks just like the position of a leader that was elected after the real disks' last entry.

**What was tried.** The fix of 721 names the true offset if the archive has the other branch's epochs. It cannot without them.
A note could carry its leader's epochs, which has not been tried. That would leave the case in which only a member knows, as in [627](627-a-member-alone-knows-of-a-fork.md).

**What to do.** After such a fork, have applications list their contracts afresh.

**Which test shows it.** `so_it_is_if_they_have_archived_nothing`, in `sequencer/src/tests/forks.rs`, is expected to fail.
