# 2700: a later part shrank a fail

**Who found it.** An independent, model-run test of the clients and connectors.

**How it showed.** Monday's fail of 100 bonds became one of 60, once 60 had settled on Tuesday.

**The cause.** The statement printed the legs that the instruction shows now, which are those of the part.

**The fix.** The node counts back from what is left of the offer, and gives the legs that were due as `instructed_legs`. That needs no new row, so it holds in format 5 too. An aborted trade also stays listed if its id is instructed later, which has no test.

**Which test shows it.** `later_parts_leave_a_closed_days_fail_whole` failed without the fix.

**What it cost.** The status of a part reads the offer's later parts.
