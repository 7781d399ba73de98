# Bug 275: a client over its quota was sent away for more than 10 s

**How it showed.** The check of promises saw `QUOTA_EXCEEDED` with a time to retry of up to 10,186 ms, where `docs/quotas.md` promises 10 s at most.

**The cause.** The node added up to 0.2 s to spread the retries after it had cut the time to 10 s.

**The fix.** It cuts the time to 9.8 s first.

**The test.** `nobody_who_is_over_a_quota_is_sent_away_for_more_than_ten_seconds` fails without the fix.

**The cost.** None.
