# Bug 724: a client of old disks can miss the trades of the real branch

**This bug is open.** It was found while [721](721-a-resumed-log-keeps-what-was-never-committed.md) was being worked on.

**How it shows.** Old disks go on unnoticed. The real disks then come back, and their branch is kept, because the other has archived nothing or the real one has run again since. `resume-log` names the offset at which the real disks had stopped. A client of the old disks is sent back to there.
It never learns of the trades that the real disks had between the copies and that end. Every node's books are right.

**What causes it.** The order goes by the time at which the other branch ran, and not by where it left the log. If all that is left of it is a position, in a note or at a member, nothing says where that was. It looks just like the position of a leader that was elected after the real disks' last entry.

**What was tried.** The change that was tried for 721, and is not in this version, names the true offset if the archive has the other branch's epochs. It cannot without them.
A note could carry its leader's epochs, which has not been tried. That would leave the case in which only a member knows, as in [627](627-a-member-alone-knows-of-a-fork.md).

**What to do.** After such a fork, have applications list their contracts afresh.

**Which test shows it.** `a_reader_of_old_disks_is_sent_back_to_where_they_were_copied`, in `sequencer/src/tests/forks.rs`, is expected to fail.
