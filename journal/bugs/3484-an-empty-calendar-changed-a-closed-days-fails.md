# 3484: an empty calendar changed a closed day's fails

**Who found it.** An independent, model-run test of the fixes to calendars and statements.

**How it showed.** An empty list moved a trade's date to its midnight in UTC, across the last close. That day's final statement gained or lost a fail.

**The cause.** Until the first of an instruction's due dates, a statement takes its present `settle_from`, which had moved.

**The fix.** When the party's own date moves from or into the past, the node first keeps the old one, as of the filing.

**Which test shows it.** `no_calendar_changes_whether_a_trade_was_due_in_the_past` failed without the fix.

**What it cost.** It waits for `govern upgrade`.
