# 3225: a repeated offer was refused after the upgrade, and settled

**Who found it.** An independent, model-run test of the clients.

**How it showed.** Format 5 had taken a tolerance of 2^64 - 1. The new build answered a repeat with `INVALID_AMOUNT`, and the offer then paid.

**The cause.** The fix of 2811 refused the tolerance before the node had looked for the reference.

**The fix.** The node catches up with the log and looks for the reference first.

**Which test shows it.** `an_offer_that_stands_can_be_repeated_with_a_tolerance_that_a_new_one_may_not_have`. It was written with the fix, and only the script was run without that.

**What it cost.** Such a refusal waits for a read barrier.
