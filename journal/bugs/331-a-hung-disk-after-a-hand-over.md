# Bug 331: a disk that hung just after a hand-over

**How it showed.** It was found by reading. A leader whose disk hung just after it had been handed the lead kept the lead for the 300 s of its probation.

**What caused it.** Probation excused every kind of slowness, on the ground that the load might be to blame.

**How it was fixed.** Probation no longer excuses a sync that has taken 3 s, and more than twice what the other replicas take.

**Which test shows it.** `a_leader_whose_disk_hangs_just_after_a_hand_over_gives_way`, which failed before the fix.

**What it cost.** Nothing that we know of.
