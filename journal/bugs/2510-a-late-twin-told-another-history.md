# 2510: a late twin told another history

**Who found it.** An independent, model-run test of `85bf3a9d`.

**How it showed.** A twin that read a log of format 4 with a later build stored other changes of an instruction than the replica that had read it at the time.

**The cause.** Format 5 holds a release back if any named side is suspended, where format 4 looks only at the party's own legs. No `Feature` gated that.

**The fix.** Format 4's rule holds until the upgrade from it.

**Which test shows it.** `under_format_4_a_coordinator_makes_its_attempt_although_a_side_of_other_legs_is_suspended` failed without the fix.

**What it cost.** Under format 4 such an attempt is made and aborts, as it did then. What a build of `85bf3a9d` has already stored of such a log stays.
