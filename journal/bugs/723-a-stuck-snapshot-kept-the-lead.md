# Bug 723: a snapshot that was stuck in its connection kept the leader from stepping down

A second reading of [386](386-a-leader-stayed-for-snapshots-that-never-arrived.md) found it.

**How it showed.** That bug's test loses single messages, which TCP never does. On the cores, the probes were held up behind the snapshot instead. It then never counted as lost, and nothing was ordered again.
A real connection whose peer took nothing, but still pulsed, was not given up within 90 s.

**What caused it.** A snapshot was known to be lost only once a later probe had been echoed. And a connection had only to carry its pulse, which is one byte the other way.

**How it was fixed.** A connection between replicas is closed once what was sent on it has gone unacknowledged for 15 s (`TCP_USER_TIMEOUT`). The follower then forgets the leader's probes, as it did before, and a snapshot no longer counts as on its way to a follower that echoes none.

**Which tests show it.** `a_leader_steps_down_once_the_connection_on_which_its_snapshot_is_stuck_has_closed` and `a_connection_that_pulses_but_delivers_nothing_is_given_up`, in the sequencer's crate, each failed before its half of the fix. No real network was made to drop large packets.

**What it cost.** If one replica of three is down, and the other follower has had no probe since a connection closed, a leader may step down once in vain during a slow snapshot.

**A second reader** found no fault, by reading. Both tests were seen to fail with the fix taken out.
