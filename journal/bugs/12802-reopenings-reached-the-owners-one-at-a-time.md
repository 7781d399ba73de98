# 12802: an issuer's reopenings reached the owners one at a time

**Who found it.** An independent, model-run test of the fixes to events and reopenings.

**How it showed.** After a resumption, a registrar reopened 1,000 bonds one by one within 2 s. Owners' trades showed `KIND_FROZEN` for 127 s more, and those with 20 s to settle expired. New coupons were told as late.

**The cause.** `31e633a4` ended each notice at the first row of reopenings, because one row may be long. But a call makes a row of one, and each notice takes a round of reminders.

**The fix.** A notice takes rows until it has 256 reopenings.

**The option not taken.** Rows from before the last resumption could be skipped. They are still sent to a newcomer, which ignores them, at 256 to a notice.

**What it cost.** Larger notices, and up to 256 bars lifted in one step, which is unmeasured. No format changes.

**Which tests show it.** The script 12802, and `an_issuers_last_reopening_does_not_wait_for_a_round_for_each_earlier_one`.
