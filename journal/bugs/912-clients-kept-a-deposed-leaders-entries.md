# Bug 912: clients of old disks kept a deposed leader's last entries

**How it showed.** In the same runs as [910](910-a-member-halted-the-log-after-every-order.md). The copies had been made during a failover, and went on unnoticed with the deposed leader's last entries. The real disks, which never had those, then came back and were kept.
Clients of the old disks were sent back to just after those entries, and so kept commits that the log does not have there. It is [721](721-a-resumed-log-keeps-what-was-never-committed.md) with the branches the other way round.

**What caused it.** A position said after which entry its run began, and that entry was taken to be on both branches.

**How it was fixed.** It now names the last entry that a majority of the disks had at that start.

**Which test shows it.** `a_reader_of_old_disks_is_sent_back_before_a_deposed_leaders_entries`, in `sequencer/src/tests/forks.rs`, failed without the fix.

**What it cost.** Such an order may name an offset that is earlier by 24 entries at most.

**What was left.** A client whose last offset is among those very entries was told nothing. That was [913](913-a-deposed-leaders-offsets-are-never-in-doubt.md).
