# 3487: a day that was listed again kept its withdrawn close

**Who found it.** An independent, model-run test of the fixes to calendars and statements.

**How it showed.** A day was shortened, dropped, and listed again with its first hours. Its trades expired at the shortened close.

**The cause.** A close counted as moved only if the calendar just before listed its date.

**The fix.** The close of a day that is dropped is noted, and a date that comes back moves every close that it has had.

**Which test shows it.** `a_deadline_follows_the_close_of_a_day_that_is_dropped_and_listed_again` failed without the fix.

**What it cost.** It waits for `govern upgrade`.
