# Bug 173: a late message of a retired replica sets the time back

**This bug is open.**

**How it shows.** In about one in 400 simulated runs with an outage that does not end, the log's time was just over a second behind every clock after four of five replicas had restarted. The fifth had been retired, and was down.

**What causes it.** After every replica has been down, the log starts from the earliest of the replicas' clocks. A retired replica's counts too, and if all that is heard of it is a late message, nothing corrects that reading.
It is the case that the fix of [bug 170](170-a-late-message-set-the-time-back.md) leaves.

**Why it is not fixed.** It was found after the nodes' code had been frozen for its last check, and no fix was tried. Leaving out a retired replica's clock should do.

**Which test shows it.** `a_late_message_of_a_retired_replica_does_not_start_the_log_in_the_past`, in `sequencer/src/tests/lost_disks.rs`, is expected to fail. It finds the time 3 s behind.
