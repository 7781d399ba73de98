# 10008: a seller's offer that had expired unmatched ended the buyer's

**Who found it.** An independent, model-run test of the participant's core, on real processes.

**How it showed.** The seller's deadline was cut short, by an amendment or by a calendar, while the buyer's node was paused. The buyer's offer then expired a day early, without ever having matched.

**The cause.** The buyer's node made an attempt with the seller's first release, and any attempt counted as having bound both offers.

**The fix.** From format 8, an attempt binds only if it was sequenced by the deadline that the seller's expiry names. Otherwise the buyer's offer is unmatched again, and its statement has no such trade.
The other remedy was to have a seller withdraw whenever it ends with a release out. That sends a message for each such expiry, and the buyer's attempt could still come before it.

**What it cost.** Two reads when a receiver's instruction expires after an attempt.

**Which tests show it.** The script 10008, and `an_attempt_after_the_sellers_deadline_does_not_bind_the_buyer`, which has both cases.
