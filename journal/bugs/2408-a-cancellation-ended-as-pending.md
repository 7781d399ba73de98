# 2408: a cancellation ended as pending

**Who found it.** An independent, model-run test of the connectors.

**How it showed.** `PdgCxl` often had a later name than the final `Canc`.

**The cause.** The first was dated by the clock, and the second by the ledger.

**The fix.** An answer to a cancellation is dated by the offset as of which it is true.

**Which test shows it.** `the_last_answer_to_a_cancellation_has_the_last_name`.

**What it cost.** Nothing.
