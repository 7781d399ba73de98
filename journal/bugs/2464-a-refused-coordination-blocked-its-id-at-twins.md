# 2464: a refused coordination blocked its id at twins

**Who found it.** An independent, model-run test of the clients.

**How it showed.** After `NODE_SILENT`, a new call with an earlier expiry got `ID_CONFLICT`.

**The cause.** The failed call's expiry stayed in the log, where it had been put for the twin.

**The fix.** A call logs nothing if a side's node is silent already. One that is turned away later takes its expiry back through the log before it answers.

**Which test shows it.** `a_coordination_that_is_turned_away_while_it_waits_leaves_no_expiry_standing`. The simulator's stage could not show a call a silent node before, so only the script shows the bug itself.

**What it cost.** A notice for each such failure, which needs format 6. Until then the call says `UNAVAILABLE`, and its expiry stands.
