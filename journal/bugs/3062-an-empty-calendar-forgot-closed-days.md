# 3062: an empty calendar forgot closed days

**Who found it.** An independent, model-run test of the change `182f0f99`.

**How it showed.** After an empty list and a new one, a payment was in the statements of two dates.

**The cause.** An empty calendar means "always open", so it had no place for closed days.

**The fix.** An empty list lifts the calendar. Its closed days stay for statements, and dates go on from the last close as days in UTC. `GetCalendar` still answers with no `days`, and has the closed ones in `earlier_days`. The wider property test also found that a list could take over a final day in UTC while the first listed day was still ahead, which is fixed too.

**Which test shows it.** `a_closed_day_stays_booked_and_closed_whatever_is_listed_after_it` failed before the fixes of this and 3061. `final_statements_never_change_and_leave_no_gap` now draws empty lists.

**What it cost.** It waits for `govern upgrade`.

**What is left.** Days that have closed under dates later than tomorrow, as in `examples/dated.py`, are still forgotten. Keeping them would leave the ledger without a statement until those dates come. That is 3841.
