# 3241: a resumed log dropped an extension

**Who found it.** An independent, model-run test of the operator's tools.

**How it showed.** An extension was lost with the log, and the old close passed during the halt. `resume-log` played it again, and the day stayed closed.

**The cause.** A node judged the list at the offset of its second delivery, when the day had closed.

**The fix.** A list that comes in the first two seconds of a resumed log is judged as of the loss. The log begins with the lost changes, so no statement of that day is final yet.

**Which test shows it.** `an_extension_that_a_resumed_log_begins_with_counts_though_the_old_close_has_passed` failed without the fix.

**What it cost.** Nothing.

**What is left.** A delivery does not say that it is played again. A replay that takes longer than two seconds is judged at its own offset. That was read, and not run.
