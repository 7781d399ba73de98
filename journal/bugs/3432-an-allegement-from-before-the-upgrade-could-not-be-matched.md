# 3432: an allegement from before the upgrade could not be matched

**Who found it.** An independent, model-run test of the gateway.

**How it showed.** The answer to a sese.028 of an offer without a date never matched.

**The cause.** Only the stream told the gateway of such offers, and an older state had passed them.

**The fix.** Each state lists them once, date by date, before it makes any offer.

**Which test shows it.** `an_offer_without_a_date_that_was_reported_before_this_state_began_can_be_matched`. It was written with the fix, and only the script was run without that.

**What it cost.** A listing for each party at the first start, and two more for each day since the oldest such allegement.
