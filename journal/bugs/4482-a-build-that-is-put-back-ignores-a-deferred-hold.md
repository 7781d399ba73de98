# 4482: a build that is put back ignores a deferred hold

**Who found it.** It was left by the fix of [2355](2355-a-hold-becomes-a-cancellation-after-resume-log.md), and a model-run test of such remainders showed it.

**How it shows.** An upgrade from format 4 and a later hold were lost with the log. The payer's node went back to the release of format 5, and the payment settled.

**The cause.** Format 4 has no holds, so the hold is a row that only this build knows.

**This bug is open.** No further fix has been tried.

**Which test shows it.** Its script, which is expected to fail, and holds with `CONTROL=1`.
