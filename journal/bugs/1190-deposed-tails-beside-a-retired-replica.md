# Bug 1190: two uncommitted tails beside a retired replica halt the log

**This bug is open.** It was seen once, in seed 71 of `nothing_is_lost_while_replicas_that_still_run_are_retired_and_reinstated`, in a sweep of 302. The seed depends on the build's timing, and no deterministic test exists yet.

**How it showed.** Of five replicas, one was retired, and the others restarted again and again. Two had a deposed leader's last entry, and two had a later term whose log ended 5 ms earlier.
A round that all four answered found no majority that would follow the later term without giving up a later time. It raised `LOG_LOST`, although only one disk had been damaged at a time.

**What causes it.** `Survey::loss_among_old_disks` counts a retired replica as unwilling, and cannot tell such tails from real disks that were put back. `govern resume-log` should end the halt.
