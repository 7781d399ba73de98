# Bug 109: `resume-log` called commits lost that it kept

**How it showed.** The sequencers halted on old copies, and got all their real disks back, one at a time. Members were told to undo everything after the end of the copies, though the real log went on
(`checks/breaches/109-resume-log-calls-kept-commits-lost.py`).

**What caused it.** The record of a loss kept the offset at which the log had been found short, and that was named whichever disks were there by then.

**How it was fixed.** The record keeps the position that proved the loss. That is held against the log which is chosen, and names a fork only if that log still lacks it.

**Which test shows it.** `real_disks_that_are_put_back_are_preferred_to_old_ones_that_have_held_an_election`, in the sequencer's crate, which also checks the offset. It failed before the fix, and the script now holds.

**What it cost.** The record of a loss has another format, on disk and between replicas.
