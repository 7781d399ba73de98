# 2213: a funded trade paused through the cut-off

**Who found it.** An independent, model-run test of `85bf3a9d`.

**How it showed.** A trade for today was funded 9 s before the cash cut-off, and got no further attempt.

**The cause.** The pause after an abort was bounded by the deadline alone.

**The fix.** It is bounded by `MatchState::last_chance`, which has the cut-off. The rescan after a new calendar looks again at each case that is pausing.

**Which test shows it.** `a_pause_ends_before_the_cut_off_even_if_that_is_brought_forward`.

**What it cost.** A trade that keeps aborting uses some more of its 100 attempts just before each cut-off.
