# Bug 1333: a simulated node stopped renewing its hold

**How it showed.** In seed 158000101581, a replica that had set an abandoned store aside never finished its restore. Each attempt took 5 s, while its twin took a backup every 0.1 s and deleted the older ones.

**What caused it.** It was the simulator's own shell. Beginning again cancels a process's timers, and two of the places that do so did not start the hold's timer afresh. A real node renews its hold in a task of its own.

**How it was fixed.** One function now begins again for all of them. The cause was found by reading. The seed had shifted before the fix, so it does not confirm that.
