# 4482: a build that is put back ignores a deferred hold

**Who found it.** It was left by the fix of [2355](2355-a-hold-becomes-a-cancellation-after-resume-log.md), and a model-run test of such remainders showed it.

**How it shows.** An upgrade from format 4 and a later hold were lost with the log. The payer's node went back to the release of format 5, and the payment settled.

**The cause.** Format 4 has no holds, so the hold is a row that only this build knows.

**The fix.** `resume-log` now raises the ledger to format 7 as it does the [freezing](../freezing-after-a-resumption.md), so an earlier build stops at that entry. No hold is deferred any more.

**Which test shows it.** Its script.
