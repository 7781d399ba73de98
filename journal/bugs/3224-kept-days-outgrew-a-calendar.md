# 3224: kept days outgrew a calendar

**Who found it.** An independent, model-run test of the clients and connectors.

**How it showed.** A second list of 4,096 days ended the released gateway with `TOO_LARGE`, and `set-calendar` refused what `calendar --json` printed.

**The cause.** `GetCalendar` gave the kept days and the listed ones as one list.

**The fix.** `days` has the last 4,096, and `earlier_days` the rest. `set-calendar` passes over the latter.

**Which test shows it.** `a_calendar_shows_no_more_days_than_can_be_listed` failed without the fix.

**What it cost.** One field of the API.
