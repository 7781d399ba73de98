# 3483: a counterparty's deadline at the close was a fail of two days

**Who found it.** An independent, model-run test of the fixes to calendars and statements.

**How it showed.** The seller's deadline was today's close, and the buyer's tomorrow's. The buyer's statements had the trade as `UNSETTLED` today and as `EXPIRED` tomorrow.

**The cause.** A statement knew only the party's own deadline.

**The fix.** The node keeps the deadline of an allegement that runs out before the party's own. `earliest_deadline` shows it, also while the timer is still to be taken, and statements go by it.

**Which test shows it.** `both_sides_count_an_expiry_to_the_close_even_if_that_was_listed_once_it_had_passed` reads the new field, so it could not run without the fix. The script compares the statements.

**What it cost.** A row of format 6 for each instruction that a counterparty's deadline ends.

**What is left.** A side that has no leg with the party whose time ran out is never told that deadline. It hears of the end after the close, and lists it on the next day. That is 3842.
