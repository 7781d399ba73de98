# Bug 375: the log halted again just after `resume-log`

**How it showed.** The sequencers halted on old disks, and two real ones were put back. `resume-log` stamped its resumption, every replica raised `LOG_LOST` again, and the command named a new offset.
`checks/breaches/375-resume-log-halts-again.py` showed that in one run of three.

**What caused it.** By reading, it is the second fault of [bug 341](341-a-resumed-log-does-not-reach-old-disks.md), which gives the same alarm. The chosen replica reported the resumption before that was on its disk.
The halt was lifted while an old disk still had the greatest log, and a real disk then took that for a new loss.

**How it was fixed.** By the fix of bug 341.

**Which test shows it.** `a_real_disk_that_is_slow_to_take_the_order_is_not_overtaken_by_old_ones`, in the sequencer's crate. With that fix the script held in six runs of six.

**What it cost.** Nothing more.
