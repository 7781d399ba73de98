# 2051: a pause outlasted the coordinator's deadline

**Who found it.** An independent, model-run test of `85bf3a9d`.

**How it showed.** A trade was funded with 9 s left, and its sides paused for 12.8 s.

**The cause.** A side hears only its counterparties' times. The coordinator hears all, and told none.

**The fix.** From format 6 on, a coordinator sends the earliest deadline, and whether the trade is dated, if a side would otherwise pause or save for too long. Each node keeps that in a row until the instruction ends, so it outlasts a restart.

We did not move the pause to the coordinator, which needs no message. Releases would then be up to 30 s old when they are used, and more attempts would abort.

**Which test shows it.** `a_pause_ends_before_the_deadline_of_a_party_that_shares_no_leg_with_the_side` and `cash_is_not_saved_past_the_deadline_of_a_coordinator_that_is_no_side`. Both also show the expiry under format 5.

**What it cost.** A message and a row for such a trade. Its sides learn the earliest deadline before it comes. The fix waits for `govern upgrade`.
