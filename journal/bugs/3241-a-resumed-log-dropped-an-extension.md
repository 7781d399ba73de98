# 3241: a resumed log dropped an extension

**Who found it.** An independent, model-run test of the operator's tools.

**How it showed.** An extension was lost with the log, and the old close passed during the halt. `resume-log` played it again, and the day stayed closed.

**The cause.** A node judged the list at the offset of its second delivery, when the day had closed.

**The fix.** The leader marks the lost changes with which it begins, by an expiry that nothing else in the log can have, and a node judges a marked list as of the loss. No outbox is welcomed before them, so no statement of that day is final yet.

**What failed.** At first a list counted as played again if it came in the first two seconds of the resumed log. That missed a slower replay, and took a quick new list for one.

**Which test shows it.** `an_extension_that_a_resumed_log_begins_with_counts_though_the_old_close_has_passed` failed without the fix. Its cases of a slow replay and of a new list came with the mark, and could not run before it.

**What it cost.** A row of format 6 for each change that is played again.
