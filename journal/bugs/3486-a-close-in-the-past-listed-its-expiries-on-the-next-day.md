# 3486: a close in the past listed its expiries on the next day

**Who found it.** An independent, model-run test of the fixes to calendars and statements.

**How it showed.** Governance closed today at once. Each trade with its deadline at the close was `UNSETTLED` today and `EXPIRED` tomorrow.

**The cause.** A deadline cannot move into the past, so it became the change's offset, which belongs to the next date.

**The fix.** The node keeps the close as the instruction's `earliest_deadline`, as for 3483. It does not count for what was given or matched after that close.

**Which test shows it.** `both_sides_count_an_expiry_to_the_close_even_if_that_was_listed_once_it_had_passed` reads the new field, so it could not run without the fix. `what_was_given_after_a_close_in_the_past_is_no_fail_of_that_day` has the exception.

**What it cost.** It waits for `govern upgrade`.
