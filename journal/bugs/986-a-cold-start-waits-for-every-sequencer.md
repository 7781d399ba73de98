# Bug 986: a cold start waits for every sequencer

**This bug is open.** After all nodes have died, five of six wait for the sixth, since none has kept running and so none can [vouch](../quorum-rule.md).
`govern retire-sequencer` ends the halt for four or more, and so does starting the absent replica on an empty disk.

**Why it is not fixed.** No rule was modelled. Skipping the absent replica looks like retiring it, but a retirement is on disk and in every message, and so fences a replica that still runs.
Incarnations cannot do that after a cold start, as they begin again at one, and the absent replica may know the same numbers from before. A remedy would have it forget every replica's word
as soon as it meets a run that has skipped it. It would also count the absent disk as a lost one, which a ledger that is merely slow to boot does not pay today.

**Which test shows it.** `a_cold_start_goes_on_without_one_replica_of_six`, in `sequencer/src/tests/sites.rs`, is expected to fail.
