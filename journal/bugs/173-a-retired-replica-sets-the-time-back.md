# Bug 173: a late message of a retired replica sets the time back

**How it showed.** In about one in 400 simulated runs with an outage that does not end, the log's time was just over a second behind every clock after four of five replicas had restarted. The fifth had been retired, and was down.

**What caused it.** After every replica has been down, the log starts from the earliest of the replicas' clocks. A retired replica's counted too, and if all that was heard of it was a late message, nothing corrected that reading.
It is the case that the fix of [bug 170](170-a-late-message-set-the-time-back.md) left.

**How it was fixed.** A retired replica's clock is left out, whether it was heard before or after the retirement. Every other replica must answer two rounds of questions before the log starts, so its reading is no older than those.

**Which test shows it.** `a_late_message_of_a_retired_replica_does_not_start_the_log_in_the_past`, in `sequencer/src/tests/lost_disks.rs`, found the time 3 s behind before the fix.

**What it cost.** A retired replica that still runs now counts as away when the others [make up lost time](291-time-stays-behind-after-a-suspension.md), so the members are asked.
