# 3771: a late coordinator waited beside an expired side

**Who found it.** The simulator, in seed 170000000004, across an upgrade.

**How it showed.** A coordinator stayed `UNMATCHED`, and counted a side as instructed that had expired.

**The cause.** A notice of expiry removed the side's allegement, and left its release. A later coordination asks only the sides that it misses.

**The fix.** From format 6 on, the notice removes the release too. It costs one read.

**Which test shows it.** `nobody_goes_on_waiting_for_a_party_that_has_expired` has the seed, which failed without the fix.
`a_late_coordinator_does_not_take_the_release_of_an_expired_side_for_an_instruction` stages it, and failed without the fix too.
