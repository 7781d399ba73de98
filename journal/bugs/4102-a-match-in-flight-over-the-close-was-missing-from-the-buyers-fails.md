# 4102: a match in flight over the close was missing from the buyer's fails

**Who found it.** An independent, model-run test of the fixes to calendars and statements.

**How it showed.** Two offers matched just before a deadline at the close, while the registrar's node was paused. No statement of the buyer had the fail. If the deadline was the buyer's, the seller listed it on two days.

**The cause.** Neither side alleges while the first attempt is in flight. So the buyer never counted the match as confirmed, and neither knew the other's deadline.

**The fix.** For statements, a receiver's match counts from its first attempt, as the deliverer's does. The receiver takes the deliverer's deadline from its contribution, and the deliverer is told as in 3842.

**Which test shows it.** `a_match_that_is_in_flight_over_its_deadline_is_a_fail_of_that_day_for_both_sides` failed without the fix.

**What it cost.** One more read for each match. An attempt that crosses the deliverer's cancellation is `UNSETTLED` for the receiver, if the close falls just then.
