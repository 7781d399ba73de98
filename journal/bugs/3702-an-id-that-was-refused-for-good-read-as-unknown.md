# 3702: an id that was refused for good read as unknown

**Who found it.** A model-run review, which listed it under 2018.

**How it showed.** `GetTrade` without an expiry said `UNKNOWN` of an id that the log had closed.

**The cause.** It did not look at the refusals.

**The fix.** It does, for the submitter.

**Which test shows it.** `an_id_that_is_refused_for_good_reads_as_refused_without_an_expiry`. It failed without the fix.

**What it cost.** Nothing.
