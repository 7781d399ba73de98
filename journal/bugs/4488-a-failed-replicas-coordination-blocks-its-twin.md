# 4488: a failed replica's coordination blocks its twin

**Who found it.** It was left by the fix of [3900](3900-a-mismatched-coordination-blocked-its-correction.md), and a model-run test of such remainders showed it.

**How it shows.** A replica was killed while a coordination waited. A call with a fresh expiry got `ID_CONFLICT` at the twin, which named the time to give, and nothing settled.

**The cause.** Only the replica that logged an expiry takes it back, since its twin cannot tell a failure from a pause.

**The fix.** [The coordination itself is logged](../pending-means-sequenced.md), so the twin settles it. A fresh expiry still conflicts, but truly.

**Which test shows it.** `a_replica_that_has_only_the_log_sees_a_pending_coordination_through`. Its script wanted the second call to commit, and now wants the first coordination to.
