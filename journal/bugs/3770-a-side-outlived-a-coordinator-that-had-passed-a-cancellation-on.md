# 3770: a side outlived a coordinator that had passed a cancellation on

**Who found it.** The simulator, in seed 3000000182. It came with the fix of 3204.

**How it showed.** A side stayed `UNMATCHED`, as cancelled by its coordinator, long after that had expired.

**The cause.** The withdrawal keeps the deadline that the coordinator had then, and no allegement replaces it. A coordinator that later gave an earlier
time counted on its allegement, and sent no notice of its expiry.

**The fix.** A coordinator that has passed a cancellation on tells every side when it expires. It costs one message for each.

**Which test shows it.** `nobody_goes_on_waiting_for_a_party_that_has_expired` has the seed, which failed without the fix.
`a_side_expires_with_a_coordinator_that_shortened_its_time_after_passing_a_cancellation_on` stages it, and failed without the fix too.
