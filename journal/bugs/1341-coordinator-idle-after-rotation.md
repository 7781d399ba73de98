# Bug 1341: a coordinator that allowed netting never released again after a rotation

The order of turns for netting caused it, and the simulator's first netting seed found it once the hostile member took part. No release had it.

**How it showed.** A funded trade stayed `PENDING` for good. Its coordinator showed `NEXT_ATTEMPT`.

**What caused it.** A coordinator that is a side gets no turn in a waitlist until it is the last side to release. Its own release under retired keys made it seem not to be, and only a turn could replace that release.

**How it was fixed.** The order looks only at the other sides' releases.

**Which test shows it.** `a_coordinator_has_its_turn_although_it_has_released_under_keys_that_are_retired`, in `simulator/tests/netting.rs`, fails without the fix.

**Seed 74000000000** failed for this cause at `9b7701c5`. A second reading applied the fix alone to that commit, and the seed then passed. At later commits it passes even without the fix, since its course has changed.
