# 3901: a repeat with a settle-by time replaced a coordination

**Who found it.** An independent, model-run test of the fixes to the core.

**How it showed.** A coordination with an expiry was pending. A repeat with a settle-by time 3 s ahead was taken, and closed the id.

**The cause.** Only a repeat with an expiry was compared with the coordination that stood.

**The fix.** Whatever could take its place is compared: a coordination with a settle-by time, and the coordinator's own instruction with one.

**Which test shows it.** `no_settle_by_time_takes_the_place_of_a_coordination_that_stands`. It was written with the fix, and only the script was seen to fail without that.

**What it cost.** At twins, one more look-up for each such call.
