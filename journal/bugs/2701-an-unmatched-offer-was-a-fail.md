# 2701: an unmatched offer was a fail

**Who found it.** An independent, model-run test of the clients and connectors.

**How it showed.** An offer to deliver that nobody had answered was listed as `UNSETTLED`.

**The cause.** Such an offer files its instruction at once, and the statement listed every instruction.

**The fix.** The node keeps the offset of each match, and gives it as `unmatched_until`. The offer's present state would not do, since a match on Tuesday would change Monday's statement.

**Which test shows it.** `an_offer_is_a_fail_only_of_the_days_that_closed_after_its_match` failed without the fix.

**What it cost.** One more row for each match, which has not been timed. Until `govern upgrade`, an offer that has matched counts as matched from the start.
