# 7402: a ring's batches never reached the log

This bug is open.

**Who found it.** The simulator's seed 180000000005, on the work that became `ced24ee0`, before that was rebased. Two other builds of the same hour passed the seed, since any change draws another run.

**How it showed.** After `resume-log`, three offers that form a ring were thawed, and were still open 30 s later. No money moved wrongly. The run had tiny bounds, a backlog of 8 KiB, and a fault of the object store.

**What is known.** The search closed the ring four times, and each time the agent had every release. A debugger showed that the first three batches were made, and that admission control took them. No node ever read one.
Notices between the same members went on passing, and another ring's batch had passed a second earlier. The archive was reporting missing segments. So the batch is lost in the outbox or passed over by the leader, and why is not known.

**Which test shows it.** None.
