# 5101: a late holiday gave a payment two value dates

**Who found it.** A model's study of the wrong answers at `1d234e7d`, which showed it on real processes.

**How it showed.** After a close, governance made the next listed day a holiday. A payment's camt.054 had that date, and its camt.053 the following one.

**The cause.** A list could drop a date that had begun.

**The fix.** [Such a date keeps its statement](../a-date-that-has-begun-keeps-its-statement.md), without business hours.

**Which test shows it.** Its script, and `a_date_that_has_begun_and_is_left_out_keeps_its_statement_without_business_hours`.
