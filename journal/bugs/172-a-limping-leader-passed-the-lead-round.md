# Bug 172: a leader that limped passed the lead round

**How it showed.** In seed 9560002012 of the simulator, five sequencers ordered nothing for more than five seconds after the last fault, and went through an election every second.

**What caused it.** Since the fix of [bug 121](121-a-snapshot-with-memory-votes-at-once.md), a replica that has been out of touch votes only after a pre-vote, or once it has heard a leader's heartbeat. After an outage, only a replica that limped had the
whole log. It was elected, and handed over within 2 ms, before its first heartbeat. An invited successor holds no pre-vote, so it got too few votes, and the one that limped was elected again. That lasted as long as it was taken to limp.

**How it was fixed.** A new leader leads for 200 ms before it hands over.

**Which test shows it.** `a_replica_that_limps_and_is_elected_after_an_outage_does_not_pass_the_lead_round`, in `sequencer/src/tests/limping.rs`. A member waited up to 5.5 s without the fix, and waits 0.2 s with it.

**What it cost.** A replica that limps, or that is asked to stop just as it is elected, leads for up to 200 ms longer.

A second reader tried to break the fix by reading, and could not. A leader that is stopped just as it is elected has only 300 ms left in which to hand over.

A third reading found nothing either.
