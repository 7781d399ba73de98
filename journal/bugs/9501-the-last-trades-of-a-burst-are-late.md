# 9501: the last few trades of a burst are late

**How it shows.** A reader at a third of its capacity gets 1.7 s of work within half a second, in requests that cannot wait. The last should be read within 4.5 s.
[A reading](../reviews/review-the-changed-tests-of-format-7.md) found that 8 workloads in 20 miss that, for 1 to 23 trades and by up to 1.1 s.

**The likely cause.** The burst begins a level, and a call's time to retry grows with the level's age. A call that is refused just before the level ends comes back seconds after it.
When a trial happened to excuse the burst, so that only a pace held it, all 20 workloads were read within 3.3 s. But a burst cannot be told from the start of a lasting overload, and the same trial failed the tests of those.

**It is open.** `a_burst_is_read_within_five_seconds_whatever_the_workload` is expected to fail.
