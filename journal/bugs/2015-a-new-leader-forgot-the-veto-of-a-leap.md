# Bug 2015: a new leader forgot the participants' veto of a leap

**Found by** an independent, model-run test of the known issues, as what bug 1451 had left. With all sequencers' clocks ahead, a leader that was elected long after the veto made up the rest of the gap at once.

**Cause.** Only the leader remembered the veto. Steering had since taken the log away from the participants' clocks, so they could not repeat it.

**Fix.** A follower infers the veto when its leader has gone on stamping for 4.2 s with every clock ahead, which is longer than asking takes (`infer_veto`). No other fix was tried.

**Test.** `a_veto_binds_a_leader_that_is_elected_long_after_it`, in `sequencer/src/tests/leaps.rs`, failed without the fix.

**Cost.** No message or format changes.

**A leader that has just started.** One that was elected within those 4.2 s of its own start did not know of the veto, so a rolling restart made time leap. A leader now makes a gap up on the replicas' word alone only if it saw the gap open.
For an older one, the members' clocks must agree. `a_veto_binds_a_leader_that_is_elected_just_after_its_own_start` failed without that.
