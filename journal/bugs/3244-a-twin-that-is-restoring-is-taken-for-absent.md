# 3244: a twin that was restoring was taken for absent

**Who found it.** An independent, model-run test of recovery and the operator's tools.

**How it showed.** After `resume-log`, one twin took over 20 s to restore its backup. The other withdrew all of the member's consent.

**The cause.** The fix of 2650 counted only repeated retractions as signs of life. A twin that restores or replays sends nothing.

**The fix.** Such a twin renews its hold in the object store. The waiting replica watches for that, and its patience begins again with each renewal. A twin that has given its account does not count, or two would wait for a dead third for ever.

**Which test shows it.** `a_twin_that_is_restoring_is_waited_for_but_one_that_only_waits_as_well_is_not`, in `simulator/tests/hostile/withdrawals.rs`, failed without the fix. `a_twin_counts_as_busy_only_if_it_renews_its_hold` has the mirror's part.

**What it cost.** A member waits for a twin that runs and cannot finish its restore, until its operator stops that twin.
