# Bug 1481: cash was saved across the day's cut-off

A [second reading](../reviews/review-netting-cutoffs.md) found it. No release had it.

An account in gridlock saves new funds for batches, for up to 35 s, and pays a trade regardless once its deadline is 25 s away. But a dated trade's last chance of the day is the calendar's cut-off, which may be days before its deadline.
So a bank that paid in just before the cut-off, as banks do, could see a funded payment fail for the day.

The earlier of the deadline and the next end of the trade's hours now counts. `cash_is_not_saved_across_the_days_cut_off` funds an account 2 s before the cut-off, and failed without that.
The time is fixed when the funds first cover the payment, so a cut-off that governance then moves to within the next 35 s is not seen.
