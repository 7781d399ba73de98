# 3761: a coordinator kept a deadline that had been extended

**Who found it.** The simulator, in seed 180000000033, with tiny allowances. It has not been shown on real processes.

**How it showed.** A side extended its deadline in time, before the coordinator had filed. The trade still expired at the old deadline.

**The cause.** The coordinator's node kept the side's first release, and had no room for the allegement of the extension. The side made no new
release, since its counterparty held. When the old release lapsed, the coordinator took that for the side's expiry.

**The fix.** From format 6 on, the node notes a revised allegement that it drops, as it does a contribution. A lapsed release of that member then
proves nothing by itself, so the coordinator recalls the side. That answers with its present deadline, or with its expiry.

**What failed.** The first staged trades did not show it. If all sides are ready, the coordinator makes an attempt, which uses up the old release.

**The cost.** The note is by member. After a drop, a coordination with no allegement from that member's side hears of a true expiry a round trip
later. If that side's node is down, it waits for the node or for its own deadline.

**Which test shows it.** `a_trade_outlasts_an_old_deadline_although_its_coordinator_had_no_room_for_the_extension`, which failed without the fix.
`a_coordinator_that_may_have_missed_an_extension_ends_with_a_side_that_made_none` guards the true expiry. The seed is back in its sweep.
