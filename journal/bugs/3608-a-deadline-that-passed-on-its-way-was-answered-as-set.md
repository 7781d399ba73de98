# 3608: a deadline that passed on its way was answered as set

**Who found it.** An independent, model-run test of clients' records against the promises.

**How it showed.** An amendment reached the log after the deadline that it gave. The call succeeded, with an instruction that had expired at another time.

**The cause.** A late deadline gave `TOO_LATE` only if the trade had settled.

**The fix.** It gives `TOO_LATE` whatever the end, for instructions and offers. Only the last change can have come late, so a repeat of one that was extended since still succeeds.

**Which test shows it.** `a_deadline_that_passes_on_its_way_is_too_late_though_nothing_is_in_flight` failed without the fix.

**What it cost.** Nothing.
