# Bug 381: the survivors of a disaster were slow to raise the alarm

**How it showed.** Seed 10000004661 of the simulator emptied three disks of five just after several elections, and 3 s later some replica had not raised `LOG_LOST`. A test of the cores that does the same took 3.7 s. Nothing was ordered meanwhile.

**What caused it.** A running replica looked into a peer's halt only once it had given up on its leader, and elections that come in a row stretch that timeout.

**How it was fixed.** A question says whether its sender's halt is confirmed, and then every replica looks into it at once.

**Which test shows it.** `survivors_raise_the_alarm_at_once_however_long_they_would_wait_for_their_leader`, in the sequencer's crate. It failed before the fix.

**What it cost.** A byte in each question.
