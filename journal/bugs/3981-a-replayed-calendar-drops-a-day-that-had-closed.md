# 3981: a calendar that was played again dropped a day that had closed

**Who found it.** An independent, model-run test of the fixes to calendars and statements.

**How it showed.** Governance listed the coming days after today's close, and that was lost with the log. After `resume-log` today was no business day, and its payments were in tomorrow's statement.

**The cause.** Since 3241 such a list counts as of the loss, when today had not closed.

**The fix.** It counts as of the close of the last day that precedes all of its own, if that is later and has passed. The log does not say when the list was first sequenced.

**Which test shows it.** `a_list_that_is_played_again_keeps_the_closed_days_before_it` failed without the fix.

**What it cost.** If a lost list had dropped such a day before its close, and the halt outlasts that close, the day stays and gets a statement.
