# 4402: a call that was turned away unguarded its repeat

**Who found it.** It was what an unapplied fix of 4302 left, and was shown on the simulator's stage only.

**How it showed.** A coordination waited at both twins, and the one with the repeat was paused. The first call got `NODE_SILENT`. A try with a nearer expiry was then refused, while the repeat could still commit.

**The cause.** A call that failed removed its logged expiry, and the log did not show that a repeat relied on it.

**The fix.** [The coordination itself is logged](../pending-means-sequenced.md). The first in the log stands, and its expiry closes the id.

**Which test shows it.** `one_that_was_refused_never_commits_although_a_twins_call_had_a_later_expiry` and `a_silent_side_turns_a_coordination_away_only_before_it_is_logged`.
