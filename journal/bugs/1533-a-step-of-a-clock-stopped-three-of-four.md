# 1533: a step of a clock stopped three sequencers of four for seconds

**Who found it.** The simulator, with [seed 160001470590](1530-five-seeds-of-the-last-sweep.md).

**How it showed.** With one replica away, a survivor's clock stepped ahead, and nothing was ordered for up to 9.8 s.

**The cause.** A leader that has lost time stamps nothing until every follower has shown its log. With one away that cannot happen, yet it waited for a timeout to depose it, and the followers for another.
Elections in a row stretch those timeouts up to tenfold.

**The fix.** If it does not hear some replica, it steps down and campaigns at once. A follower whose own leader asks for a later term waits out no silence. The election asks all that it did.

**Which test shows it.** `a_step_of_a_busy_leaders_clock_is_a_short_stop_while_a_replica_is_away` allows 0.5 s. With four replicas its stops took 0.44 to 1.57 s without the first change, and 0.11 to 0.26 s with both.
The script allows 3 s, and so shows the bug only now and then: it held in five runs before the fix, of which the one that was timed had stops of 0.6 to 2.9 s.

**What it cost.** Nothing. No message has changed.
