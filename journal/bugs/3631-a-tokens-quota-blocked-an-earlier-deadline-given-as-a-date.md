# 3631: a token's quota blocked an earlier deadline given as a date

**Who found it.** An independent, model-run test of the clients and connectors.

**How it showed.** `amend --hold --settle-by DATE` got `QUOTA_EXCEEDED`.

**The cause.** It first read the calendar, which counted as ordinary work, and which also waited for the member's quota.

**The fix.** `GetCalendar` and `GetRegistry` take `before_change`, as `GetOffer` does, and then count with holds. The command line, Python and the console ask so before an amendment, and the gateway before a hold or a cancellation.

**Which test shows it.** `a_token_that_has_used_up_its_quota_takes_all_back`, `a_member_that_has_used_up_its_quota_takes_all_back`, and a test in Python.

**What it cost.** Nothing.
