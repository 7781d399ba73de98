# 9501: the last few trades of a burst are late

**How it showed.** A reader at a third of its capacity gets 1.7 s of work within half a second, in requests that cannot wait. The last should be read within 4.5 s.
[A reading](../reviews/review-the-changed-tests-of-format-7.md) found that 8 workloads in 20 missed that. By the time of the fix 14 did, by up to 1.2 s.

**The cause.** A high level counts as up to 4 s old from its start, so that its calls are refused and not held. That head start went by the highest level that a trade had ever met.
So a retry that met the last of the level, two seconds later, counted the overload as five or six seconds old. The time to retry grows with the cube of that, and the call came back to an idle reader up to 4 s later.

**The fix.** The head start goes by the present level. The real age, and the spread of the backlog, are as before. A lasting overload keeps a high level, so it hardly changes.

| the age under a high level | the last of 20 workloads is read after | refusals a trade at twice capacity, of 1.5 allowed |
| --- | --- | --- |
| the real one, plus the head start of the highest level met (before) | 3.5 to 5.7 s | 1.42 |
| the greater of the two | 3.2 to 4.0 s | 1.46 |
| the greater, for retries alone | 2.8 to 3.9 s | 1.45 |
| their sum, up to 4 s | 3.5 to 4.0 s | 1.43 |
| half of the real one, plus the head start | 3.4 to 4.2 s | 1.44 |
| **the real one, plus the head start of the present level** | **3.0 to 3.7 s** | 1.44 |

**What failed earlier.** A trial that excused the burst, so that only a pace held it, failed the tests of a lasting overload. The two cannot be told apart at the start, but they can at the end.

**What it cost.** 1.4% more refusals under a lasting overload, with the same goodput.

**Which test shows it.** `a_burst_is_read_within_five_seconds_whatever_the_workload`, in `sequencer/src/tests/overload.rs`, which failed before. The bug has no script, and was not run on real processes.
