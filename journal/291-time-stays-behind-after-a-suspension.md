# Bug 291: time stays behind after the sequencers' machines were suspended

**This bug is open.**

**How it shows.** A virtual machine that ran a whole ledger was suspended for 22 s. Its wall clock was right when it woke, but the ledger's time stayed 22 s behind, and the scenario *archive-keeps-up* failed for that.
When the same was done on purpose, a mandate that had ended 15 s before moved cash. That breaks promises N1 and U1.

**What causes it.** This was found from outside. A suspended machine's monotonic clock stands still, and the sequencers make up a difference from their wall clocks at one per cent, as in [bug 104](104-time-stayed-behind-after-an-outage.md).

**Which test shows it.** `checks/breaches/291-time-stays-behind-after-a-suspension.py` found the promise broken in two runs of two. It holds if the processes are only stopped.
