# Bug 913: the offsets of a deposed leader's last entries are never in doubt

**This bug is open.** It is what is left of [721](721-a-resumed-log-keeps-what-was-never-committed.md) and [912](912-clients-kept-a-deposed-leaders-entries.md).

**How it shows.** Copies that were made during a failover go on unnoticed, and so commit up to 24 entries that the real disks never had. If that branch is given up, those offsets are neither abandoned nor in doubt.
A client whose last offset is one of them gets no `OFFSET_ABANDONED`, and by reading, a receipt of a commit among them passes. A client that has read on is sent back rightly.
By reading, the same holds if that branch is kept, for any offsets that the lost successor had used within that stretch.

**What causes it.** An order has one range, which begins where the lost branch's own run does. These offsets lie before that, and there may be many kept commits between the two.

**What was considered.** The order could doubt all that the kept branch has since those entries. But most copies of a running ledger end in an entry that no majority had, so keys would then prove no receipt from nearly any fork's kept branch.
A second, short range needs the position and the order to carry both of its ends. That has not been tried.

**Which test shows it.** `so_is_one_that_has_stopped_among_those_entries`, in `sequencer/src/tests/forks.rs`, is expected to fail.
