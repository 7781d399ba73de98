# 3001: a repeat without a time ended a coordination early

**Who found it.** An independent, model-run check of clients' records against the promises.

**How it showed.** It closed the id after 30 s, although the first call had given ten minutes.

**The cause.** It was excused from the comparison, and kept the expiry that the node had chosen.

**The fix.** It takes over the expiry that stands.

**Which test shows it.** `a_repeat_without_a_time_takes_that_of_the_coordination_which_stands`. It failed without the fix.

**What it cost.** Nothing.
