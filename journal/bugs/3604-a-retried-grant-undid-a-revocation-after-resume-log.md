# 3604: a retried grant undid a revocation after `resume-log`

**Who found it.** An independent, model-run test of changes and clients.

**How it showed.** A grant and its revocation were both lost. A retry of the grant brought the mandate back.

**The cause.** Nothing was on file, so no revocation was made again, and the log showed no change after `as_of`.

**The fix.** A history that has been given up since `as_of` counts as a change that the caller has not seen. Repeating revocations of nothing would have missed those that found nothing on file the first time, and format 5 keeps no trace of them (argued).

**Which test shows it.** `a_grant_that_was_decided_before_a_history_was_given_up_must_be_decided_again`. It was written with the fix, and only the script was run without that.

**What it cost.** A grant that was decided before a resumption gets `ID_CONFLICT` even if nothing was revoked.
