# 7201: an attempt that met a frozen side was called contended

**Who found it.** An independent, model-run test of recovery.

**How it showed.** Two sides had instructed without a settle-by time, and `resume-log` froze both. The coordinator acted first, and its one attempt aborted as `CONTENDED`, although nothing contended.

**The cause.** A frozen side put the attempt off, as a hold does. A trade that cannot wait shows that as contention.

**The fix.** Such an attempt now ends as `INSTRUCTION_MISMATCH`, as it does if the side has no instruction that counts.

**Which test shows it.** `an_only_attempt_that_meets_a_frozen_side_is_not_said_to_have_contended`.
